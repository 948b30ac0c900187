package maintenance

import (
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// step is one change of a blob's copies. The zero value means that none is needed or possible.
type step struct {
	// addSite, if set, receives a new copy.
	addSite string
	// remove, if set, is unlinked. Without addSite, kept must be verified first.
	remove *blobpb.Copy
	// kept holds the copies that count toward the placement.
	kept []*blobpb.Copy
}

func (s step) isEmpty() bool { return s.addSite == "" && s.remove == nil }

func (t topology) isDataSite(site string) bool { return slices.Contains(t.dataSites, site) }

func (t topology) getHolder(stored *blobpb.Copy) nodeState { return t.nodes[rpc.NodeID(stored.Node)] }

// sharesRackNeedlessly reports whether stored is in the rack of one of kept, although its site has another rack.
// A copy in maintenance stays where it is.
func (t topology) sharesRackNeedlessly(stored *blobpb.Copy, kept []*blobpb.Copy) bool {
	holder := t.getHolder(stored)
	if holder.rack == "" || holder.isInMaintenance {
		return false
	}
	return slices.ContainsFunc(kept, func(other *blobpb.Copy) bool { return t.getHolder(other).rack == holder.rack }) &&
		slices.ContainsFunc(t.targetRacks[holder.site], func(rack string) bool { return rack != holder.rack })
}

// planStep returns the next step toward the placement that t and copiesPerSite ask for. It fills every deficit
// before it removes a surplus, and keeps the copies on live nodes. It adds no copy in skippedSites. The copies on a
// removed site's active nodes are neither counted nor removed, so that the site has them when it returns.
func planStep(t topology, copiesPerSite int, copies []*blobpb.Copy, skippedSites ...string) step {
	if len(copies) == 0 {
		return step{}
	}
	var kept, surplus []*blobpb.Copy
	keptCounts := map[string]int{}
	for _, live := range []bool{true, false} {
		for _, stored := range copies {
			switch holder := t.getHolder(stored); {
			case holder.live != live, holder.retainsCopies:
			case !holder.leaving && t.sharesRackNeedlessly(stored, kept):
				surplus = append(surplus, stored)
			case !holder.leaving && t.isDataSite(holder.site) && keptCounts[holder.site] < copiesPerSite:
				kept = append(kept, stored)
				keptCounts[holder.site]++
			default:
				surplus = append(surplus, stored)
			}
		}
	}
	for _, site := range t.dataSites {
		if keptCounts[site] < copiesPerSite && !slices.Contains(skippedSites, site) {
			next := step{addSite: site, kept: kept}
			// Only a copy in the same site is replaced at once: that step is safe under any map.
			if index := slices.IndexFunc(surplus, func(stored *blobpb.Copy) bool { return t.getHolder(stored).site == site }); index >= 0 {
				next.remove = surplus[index]
			}
			return next
		}
	}
	if len(surplus) == 0 || len(skippedSites) > 0 {
		return step{}
	}
	return step{remove: surplus[len(surplus)-1], kept: kept}
}

// hasSingleCopy reports whether a blob, unless it is inline, has fewer than two copies on nodes of the data sites
// that stay.
func hasSingleCopy(t topology, copies []*blobpb.Copy) bool {
	count := 0
	for _, stored := range copies {
		if holder := t.getHolder(stored); !holder.leaving && t.isDataSite(holder.site) {
			count++
		}
	}
	return len(copies) > 0 && count < 2
}

// applyStep returns copies without removed and with added. Either may be nil.
func applyStep(copies []*blobpb.Copy, removed, added *blobpb.Copy) []*blobpb.Copy {
	result := slices.DeleteFunc(slices.Clone(copies), func(stored *blobpb.Copy) bool { return stored == removed })
	if added != nil {
		result = append(result, added)
	}
	return result
}
