package history

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"
)

// Check names a property of a history.
type Check string

// The checks. docs/testing.md pairs them with the promises.
const (
	CheckLinearizability Check = "linearizability"
	CheckIntegrity       Check = "integrity"
	CheckListing         Check = "listing"
	CheckDurability      Check = "durability"
	CheckReplies         Check = "replies"
	CheckMinority        Check = "minority"
	CheckTwoSites        Check = "two-sites"
	CheckAvailability    Check = "availability"
	CheckTiming          Check = "timing"
	CheckSnapshot        Check = "snapshot"
	CheckExactlyOnce     Check = "exactly-once"
	CheckVersions        Check = "versions"
	CheckLocks           Check = "locks"
	CheckCoverage        Check = "coverage"
)

// Violation is one broken promise.
type Violation struct {
	Check  Check
	Detail string
}

// Options select the checks that not every run can pass.
type Options struct {
	// WithTiming adds the checks that depend on the machine's speed. They need the history's faults.
	WithTiming bool
	// WithJobs requires ended jobs of every shape.
	WithJobs bool
}

type checker struct {
	*History
	// keys is every key that a request named, sorted.
	keys       []string
	mutex      sync.Mutex
	violations []Violation
}

func (c *checker) reportViolation(check Check, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.violations = append(c.violations, Violation{check, fmt.Sprintf(format, arguments...)})
}

// FindViolations runs every check.
func (h *History) FindViolations(options Options) []Violation {
	c := &checker{History: h}
	for index := range h.Operations {
		if o := &h.Operations[index]; o.isWrite() && o.Key != "" {
			c.keys = append(c.keys, o.Key)
		}
	}
	slices.Sort(c.keys)
	c.keys = slices.Compact(c.keys)
	for index := range h.Operations {
		c.checkReply(&h.Operations[index])
	}
	snapshots := make([][]Entry, len(h.Jobs))
	values := newValueTable(h.Values)
	for index, job := range h.Jobs {
		snapshots[index] = c.checkJob(job, values)
	}
	registers := c.buildRegisters(snapshots)
	c.checkRegisters(registers)
	for index, job := range h.Jobs {
		c.checkInstant(job, snapshots[index], registers)
	}
	c.checkQueuedJobs()
	c.checkLargeJobs()
	c.checkPasses()
	c.checkLocks()
	if h.IsVersioned {
		c.checkVersions()
	}
	c.checkFaults(options.WithTiming)
	for _, gap := range h.findCoverageGaps(options.WithJobs) {
		c.reportViolation(CheckCoverage, "%s", gap)
	}
	if len(h.Passes) == 0 {
		c.reportViolation(CheckCoverage, "the history has no final pass")
	}
	return c.violations
}

// selectKeys returns the sorted keys that have prefix.
func selectKeys(keys []string, prefix string) []string {
	first, _ := slices.BinarySearch(keys, prefix)
	keys = keys[first:]
	return keys[:sort.Search(len(keys), func(index int) bool { return !strings.HasPrefix(keys[index], prefix) })]
}

// isNotFound reports whether the reply says that the key is absent. A reply to HEAD has no code, and a shell has that of the API.
func (o *Operation) isNotFound() bool {
	return o.Status == http.StatusNotFound && (o.Code == "NoSuchKey" || o.Kind == Head || o.Kind == Shell)
}

// isExpectedRejection reports whether the workload's requests can earn this 4xx reply.
func (o *Operation) isExpectedRejection() bool {
	switch o.Kind {
	case Get, Head, Copy, Shell:
		return o.isNotFound()
	case GetRange:
		return o.isNotFound() || o.Status == http.StatusRequestedRangeNotSatisfiable
	case PutIf:
		return o.isNotFound() && o.Expected != Absent || o.Status == http.StatusPreconditionFailed
	case Submit:
		return strings.Contains(o.Error, "match") // The directory is still empty.
	default:
		return false
	}
}

func (c *checker) checkReply(o *Operation) {
	// These two send status 200 before a slow failure.
	mayEmbedError := o.Kind == Copy || o.Kind == Complete || o.Kind == UploadStep
	switch {
	case o.Corruption != "":
		c.reportViolation(CheckIntegrity, "%s", c.formatOperation(o))
	case o.Outcome == Rejected && !o.isExpectedRejection():
		c.reportViolation(CheckReplies, "a valid request was rejected: %s", c.formatOperation(o))
	case o.Status > http.StatusInternalServerError && o.Status != http.StatusServiceUnavailable || o.Status == http.StatusInternalServerError:
		c.reportViolation(CheckReplies, "status %d, expected 503: %s", o.Status, c.formatOperation(o))
	case o.Status == http.StatusServiceUnavailable && !o.HasRetryAfter && (!mayEmbedError || o.Return-o.Call < maxReplyTime):
		c.reportViolation(CheckReplies, "a 503 lacks Retry-After: %s", c.formatOperation(o))
	case o.Kind == List:
		previous := o.StartAfter
		for _, entry := range o.Entries {
			if _, isKnown := slices.BinarySearch(c.keys, entry.Key); !isKnown || entry.Key <= previous || !strings.HasPrefix(entry.Key, o.Key) {
				c.reportViolation(CheckListing, "%q after %q is out of order, out of range or was never written: %s", entry.Key, previous, c.formatOperation(o))
			}
			previous = entry.Key
		}
	}
}

// checkPasses requires that each pass has read every key that was written before it. The registers check what it read.
func (c *checker) checkPasses() {
	type passKey struct{ pass, key string }
	lastReads, starts, firstWrites := map[passKey]*Operation{}, map[string]time.Duration{}, map[string]time.Duration{}
	for index := range c.Operations {
		o := &c.Operations[index]
		if _, exists := firstWrites[o.Key]; o.isWrite() && !exists {
			firstWrites[o.Key] = o.Call
		}
		if o.Pass != "" && o.Kind == Get {
			starts[o.Pass] = cmp.Or(starts[o.Pass], o.Call)
			if previous := lastReads[passKey{o.Pass, o.Key}]; previous == nil || !o.IsAbandoned {
				lastReads[passKey{o.Pass, o.Key}] = o
			}
		}
	}
	for _, pass := range c.Passes {
		unreadCount, example := 0, "none was tried"
		for _, key := range c.keys {
			if o := lastReads[passKey{pass, key}]; firstWrites[key] < cmp.Or(starts[pass], never) && (o == nil || !o.isAnswered()) {
				if unreadCount++; o != nil {
					example = c.formatOperation(o)
				}
			}
		}
		if unreadCount > 0 {
			c.reportViolation(CheckDurability, "%s could not read %d of %d keys: %s", pass, unreadCount, len(c.keys), example)
		}
	}
}
