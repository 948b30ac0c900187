package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/pki"
)

// administratorExportsFileName holds the first administrator's key for a shell. No node reads it.
const administratorExportsFileName = "administrator.env"

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --dir DIR --metadata-node NAME=SITE=HOST:PORT...",
		Short: "Write a new cluster's configuration, certificates and first administrator key",
		Long: "Write a new cluster's configuration, certificates and first administrator key.\n" +
			"List at least two metadata nodes in each of two data sites, and one in the witness site.",
		Example: `  mobula init --dir mobula-config --gateway-host s3.example.org \
    --metadata-node east-1=east=10.0.0.1:7400 --metadata-node east-2=east=10.0.0.2:7400 \
    --metadata-node west-1=west=10.1.0.1:7400 --metadata-node west-2=west=10.1.0.2:7400 \
    --metadata-node witness-1=witness=10.2.0.1:7400`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	directory := flags.String("dir", "", "directory to create; it must be absent or empty")
	nodeSpecs := flags.StringSlice("metadata-node", nil, "an initial metadata node as `NAME=SITE=HOST:PORT`; may repeat")
	witnessSite := flags.String("witness-site", "witness", "the site that holds metadata only")
	shardCount := flags.Uint32("shards", cluster.DefaultShardCount, "number of metadata shards; it cannot be changed later")
	gatewayHosts := flags.StringSlice("gateway-host", nil, "a DNS name or IP address for the gateways' HTTPS certificate; may repeat")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := requireFlags(command, "dir", "metadata-node"); err != nil {
			return err
		}
		nodes, err := parseNodeSpecs("metadata-node", *nodeSpecs)
		if err != nil {
			return err
		}
		config, err := cluster.NewConfig(nodes, *witnessSite, *shardCount)
		if err != nil {
			return usageErrorf("%w", err)
		}
		if err := pki.ValidateHosts(*gatewayHosts); err != nil {
			return usageErrorf("--gateway-host: %w", err)
		}
		if err := node.WriteClusterFiles(*directory, config); err != nil {
			return err
		}
		exportsPath := filepath.Join(*directory, administratorExportsFileName)
		if err := os.WriteFile(exportsPath, []byte(formatKeyExports(config.Administrator.AccessKey, config.Administrator.SecretKey)), 0o600); err != nil {
			return err
		}
		gatewayAdvice := "A gateway on a non-loopback address needs a certificate: see 'mobula admin cert issue-gateway --help'."
		if len(*gatewayHosts) > 0 {
			if err := pki.IssueGateway(*directory, *gatewayHosts); err != nil {
				return err
			}
			gatewayAdvice = "Copy gateway.crt and gateway.key to the gateways. Clients trust them with AWS_CA_BUNDLE set to a copy of ca.crt."
		}
		_, err = fmt.Fprintf(command.OutOrStdout(),
			"Wrote the configuration of cluster %s to %s.\nCopy %s and ca.crt to every node.\n"+
				"A node with only the storage role needs its own certificate: see 'mobula admin cert issue-node --help'.\n"+
				"Copy control.crt and control.key to the other nodes, and secrets.key to the gateways only.\n"+
				"Copy %s to the metadata nodes, which need it at their first start.\n%s\n"+
				"Once the nodes run, source %s, set MOBULA_ENDPOINTS to a gateway's URL and run 'mobula admin status'.\n",
			config.ClusterID, *directory, cluster.ConfigFileName, cluster.AdministratorFileName, gatewayAdvice, exportsPath)
		return err
	}
	return command
}

func parseNodeSpecs(flagName string, specs []string) (nodes []cluster.MetadataNode, err error) {
	for _, spec := range specs {
		fields := strings.Split(spec, "=")
		if len(fields) != 3 {
			return nil, usageErrorf("--%s is %q, expected NAME=SITE=HOST:PORT", flagName, spec)
		}
		nodes = append(nodes, cluster.MetadataNode{Name: fields[0], Site: fields[1], Address: fields[2]})
	}
	return nodes, nil
}

// requireFlags returns a usage error for the first of the named flags that is absent or empty.
func requireFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := command.Flags().Lookup(name); !flag.Changed || flag.Value.String() == "" {
			return usageErrorf("--%s is required", name)
		}
	}
	return nil
}
