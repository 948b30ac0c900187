package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const cordonPollInterval = time.Second

func newCordonCommand() *cobra.Command {
	var command *cobra.Command
	var waits bool
	command = newChangeCommand("cordon NODE", "Start no new task on a node, and let the running ones end", "",
		func(c *client.Client, ctx context.Context, name string, request api.ChangeRequest) (*api.ChangePlan, error) {
			plan, err := c.CordonNode(ctx, name, request)
			if err != nil || !plan.Applied || !waits {
				return plan, err
			}
			return plan, waitForLastTask(ctx, c, name, command.ErrOrStderr())
		})
	command.Example = "  mobula admin node cordon east-storage-7 --yes --wait"
	command.Flags().BoolVar(&waits, "wait", false, "return once the node has no task or shell")
	return command
}

func waitForLastTask(ctx context.Context, c *client.Client, name string, progress io.Writer) error {
	for reportedCount := uint32(0); ; {
		status, err := c.GetClusterStatus(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Nodes, func(node api.NodeStatus) bool { return node.Name == name })
		switch {
		case index < 0 || status.Nodes[index].TaskState == api.TasksFinishing:
		case status.Nodes[index].TaskState != api.TasksAccepted:
			return nil
		case status.Warning == "": // The gateway's map is fresh.
			return fmt.Errorf("node %q was uncordoned during the wait", name)
		}
		if index >= 0 && status.Nodes[index].RunningTaskCount != reportedCount {
			reportedCount = status.Nodes[index].RunningTaskCount
			fmt.Fprintf(progress, "%s has %d running tasks\n", name, reportedCount)
		}
		if err := wait.Sleep(ctx, cordonPollInterval); err != nil {
			return err
		}
	}
}
