package history

// Each key is a register, checked by Porcupine. Two reductions keep its search small, and neither can reject a correct history:
//
//   - A write of unknown outcome whose value was seen took effect before that read returned. The other unknown
//     puts, and all unknown deletes, are not searched: the model spends one when nothing else explains a reply.
//   - A value is written once, so a key holds it for one interval. Of its reads, only the first to return
//     and the last to be called constrain that interval.

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

const (
	searchTimeout = time.Minute
	never         = time.Duration(math.MaxInt64)
	// contextAccessCount is the number of accesses that a violation shows on each side.
	contextAccessCount = 5
)

type accessType int

const (
	readAccess accessType = iota
	writeAccess
	// swapAccess writes value if the key holds expected.
	swapAccess
	// mismatchAccess finds a value other than expected and Absent.
	mismatchAccess
)

// access is the effect of an operation or a job's snapshot on one key.
type access struct {
	accessType      accessType
	value, expected ValueID
	call, end       time.Duration
	operation       *Operation
	job             *Job
	// sparePutCount and spareDeleteCount count the unsearched writes that were called before end.
	sparePutCount, spareDeleteCount int
}

// readSpan is the reads of a value that matter.
type readSpan struct{ firstReturned, lastCalled access }

type register struct {
	// accesses have known outcomes, and unknownWrites do not. Reads of a value other than Absent are in spans instead.
	accesses, unknownWrites []access
	spans                   map[ValueID]*readSpan
}

type registerSet map[string]*register

func (s registerSet) addAccess(key string, a access) {
	r := s[key]
	if r == nil {
		r = &register{spans: map[ValueID]*readSpan{}}
		s[key] = r
	}
	switch span := r.spans[a.value]; {
	case a.end == never:
		r.unknownWrites = append(r.unknownWrites, a)
	case a.accessType != readAccess || a.value == Absent:
		r.accesses = append(r.accesses, a)
	case span == nil:
		r.spans[a.value] = &readSpan{a, a}
	default:
		if a.end < span.firstReturned.end {
			span.firstReturned = a
		}
		if a.call > span.lastCalled.call {
			span.lastCalled = a
		}
	}
}

// completeEntries returns the value of each of keys: the entry's, or Absent.
func completeEntries(keys []string, entries []Entry) []Entry {
	values := make(map[string]ValueID, len(entries))
	for _, entry := range entries {
		values[entry.Key] = entry.Value
	}
	completed := make([]Entry, len(keys))
	for index, key := range keys {
		completed[index] = Entry{key, values[key]}
	}
	return completed
}

func (c *checker) buildRegisters(snapshots [][]Entry) registerSet {
	registers := registerSet{}
	for index, job := range c.Jobs {
		for _, entry := range snapshots[index] {
			registers.addAccess(entry.Key, access{value: entry.Value, call: job.Call, end: job.Return, job: job})
		}
	}
	var copies []*Operation
	for index := range c.Operations {
		if o := &c.Operations[index]; o.Kind == Copy && (o.Outcome == Succeeded || o.Outcome == Unknown) {
			copies = append(copies, o)
		} else {
			c.addOperation(registers, o)
		}
	}
	for _, o := range copies {
		registers.addCopy(o)
	}
	return registers
}

func (c *checker) addOperation(registers registerSet, o *Operation) {
	a := access{call: o.Call, end: o.Return, operation: o}
	switch {
	case o.isNotFound():
		registers.addAccess(cmp.Or(o.Source, o.Key), a)
	case o.Kind == PutIf && o.Status == http.StatusPreconditionFailed:
		a.accessType, a.expected = mismatchAccess, o.Expected
		registers.addAccess(o.Key, a)
	case o.Kind == List && o.Outcome == Succeeded:
		for _, entry := range completeEntries(selectKeys(c.keys, o.Key), o.Entries) {
			if a.value = entry.Value; entry.Key > o.StartAfter {
				registers.addAccess(entry.Key, a)
			}
		}
	case (o.isRead() || o.Kind == Shell) && o.Outcome == Succeeded:
		a.value = o.Value
		registers.addAccess(o.Key, a)
	case o.isWrite() && (o.Outcome == Succeeded || o.Outcome == Unknown):
		if a.accessType, a.value, a.expected = writeAccess, o.Value, o.Expected; o.Kind == PutIf {
			a.accessType = swapAccess
		}
		if o.Outcome == Unknown {
			a.end = never
		}
		for _, key := range o.Keys {
			registers.addAccess(key, a)
		}
		if o.Key != "" {
			registers.addAccess(o.Key, a)
		}
	}
}

// addCopy adds a read of the source and a write of the destination. It follows all other reads, because
// a copy of a changing key has a destination of its own, whose first read tells which value was copied.
func (s registerSet) addCopy(o *Operation) {
	a := access{accessType: writeAccess, value: o.Value, call: o.Call, end: o.Return, operation: o}
	firstSeen := never
	if destination := s[o.Key]; destination != nil {
		for value, span := range destination.spans {
			if (o.Value == Absent || o.Value == value) && span.firstReturned.end < firstSeen {
				a.value, firstSeen = value, span.firstReturned.end
			}
		}
	}
	if o.Outcome == Unknown {
		a.end = max(firstSeen, a.call)
	}
	if a.value == Absent {
		a.value = unidentified
	}
	s.addAccess(o.Key, a)
	if a.accessType = readAccess; a.end != never && a.value != unidentified {
		s.addAccess(o.Source, a)
	}
}

