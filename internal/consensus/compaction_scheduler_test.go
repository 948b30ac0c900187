package consensus

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestDatabaseOpensBeforeItsCompactions(t *testing.T) {
	// Outside a bubble, an Open that waits would hang the test.
	synctest.Test(t, func(t *testing.T) {
		disk, options := vfs.NewMem(), NewDatabaseOptions()
		options.FS, options.DisableAutomaticCompactions = disk, true
		database, err := pebble.Open("state", options)
		require.NoError(t, err)
		for range 2 * options.L0CompactionThreshold {
			require.NoError(t, database.Set([]byte("key"), nil, pebble.NoSync))
			require.NoError(t, database.Flush())
		}
		require.NoError(t, database.Close())

		resumed := make(chan struct{})
		options = NewDatabaseOptions()
		options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) {
				<-resumed
			}
			return nil
		}))
		database, err = openPebble("state", options)
		require.NoError(t, err)
		close(resumed)
		synctest.Wait()
		require.Zero(t, database.Metrics().Levels[0].TablesCount)
		require.NoError(t, database.Close())
	})
}
