package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	directoryCount = 400
	deleteFraction = 0.9
	deleteInterval = 50 * time.Millisecond
	baseSize       = 4 << 10
)

// DefaultOverwriteFraction is the share of overwrites in the write mix.
const DefaultOverwriteFraction = 0.2

// WriteOptions configure the write mix: half of the writes go to one directory
// and the rest to 400 with Zipf frequencies.
type WriteOptions struct {
	Load
	// Size is the size of every object. If it is zero, 80% have 4 KiB, 19% up to 64 KiB and 1% up to 1 MiB.
	Size int
	// OverwriteFraction is the share of the writes that replace a random key. It is lower while that key is being written.
	OverwriteFraction float64
	// IsVersioned enables the bucket's versioning first.
	IsVersioned bool
	// DeleteAfter, if set, is the age at which DeleteObjects removes 90% of the keys.
	DeleteAfter time.Duration
	// JobRate is the jobs per second that are submitted on the hot directory. Each one is cancelled once it has its snapshot.
	JobRate float64
}

// version identifies the bytes of one write. A zero size is a deletion.
type version struct {
	id   uint64
	size int
}

// keyState is what the workload knows about one key.
type keyState struct {
	key     string
	created time.Time
	// confirmed is the last confirmed version, and possible holds the writes whose outcome is unknown.
	confirmed version
	possible  []version
	// busy keys have a request in flight or are being deleted, and are not overwritten.
	busy bool
}

type writeMix struct {
	target    *Target
	options   WriteOptions
	generator *generator

	mutex       sync.Mutex
	random      *rand.Rand
	directories *rand.Zipf
	keys        []*keyState
	writeCount  int64
	// expiredCount keys have been considered for deletion.
	expiredCount int
}

func (t *Target) newWriteMix(options WriteOptions) *writeMix {
	m := &writeMix{target: t, options: options, generator: newGenerator(t.config.Seed), random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	m.directories = rand.NewZipf(m.random, 1.1, 1, directoryCount-1)
	return m
}

// RunWrites runs the write mix and then reads every key back.
func (t *Target) RunWrites(ctx context.Context, options WriteOptions) (*Report, error) {
	report, mix := t.newReport("write"), t.newWriteMix(options)
	if options.IsVersioned {
		if err := t.getClient(0).SetVersioning(ctx, t.bucket, client.VersioningEnabled); err != nil {
			return nil, err
		}
	}
	if err := t.waitForStart(ctx, "start", options.Warmup); err != nil {
		return nil, err
	}
	endCostWindow := t.startCostWindow(ctx, report, "per_write.")
	if err := mix.runLoad(ctx, nil, report, "put"); err != nil {
		return nil, err
	}
	// All client machines are taken to write at the same rate.
	if err := endCostWindow(mix.writeCount * int64(t.config.ClientCount)); err != nil {
		return nil, err
	}
	if err := mix.verifyKeys(ctx); err != nil {
		return nil, err
	}
	return report.computeSummaries()
}

func (m *writeMix) runLoad(ctx context.Context, stop <-chan struct{}, report *Report, name string) error {
	var background sync.WaitGroup
	defer background.Wait()
	if m.options.DeleteAfter > 0 {
		ended := make(chan struct{})
		defer close(ended)
		background.Go(func() {
			for batch := 0; ; batch++ {
				select {
				case <-ended:
					return
				case <-time.After(deleteInterval):
					background.Go(func() { m.deleteExpiredKeys(ctx, batch, report) })
				}
			}
		})
	}
	if m.options.JobRate > 0 {
		ended := make(chan struct{})
		defer close(ended)
		background.Go(func() { m.submitJobs(ctx, ended, report) })
	}
	m.target.logStep("writing")
	return m.target.runLoad(ctx, m.options.Load, stop, report, name, m.putObject)
}

// submitJobs starts after the warmup, so that the hot directory has keys.
func (m *writeMix) submitJobs(ctx context.Context, stop <-chan struct{}, report *Report) {
	wait.Pause(ctx, m.options.Warmup)
	spec := m.target.newJobSpec("true", client.FormatURL(m.target.bucket, "writes/hot/"))
	load := Load{Rate: m.options.JobRate, Duration: m.options.Duration}
	// The only error is that of ctx, which the writes report.
	_ = m.target.runLoad(ctx, load, stop, report, "submit+cancel", func(ctx context.Context, index int) (requestErr, wrongAnswer error) {
		id, err := m.target.getClient(index).SubmitJob(ctx, spec)
		if err != nil {
			return err, nil
		}
		return m.target.getClient(index).CancelJob(ctx, id), nil
	})
}

func (m *writeMix) chooseWrite() (*keyState, version) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeCount++
	next := version{id: m.random.Uint64(), size: m.options.Size}
	switch draw := m.random.Float64(); {
	case next.size > 0:
	case draw < 0.80:
		next.size = baseSize
	case draw < 0.99:
		next.size = drawLogUniform(m.random, baseSize, 64<<10)
	default:
		next.size = drawLogUniform(m.random, 64<<10, 1<<20)
	}
	candidates := m.keys[m.expiredCount:]
	if len(candidates) > 0 && m.random.Float64() < m.options.OverwriteFraction {
		if state := candidates[m.random.IntN(len(candidates))]; !state.busy {
			state.busy = true
			return state, next
		}
	}
	directory := "hot"
	if m.random.IntN(2) == 0 {
		directory = fmt.Sprintf("%03d", m.directories.Uint64())
	}
	state := &keyState{key: fmt.Sprintf("writes/%s/%016x", directory, next.id), created: time.Now(), busy: true}
	m.keys = append(m.keys, state)
	return state, next
}

