package trace

import "golang.org/x/sys/unix"

// On arm64 the result of a write has replaced its descriptor in the registers, so a short one stays short (N471).

type shortWrite struct{}

func (*Tracer) continueShortWrite(int, unix.Signal) {}

func (*Tracer) advanceShortWrite(int, bool) {}
