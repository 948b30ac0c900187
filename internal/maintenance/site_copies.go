package maintenance

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// siteStepPageCount is the number of pages whose copies share one call to each node: about 50 copies with 600 nodes.
const siteStepPageCount = 8

// siteChecker checks that records name their copies in each data site, and that the nodes of site hold theirs.
type siteChecker struct {
	objects *object.Service
	site    string
	// verify makes those nodes read every byte.
	verify bool
}

type recordPage struct {
	records    []*metadatapb.BlobRecord
	nextCursor []byte
}

// advanceScan returns scan after its next pages. It ends before the first page that fails the check, and blocker says why.
func (c siteChecker) advanceScan(ctx context.Context, scan *maintenancepb.SiteScan) (
	next *maintenancepb.SiteScan, blocker string, err error,
) {
	pages, err := c.readPages(ctx, scan)
	if err != nil {
		return scan, "", err
	}
	clusterMap, inSite := c.objects.Member.GetMap(), []*metadatapb.BlobRecord{}
	for _, page := range pages {
		for _, record := range page.records {
			copies := slices.DeleteFunc(slices.Clone(record.Blob.GetCopies()), func(stored *blobpb.Copy) bool {
				return clusterMap.GetNode(rpc.NodeID(stored.Node)).GetSite() != c.site
			})
			inSite = append(inSite, &metadatapb.BlobRecord{Blob: &blobpb.Blob{Size: record.Blob.GetSize(), Copies: copies}})
		}
	}
	problems := (&Checker{Objects: c.objects, Verify: c.verify}).checkCopies(ctx, inSite)
	next = proto.CloneOf(scan)
	for _, page := range pages {
		if blocker, err = c.findBlocker(ctx, page.records, problems); blocker != "" || err != nil {
			break
		}
		next.Cursor, next.IsComplete = page.nextCursor, len(page.nextCursor) == 0
		next.RecordCount += int64(len(page.records))
	}
	return next, blocker, err
}

// readPages reads nothing behind a page that awaits copies.
func (c siteChecker) readPages(ctx context.Context, scan *maintenancepb.SiteScan) (pages []recordPage, _ error) {
	var rows pacer
	for cursor := scan.Cursor; ; {
		pageContext, cancel := context.WithTimeout(ctx, object.RequestTimeout)
		records, nextCursor, err := c.objects.Metadata.ListRecords(pageContext, scan.Shard, cursor)
		cancel()
		if err != nil {
			return nil, err
		}
		cursor, pages = nextCursor, append(pages, recordPage{records, nextCursor})
		if len(cursor) == 0 || len(pages) == siteStepPageCount || c.verify || slices.ContainsFunc(records, c.lacksCopies) {
			return pages, nil
		}
		if err := rows.waitForTurn(ctx, int64(len(records)), auditRowsPerSecond); err != nil {
			return nil, err
		}
	}
}

func (c siteChecker) lacksCopies(record *metadatapb.BlobRecord) bool {
	clusterMap := c.objects.Member.GetMap()
	return slices.ContainsFunc(clusterMap.GetDataSites(), func(site string) bool { return isUnderreplicated(clusterMap, record, site) })
}

// findBlocker returns "" if records pass the check. problems is the result of checkCopies for their copies in the site.
func (c siteChecker) findBlocker(ctx context.Context, records []*metadatapb.BlobRecord, problems map[*blobpb.Copy]string) (
	blocker string, err error,
) {
	var suspects []*metadatapb.BlobRecord
	for _, record := range records {
		lacksCopies := c.lacksCopies(record)
		if lacksCopies && record.Kind != metadatapb.OwnerKind_OWNER_KIND_BACKUP {
			return describeBlocker(&api.FsckProblem{Kind: api.ProblemUnderreplicated}), nil
		}
		if lacksCopies || slices.ContainsFunc(record.Blob.GetCopies(), func(stored *blobpb.Copy) bool { return problems[stored] != "" }) {
			suspects = append(suspects, record)
		}
	}
	// This tells a lost copy from one that has been collected, and asks for its repair.
	checker := &Checker{Objects: c.objects, Verify: c.verify, Report: func(problem *api.FsckProblem) error {
		if problem.Owner == formatOwner(metadatapb.OwnerKind_OWNER_KIND_BACKUP) && problem.IntactCopyCount == 0 {
			return nil // No site can supply it, and no user can delete it.
		}
		if blocker == "" && (problem.Site == c.site && problem.Kind != api.ProblemColocated || problem.Kind == api.ProblemUnderreplicated) {
			blocker = describeBlocker(problem)
		}
		return nil
	}}
	if len(suspects) > 0 {
		err = checker.checkPage(ctx, suspects)
	}
	return blocker, err
}

func describeBlocker(problem *api.FsckProblem) string {
	if problem.Kind == api.ProblemUnderreplicated {
		return "copies have yet to be made"
	}
	return fmt.Sprintf("a copy on %s is %s", problem.Node, problem.Kind)
}

// CentralSiteScan checks a site whose return has begun under format version 4, so that other nodes may not do their
// parts. It has the site's nodes read each copy, one shard after another. The zero value is at the beginning.
type CentralSiteScan struct{ scan *maintenancepb.SiteScan }

// Advance continues the scan until it is complete or must wait. Every shard must be fenced.
func (s *CentralSiteScan) Advance(ctx context.Context, objects *object.Service, site string) (isComplete bool, err error) {
	if s.scan == nil {
		s.scan = &maintenancepb.SiteScan{}
	}
	for s.scan.Shard < objects.Metadata.GetShardCount() {
		var blocker string
		if s.scan, blocker, err = (siteChecker{objects, site, true}).advanceScan(ctx, s.scan); blocker != "" || err != nil {
			return false, err
		}
		if s.scan.IsComplete {
			s.scan = &maintenancepb.SiteScan{Shard: s.scan.Shard + 1}
		}
	}
	return true, nil
}
