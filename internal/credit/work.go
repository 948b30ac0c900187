// Package credit makes deferrable work yield to users' requests on a metadata host.
//
// Raft's messages and users' requests never wait here. Jobs and then maintenance get credit for the CPU that the busiest
// replica's host has to spare, and for a minimum share if it has none. Their clients bound their requests in flight, so waiting for
// credit slows the source of the work, and no queue grows. See journal/admission.md.
package credit

import (
	"context"
	"time"
)

// CostDuration is the CPU time on each replica that is one unit of cost.
const CostDuration = time.Second / costsPerCoreSecond

// Class orders work. It is part of the wire format.
type Class uint32

// The classes, most urgent first.
const (
	User Class = iota
	// Input is the listing of a job's inputs, without which its tasks cannot start. Small work of later classes ranks with it.
	Input
	Job
	Maintenance

	classCount
)

// Work describes a request. The unit of cost is CostDuration.
type Work struct {
	Class Class
	Cost  uint32
	// IsRefusable is for work whose client retries without a limit. Past MaxWait it starts only if no work of its rank
	// has started for that long, so that many clients together do not exceed the minimum share.
	IsRefusable bool
}

const (
	// requestCost is added to each request's cost, for its log entry and packets.
	requestCost = 16
	// Work of up to maxSmallCost goes first, so that a small job never queues behind a large one.
	maxSmallCost = 32
)

// MayWait reports whether a Gate can delay the work.
func (w Work) MayWait() bool { return w.Class != User && w.Class < classCount }

func (w Work) getRank() Class {
	if w.Cost <= maxSmallCost {
		return Input
	}
	return w.Class
}

func (w Work) getTotalCost() float64 { return float64(w.Cost) + requestCost }

type contextKey struct{}

// WithWork describes the metadata requests that are made with the returned context.
func WithWork(ctx context.Context, work Work) context.Context {
	return context.WithValue(ctx, contextKey{}, work)
}

// GetWork returns the argument of WithWork, or a user's request.
func GetWork(ctx context.Context) Work {
	work, _ := ctx.Value(contextKey{}).(Work)
	return work
}
