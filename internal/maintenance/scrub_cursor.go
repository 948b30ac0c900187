package maintenance

// The scrub visits the copies in order of shard and ID, and saves its position so that a restart continues there.
// The file is a hint: without it, a pass starts at a random shard.
//
//	scrub-cursor: blobpb.WriteID of the last verified copy

import (
	"cmp"
	"io"
	"math/rand/v2"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/durable"
)

func (w *storageWorker) getScrubCursorPath() string {
	return w.config.FS.PathJoin(w.config.Directory, "scrub-cursor")
}

func (w *storageWorker) loadScrubCursor(shardCount uint32) *blobpb.WriteID {
	if file, err := w.config.FS.Open(w.getScrubCursorPath()); err == nil {
		defer file.Close()
		cursor := &blobpb.WriteID{}
		if content, err := io.ReadAll(file); err == nil && cursor.UnmarshalVT(content) == nil && cursor.Shard < shardCount {
			return cursor
		}
	}
	return &blobpb.WriteID{Shard: rand.Uint32N(shardCount)}
}

func (w *storageWorker) saveScrubCursor(cursor *blobpb.WriteID) {
	content, _ := cursor.MarshalVT() // Encoding cannot fail.
	if err := durable.ReplaceFile(w.config.FS, w.getScrubCursorPath(), content); err != nil {
		w.logger.Debug("the position of the scrub was not saved", "error", err)
	}
}

// followsCursor compares two copies of one shard.
func followsCursor(id, cursor *blobpb.WriteID) bool {
	return cmp.Or(cmp.Compare(id.Writer, cursor.Writer), cmp.Compare(id.Sequence, cursor.Sequence)) > 0
}
