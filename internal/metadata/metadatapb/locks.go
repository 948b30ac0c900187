package metadatapb

// HasLegalHold accepts a nil lock.
func (l *Lock) HasLegalHold() bool { return l.GetLegalHold() == LegalHold_LEGAL_HOLD_ON }

// IsActiveAt reports whether the lock has a legal hold, or a retention that ends after unixMs.
func (l *Lock) IsActiveAt(unixMs int64) bool {
	return l.HasLegalHold() || l.GetRetainUntilUnixMs() > unixMs
}
