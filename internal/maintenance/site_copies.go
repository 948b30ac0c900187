package maintenance

import (
	"context"
	"errors"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

var errCopyMissing = errors.New("a blob lacks a copy")

// HasCopiesInSite reports whether every blob of a shard names its copies in each data site, and the nodes
// of site confirm that they hold theirs. It stops at the first blob for which that is false.
func HasCopiesInSite(ctx context.Context, objects *object.Service, shardID uint32, site string) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checker := &Checker{Objects: objects, Report: func(problem *api.FsckProblem) error {
		if problem.Owner == formatOwner(metadatapb.OwnerKind_OWNER_KIND_BACKUP) && problem.IntactCopyCount == 0 {
			return nil // No site can supply it, and no user can delete it.
		}
		if problem.Site == site && problem.Kind != api.ProblemColocated || problem.Kind == api.ProblemUnderreplicated {
			return errCopyMissing
		}
		return nil
	}}
	err := objects.Metadata.ScanRecords(ctx, shardID, func(page []*metadatapb.BlobRecord) error { return checker.checkPage(ctx, page) })
	if errors.Is(err, errCopyMissing) {
		return false, nil
	}
	return err == nil, err
}

// VerifyCopiesInSite makes the nodes of site read every byte of their copies of a shard's blobs. They mark and
// repair the damaged ones, which HasCopiesInSite then finds. It fails if a node does not answer.
func VerifyCopiesInSite(ctx context.Context, objects *object.Service, shardID uint32, site string) error {
	checker := &Checker{Objects: objects, Verify: true}
	return objects.Metadata.ScanRecords(ctx, shardID, func(page []*metadatapb.BlobRecord) error {
		clusterMap := objects.Member.GetMap()
		for _, record := range page {
			if record.Blob != nil {
				record.Blob.Copies = slices.DeleteFunc(record.Blob.Copies, func(stored *blobpb.Copy) bool {
					return clusterMap.GetNode(rpc.NodeID(stored.Node)).GetSite() != site
				})
			}
		}
		for stored, kind := range checker.checkCopies(ctx, page) {
			if kind == api.ProblemUnreachable {
				return rpc.Errorf(rpc.Unreachable, "node %s has not verified its copies",
					clusterMap.GetNode(rpc.NodeID(stored.Node)).GetName())
			}
		}
		return nil
	})
}
