package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	passConcurrency = 64
	// probeKeyCount keys reach each of a local cluster's four shards with a probability of 96%.
	probeKeyCount = 16
	// keysPerListing bounds a listing of a pass, which has to end within requestTimeout.
	keysPerListing = 5000
)

func (s session) requireAnswer(o *Operation) error {
	if o.isAnswered() || o.Corruption != "" {
		return nil
	}
	return errors.New(s.history.formatOperation(o))
}

// RunPass reads and lists every key, and lists every job's outputs, through the gateways of site.
// It repeats a failed request until timeout has passed without any answer; Check reports what stayed unread.
func (r *Recorder) RunPass(ctx context.Context, name, site string, timeout time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(timeout, cancel)
	defer watchdog.Stop()
	r.mutex.Lock()
	name = fmt.Sprintf("pass %d (%s, through %s)", len(r.history.Passes)+1, name, site)
	r.history.Passes = append(r.history.Passes, name)
	keys, jobs, gateways := slices.Clone(r.keys), slices.Clone(r.history.Jobs), r.ListGateways(site)
	r.mutex.Unlock()

	var requests errgroup.Group
	requests.SetLimit(passConcurrency)
	startRequest := func(number int, send func(session) error) {
		requests.Go(func() error {
			return RetryUntilSuccess(ctx, func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				number++
				err := send(session{Recorder: r, ctx: ctx, gateway: gateways[number%len(gateways)], pass: name})
				if err == nil {
					watchdog.Reset(timeout)
				}
				return err
			})
		})
	}
	for number, prefix := range choosePrefixes(keys) {
		startRequest(number, func(s session) error { return s.requireAnswer(s.listObjects(prefix, "")) })
	}
	for number, key := range keys {
		startRequest(number, func(s session) error { return s.requireAnswer(s.getObject(key)) })
	}
	for number, job := range jobs {
		startRequest(number, func(s session) error { return s.rereadOutputs(job) })
	}
	_ = requests.Wait() // The history has each failure.
	r.rereadLargeJobs(ctx, name, gateways, func() { watchdog.Reset(timeout) })
}

// choosePrefixes returns prefixes that cover keys, each with at most keysPerListing of them.
func choosePrefixes(keys []string) (prefixes []string) {
	var split func(prefix string, keys []string)
	split = func(prefix string, keys []string) {
		if len(keys) <= keysPerListing || keys[0] == prefix {
			prefixes = append(prefixes, prefix)
			return
		}
		for len(keys) > 0 {
			longer := keys[0][:len(prefix)+1]
			matches := selectKeys(keys, longer)
			split(longer, matches)
			keys = keys[len(matches):]
		}
	}
	split(dataPrefix, slices.Sorted(slices.Values(keys)))
	return prefixes
}

// ProbeService waits for one round in which every request through the gateways is answered: a listing,
// reads of recent keys and, through writeGateways, writes.
func (w *Workload) ProbeService(ctx context.Context, readGateways, writeGateways []int) error {
	keyCount := choosePaced(w, probeKeyCount, pacedProbeKeyCount)
	return RetryUntilSuccess(ctx, func() error {
		var requests errgroup.Group
		directory := w.newUniqueKey(dataPrefix+"probe/", "round") + "/"
		w.recorder.mutex.Lock()
		recentKeys := slices.Clone(w.recorder.keys[max(len(w.recorder.keys)-keyCount, 0):])
		w.recorder.mutex.Unlock()
		for _, gateway := range readGateways {
			s := session{Recorder: w.recorder, ctx: ctx, gateway: gateway}
			requests.Go(func() error { return s.requireAnswer(s.listObjects(directory, "")) })
			for _, key := range recentKeys {
				requests.Go(func() error { return s.requireAnswer(s.getObject(key)) })
			}
		}
		for _, gateway := range writeGateways {
			s := session{Recorder: w.recorder, ctx: ctx, gateway: gateway}
			for range keyCount {
				requests.Go(func() error { return s.requireAnswer(s.putObject(w.newUniqueKey(directory, "once"), minValueSize)) })
			}
		}
		return requests.Wait()
	})
}

// ReadOnce reads a hot key through each of gateways, and waits for the replies.
func (w *Workload) ReadOnce(gateways []int) {
	var requests sync.WaitGroup
	for _, gateway := range gateways {
		requests.Go(func() { w.newSession(gateway).headObject(w.groups[0].getDirectory() + keyNames[0]) })
	}
	requests.Wait()
}
