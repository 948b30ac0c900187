package maintenance

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/object"
)

// The steps of Collect, for tests that run one of them alone.
var (
	DrainGarbage        = drainGarbage
	DeleteGarbageMethod = deleteGarbageMethod
	SweepMethod         = sweepMethod
)

// ReadSavedMarks returns the marks in a node's data directory, indexed by group.
func ReadSavedMarks(directory string) []*consensuspb.Mark {
	_, saved := openMarkFile(vfs.Default, directory)
	return saved.Marks
}

// RaiseSavedMarks adds to the index of each mark in a stopped node's data directory, which also voids its tag.
func RaiseSavedMarks(directory string, addition uint64) error {
	file, saved := openMarkFile(vfs.Default, directory)
	for _, mark := range saved.Marks {
		mark.Index += addition
	}
	return file.saveState(saved)
}

// FormatPolicy returns the text whose change starts an audit.
func FormatPolicy(clusterMap *cluster.Map) string { return formatPolicy(clusterMap, topology{}) }

// CountRequiredCopies returns the copies that the audit leaves in each data site.
var CountRequiredCopies = countRequiredCopies

// StartShardWorkers runs the work of the shards' leaders on any node.
func StartShardWorkers(objects *object.Service, getLeaderTerm func(shardID uint32) uint64) *Service {
	s := &Service{config: Config{FS: vfs.NewMem(), UploadLifetime: DefaultUploadLifetime, GetTime: time.Now}, objects: objects, logger: slog.Default()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.startShardWorkers(getLeaderTerm)
	return s
}
