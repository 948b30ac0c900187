package history

// Clients work in groups. A group shares a few hot keys in one directory, and moves to a new directory after
// writesPerDirectory confirmed writes. That bounds each key's concurrency and history, and leaves many last
// values for the final passes. Only some keys are ever deleted, because a delete of unknown outcome can
// explain a lost write.

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	dataPrefix         = "data/"
	writesPerDirectory = 200
	// Each group has this many writers and as many readers, each with a fixed gateway.
	clientPairsPerGroup = 4
	// groupsPerBulkClient sets the number of large-object clients and of job clients.
	groupsPerBulkClient = 8
	readInterval        = 10 * time.Millisecond
	largeWriteInterval  = 400 * time.Millisecond
	// roamingTimeout keeps a client that changes gateways from waiting for an unavailable one.
	roamingTimeout = time.Second
	// burstInterval separates the reads of a burst through one gateway.
	burstInterval = 10 * time.Millisecond
)

// keyNames repeats a name to make it hotter. Only the names from firstDeletableKey on are deleted.
var keyNames = [...]string{"hot", "hot", "hot", "hot", "warm", "warm", "cold", "deleted-a", "deleted-a", "deleted-b"}

const firstDeletableKey = 7

// WorkloadConfig selects the clients.
type WorkloadConfig struct {
	GroupCount int
	WithJobs   bool
	// WithImages adds jobs in images, jobs with a stream and shells, which need real tasks.
	WithImages bool
	// IsPaced makes the clients slow outside the calls of StartBurst, and large objects rare.
	IsPaced bool
}

// Workload is a set of running clients.
type Workload struct {
	recorder *Recorder
	config   WorkloadConfig
	pacer    pacer
	// ctx ends requests in progress, and stopping only prevents new ones.
	ctx, stopping    context.Context
	stop             context.CancelFunc
	clients          sync.WaitGroup
	clientCount      uint64
	groups           []*group
	resendingClients []*client.Client
	uniqueCount      atomic.Int64
}

type group struct {
	number             int
	writesPerDirectory int64
	writeCount         atomic.Int64
	// lastSeen maps a key to the last value that a client saw in it.
	lastSeen sync.Map
}

func (g *group) getDirectory() string {
	return fmt.Sprintf("%s%d/%d/", dataPrefix, g.number, g.writeCount.Load()/g.writesPerDirectory)
}

func (g *group) chooseKey(random *rand.Rand) string {
	return g.getDirectory() + keyNames[random.IntN(len(keyNames))]
}

func (g *group) chooseDeletableKey(random *rand.Rand) string {
	return g.getDirectory() + keyNames[firstDeletableKey+random.IntN(len(keyNames)-firstDeletableKey)]
}

func (g *group) noteReply(o *Operation) *Operation {
	if o.Outcome == Succeeded || o.isNotFound() && o.isRead() {
		g.lastSeen.Store(o.Key, o.Value)
		if o.isWrite() {
			g.writeCount.Add(1)
		}
	}
	return o
}

// StartWorkload starts the clients.
func (r *Recorder) StartWorkload(ctx context.Context, config WorkloadConfig) *Workload {
	w := &Workload{recorder: r, config: config, ctx: ctx, pacer: pacer{burstStarted: make(chan struct{})}}
	w.stopping, w.stop = context.WithCancel(ctx)
	for number := range config.GroupCount {
		w.groups = append(w.groups, &group{number: number, writesPerDirectory: choosePaced[int64](w, writesPerDirectory, pacedWritesPerDirectory)})
	}
	for _, g := range w.groups {
		for pair := range clientPairsPerGroup {
			// The stride spreads each group over the whole list, and so over both sites.
			s := w.newSession(g.number + pair*len(r.clients)/clientPairsPerGroup)
			w.startClient(0, func(random *rand.Rand) bool { return g.noteReply(w.writeKey(s, g, random)).isAnswered() })
			w.startClient(readInterval, func(random *rand.Rand) bool { return g.noteReply(w.readKey(s, g, random)).isAnswered() })
		}
		w.startClient(0, func(random *rand.Rand) bool { return w.readAcrossGateways(g, random, true) })
		w.startClient(readInterval, func(random *rand.Rand) bool { return w.readAcrossGateways(g, random, false) })
		w.startResendingClient(g)
		if g.number%groupsPerBulkClient == 0 {
			w.startClient(choosePaced(w, largeWriteInterval, pacedLargeWriteInterval), w.writeLargeObject)
			if r.history.HasLocks {
				w.startClient(lockInterval, w.raceLockAndDeletion)
			}
			if config.WithImages {
				w.startClient(jobInterval, w.runImageJob)
				w.startClient(streamJobInterval, w.runStreamJob)
				w.startClient(jobInterval, w.runShell)
				w.startReusingClient(g, true)
			}
			if config.WithJobs {
				w.startReusingClient(g, false)
				w.startSplitClient()
				w.startTableClient()
				w.startClient(jobInterval, w.runJobChain)
				for _, shape := range jobShapes {
					w.startClient(jobInterval, func(random *rand.Rand) bool { return w.runJob(shape, random) })
				}
			}
		}
	}
	return w
}