// reduceAccesses returns the accesses that Porcupine searches.
func (r *register) reduceAccesses() []access {
	accesses := slices.Clone(r.accesses)
	// A read of Absent that encloses another adds nothing.
	slices.SortFunc(accesses, func(a, b access) int { return cmp.Compare(a.end, b.end) })
	latestCall := time.Duration(-1)
	accesses = slices.DeleteFunc(accesses, func(a access) bool {
		if a.accessType != readAccess {
			return false
		}
		isRedundant := a.call <= latestCall
		latestCall = max(latestCall, a.call)
		return isRedundant
	})
	for _, span := range r.spans {
		if accesses = append(accesses, span.firstReturned); span.lastCalled != span.firstReturned {
			accesses = append(accesses, span.lastCalled)
		}
	}
	var putCalls, deleteCalls []time.Duration
	for _, a := range r.unknownWrites {
		if span := r.spans[a.value]; span != nil {
			a.end = max(span.firstReturned.end, a.call)
			accesses = append(accesses, a)
		} else if a.value == Absent {
			deleteCalls = append(deleteCalls, a.call)
		} else {
			putCalls = append(putCalls, a.call)
		}
	}
	slices.Sort(putCalls)
	slices.Sort(deleteCalls)
	for index := range accesses {
		a := &accesses[index]
		a.sparePutCount, _ = slices.BinarySearch(putCalls, a.end+1)
		a.spareDeleteCount, _ = slices.BinarySearch(deleteCalls, a.end+1)
	}
	return accesses
}

type registerState struct {
	value                           ValueID
	spentPutCount, spentDeleteCount int
}

func (s registerState) applyAccess(a *access) (isLegal bool, next registerState) {
	switch a.accessType {
	case mismatchAccess:
		if s.value == Absent || s.value == a.expected {
			s.value = unidentified
			s.spentPutCount++
			return s.spentPutCount <= a.sparePutCount, s
		}
		return true, s
	case readAccess, swapAccess:
		required := a.value
		if a.accessType == swapAccess {
			required = a.expected
		}
		if s.value != required {
			if s.spentDeleteCount++; required != Absent || s.spentDeleteCount > a.spareDeleteCount {
				return false, s
			}
		}
	}
	s.value = a.value
	return true, s
}

var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, input, _ any) (bool, any) { return state.(registerState).applyAccess(input.(*access)) },
}

func (c *checker) checkRegisters(registers registerSet) {
	var searches errgroup.Group
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for key, r := range registers {
		searches.Go(func() error {
			accesses := r.reduceAccesses()
			operations := make([]porcupine.Operation, len(accesses))
			for index := range accesses {
				operations[index] = porcupine.Operation{Input: &accesses[index], Call: int64(accesses[index].call), Return: int64(accesses[index].end)}
			}
			switch porcupine.CheckOperationsTimeout(registerModel, operations, searchTimeout) {
			case porcupine.Unknown:
				c.reportViolation(CheckCoverage, "the search over %d accesses of %s did not end within %v", len(accesses), key, searchTimeout)
			case porcupine.Illegal:
				c.explainViolation(key, operations)
			}
			return nil
		})
	}
	_ = searches.Wait() // No search returns an error.
}

// explainViolation reports the end of the longest legal order, and the accesses that cannot follow it.
func (c *checker) explainViolation(key string, operations []porcupine.Operation) {
	_, info := porcupine.CheckOperationsVerbose(registerModel, operations, searchTimeout)
	var longest []porcupine.Operation
	for _, order := range info.PartialLinearizationsOperations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	isOrdered := map[any]bool{}
	for _, operation := range longest {
		isOrdered[operation.Input] = true
	}
	remaining := slices.DeleteFunc(operations, func(operation porcupine.Operation) bool { return isOrdered[operation.Input] })
	slices.SortFunc(remaining, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
	check := CheckLinearizability
	if first := remaining[0].Input.(*access); first.job != nil {
		check = CheckSnapshot
	} else if first.operation.Pass != "" {
		check = CheckDurability
	}
	c.reportViolation(check, "key %s: the longest legal order ends with%s\n  and none of these can follow:%s", key,
		c.formatAccesses(longest[max(len(longest)-contextAccessCount, 0):]), c.formatAccesses(remaining[:min(len(remaining), contextAccessCount)]))
}

func (c *checker) formatAccesses(operations []porcupine.Operation) string {
	var text strings.Builder
	for _, operation := range operations {
		a := operation.Input.(*access)
		if a.job != nil {
			fmt.Fprintf(&text, "\n    [%.4f, %.4f] snapshot of job %s", a.call.Seconds(), a.end.Seconds(), a.job.ID)
		} else {
			fmt.Fprintf(&text, "\n    %s", c.formatOperation(a.operation))
		}
		if a.accessType == readAccess {
			fmt.Fprintf(&text, " => saw %d", a.value)
		}
	}
	return text.String()
}
