package scheduler

import (
	"cmp"
	"slices"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/rpc"
)

// placeRow completes the spec of a task of a job with a table, which has that of its largest object so far.
func (s *taskSpec) placeRow(task *jobpb.Task) {
	if task.Reused != nil {
		return
	}
	// Nodes share a temporary copy among the tasks of such a job.
	if source := task.Input.GetObject().GetBlob(); source.GetSize() > 0 {
		s.sharedCopyID = source.Checksum | 1
	}
	if len(task.Sidecars) > 0 && jobplan.IsSheetRow(task) {
		s.holders, s.size = findRowHolders(task)
	}
}

// findRowHolders returns the nodes that have more than half of the row's stored bytes, or else those that have the
// most, and the size of all its objects.
func findRowHolders(task *jobpb.Task) (holders []rpc.NodeID, size int64) {
	sizeByNode := map[rpc.NodeID]int64{}
	for _, pinned := range jobplan.ListObjects(task) {
		source := pinned.Object.GetBlob()
		if len(source.GetCopies()) > 0 {
			size += source.Size
		}
		for _, stored := range source.GetCopies() {
			id := rpc.NodeID(stored.Node)
			if _, isKnown := sizeByNode[id]; !isKnown {
				holders = append(holders, id)
			}
			sizeByNode[id] += source.Size
		}
	}
	if len(holders) == 0 {
		return nil, 0
	}
	slices.SortStableFunc(holders, func(first, second rpc.NodeID) int {
		return cmp.Compare(sizeByNode[second], sizeByNode[first])
	})
	minSize := min(size/2+1, sizeByNode[holders[0]])
	return slices.DeleteFunc(holders, func(id rpc.NodeID) bool { return sizeByNode[id] < minSize }), size
}

// maxSharedCopyCount bounds the temporary copies that the scheduler remembers for one node.
const maxSharedCopyCount = 8

// hasSharedCopy reports whether n has recently run a task on a temporary copy of the object of t.
func (n *node) hasSharedCopy(t *task) bool { return slices.Contains(n.sharedCopyIDs, t.sharedCopyID) }

func (n *node) recordSharedCopy(t *task) {
	if t.sharedCopyID != 0 && !n.hasSharedCopy(t) {
		n.sharedCopyIDs = append(n.sharedCopyIDs[max(0, len(n.sharedCopyIDs)+1-maxSharedCopyCount):], t.sharedCopyID)
	}
}
