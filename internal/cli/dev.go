package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"mvdan.cc/sh/v3/syntax"

	"github.com/mobula-store/mobula/internal/devcluster"
)

type devAction func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error

func newDevCommand() *cobra.Command {
	withContext := func(action func(*devcluster.Cluster, context.Context, ...string) error) devAction {
		return func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
			return action(cluster, command.Context(), arguments...)
		}
	}
	withTargets := func(action func(*devcluster.Cluster, ...string) error) devAction {
		return func(_ *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
			return action(cluster, arguments...)
		}
	}
	withoutArguments := func(action func(*devcluster.Cluster, context.Context) error) devAction {
		return func(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
			return action(cluster, command.Context())
		}
	}
	links := newDevSubcommand("link", "Run the link emulator", withoutArguments((*devcluster.Cluster).ServeLinks))
	links.Hidden = true
	dev := newGroupCommand("dev", "Run a three-site cluster on this machine",
		newDevUpCommand(), newDevEnvCommand(), newDevStatusCommand(), links,
		newDevSubcommand("kill NODE_OR_SITE...", "Kill nodes and their tasks with SIGKILL", withContext((*devcluster.Cluster).Kill)),
		newDevSubcommand("stop NODE_OR_SITE...", "Stop nodes gracefully", withContext((*devcluster.Cluster).Stop)),
		newDevSubcommand("start NODE_OR_SITE...", "Start stopped nodes", withContext((*devcluster.Cluster).Start)),
		newDevSubcommand("pause NODE_OR_SITE...", "Pause nodes with SIGSTOP", withTargets((*devcluster.Cluster).Pause)),
		newDevSubcommand("resume NODE_OR_SITE...", "Resume paused nodes", withTargets((*devcluster.Cluster).Resume)),
		newDevSubcommand("partition SITE:SITE...", "Silently drop these links' traffic; 'SITE>SITE' cuts one direction", withContext((*devcluster.Cluster).Partition)),
		newDevSubcommand("heal", "Restore all links", withoutArguments((*devcluster.Cluster).Heal)),
		newDevSubcommand("down", "Stop all processes and keep the data", withoutArguments((*devcluster.Cluster).Down)),
	)
	dev.Example = `  mobula dev up --dir /tmp/cluster
  eval "$(mobula dev env --dir /tmp/cluster)"
  mobula dev partition --dir /tmp/cluster east:west east:witness
  mobula dev down --dir /tmp/cluster`
	return dev
}

func addDevDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "the cluster's directory")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
}

// newDevSubcommand returns a command over an existing cluster. It takes arguments if usage ends in "...".
func newDevSubcommand(usage, summary string, action devAction) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: usage, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := devcluster.Open(directory)
			if err != nil {
				return err
			}
			return action(command, cluster, arguments)
		},
	}
	if strings.HasSuffix(usage, "...") {
		command.Args = cobra.MinimumNArgs(1)
	}
	addDevDirectoryFlag(command, &directory)
	return command
}

// addDevOptionFlags adds the flags that shape a local cluster. The function returns their values.
func addDevOptionFlags(command *cobra.Command) func() (devcluster.Options, error) {
	flags := command.Flags()
	storageNodes := flags.Int("storage-nodes", devcluster.DefaultStorageNodes, "storage nodes in each data site")
	rackCount := flags.Uint("racks", 0, "spread each site's storage nodes over this many racks")
	roundTrip := flags.Duration("rtt", devcluster.DefaultRoundTrip, "round-trip time between sites")
	shardCount := flags.Int("shards", 0, "metadata shards of a new cluster (default 4)")
	nodeArguments := flags.StringArray("node-arg", nil, "an argument for each 'mobula node' process, such as --node-arg=--no-cgroups; may repeat")
	return func() (devcluster.Options, error) {
		options := devcluster.Options{ShardCount: *shardCount, NodeArguments: *nodeArguments, RackCount: int(*rackCount)}
		if *storageNodes < 1 || *roundTrip < 0 {
			return options, usageErrorf("--storage-nodes is %d and --rtt is %s, expected at least 1 and 0s", *storageNodes, *roundTrip)
		}
		if flags.Changed("storage-nodes") {
			options.StorageNodes = *storageNodes
		}
		if flags.Changed("rtt") {
			options.RoundTrip = roundTrip
		}
		return options, nil
	}
}

func newDevUpCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{Use: "up", Short: "Create or resume a cluster, and return when it is ready", Args: cobra.NoArgs}
	addDevDirectoryFlag(command, &directory)
	getOptions := addDevOptionFlags(command)
	useTLS := command.Flags().Bool("tls", false, "serve HTTPS, with a certificate from the cluster's CA; it applies to a new cluster")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := getOptions()
		if err != nil {
			return err
		}
		options.Directory, options.TLS = directory, *useTLS
		if _, err := devcluster.Up(command.Context(), options); err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "The cluster is ready. To use it: eval \"$(mobula dev env --dir %s)\"\n", escapeText(directory))
		return nil
	}
	return command
}

func newDevEnvCommand() *cobra.Command {
	var site string
	command := newDevSubcommand("env", "Print export lines for the client settings", func(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
		status, err := cluster.GetStatus()
		if err != nil {
			return err
		}
		endpoints := status.Endpoints[site]
		if len(endpoints) == 0 {
			return usageErrorf("--site is %q, expected %s or %s", site, devcluster.East, devcluster.West)
		}
		if status.CABundle != "" {
			quoted, err := syntax.Quote(status.CABundle, syntax.LangPOSIX)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "export AWS_CA_BUNDLE=%s\n", quoted)
		}
		// Outside the oldest regions, AWS clients presign with Signature Version 4.
		_, err = fmt.Fprintf(command.OutOrStdout(),
			"export AWS_ENDPOINT_URL=%s\nexport MOBULA_ENDPOINTS=%s\nexport AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\nexport AWS_DEFAULT_REGION=mobula\n",
			endpoints[0], strings.Join(endpoints, ","), status.AccessKey, status.SecretKey)
		return err
	})
	command.Flags().StringVar(&site, "site", devcluster.East, "the site whose gateways to use")
	return command
}

func newDevStatusCommand() *cobra.Command {
	var asJSON *bool
	command := newDevSubcommand("status", "List the nodes and their processes", func(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
		status, err := cluster.GetStatus()
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), status)
		}
		table := newTable(command.OutOrStdout())
		fmt.Fprintln(table, "NODE\tPID\tRPC\tHTTP")
		for _, node := range status.Nodes {
			pid := "stopped"
			if node.PID != 0 {
				pid = fmt.Sprint(node.PID)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", node.Name, pid, node.Address, node.HTTPAddress)
		}
		return table.Flush()
	})
	asJSON = addJSONFlag(command)
	return command
}
