package history

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

const (
	maxPrintedViolations = 4
	// minOutage is the shortest interval without a success that is printed.
	minOutage = 2 * time.Second
)

// WriteCounts prints the number of operations by kind and outcome, and each site's outages.
func (h *History) WriteCounts(output io.Writer) {
	counts, lateCount := map[Kind]map[Outcome]int{}, 0
	for index := range h.Operations {
		o := &h.Operations[index]
		if counts[o.Kind] == nil {
			counts[o.Kind] = map[Outcome]int{}
		}
		if counts[o.Kind][o.Outcome]++; o.isLateFailure() && o.Status != 0 {
			lateCount++
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\t%s\t%s\t%s\t%s\t\n", Succeeded, Rejected, Unknown, Unsent)
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t\n", kind, counts[kind][Succeeded], counts[kind][Rejected], counts[kind][Unknown], counts[kind][Unsent])
	}
	_ = table.Flush() // As with Fprintf, a failed report is not retried.
	fmt.Fprintf(output, "error replies later than %v: %d\ntime 0 is Unix time %.3f\n", maxReplyTime, lateCount, float64(h.StartedAt.UnixMilli())/1000)
	h.writeOutages(output)
}

func (h *History) writeOutages(output io.Writer) {
	successTimes := map[string][]time.Duration{}
	for index := range h.Operations {
		if o := &h.Operations[index]; o.Outcome == Succeeded && o.Pass == "" && (o.isRead() || o.isWrite()) {
			subject := h.Gateways[o.Gateway].Site + " reads"
			if o.isWrite() {
				subject = h.Gateways[o.Gateway].Site + " writes"
			}
			successTimes[subject] = append(successTimes[subject], o.Return)
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(successTimes)) {
		times := successTimes[subject]
		slices.Sort(times)
		fmt.Fprintf(output, "outages of %s (s):", subject)
		for index := 1; index < len(times); index++ {
			if times[index]-times[index-1] >= minOutage {
				fmt.Fprintf(output, " %.1f-%.1f", times[index-1].Seconds(), times[index].Seconds())
			}
		}
		fmt.Fprintln(output)
	}
}

// WriteSummary prints the first violations of each check, and a last line that starts with PASS or FAIL.
func (h *History) WriteSummary(output io.Writer, violations []Violation) {
	counts := map[Check]int{}
	for _, violation := range violations {
		if counts[violation.Check]++; counts[violation.Check] <= maxPrintedViolations {
			fmt.Fprintf(output, "%s: %s\n", violation.Check, violation.Detail)
		}
	}
	var answeredCount, inputCount, retryCount int64
	for index := range h.Operations {
		if h.Operations[index].isAnswered() {
			answeredCount++
		}
	}
	for _, job := range h.Jobs {
		if job.Status != nil {
			inputCount, retryCount = inputCount+job.Status.InputCount, retryCount+job.Status.RetryCount
		}
	}
	for _, job := range h.LargeJobs {
		inputCount, retryCount = inputCount+job.Status.InputCount, retryCount+job.Status.RetryCount
	}
	result := "PASS"
	if len(violations) > 0 {
		result = fmt.Sprint("FAIL ", counts)
	}
	fmt.Fprintf(output, "%s: seed %d, %d operations (%d answered), %d jobs (%d inputs, %d retries), %d recorded faults, %d final passes\n",
		result, h.Seed, len(h.Operations), answeredCount, len(h.Jobs)+len(h.LargeJobs), inputCount, retryCount, len(h.Faults), len(h.Passes))
}
