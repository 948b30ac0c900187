package consensus

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestPowerLossDuringAChangeOfAMarkerKeepsTheDatabase(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	database, err := openFooterTestDatabase(disk, pebble.FormatVirtualSSTables)
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.NoSync))
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())

	var mutex sync.Mutex
	var images []*vfs.MemFS
	currentVersion := NewDatabaseOptions().FormatMajorVersion
	database, err = openFooterTestDatabase(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			mutex.Lock()
			defer mutex.Unlock()
			for range 8 {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
		}
		return nil
	})), currentVersion)
	require.NoError(t, err)
	// The first flush starts a new manifest.
	require.NoError(t, database.Set([]byte("later"), nil, pebble.NoSync))
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())

	require.NotEmpty(t, images)
	for _, image := range images {
		database, err := openFooterTestDatabase(image, currentVersion)
		require.NoError(t, err)
		_, closer, err := database.Get([]byte("key"))
		require.NoError(t, err)
		require.NoError(t, closer.Close())
		require.NoError(t, database.Close())
	}
}
