package consensus

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ingestedTableBytes is about the size of the tables that compactions write to the last level of a large shard.
	ingestedTableBytes = 16 << 20
	lastLevel          = 6
)

// tableBuilder fills an empty database with rows in ascending order. It writes each row once, into a
// table that is ingested into the last level, where batches would pass a memtable and compactions.
type tableBuilder struct {
	database *pebble.DB
	fs       vfs.FS
	path     string
	// writer is nil between two tables.
	writer *sstable.Writer
}

func newTableBuilder(database *pebble.DB, fs vfs.FS, directory string) *tableBuilder {
	return &tableBuilder{database: database, fs: fs, path: fs.PathJoin(directory, "next-table")}
}

// addRows takes one chunk of scanRows.
func (b *tableBuilder) addRows(ctx context.Context, rows []byte) error {
	if b.writer == nil && len(rows) > 0 {
		file, err := b.fs.Create(b.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		options := NewDatabaseOptions()
		options.EnsureDefaults()
		b.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(lastLevel, b.database.TableFormat()))
	}
	for len(rows) > 0 {
		key, rest, err := cutField(rows)
		if err != nil {
			return err
		}
		var value []byte
		if value, rows, err = cutField(rest); err != nil {
			return err
		}
		if err := b.writer.Set(key, value); err != nil {
			return err
		}
	}
	if b.writer == nil || b.writer.Raw().EstimatedSize() < ingestedTableBytes {
		return nil
	}
	return b.ingestTable(ctx)
}

// closeTable syncs and closes the current table, if there is one.
func (b *tableBuilder) closeTable() error {
	writer := b.writer
	if writer == nil {
		return nil
	}
	b.writer = nil
	return writer.Close()
}

// ingestTable makes the rows added so far durable in the database.
func (b *tableBuilder) ingestTable(ctx context.Context) error {
	if b.writer == nil {
		return nil
	}
	if err := b.closeTable(); err != nil {
		return err
	}
	return b.database.Ingest(ctx, []string{b.path})
}