// Stop waits for the requests and jobs in progress, until the workload's context ends.
func (w *Workload) Stop() {
	w.stop()
	w.clients.Wait()
	for _, c := range w.resendingClients {
		c.Close()
	}
}

func (w *Workload) newSession(number int) session {
	return session{Recorder: w.recorder, ctx: w.ctx, gateway: number % len(w.recorder.clients)}
}

func (w *Workload) startClient(meanInterval time.Duration, step func(*rand.Rand) (isAnswered bool)) {
	w.clientCount++
	random := rand.New(rand.NewPCG(w.recorder.history.Seed, w.clientCount))
	w.clients.Go(func() {
		for w.stopping.Err() == nil {
			if !step(random) {
				wait.Pause(w.stopping, failureBackoff)
			} else if meanInterval > 0 && (!w.config.IsPaced || meanInterval <= readInterval) {
				wait.Pause(w.stopping, time.Duration(random.Int64N(2*int64(meanInterval))))
			}
			w.waitForBurst(meanInterval, random)
		}
	})
}

func (w *Workload) newUniqueKey(directory, purpose string) string {
	return fmt.Sprintf("%s%s-%d", directory, purpose, w.uniqueCount.Add(1))
}

// chooseSize is log-uniform.
func chooseSize(random *rand.Rand, minimum, maximum float64) int64 {
	return int64(math.Ceil(minimum * math.Pow(maximum/minimum, random.Float64())))
}

func (w *Workload) writeKey(s session, g *group, random *rand.Rand) *Operation {
	key, size := g.chooseKey(random), chooseSize(random, minValueSize, 16<<10)
	switch choice := random.IntN(100); {
	case choice < 50:
		return s.putObject(key, size)
	case choice < 52:
		return s.putObject(key, chooseSize(random, 16<<10, choosePaced[float64](w, maxBufferedSize/2, 128<<10)))
	case choice < 62:
		return s.putObject(w.newUniqueKey(g.getDirectory(), "once"), size)
	case choice < 80:
		expected, _ := g.lastSeen.LoadOrStore(key, Absent)
		return s.putObjectIf(key, size, expected.(ValueID))
	case choice < 83:
		return s.putObjectIf(g.chooseDeletableKey(random), size, Absent)
	case choice < 90:
		return s.deleteObject(g.chooseDeletableKey(random))
	case choice < 93:
		return s.deleteObjects(g.getDirectory()+"deleted-a", g.getDirectory()+"deleted-b")
	case choice < 96:
		copied := s.copyObject(key, w.newUniqueKey(g.getDirectory(), "copy"), Absent)
		return s.getObject(copied.Key)
	default:
		// The copy must outlive its source.
		source := s.putObject(w.newUniqueKey(g.getDirectory(), "source"), size)
		if source.Outcome != Succeeded {
			return source
		}
		defer s.deleteObject(source.Key)
		return s.copyObject(source.Key, key, source.Value)
	}
}

