package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// recordSyncs makes syncDuration the pacer's mean.
func recordSyncs(pacer *diskPacer, syncDuration time.Duration) {
	for range 20 * meanSyncCount {
		pacer.recordSync(time.Now().Add(-syncDuration))
	}
}

func TestTablesOfAHostShareARateThatFollowsItsSyncs(t *testing.T) {
	for syncDuration, expectedPause := range map[time.Duration]time.Duration{
		100 * time.Microsecond: 2400 * time.Microsecond, 2 * time.Millisecond: 48 * time.Millisecond, time.Second: maxTableBufferPause,
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer := newDiskPacer(minMemtableBytes)
			recordSyncs(pacer, syncDuration)
			require.InEpsilon(t, expectedPause, pacer.reserveWrite(), 0.01)
			require.InEpsilon(t, 2*expectedPause, pacer.reserveWrite(), 0.01)
			time.Sleep(2 * logIdleTimeout)
			require.Zero(t, pacer.reserveWrite(), "the log is idle")
		})
	}
}

func TestTablesStopYieldingBeforeMemtablesRunOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newDiskPacer(minMemtableBytes)
		for range 2 {
			recordSyncs(pacer, time.Millisecond)
			for range maxYieldMemtableCount {
				require.Positive(t, pacer.reserveWrite())
				pacer.recordCommit(minMemtableBytes/2, minMemtableBytes/2/memtableBytesPerRow)
			}
			require.Zero(t, pacer.reserveWrite())
			time.Sleep(2 * tableBurstGap)
		}
	})
}

func TestLargeTableYieldsForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newTableSlots(minMemtableBytes)
		table, err := slots.createTable(flushCategory, func() (vfs.File, error) { return vfs.NewMem().Create("1.sst", flushCategory) })
		require.NoError(t, err)
		start := time.Now()
		for range 100 {
			recordSyncs(slots.diskPacer, time.Second)
			_, err := table.Write(make([]byte, tableBufferBytes))
			require.NoError(t, err)
		}
		require.NoError(t, table.Close())
		require.Equal(t, maxYieldDuration, time.Since(start))
	})
}
