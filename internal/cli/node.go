package cli

import (
	"cmp"
	"log/slog"
	"math"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/gateway/audit"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "node --config DIR --name NAME --site SITE --roles ROLES --listen ADDRESS --data-dir DIR",
		Short:   "Run one node until SIGTERM",
		Example: "  mobula node --config /etc/mobula --name east-storage-7 --site east --roles storage \\\n    --listen 10.0.0.17:7400 --data-dir /var/lib/mobula",
		Args:    cobra.NoArgs,
	}
	config := node.Config{TaskStopTimeout: 2 * time.Second}
	var logLevel slog.Level
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.ConfigDirectory, "config", "", "directory that 'mobula init' wrote")
	flags.StringVar(&config.Name, "name", "", "the node's unique and permanent name")
	flags.StringVar(&config.Site, "site", "", "the node's site")
	flags.StringVar(&config.Rack, "rack", "", "the node's rack, by a name that is unique in the cluster")
	roleNames := flags.StringSlice("roles", nil, "any of gateway, metadata, storage and scheduler")
	flags.StringVar(&config.ListenAddress, "listen", "", "HOST:PORT for connections from other nodes")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "HOST:PORT that other nodes dial (default: the configured address, or --listen)")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory of the node's data")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", node.DefaultHTTPListenAddress, "HOST:PORT of a gateway's S3 and JSON APIs")
	flags.StringVar(&config.HTTPCertificateFile, "http-cert", "", "PEM certificate chain for HTTPS (default on a non-loopback address: gateway.crt in --config)")
	flags.StringVar(&config.HTTPKeyFile, "http-key", "", "PEM key of --http-cert")
	flags.BoolVar(&config.HTTPPlaintext, "http-plaintext", false, "serve plain HTTP even on a non-loopback address")
	flags.StringSliceVar(&config.HTTPDomains, "http-domain", nil, "DNS name of the S3 endpoint, for NAME/BUCKET and BUCKET.NAME (repeat for each dotted name that clients use)")
	flags.StringVar(&config.ProxyAddress, "proxy", "", "HOST:PORT of a SOCKS5 proxy for connections to other sites")
	capacity := flags.String("storage-capacity", "0", "limit of the space for copies, such as 8TB (0: the whole file system)")
	flags.IntVar(&config.MinJobCPUPercent, "min-job-cpu-percent", credit.DefaultMinCPUPercent, "share of a busy metadata node's cores that jobs and maintenance keep")
	flags.DurationVar(&config.StateHashInterval, "state-hash-interval", consensus.DefaultStateHashInterval, "mean time between two comparisons of the replicas of each group that this node leads")
	cacheSize := flags.String("metadata-cache", "0", "block cache of a metadata node, such as 4GiB (0: a twelfth of the memory, from 512MiB to 3GiB)")
	flags.BoolVar(&config.DisableTasks, "no-tasks", false, "store objects and run no task")
	flags.BoolVar(&config.DisableCgroups, "no-cgroups", false, "limit tasks without cgroups")
	flags.StringArrayVar(&config.ToolDirectories, "tool-dir", nil, "directory that tasks can read, with its bin on PATH; may repeat")
	flags.IntVar(&config.NodesPerMachine, "nodes-per-machine", 1, "storage nodes on this machine, which divide its memory, and its cores for short tasks")
	taskMemory := flags.String("task-memory", cmp.Or(os.Getenv(devcluster.TaskMemoryVariable), "0"), "memory offered to tasks (0: three quarters of the machine's, divided by --nodes-per-machine)")
	auditCapacity := flags.String("audit-capacity", humanize.IBytes(audit.DefaultCapacityBytes), "limit of the space for a gateway's audit log")
	flags.IntVar(&config.TaskSlots, "task-slots", 0, "cores offered to tasks (0: all)")
	seedSpecs := flags.StringSlice("seed", nil, "a running node as `NAME=SITE=HOST:PORT`, for a first start after all initial metadata nodes are gone; may repeat")
	flags.DurationVar(&config.ReplicaRebuildDelay, "replica-rebuild-delay", topology.DefaultRebuildDelay, "time for which a metadata node must be down before its replicas are rebuilt on other nodes")
	readMaintenanceFlags := addMaintenanceFlags(command, &config.Maintenance)
	flags.DurationVar(&config.DrainDelay, "drain-delay", 0, "after SIGTERM, how long a gateway reports that it is not ready and still serves; set it above a load balancer's detection time")
	flags.DurationVar(&config.DrainTimeout, "drain-timeout", node.DefaultDrainTimeout, "how long requests and uploads in progress may then delay the stop")
	flags.StringVar(&config.MetricsListenAddress, "metrics-listen", "", "HOST:PORT of unauthenticated Prometheus metrics and probes")
	flags.StringVar(&config.PprofListenAddress, "pprof-listen", "", "HOST:PORT of unauthenticated Go profiles")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	logFormat := flags.String("log-format", "text", "text or json")
	flags.BoolVar(&config.AccessLog, "access-log", false, "log every request of a gateway, not only the failed ones")
	command.MarkFlagsRequiredTogether("http-cert", "http-key")
	command.MarkFlagsMutuallyExclusive("http-cert", "http-plaintext")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := requireFlags(command, "config", "name", "site", "roles", "listen", "data-dir"); err != nil {
			return err
		}
		for _, name := range *roleNames {
			role, err := clusterpb.ParseRole(name)
			if err != nil {
				return usageErrorf("--roles: %w", err)
			}
			config.Roles = append(config.Roles, role)
		}
		if config.StorageCapacityBytes, err = humanize.ParseBytes(*capacity); err != nil {
			return usageErrorf("--storage-capacity is %q, expected a size such as 8TB", *capacity)
		}
		if config.MinJobCPUPercent < 1 || config.MinJobCPUPercent > 100 {
			return usageErrorf("--min-job-cpu-percent is %d, expected 1 to 100", config.MinJobCPUPercent)
		}
		if config.MetadataCacheBytes, err = humanize.ParseBytes(*cacheSize); err != nil || config.MetadataCacheBytes > math.MaxInt64 {
			return usageErrorf("--metadata-cache is %q, expected a size such as 4GiB", *cacheSize)
		}
		if config.TaskMemoryBytes, err = humanize.ParseBytes(*taskMemory); err != nil {
			return usageErrorf("--task-memory is %q, expected a size such as 32GiB", *taskMemory)
		}
		if config.AuditCapacityBytes, err = humanize.ParseBytes(*auditCapacity); err != nil || config.AuditCapacityBytes < 1<<20 || config.AuditCapacityBytes > math.MaxInt64 {
			return usageErrorf("--audit-capacity is %q, expected a size of at least 1MiB", *auditCapacity)
		}
		if err := readMaintenanceFlags(); err != nil {
			return err
		}
		if config.Seeds, err = parseNodeSpecs("seed", *seedSpecs); err != nil {
			return err
		}
		if config.ReplicaRebuildDelay <= 0 {
			return usageErrorf("--replica-rebuild-delay is %v, expected a positive duration", config.ReplicaRebuildDelay)
		}
		if config.TaskSlots < 0 {
			return usageErrorf("--task-slots is %d, expected 0 or more", config.TaskSlots)
		}
		switch options := (&slog.HandlerOptions{Level: logLevel}); *logFormat {
		case "text":
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), options))
		case "json":
			config.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
		default:
			return usageErrorf("--log-format is %q, expected text or json", *logFormat)
		}
		config.Logger = config.Logger.With("node", config.Name)
		return node.Run(command.Context(), config)
	}
	return command
}