func (w *Workload) readKey(s session, g *group, random *rand.Rand) *Operation {
	key := g.chooseKey(random)
	switch choice := random.IntN(100); {
	case choice < 45:
		return s.getObject(key)
	case choice < 70:
		return s.headObject(key)
	case choice < 80:
		return s.getRange(key, random.Int64N(minValueSize), chooseSize(random, 1, 64<<10))
	case choice < 84:
		return s.listObjects(g.getDirectory(), "")
	case choice < 86:
		return s.listObjects(g.getDirectory(), key)
	default:
		return s.getObject(w.recorder.chooseOldKey(random, key))
	}
}

// chooseOldKey prefers recent keys.
func (r *Recorder) chooseOldKey(random *rand.Rand, fallback string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.keys) == 0 {
		return fallback
	}
	return r.keys[max(len(r.keys)-int(chooseSize(random, 1, float64(len(r.keys)))), 0)]
}

// readAcrossGateways writes or reads a key through one gateway, and at once reads it through
// another. That is the narrowest window in which a replica that lags can be seen.
func (w *Workload) readAcrossGateways(g *group, random *rand.Rand, shouldWrite bool) bool {
	ctx, cancel := context.WithTimeout(w.ctx, roamingTimeout)
	defer cancel()
	first, second := w.newSession(random.Int()), w.newSession(random.Int())
	first.ctx, second.ctx = ctx, ctx
	key := g.chooseKey(random)
	if shouldWrite {
		g.noteReply(first.putObject(key, minValueSize))
	} else {
		first.headObject(key)
	}
	if ctx.Err() == nil && random.IntN(8) == 0 {
		return second.listObjects(key, "").isAnswered()
	}
	return ctx.Err() == nil && second.getObject(key).isAnswered()
}

func (w *Workload) writeLargeObject(random *rand.Rand) bool {
	g, s, other := w.groups[random.IntN(len(w.groups))], w.newSession(random.Int()), w.newSession(random.Int())
	key, size := g.chooseKey(random), chooseSize(random, maxBufferedSize+1, choosePaced[float64](w, 3*maxBufferedSize, maxBufferedSize+4096))
	if random.IntN(4) == 0 {
		key = w.newUniqueKey(g.getDirectory(), "large")
	}
	var written *Operation
	switch choice := random.IntN(6); {
	case choice == 0 && (!w.config.IsPaced || random.IntN(16) == 0):
		size += partSize - maxBufferedSize
		written = s.uploadObject(key, size, other, random.IntN(2) == 0)
	case choice <= 2:
		size = chooseSize(random, minValueSize, choosePaced[float64](w, 2*maxBufferedSize, 128<<10))
		written = s.uploadObject(key, size, other, random.IntN(2) == 0)
	case w.config.IsPaced: // The other clients and the jobs would read it too often.
		key = w.newUniqueKey(dataPrefix, "large")
		fallthrough
	default:
		written = s.putObject(key, size)
	}
	other.getRange(key, random.Int64N(size), random.Int64N(size))
	return written.isAnswered()
}

// StartReadBurst reads hot keys through gateways for duration without waiting for replies,
// so that fresh reads arrive at a node at the moment when it resumes.
func (w *Workload) StartReadBurst(gateways []int, duration time.Duration) {
	interval := choosePaced(w, burstInterval, 4*burstInterval)
	for _, gateway := range gateways {
		s := w.newSession(gateway)
		w.clients.Go(func() {
			random := rand.New(rand.NewPCG(w.recorder.history.Seed, uint64(s.ReadClock())))
			for end := s.ReadClock() + duration; s.ReadClock() < end && w.stopping.Err() == nil; wait.Pause(w.stopping, interval) {
				key := w.groups[random.IntN(len(w.groups))].chooseKey(random)
				w.clients.Go(func() { s.headObject(key) })
			}
		})
	}
}

// StartDeletions deletes the deletable keys through gateway without waiting. Unlike a PUT, a DELETE reaches the log while the other site is cut off.
func (w *Workload) StartDeletions(gateway int) {
	for _, g := range w.groups {
		for _, name := range slices.Compact(slices.Clone(keyNames[firstDeletableKey:])) {
			w.clients.Go(func() { g.noteReply(w.newSession(gateway).deleteObject(g.getDirectory() + name)) })
		}
	}
}
