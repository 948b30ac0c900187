package rpc

import (
	"context"
	"errors"
	"fmt"
)

// Code classifies an error. It survives wrapping and crosses the network.
// The values are part of the wire format.
type Code uint8

// Error codes.
const (
	// OK is the code of a nil error.
	OK Code = iota
	// Internal is the code of every unclassified error.
	Internal
	// Unreachable means that no reply arrived. The request may have been executed.
	Unreachable
	// Absent means that a healthy node determined that the item does not exist.
	Absent
	// Corrupt means that the item exists and fails its checksum.
	Corrupt
	// Overloaded means that a bounded queue was full.
	Overloaded
	// NoSpace means that a disk has reached its reserve.
	NoSpace
	// NoMajority means that a Raft group has no reachable quorum.
	NoMajority
	// SiteUnreachable means that a data site cannot acknowledge a write.
	SiteUnreachable
	// NotReady means that the node is starting, recovering or has a failed disk.
	NotReady
	// Stale means that the request was built from state that has since been fenced.
	Stale
	// Conflict means that a condition of the request did not hold.
	Conflict
	// Invalid means that the request is malformed or exceeds a limit.
	Invalid
	// Denied means that the user lacks the permission.
	Denied
)

// Error is an error with a Code.
type Error struct {
	Code Code
	err  error
}

// Errorf formats an error as fmt.Errorf does and assigns it code.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, err: fmt.Errorf(format, arguments...)}
}

func (e *Error) Error() string { return e.err.Error() }

func (e *Error) Unwrap() error { return e.err }

// GetCode returns the outermost Code in err's chain. A context error counts as Unreachable.
func GetCode(err error) Code {
	if err == nil {
		return OK
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return Unreachable
	}
	return Internal
}

// IsTransient reports whether err describes the cluster's availability rather
// than the request, so that a later or redirected attempt can succeed.
func IsTransient(err error) bool {
	switch GetCode(err) {
	case Unreachable, Overloaded, NoSpace, NoMajority, SiteUnreachable, NotReady:
		return true
	default:
		return false
	}
}
