package maintenance

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

var errCopyMissing = errors.New("a blob lacks a copy")

// HasCopiesInSite reports whether every blob of a shard names its copies in each data site, and the nodes
// of site confirm that they hold theirs. It stops at the first blob for which that is false.
func HasCopiesInSite(ctx context.Context, objects *object.Service, shardID uint32, site string) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checker := &Checker{Objects: objects, Report: func(problem *api.FsckProblem) error {
		if problem.Site == site || problem.Kind == api.ProblemUnderreplicated {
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