func (m *writeMix) putObject(ctx context.Context, index int) (requestErr, wrongAnswer error) {
	state, next := m.chooseWrite()
	data := m.generator.generateBytes(next.id, next.size)
	// A write that was resent has an attempt of unknown outcome, even if it succeeds.
	options := client.PutOptions{OnResend: func() { state.possible = append(state.possible, next) }}
	etag, err := m.target.loadClients[index%len(m.target.loadClients)].PutObject(ctx, m.target.bucket, state.key, data, options)
	if err == nil && etag != computeETag(data) {
		return nil, fmt.Errorf("PUT %s returned ETag %s, expected %s", state.key, etag, computeETag(data))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state.busy = false
	state.recordOutcome(next, err)
	return err, nil
}

func (s *keyState) recordOutcome(written version, err error) {
	if err == nil {
		s.confirmed = written
	} else {
		s.possible = append(s.possible, written)
	}
}

func (m *writeMix) deleteExpiredKeys(ctx context.Context, batch int, report *Report) {
	var states []*keyState
	var keys []string
	m.mutex.Lock()
	for ; m.expiredCount < len(m.keys) && time.Since(m.keys[m.expiredCount].created) > m.options.DeleteAfter; m.expiredCount++ {
		if state := m.keys[m.expiredCount]; !state.busy && m.random.Float64() < deleteFraction {
			states, keys = append(states, state), append(keys, state.key)
		}
	}
	m.mutex.Unlock()
	if len(keys) == 0 {
		return
	}
	start := time.Now()
	err := m.target.getClient(batch).DeleteObjects(ctx, m.target.bucket, keys)
	report.recordRequest(start, err, "delete batch")
	for _, state := range states { // No writer reaches an expired key.
		state.recordOutcome(version{}, err)
	}
}

// verifyKeys checks that each key holds its last confirmed write, or one whose outcome is unknown.
func (m *writeMix) verifyKeys(ctx context.Context) error {
	m.target.logStep("reading %d keys back", len(m.keys))
	return forEachIndex(ctx, len(m.keys), setupConcurrency, func(ctx context.Context, index int) error {
		state := m.keys[index]
		data, _, err := m.target.getClient(index).GetObject(ctx, m.target.bucket, state.key)
		if err != nil && !client.IsNotFound(err) {
			return fmt.Errorf("read %s back: %w", state.key, err)
		}
		isStored := func(candidate version) bool {
			if candidate.size == 0 {
				return err != nil
			}
			return bytes.Equal(data, m.generator.generateBytes(candidate.id, candidate.size))
		}
		if isStored(state.confirmed) {
			return nil
		}
		if !slices.ContainsFunc(state.possible, isStored) {
			return fmt.Errorf("%s holds %d bytes that are not its last confirmed write of %d bytes", state.key, len(data), state.confirmed.size)
		}
		m.target.logStep("%s holds a write whose outcome was unknown", state.key)
		return nil
	})
}
