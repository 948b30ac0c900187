package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	defaultSalvageBucket       = "lost-found"
	maxConcurrentSalvagedNodes = 8
	// After a restore, salvage waits this long for the live nodes to rebuild their replicas.
	salvageReadinessTimeout = 10 * time.Minute
	salvagePollInterval     = 500 * time.Millisecond
)

func newAdminSalvageCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "salvage [s3://BUCKET]", Short: "After a restore, copy the bytes of the undone writes to lost+found/ in a bucket",
		Long:    "Copy the bytes that no record references to lost+found/BUCKET/KEY~TIME in an administrator's bucket,\nby default s3://" + defaultSalvageBucket + ". Nothing is deleted or replaced, so the command can be repeated.",
		Example: "  mobula admin salvage\n  mobula ls -r s3://lost-found/lost+found/runs/", Args: validateURLs(cobra.MaximumNArgs(1), parseBucketURL),
	}
	command.RunE = runWithClient(func(in *invocation) error {
		bucket := defaultSalvageBucket
		if len(in.arguments) > 0 {
			bucket = in.getNames()[0].bucket
		}
		return salvageNodes(in, in.stdout, bucket)
	})
	return command
}

// salvageAfterRestore only warns, because the restore has succeeded and the copies stay.
func salvageAfterRestore(in *invocation) {
	fmt.Fprintln(in.stderr, "Salvaging the writes that are newer than the backup. This can be interrupted, and continued with 'mobula admin salvage'.")
	for deadline := time.Now().Add(salvageReadinessTimeout); time.Now().Before(deadline); {
		if status, err := in.client.GetClusterStatus(in.ctx); err == nil && isReadyForSalvage(status) || isRefusal(err) || wait.Sleep(in.ctx, salvagePollInterval) != nil {
			break
		}
	}
	if err := salvageNodes(in, in.stderr, defaultSalvageBucket); err != nil {
		fmt.Fprintf(in.stderr, "warning: the metadata is restored, but the salvage is incomplete; run 'mobula admin salvage': %s\n", escapeText(err.Error()))
	}
}

func isRefusal(err error) bool { return err != nil && !client.IsTransient(err) }

func isReadyForSalvage(status *api.ClusterStatus) bool {
	isRebuilding := func(replica api.ReplicaStatus) bool {
		return replica.State != api.ReplicaVoter && slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return node.Name == replica.Node && node.Live })
	}
	return !slices.ContainsFunc(status.Groups, func(group api.GroupStatus) bool {
		return group.Leader == "" || slices.ContainsFunc(group.Replicas, isRebuilding)
	})
}

// selectSalvageNodes skips the dead storage nodes of a removed site: each confirmed write was also stored in the other site.
func selectSalvageNodes(status *api.ClusterStatus) (nodesBySite map[string][]string, skippedNodes []string) {
	nodesBySite = map[string][]string{}
	for _, node := range status.Nodes {
		isRemovedSite := func(site api.SiteStatus) bool { return site.Name == node.Site && site.State == api.StateRemoved }
		switch {
		case !slices.Contains(node.Roles, "storage") || node.State == api.StateRemoved:
		case !node.Live && slices.ContainsFunc(status.Sites, isRemovedSite):
			skippedNodes = append(skippedNodes, node.Name)
		default:
			nodesBySite[node.Site] = append(nodesBySite[node.Site], node.Name)
		}
	}
	return nodesBySite, skippedNodes
}

// salvageNodes takes one site after the other, so that an object's second copy finds the first one salvaged.
func salvageNodes(in *invocation, output io.Writer, bucket string) error {
	status, err := in.client.GetClusterStatus(in.ctx)
	if err != nil {
		return err
	}
	nodesBySite, skippedNodes := selectSalvageNodes(status)
	if len(skippedNodes) > 0 {
		fmt.Fprintln(in.stderr, "warning: skipped nodes that are down in a removed site; repeat the salvage if they return:", escapeText(strings.Join(skippedNodes, ", ")))
	}
	var mutex sync.Mutex
	var total api.SalvageReport
	var errs []error
	for _, site := range slices.Sorted(maps.Keys(nodesBySite)) {
		var salvages errgroup.Group
		salvages.SetLimit(maxConcurrentSalvagedNodes)
		for _, node := range nodesBySite[site] {
			salvages.Go(func() error {
				for request := (api.SalvageRequest{Bucket: bucket, Node: node}); ; {
					report, err := in.client.SalvageCopies(in.ctx, request)
					mutex.Lock()
					if err != nil {
						errs = append(errs, prefixError(node, err))
					} else {
						total.CopyCount, total.CreatedCount, total.DamagedCount = total.CopyCount+report.CopyCount, total.CreatedCount+report.CreatedCount, total.DamagedCount+report.DamagedCount
					}
					mutex.Unlock()
					if err != nil || report.Next == "" {
						return in.ctx.Err()
					}
					request.Cursor = report.Next
				}
			})
		}
		if err := salvages.Wait(); err != nil {
			return err
		}
	}
	if len(errs) == 0 {
		errs = append(errs, in.client.FinishSalvage(in.ctx))
	}
	_, err = fmt.Fprintf(output, "%d copies have no record, and %d of them are damaged; %d new objects in s3://%s/lost+found/.\n", total.CopyCount, total.DamagedCount, total.CreatedCount, bucket)
	return errors.Join(append(errs, err)...)
}
