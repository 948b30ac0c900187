package topology

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
)

// maxListedNames bounds the names in one line of a status.
const maxListedNames = 4

// A site is nearly full if its free space is below both 1/fullSiteDivisor of its capacity and the largest PUT.
const (
	fullSiteDivisor = 50
	maxPutBytes     = 5 << 30
)

// fullReplicaCount includes the witness.
const fullReplicaCount = 2*cluster.VotersPerDataSite + 1

const missingVotersProblem = "fewer than five voters, so the loss of a data site can stop reads; start or undrain the metadata nodes of each site and of the witness"

// isSiteIncomplete reports whether site is not meant to have its voters yet.
func isSiteIncomplete(site api.SiteStatus) bool {
	return site.State == api.StateRemoved || site.State == api.SiteJoining
}

// FormatNames joins the first few names.
func FormatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

// findings groups names by what is wrong with them, in order of first appearance.
type findings struct {
	descriptions []string
	names        map[string][]string
}

func (f *findings) add(description, name string) {
	if f.names == nil {
		f.names = map[string][]string{}
	}
	if f.names[description] == nil {
		f.descriptions = append(f.descriptions, description)
	}
	if !slices.Contains(f.names[description], name) {
		f.names[description] = append(f.names[description], name)
	}
}

// evaluateHealth sets Health, and the problems from the most to the least severe.
func evaluateHealth(status *api.ClusterStatus, storageShortages ...string) {
	var unavailable, readOnly, degraded findings
	for _, name := range status.DivergedNodes {
		degraded.add("the sites have diverged: each has removed the other and keeps its own writes; copy what is needed out of one half, and empty it; the other half has", name)
	}
	isSiteInUse := map[string]bool{}
	for _, site := range status.Sites {
		isSiteInUse[site.Name] = site.State != api.StateRemoved
		switch {
		case site.State == api.StateRemoved:
			degraded.add("writes are in one site only; removed site", site.Name)
		case site.State == api.SiteJoining:
			degraded.add("not every object is in both sites yet; joining site", site.Name)
		case !site.Reachable && site.Witness:
			degraded.add("unreachable site", site.Name)
		case !site.Reachable:
			readOnly.add("unreachable site", site.Name)
		case !site.Witness && site.CapacityBytes == 0:
			readOnly.add("no live storage node in site", site.Name)
		case !site.Witness && site.FreeBytes == 0:
			readOnly.add("no free space on a live storage node in site", site.Name)
		case !site.Witness && site.FreeBytes < min(site.CapacityBytes/fullSiteDivisor, maxPutBytes):
			degraded.add("large writes lack free space in site", site.Name)
		}
	}
	findSingleCopyProblems(status, &degraded)
	for _, shortage := range storageShortages {
		readOnly.add("writes lack live and active storage nodes with free space", shortage)
	}
	for _, node := range status.Nodes {
		switch {
		case node.State == api.StateRemoved && node.PendingRepairCount > 0:
			degraded.add("objects still lack the copies that were on removed nodes", node.Name)
		case node.State == api.StateRemoved || !isSiteInUse[node.Site]:
		case !node.Live && !node.MaintenanceUntil.IsZero():
			degraded.add("nodes down for maintenance", node.Name)
		case !node.Live:
			degraded.add("nodes down", node.Name)
		case node.SourcelessRepairCount > 0:
			unavailable.add("objects have no intact copy on a live node, and 'mobula admin fsck' lists them; their repair fails on", node.Name)
		case node.Problem != "":
			degraded.add(node.Problem, node.Name)
		case node.PendingRepairCount > 0:
			degraded.add("copies await repair on", node.Name)
		case node.Slow && node.SlowCause != api.SlowRecently:
			degraded.add("slow nodes ("+node.SlowCause+")", node.Name)
		}
	}
	if status.UnreadableCount > 0 {
		unavailable.add("objects with no copy on a live node", fmt.Sprint("at least ", status.UnreadableCount))
	} else if status.MoreMayBeUnreadable {
		degraded.add("objects may have no copy on a live node", "run 'mobula admin fsck'")
	}
	findTaskProblems(status.Nodes, &degraded)
	for _, group := range status.Groups {
		if group.MetadataLost {
			unavailable.add("metadata was lost or rolled back; start any intact replica, or run 'mobula admin restore'; stopped", group.Name)
		} else if group.Leader == "" {
			unavailable.add("no leader", group.Name)
		} else if group.SilentSite != "" {
			readOnly.add("writes are not acknowledged by site", group.SilentSite)
		}
		if len(group.Replicas) < fullReplicaCount && !slices.ContainsFunc(status.Sites, isSiteIncomplete) {
			degraded.add(missingVotersProblem, group.Name)
		}
		for _, replica := range group.Replicas {
			if replica.State != api.ReplicaVoter {
				degraded.add(replica.State+" replicas", group.Name)
			}
		}
	}
	status.Health, status.Problems = api.HealthHealthy, []string{}
	for index, level := range []findings{unavailable, readOnly, degraded} {
		for _, description := range level.descriptions {
			if len(status.Problems) == 0 {
				status.Health = []string{api.HealthUnavailable, api.HealthReadOnly, api.HealthDegraded}[index]
			}
			AppendFormatted(&status.Problems, "%s: %s", description, FormatNames(level.names[description]))
		}
	}
}

// findTaskProblems reports nothing for a cluster in which no node is meant to run tasks.
func findTaskProblems(nodes []api.NodeStatus, degraded *findings) {
	var hasTaskNodes, acceptsTasks, hasScheduler bool
	for _, node := range nodes {
		if node.State == api.StateRemoved {
			continue
		}
		hasTaskNodes = hasTaskNodes || node.TaskState != ""
		acceptsTasks = acceptsTasks || node.Live && node.State == api.StateActive && node.TaskState == api.TasksAccepted
		hasScheduler = hasScheduler || node.Live && slices.Contains(node.Roles, "scheduler")
		if node.Live && node.TaskState == api.TasksNoSandbox {
			degraded.add("no sandbox can be built, as the log explains, on", node.Name)
		}
	}
	if hasTaskNodes && !acceptsTasks {
		degraded.add("jobs cannot run", "no node accepts tasks")
	}
	if hasTaskNodes && !hasScheduler {
		degraded.add("jobs cannot run", "no scheduler is live")
	}
}
