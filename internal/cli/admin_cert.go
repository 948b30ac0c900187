package cli

import (
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/internal/pki"
)

func newCertificateCommand() *cobra.Command {
	issue := newCertificateSubcommand("issue-gateway HOST...", "Issue the gateways' HTTPS certificate for DNS names and IP addresses", pki.IssueGateway)
	issue.Args = cobra.MinimumNArgs(1)
	issue.Example = "  mobula admin cert issue-gateway --dir /etc/mobula s3.example.org 10.0.0.9"
	issueControl := newCertificateSubcommand("issue-control", "Write control.crt, control.key and secrets.key, unless they exist",
		func(directory string, _ []string) error { return pki.IssueControl(directory) })
	renew := newCertificateSubcommand("renew", "Renew the CA, node, control and gateway certificates", func(directory string, _ []string) error { return pki.Renew(directory) })
	renew.Long = "Renew the CA, node, control and gateway certificates. The directory must hold ca.key. The keys stay the same.\n" +
		"Copy the .crt files to the nodes, in any order; running nodes use them without a restart."
	renew.Example = "  mobula admin cert renew --dir /etc/mobula"
	issueNode := newCertificateSubcommand("issue-node NAME...", "Issue each storage node's own certificate", pki.IssueNodes)
	issueNode.Args = cobra.MinimumNArgs(1)
	issueNode.Long = "Write node-NAME.crt and node-NAME.key, unless a valid pair exists. Copy both to that node only.\n" +
		"A running node uses them for its next connections."
	issueNode.Example = "  mobula admin cert issue-node --dir /etc/mobula east-storage-{1..600}"
	rotate := newCertificateSubcommand("rotate-node", "Replace the shared node.key of a cluster from before version 5",
		func(directory string, _ []string) error { return pki.RotateNodeKey(directory) })
	rotate.Long = "Replace node.key and node.crt. Copy both to each storage node that has no certificate of its own, and then run 'revoke-node'.\n" +
		"Until then the old key stays valid."
	revoke := newCertificateSubcommand("revoke-node [NAME...]", "Revoke storage nodes' own keys, or the earlier shared keys", pki.RevokeNodeKeys)
	revoke.Args = cobra.ArbitraryArgs
	revoke.Long = "Rewrite ca.crt so that it refuses the keys of the named nodes or, without names, the keys that 'rotate-node' has replaced.\n" +
		"Copy it to every node. Each closes the connections of those keys within seconds."
	list := newCertificateSubcommand("ls", "List the certificates and their expiry", func(string, []string) error { return nil })
	return newGroupCommand("cert", "Issue and renew certificates in a configuration directory", issue, issueControl, issueNode, renew, rotate, revoke, list)
}

// newCertificateSubcommand returns a command that calls change and then lists the certificates.
func newCertificateSubcommand(usage, summary string, change func(directory string, arguments []string) error) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.NoArgs}
	directory := command.Flags().String("dir", "", "directory that 'mobula init' wrote")
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := requireFlags(command, "dir"); err != nil {
			return err
		}
		if err := change(*directory, arguments); err != nil {
			return err
		}
		certificates, err := pki.ReadCertificates(*directory)
		if err != nil {
			return err
		}
		var rows []certificateRow
		for _, name := range slices.Sorted(maps.Keys(certificates)) {
			rows = append(rows, certificateRow{name.GetCertificatePath(*directory), certificates[name].NotAfter, listHosts(certificates[name])})
		}
		if *asJSON {
			return printJSONLines(command.OutOrStdout(), rows)
		}
		table := newTable(command.OutOrStdout())
		printRow(table, "FILE", "EXPIRES", "HOSTS")
		for _, row := range rows {
			printRow(table, row.File, row.ExpiresAt.Format(time.DateOnly), strings.Join(row.Hosts, ","))
		}
		return table.Flush()
	}
	return command
}

type certificateRow struct {
	File      string    `json:"file"`
	ExpiresAt time.Time `json:"expires_at"`
	Hosts     []string  `json:"hosts,omitempty"`
}

func listHosts(certificate *x509.Certificate) []string {
	hosts := slices.Clone(certificate.DNSNames)
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, fmt.Sprint(address))
	}
	return hosts
}
