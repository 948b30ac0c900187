package trace

// exitCode is empty, which turns Tracer.Intercept off.
const exitCode = ""

func (r *registers) prepareExit(int) uint64 { return 0 }
