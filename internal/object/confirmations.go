package object

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// copyCheck asks one node for its copies of the objects with the given indexes. results is nil unless it has answered.
type copyCheck struct {
	ids     []*blobpb.WriteID
	indexes []int
	results []error
}

// GetConfirmedObjects returns the current version of each key, or nil if it is absent or no node confirms a copy.
// It sends one call to each node, and waits for none once all objects are confirmed.
func (s *Service) GetConfirmedObjects(ctx context.Context, bucket *clusterpb.Bucket, keys []string) ([]*metadatapb.Object, error) {
	objects := make([]*metadatapb.Object, len(keys))
	var lookups errgroup.Group
	for index, key := range keys {
		lookups.Go(func() (err error) {
			if objects[index], err = s.GetObject(ctx, bucket, key); errors.Is(err, metadata.ErrNoSuchKey) {
				objects[index], err = nil, nil
			}
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	isUnconfirmed := map[int]bool{}
	checks := map[rpc.NodeID]*copyCheck{}
	for index, object := range objects {
		if stored := object.GetBlob(); stored.GetSize() == 0 {
			continue
		} else if stored.IsInline() {
			if _, err := blob.ReadInline(stored); err == nil {
				continue
			}
		}
		isUnconfirmed[index] = true
		for _, stored := range object.Blob.Copies {
			node := rpc.NodeID(stored.Node)
			if checks[node] == nil {
				checks[node] = new(copyCheck)
			}
			checks[node].ids, checks[node].indexes = append(checks[node].ids, stored.Id), append(checks[node].indexes, index)
		}
	}
	s.runCopyChecks(ctx, checks, isUnconfirmed)
	for index := range isUnconfirmed {
		objects[index] = nil
	}
	return objects, nil
}

// runCopyChecks deletes the confirmed objects from isUnconfirmed.
func (s *Service) runCopyChecks(ctx context.Context, checks map[rpc.NodeID]*copyCheck, isUnconfirmed map[int]bool) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	answers := make(chan *copyCheck, len(checks))
	for node, check := range checks {
		go func() {
			check.results, _ = s.Blobs.CheckCopies(ctx, node, check.ids, false)
			answers <- check
		}()
	}
	receiveCopyChecks(answers, len(checks), isUnconfirmed)
}

func receiveCopyChecks(answers <-chan *copyCheck, count int, isUnconfirmed map[int]bool) {
	for ; count > 0 && len(isUnconfirmed) > 0; count-- {
		check := <-answers
		for position, result := range check.results {
			if result == nil {
				delete(isUnconfirmed, check.indexes[position])
			}
		}
	}
}
