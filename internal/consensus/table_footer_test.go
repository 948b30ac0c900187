package consensus

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openFooterTestDatabase(disk vfs.FS, version pebble.FormatMajorVersion) (*pebble.DB, error) {
	options := NewDatabaseOptions()
	options.FS, options.FormatMajorVersion = databaseFS{FS: disk}, version
	options.Logger = databaseLogger{libraryLogger: libraryLogger{slog.New(slog.DiscardHandler)}}
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	return pebble.Open("/state", options)
}

func TestEachFlippedBitOfATableFooterIsHarmlessOrDetected(t *testing.T) {
	currentVersion := NewDatabaseOptions().FormatMajorVersion
	for writerVersion, tableFormat := range map[pebble.FormatMajorVersion]sstable.TableFormat{
		pebble.FormatVirtualSSTables: sstable.TableFormatPebblev4, // formats 1 to 3
		currentVersion:               sstable.TableFormatPebblev6,
	} {
		t.Run(tableFormat.String(), func(t *testing.T) {
			original := vfs.NewCrashableMem()
			database, err := openFooterTestDatabase(original, writerVersion)
			require.NoError(t, err)
			require.Equal(t, tableFormat, database.TableFormat())
			require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.NoSync))
			require.NoError(t, database.Flush())
			levels, err := database.SSTables()
			require.NoError(t, err)
			require.NoError(t, database.Close())
			table := levels[0][0]

			for bit := range 8 * tableFormat.FooterSize() {
				disk := original.CrashClone(vfs.CrashCloneCfg{})
				file, err := disk.OpenReadWrite(fmt.Sprintf("/state/%s%s", table.FileNum, tableSuffix), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				damaged, offset := make([]byte, 1), int64(table.Size)-1-int64(bit/8)
				_, err = file.ReadAt(damaged, offset)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte{damaged[0] ^ 1<<(bit%8)}, offset)
				require.NoError(t, err)
				require.NoError(t, file.Close())

				database, err := openFooterTestDatabase(disk, currentVersion)
				require.NoError(t, err)
				if value, closer, err := database.Get([]byte("key")); err == nil {
					require.Equal(t, sstable.TableFormatPebblev4, tableFormat, "the checksum has missed bit %d", bit)
					require.Equal(t, "value", string(value))
					require.NoError(t, closer.Close())
				} else {
					require.True(t, pebble.IsCorruptionError(err), "bit %d: %v", bit, err)
				}
				require.NoError(t, database.Close())
			}
		})
	}
}
