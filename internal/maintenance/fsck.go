package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Checker compares every record with its copies: current objects, parts and the versions that jobs retain.
type Checker struct {
	Objects *object.Service
	// Verify makes the nodes read every byte. Otherwise they report absent copies and the corruption that they know of.
	Verify bool
	// Report receives each problem. Calls do not overlap. Its error ends the check.
	Report func(*api.FsckProblem) error

	// mutex guards summary, and reportMutex orders the calls of Report.
	mutex, reportMutex sync.Mutex
	summary            api.FsckSummary
}

// GetSummary returns the counts so far. It may run concurrently with CheckRecords.
func (c *Checker) GetSummary() api.FsckSummary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.summary
}

// CheckRecords fails if it cannot read every record. It asks the nodes to repair the damage that it finds.
func (c *Checker) CheckRecords(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for shardID := range c.Objects.Metadata.GetShardCount() {
		group.Go(func() error {
			scanRecords := func(ctx context.Context, visit pageVisitor) error {
				return c.Objects.Metadata.ScanRecords(ctx, shardID, visit)
			}
			return metadata.ScanWithTimeout(ctx, object.RequestTimeout, scanRecords, func(page []*metadatapb.BlobRecord) error { return c.checkPage(ctx, page) })
		})
	}
	return group.Wait()
}

// checkCopies returns the kind of problem of each copy that has one.
func (c *Checker) checkCopies(ctx context.Context, page []*metadatapb.BlobRecord) map[*blobpb.Copy]string {
	type batch struct {
		copies    []*blobpb.Copy
		ids       []*blobpb.WriteID
		byteCount int64
	}
	batches := map[rpc.NodeID]batch{}
	for _, record := range page {
		for _, stored := range record.Blob.GetCopies() {
			b := batches[rpc.NodeID(stored.Node)]
			b.copies, b.ids = append(b.copies, stored), append(b.ids, stored.Id)
			if c.Verify {
				b.byteCount += record.Blob.Size
			}
			batches[rpc.NodeID(stored.Node)] = b
		}
	}
	var mutex sync.Mutex
	kinds := map[*blobpb.Copy]string{}
	_ = forEachNode(batches, func(node rpc.NodeID, b batch) error {
		var results []error
		if c.Objects.Member.IsLive(node) {
			ctx, cancel := WithTransferTimeout(ctx, b.byteCount)
			defer cancel()
			results, _ = c.Objects.Blobs.CheckCopies(ctx, node, b.ids, c.Verify) // Without results, the copies are unreachable.
		}
		mutex.Lock()
		defer mutex.Unlock()
		for index, stored := range b.copies {
			switch {
			case len(results) != len(b.copies):
				kinds[stored] = api.ProblemUnreachable
			case rpc.GetCode(results[index]) == rpc.Absent:
				kinds[stored] = api.ProblemMissing
			case results[index] != nil:
				kinds[stored] = api.ProblemCorrupt
			}
		}
		return nil
	})
	return kinds
}

func (c *Checker) checkPage(ctx context.Context, page []*metadatapb.BlobRecord) error {
	kinds := c.checkCopies(ctx, page)
	// A copy that is absent may have been collected since the page was read. One that is referenced now was referenced throughout.
	var absent []*blobpb.Copy
	for stored, kind := range kinds {
		if kind == api.ProblemMissing {
			absent = append(absent, stored)
		}
	}
	lookupContext, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	statuses, err := c.Objects.Metadata.ClassifyCopiesByMajority(lookupContext, absent)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	for index, status := range statuses {
		if status != metadatapb.CopyStatus_COPY_STATUS_REFERENCED {
			delete(kinds, absent[index])
		}
	}
	clusterMap := c.Objects.Member.GetMap()
	t := readTopology(c.Objects.Member, clusterMap)
	for _, record := range page {
		var problems []*api.FsckProblem
		copies, intactCount := record.Blob.GetCopies(), 0
		for _, stored := range copies {
			node := clusterMap.GetNode(rpc.NodeID(stored.Node))
			kind := kinds[stored]
			if kind == "" {
				intactCount++
				continue
			}
			if kind != api.ProblemUnreachable {
				reportDamage(c.Objects, stored)
			}
			if !clusterMap.RetainsCopies(rpc.NodeID(stored.Node)) {
				problems = append(problems, &api.FsckProblem{Kind: kind, Site: node.GetSite(), Node: node.GetName()})
			}
		}
		for index, stored := range copies {
			if holder := t.getHolder(stored); !holder.leaving && t.sharesRackNeedlessly(stored, copies[:index]) {
				problems = append(problems, &api.FsckProblem{
					Kind: api.ProblemColocated, Site: holder.site, Node: clusterMap.GetNode(rpc.NodeID(stored.Node)).GetName(),
				})
			}
		}
		if record.Blob.IsInline() {
			if _, err := blob.ReadInline(record.Blob); err != nil {
				problems = append(problems, &api.FsckProblem{Kind: api.ProblemCorrupt})
			}
		}
		for _, site := range clusterMap.GetDataSites() {
			if isUnderreplicated(clusterMap, record, site) {
				problems = append(problems, &api.FsckProblem{Kind: api.ProblemUnderreplicated, Site: site})
			}
		}
		if err := c.recordProblems(record, intactCount, problems); err != nil {
			return err
		}
	}
	return nil
}

// isUnderreplicated reports whether record names too few copies in site, in whatever state their nodes are.
func isUnderreplicated(clusterMap *cluster.Map, record *metadatapb.BlobRecord, site string) bool {
	count := 0
	for _, stored := range record.Blob.GetCopies() {
		if clusterMap.GetNode(rpc.NodeID(stored.Node)).GetSite() == site {
			count++
		}
	}
	return !record.Blob.IsInline() && count < countRequiredCopies(clusterMap, record)
}

// formatOwner returns api.FsckProblem.Owner.
func formatOwner(kind metadatapb.OwnerKind) string {
	return strings.ToLower(strings.TrimPrefix(kind.String(), "OWNER_KIND_"))
}

func (c *Checker) recordProblems(record *metadatapb.BlobRecord, intactCount int, problems []*api.FsckProblem) error {
	c.mutex.Lock()
	c.summary.RecordCount++
	c.summary.CopyCount += int64(len(record.Blob.GetCopies()))
	c.summary.ByteCount += record.Blob.GetSize()
	for _, problem := range problems {
		c.summary.AddProblem(problem.Kind)
	}
	c.mutex.Unlock()
	for _, problem := range problems {
		bucketName := cmp.Or(c.Objects.Member.GetMap().GetBucketByID(record.BucketId).GetName(), fmt.Sprintf("_deleted-%d", record.BucketId))
		problem.URL, problem.Owner = "s3://"+bucketName+"/"+record.Key, formatOwner(record.Kind)
		problem.VersionID, problem.UploadID, problem.PartNumber, problem.IntactCopyCount = record.VersionId, record.UploadId, record.PartNumber, intactCount
		c.reportMutex.Lock()
		err := c.Report(problem)
		c.reportMutex.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}
