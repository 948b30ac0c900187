package jobpb

// Nearly all outcomes are successes with nothing but their result. As columns of a response they cost their scheduler
// no allocation each, and a fifth of the memory. See journal/scheduler-cpu.md.

// isPlain reports whether the outcome has no other fields than those that GetPlainOutcome restores.
func (o *Outcome) isPlain() bool {
	plain := Outcome{Attempt: o.Attempt, Kind: OutcomeKind_OUTCOME_KIND_SUCCEEDED, DurationUs: o.DurationUs, Result: o.Result}
	return o.Kind == plain.Kind && o.SizeVT() == plain.SizeVT()
}

// PackPlainOutcomes moves the plain elements of Outcomes to the columns.
func (r *ExchangeResponse) PackPlainOutcomes() {
	others := r.Outcomes[:0]
	for _, outcome := range r.Outcomes {
		if !outcome.isPlain() {
			others = append(others, outcome)
			continue
		}
		r.PlainAttempts, r.PlainDurationsUs = append(r.PlainAttempts, outcome.Attempt), append(r.PlainDurationsUs, outcome.DurationUs)
		r.PlainResults = append(r.PlainResults, outcome.Result)
	}
	r.Outcomes = others
}

// HasEqualColumns reports whether each plain outcome has all its fields.
func (r *ExchangeResponse) HasEqualColumns() bool {
	return len(r.PlainDurationsUs) == len(r.PlainAttempts) && len(r.PlainResults) == len(r.PlainAttempts)
}

// GetPlainOutcome returns the outcome with this index in the columns.
func (r *ExchangeResponse) GetPlainOutcome(index int) *Outcome {
	return &Outcome{Attempt: r.PlainAttempts[index], Kind: OutcomeKind_OUTCOME_KIND_SUCCEEDED, DurationUs: r.PlainDurationsUs[index], Result: r.PlainResults[index]}
}
