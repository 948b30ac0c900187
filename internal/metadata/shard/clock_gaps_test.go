package shard

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestExpiryCountsFromTheFirstClockRecordAfterARestore(t *testing.T) {
	const startUnixMs = startUnixS * 1000
	for source, restoreShard := range map[string]func(*attemptFixture){
		"backup": func(f *attemptFixture) {
			require.NoError(t, PrepareBackup(testShard, f.batch, &metadatapb.Backup{}, nil))
		},
		"old replica": func(f *attemptFixture) { f.sendCommand(&metadatapb.Command{Restored: true}) },
	} {
		f := newAttemptFixture(t)
		f.sendMutation(nil, &metadatapb.Mutation{Operation: &metadatapb.Mutation_SetClock{SetClock: startUnixMs}})
		restoreShard(f)
		f.restartMachine()
		f.sendMutation(nil, &metadatapb.Mutation{Operation: &metadatapb.Mutation_SetClock{SetClock: startUnixMs + 1}})
		gaps := f.machine.header.ClockGaps
		lastGap := gaps[len(gaps)-1]
		assert.Equal(t, []int64{0, startUnixMs + 1}, []int64{lastGap.StartUnixMs, lastGap.EndUnixMs}, source)
	}
}
