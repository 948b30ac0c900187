//go:build !linux

package link

import "time"

type sleeper struct{}

func newSleeper() sleeper { return sleeper{} }

func (sleeper) sleepUntil(deadline time.Time) { time.Sleep(time.Until(deadline)) }

func (sleeper) close() {}
