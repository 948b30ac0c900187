package recovery_test

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	_ "unsafe" // For go:linkname.

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/testenv"
)

const supersededMessage = "a shard has been recovered or has resumed its writes during this rollback"

// activeVersion belongs to the process, and no function lowers it. A test that does so must not be parallel.
//
//go:linkname activeVersion github.com/mobula-store/mobula/internal/format.active
var activeVersion atomic.Uint32

// pausingContext runs pause inside the first call from haltShards to a function whose name ends with calleeSuffix.
type pausingContext struct {
	context.Context
	calleeSuffix string
	pause        func()
	once         sync.Once
}

// Deadline precedes the timeout of haltShards, so that the context which that function derives forwards its calls here.
func (c *pausingContext) Deadline() (time.Time, bool) {
	counters := make([]uintptr, 32)
	frames := runtime.CallersFrames(counters[:runtime.Callers(0, counters)])
	for callee, _ := frames.Next(); callee.PC != 0; {
		caller, _ := frames.Next()
		if strings.HasSuffix(caller.Function, ".haltShards") {
			if strings.HasSuffix(callee.Function, c.calleeSuffix) {
				c.once.Do(c.pause)
			}
			return time.Now().Add(object.RequestTimeout / 2), true
		}
		callee = caller
	}
	return c.Context.Deadline()
}

// pauseRollbackOfVersion4 returns the halt of a rollback that has fenced the shard before the finalization of version 5.
func (f *restoreFixture) pauseRollbackOfVersion4() func(context.Context) error {
	var halt func(context.Context) error
	request, _ := f.interceptRestore(api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	f.waitUntil(func(c *assert.CollectT) {
		var err error
		halt, err = f.service.PauseBeforeHalt(f.ctx, request)
		assert.NoError(c, err)
	})
	return func(ctx context.Context) error {
		defer format.Activate(format.Version5)
		for {
			activeVersion.Store(format.Version4)
			// A node activates version 5 again at any change of its map, and halt then has no shard to halt.
			if err := halt(ctx); err != nil || format.GetActive() == format.Version4 {
				return err
			}
		}
	}
}

func (f *restoreFixture) endRollback() {
	f.waitUntil(func(c *assert.CollectT) {
		_, _ = f.client.RestoreMetadata(f.ctx, api.ChangeRequest{Apply: true})
		state, err := f.GetGateway("east").Objects.Metadata.GetRecoveryState(f.ctx, 0)
		require.NoError(c, err)
		assert.Empty(c, state.LockFences)
	})
}

func (f *restoreFixture) isShardHalted() bool {
	member := f.GetGateway("east").Objects.Member
	replicas := topology.ReadView(f.ctx, member, member.GetMap(), nil).ListReplicas(cluster.GetShardGroup(0))
	return slices.ContainsFunc(replicas, func(replica topology.Replica) bool { return replica.HaltReason != "" })
}

func TestPausedRollbackHaltsNoShardAfterItsEnd(t *testing.T) {
	f := newSerialRestoreFixture(t)
	halt := f.pauseRollbackOfVersion4()
	f.endRollback()
	require.ErrorContains(t, halt(f.ctx), supersededMessage)
	require.False(t, f.isShardHalted())
	f.putObject("later")
}

func TestPausedRollbackReplacesNoShardAfterItsRepetition(t *testing.T) {
	f := newRestoreFixture(t)
	change := api.ChangeRequest{Apply: true, AcceptDataLoss: true}
	request, deliverChunks := f.interceptRestore(change)
	deliverChunks(t)
	_, err := f.service.RestoreBackup(&pausingContext{Context: f.ctx, calleeSuffix: "context.WithTimeout", pause: func() {
		f.waitUntil(func(c *assert.CollectT) {
			plan, err := f.client.RestoreBackup(f.ctx, f.directory, change)
			require.NoError(c, err)
			assert.True(c, plan.Applied, "%q", plan.Problems)
		})
		f.putObject("later")
	}}, request)
	require.ErrorContains(t, err, supersededMessage)
	f.requireObject("later")
}

func TestKnownBugRollbackHaltsAShardAfterItsEnd(t *testing.T) {
	const attemptCount, pollCount = 5, 100
	f := newSerialRestoreFixture(t)
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Minute)
	defer cancel()
	isHalted := false
	// An election during the pause voids the halt, which names a leader and its term.
	for attempt := 0; attempt < attemptCount && !isHalted; attempt++ {
		hasEnded := false
		_ = f.pauseRollbackOfVersion4()(&pausingContext{Context: ctx, calleeSuffix: ".Call", pause: func() {
			f.endRollback()
			hasEnded = true
		}})
		require.True(t, hasEnded)
		for poll := 0; poll < pollCount && !isHalted; poll++ {
			time.Sleep(100 * time.Millisecond)
			isHalted = f.isShardHalted()
		}
	}
	testenv.ExpectBugIf(t, "N1186", isHalted, "the shard has halted after the end of the rollback")
}
