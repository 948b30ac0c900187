package maintenance

// While a site joins, the leader of each shard checks its records in order with a siteChecker. The shard is fenced
// first, so a record that has passed keeps its copies in the site, and so a SiteScan stays true whoever holds it.
// The leader sends it to the shard's other replicas, whose hosts save it, and a new leader continues from its own.
// What a storage node loses after the scan has passed is for site_verification.go. See journal/site-return.md.
//
//	site-scans: a checkpoint of maintenancepb.SiteScanList

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// siteCheckInterval separates the attempts of a check that waits, and the saves of the scans.
	siteCheckInterval = time.Second
	// While more than longCatchUpCount copies are missing, a scan that waits adds catchUpScanDelay. Each attempt reads
	// a page, with the credit that the transfers need.
	longCatchUpCount = 10_000
	catchUpScanDelay = 4 * time.Second
	// All shards together have catchUpTransfersPerNode small transfers in flight for each storage node, so that their
	// changes wait for credit without a gap. One shard has from defaultWindow to maxCatchUpWindow.
	catchUpTransfersPerNode = 48
	maxCatchUpWindow        = 2048
)

var (
	storeSiteScanMethod = rpc.NewMethod[maintenancepb.SiteScan, rpc.Empty]("maintenance.StoreSiteScan", rpc.Data)
	// ListSiteScansMethod returns the scans that a metadata node knows of, which may be those of an earlier return.
	ListSiteScansMethod = rpc.NewMethod[rpc.Empty, maintenancepb.SiteScanList]("maintenance.ListSiteScans", rpc.Data)
)

// siteScanTable holds the furthest scan of each shard that one metadata node knows of. Its scans are never modified.
type siteScanTable struct {
	*Service
	path      string
	isUnsaved atomic.Bool

	mutex sync.Mutex
	scans map[uint32]*maintenancepb.SiteScan
}

func (s *Service) openSiteScanTable() *siteScanTable {
	t := &siteScanTable{Service: s, path: s.config.FS.PathJoin(s.config.Directory, "site-scans"), scans: map[uint32]*maintenancepb.SiteScan{}}
	saved := &maintenancepb.SiteScanList{}
	loadCheckpoint(s.config.FS, t.path, saved)
	for _, scan := range saved.Scans {
		t.scans[scan.Shard] = scan
	}
	return t
}

// isFurtherScan reports whether first has more progress than second, which is of the same return and generation, or nil.
func isFurtherScan(first, second *maintenancepb.SiteScan) bool {
	return second == nil || !second.IsComplete && (first.IsComplete || first.RecordCount >= second.RecordCount)
}

// findScan returns nil unless the table has a scan of this return and generation.
func (t *siteScanTable) findScan(key *maintenancepb.SiteScan) *maintenancepb.SiteScan {
	if known := t.scans[key.Shard]; known.GetJoinVersion() == key.JoinVersion && known.GetGeneration() == key.Generation {
		return known
	}
	return nil
}

func (t *siteScanTable) storeScan(scan *maintenancepb.SiteScan) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if scan.JoinVersion == t.objects.Member.GetMap().GetSiteJoinVersion() && isFurtherScan(scan, t.findScan(scan)) {
		t.scans[scan.Shard] = scan
		t.isUnsaved.Store(true)
	}
}

func (t *siteScanTable) listScans() []*maintenancepb.SiteScan {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.scans))
}

// runSaves also saves at the node's stop. It repeats a failed save only after the next change.
func (t *siteScanTable) runSaves() {
	for isLastSave := false; !isLastSave; {
		isLastSave = wait.Sleep(t.ctx, siteCheckInterval) != nil
		if !t.isUnsaved.Swap(false) {
			continue
		}
		if err := saveCheckpoint(t.config.FS, t.path, &maintenancepb.SiteScanList{Scans: t.listScans()}); err != nil {
			t.logger.Debug("the scans of the joining site were not saved", "error", err)
		}
	}
}

func (s *Service) startSiteScans(table *siteScanTable, workers []*shardWorker) {
	transport := s.objects.Member.GetTransport()
	storeSiteScanMethod.HandleInline(transport, func(_ rpc.NodeID, scan *maintenancepb.SiteScan, reply func(*rpc.Empty, error)) {
		if int(scan.Shard) < len(workers) {
			table.storeScan(proto.CloneOf(scan))
		}
		reply(&rpc.Empty{}, nil)
	})
	ListSiteScansMethod.Handle(transport, func(context.Context, rpc.NodeID, *rpc.Empty) (*maintenancepb.SiteScanList, error) {
		list := &maintenancepb.SiteScanList{Scans: table.listScans()}
		for _, w := range workers {
			if scan := w.getSiteScan(); scan != nil {
				list.Scans = append(list.Scans, w.describeSiteScan(scan))
			}
		}
		return list, nil
	})
	s.goroutines.Go(table.runSaves)
	for _, w := range workers {
		s.startTask("site scan", nil, fixInterval(siteCheckInterval), w.scanJoiningSite)
	}
}

