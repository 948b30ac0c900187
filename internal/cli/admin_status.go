package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
)

func newAdminStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the health of the sites, nodes and Raft groups", Args: cobra.NoArgs}
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		status, err := in.client.GetClusterStatus(in.ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(in.stdout, status)
		}
		if status.Warning != "" {
			fmt.Fprintln(in.stderr, "warning:", escapeText(status.Warning))
		}
		return printClusterStatus(in.stdout, status)
	})
	return command
}

func printSiteJoin(output io.Writer, site api.SiteStatus, shardCount uint32) {
	join := site.Join
	fmt.Fprintf(output, "%s is joining, and lacks about %d copies\n", escapeText(site.Name), site.PendingRepairCount)
	fmt.Fprintf(output, "  records: %d checked; %d of %d shards complete\n", join.CheckedRecordCount, join.CheckedShardCount, shardCount)
	fmt.Fprintf(output, "  copies: %s of %s verified; %d of %d nodes complete\n", formatBytes(join.VerifiedBytes),
		formatBytes(join.TotalBytes), join.VerifiedNodeCount, join.VerifiedNodeCount+len(join.UnverifiedNodes))
	if len(join.UnverifiedNodes) > 0 {
		fmt.Fprintln(output, "  incomplete:", escapeText(topology.FormatNames(join.UnverifiedNodes)))
	}
	for _, blocker := range join.Blockers {
		fmt.Fprintln(output, "  waiting:", escapeText(blocker))
	}
	fmt.Fprintln(output)
}

func printClusterStatus(output io.Writer, status *api.ClusterStatus) error {
	fmt.Fprintf(output, "%s: %s\n\n", status.Health, escapeText(cmp.Or(strings.Join(status.Problems, "; "), "writes are durable in both sites")))
	for _, group := range status.Groups {
		if group.StopReason != "" {
			fmt.Fprintf(output, "%s: %s\n\n", group.Name, escapeText(group.StopReason))
		}
		for _, replica := range group.Replicas {
			if replica.State == api.ReplicaRecovering && replica.Detail != "" {
				fmt.Fprintf(output, "%s on %s: %s\n\n", group.Name, replica.Node, escapeText(replica.Detail))
			}
		}
	}
	for _, warning := range status.ToolWarnings {
		fmt.Fprintf(output, "warning: %s\n\n", escapeText(warning))
	}
	printRecoveryStatus(output, status)
	for _, site := range status.Sites {
		if site.Join != nil {
			printSiteJoin(output, site, status.ShardCount)
		}
	}
	table := newTable(output)
	printRow(table, "SITE", "STATE", "REACHABLE", "LIVE NODES", "FREE", "REPAIR", "GARBAGE")
	for _, site := range status.Sites {
		storage := []any{"-", "-", "-"}
		if !site.Witness {
			storage = []any{formatCapacity(site.FreeBytes, site.CapacityBytes), site.PendingRepairCount, site.GarbageCount}
		}
		printRow(table, append([]any{site.Name, site.State, formatYesNo(site.Reachable), fmt.Sprintf("%d of %d", site.LiveNodeCount, site.NodeCount)}, storage...)...)
	}
	printRow(table)
	printRow(table, "GROUP", "LEADER", "TERM", "INDEX", "LAG", "REPLICAS")
	for _, group := range status.Groups {
		var replicas []string
		var lag uint64
		for _, replica := range group.Replicas {
			replicas, lag = append(replicas, formatReplica(replica)), max(lag, replica.Lag)
		}
		printRow(table, group.Name, cmp.Or(group.Leader, "none"), group.Term, group.AppliedIndex, lag, strings.Join(replicas, ", "))
	}
	printRow(table)
	printRow(table, "NODE", "SITE", "ROLES", "STATE", "LIVE", "REPLICAS", "FREE", "COPIES", "TASKS", "RACK", "VERSION")
	for _, node := range status.Nodes {
		live, storage := formatYesNo(node.Live), []any{"-", "-", "-"}
		if node.Slow {
			live += " (slow: " + node.SlowCause + ")"
		}
		if node.DownSeconds > 0 {
			live += fmt.Sprintf(" (%v)", time.Duration(node.DownSeconds)*time.Second)
		}
		// The figures are those of the last heartbeat. Of a dead node, only the copies remain true.
		if node.CapacityBytes > 0 && node.State != api.StateRemoved {
			storage[1] = node.CopyCount
			if node.Live {
				storage[0], storage[2] = formatCapacity(node.FreeBytes, node.CapacityBytes), node.RunningTaskCount
			}
		}
		if node.TaskState != "" && node.TaskState != api.TasksAccepted {
			storage[2] = fmt.Sprintf("%v (%s)", storage[2], node.TaskState)
		}
		if !node.MaintenanceUntil.IsZero() {
			node.State += fmt.Sprintf(" (maintenance for %v)", max(time.Until(node.MaintenanceUntil), 0).Round(time.Second))
		}
		printRow(table, node.Name, node.Site, strings.Join(node.Roles, ","), node.State, live, node.ReplicaCount,
			storage[0], storage[1], storage[2], cmp.Or(node.Rack, "-"), cmp.Or(node.Version, "-"))
	}
	return table.Flush()
}

func formatCapacity(freeBytes, capacityBytes uint64) string {
	return formatBytes(int64(freeBytes)) + " of " + formatBytes(int64(capacityBytes))
}

func formatReplica(replica api.ReplicaStatus) string {
	switch {
	case replica.State != api.ReplicaVoter:
		return fmt.Sprintf("%s (%s)", replica.Node, replica.State)
	case replica.RebuildCount > 0:
		return fmt.Sprintf("%s (rebuilt: %d)", replica.Node, replica.RebuildCount)
	default:
		return replica.Node
	}
}
