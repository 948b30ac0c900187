package maintenance

// The steps of Collect, for tests that run one of them alone.
var (
	DrainGarbage = drainGarbage
	SweepMethod  = sweepMethod
)