// getSiteScan returns nil unless a site joins and this node leads the shard.
func (w *shardWorker) getSiteScan() *maintenancepb.SiteScan {
	joinVersion := w.objects.Member.GetMap().GetSiteJoinVersion()
	if joinVersion == 0 {
		return nil
	}
	term := w.getLeaderTerm(w.shardID)
	if term == 0 {
		return nil
	}
	generation, _ := consensus.SplitTerm(term)
	empty := &maintenancepb.SiteScan{Shard: w.shardID, JoinVersion: joinVersion, Generation: generation}
	w.siteScans.mutex.Lock()
	defer w.siteScans.mutex.Unlock()
	return cmp.Or(w.siteScans.findScan(empty), empty)
}

func (w *shardWorker) describeSiteScan(scan *maintenancepb.SiteScan) *maintenancepb.SiteScan {
	if scan.IsComplete {
		return scan
	}
	scan = proto.CloneOf(scan)
	if blocker := w.siteScanBlocker.Load(); blocker != nil {
		scan.Blocker = *blocker
	}
	if pass := w.catchUp.Load(); pass != nil {
		scan.MissingCount = max(pass.missingCount.Load(), 0)
	}
	return scan
}

// scanJoiningSite advances the shard's scan until it is complete or must wait.
func (w *shardWorker) scanJoiningSite(ctx context.Context) error {
	for {
		clusterMap, scan := w.objects.Member.GetMap(), w.getSiteScan()
		if scan == nil || scan.IsComplete || scan.JoinVersion != clusterMap.GetSiteJoinVersion() {
			w.siteScanBlocker.Store(nil)
			return nil
		}
		if w.fencedScan.GetJoinVersion() != scan.JoinVersion || w.fencedScan.GetGeneration() != scan.Generation {
			fenceContext, cancel := context.WithTimeout(ctx, object.RequestTimeout)
			err := w.objects.Metadata.FencePlacement(fenceContext, clusterMap)
			if cancel(); err != nil {
				return err
			}
			w.fencedScan = scan
		}
		startTime := time.Now()
		next, blocker, err := siteChecker{objects: w.objects, site: clusterMap.GetJoiningSite()}.advanceScan(ctx, scan)
		w.siteScanBlocker.Store(&blocker)
		w.siteScans.storeScan(next)
		for _, host := range clusterMap.GetReplicas(cluster.GetShardGroup(w.shardID)) {
			if host != w.self {
				// A host that misses it repeats some pages if it becomes the leader.
				_ = storeSiteScanMethod.Send(w.objects.Member.GetTransport(), host, next)
			}
		}
		if blocker != "" || err != nil {
			wait.Pause(ctx, min(time.Since(startTime), object.RequestTimeout)) // Repeated steps take at most half of the time.
			if pass := w.catchUp.Load(); pass != nil && pass.missingCount.Load() > longCatchUpCount {
				wait.Pause(ctx, catchUpScanDelay)
			}
			return err
		}
	}
}

// catchUpPass is a pass of catchUpSite.
type catchUpPass struct {
	// missingCount is the blobs that were counted without a copy in the joining site, less those that have received one.
	missingCount atomic.Int64
}

// catchUpSite adds the missing copies of the records from cursor on. It leaves the surplus ones in the other site to a
// later pass, because their removal takes longer than the transfer and makes no object safer.
func (w *shardWorker) catchUpSite(ctx context.Context, cursor []byte) scanResult {
	pass, site := &catchUpPass{}, w.objects.Member.GetMap().GetJoiningSite()
	w.catchUp.Store(pass)
	countContext, cancel := context.WithCancel(ctx)
	defer cancel()
	// The transfers delay their own scan, so a second one runs ahead of it. Only the status needs its result.
	w.goroutines.Go(func() {
		_ = w.auditRecords(countContext, cursor, func(page []*metadatapb.BlobRecord) error {
			t, clusterMap := *w.topology.Load(), w.objects.Member.GetMap()
			for _, record := range page {
				if planStep(t, countRequiredCopies(clusterMap, record), record.Blob.GetCopies()).addSite == site {
					pass.missingCount.Add(1)
				}
			}
			return nil
		})
	})
	var hasAddedCopy atomic.Bool
	var readErr error
	window := int64(w.countStorageNodes()) * catchUpTransfersPerNode / int64(w.objects.Metadata.GetShardCount())
	result := w.convergeRecords(ctx, convergencePass{
		readRecords: func(ctx context.Context, visit pageVisitor) error {
			readErr = w.auditRecords(ctx, cursor, visit)
			return readErr
		},
		keepsSurplus: true,
		window:       min(max(window, defaultWindow), maxCatchUpWindow),
		recordMove: func(first step) {
			if hasAddedCopy.Store(true); first.addSite == site {
				pass.missingCount.Add(-1)
			}
		},
	})
	result.hasCaughtUp = readErr == nil && !hasAddedCopy.Load()
	return result
}
