package cli

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

func newStatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "stat s3://BUCKET/KEY",
		Short:             "Show an object's size, checksum, version and confirmed copies",
		Example:           "  mobula stat --json s3://runs/2027/a.vcf",
		Args:              validateURLs(cobra.ExactArgs(1), parseObjectURL),
		ValidArgsFunction: completeURL,
	}
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		name := in.getNames()[0]
		status, err := in.client.StatObject(in.ctx, name.bucket, name.key)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if *asJSON {
			return printJSON(in.stdout, status)
		}
		table := newTable(in.stdout)
		printRow(table, "size", fmt.Sprintf("%d (%s)", status.Size, formatBytes(status.Size)))
		printRow(table, "etag", status.ETag)
		printRow(table, "checksum", status.Checksum)
		printRow(table, "version", status.Version)
		printRow(table, "modified", formatTime(status.ModifiedAt))
		for _, stored := range status.Copies {
			printRow(table, "copy", stored.Node+" in "+stored.Site)
		}
		if status.Provenance != nil {
			printProvenance(table, status.Provenance)
		}
		return table.Flush()
	})
	return command
}

func printProvenance(table *tabwriter.Writer, origin *api.Provenance) {
	printRow(table, "job", fmt.Sprintf("%s, phase %d", origin.JobID, origin.Phase))
	for _, text := range origin.Commands {
		printRow(table, "command", text)
	}
	if origin.Image != "" {
		printRow(table, "image", origin.Image)
	}
	if origin.Input != "" {
		printRow(table, "input", strings.TrimSuffix(origin.Input+", version "+origin.InputVersion, ", version "))
	}
	for _, sidecar := range origin.Sidecars {
		printRow(table, "sidecar", sidecar)
	}
	for _, asset := range origin.Assets {
		printRow(table, "asset", asset.URL+", digest "+asset.Digest)
	}
	if origin.Init != "" {
		printRow(table, "init", origin.Init)
	}
	for _, assignment := range origin.Environment {
		printRow(table, "env", assignment)
	}
	if origin.SplitBytes > 0 {
		printRow(table, "split", describeSplit(origin))
	}
	if limits := origin.Limits; limits != nil {
		printRow(table, "limits", fmt.Sprintf("cpu %v, memory %s, disk %s, timeout %v",
			limits.CPU, formatBytes(limits.MemoryBytes), formatBytes(limits.DiskBytes), time.Duration(limits.TimeoutSeconds*float64(time.Second))))
	}
}

func describeSplit(origin *api.Provenance) string {
	size := formatBytes(origin.SplitBytes)
	switch {
	case origin.NoHeader:
		return fmt.Sprintf("%s, %s without a header", size, origin.SplitFormat)
	case origin.HeaderLines > 0:
		return fmt.Sprintf("%s, %s with a header of %d lines", size, origin.SplitFormat, origin.HeaderLines)
	case origin.SplitFormat != "":
		return fmt.Sprintf("%s, %s", size, origin.SplitFormat)
	case origin.RecordLines > 0:
		return fmt.Sprintf("%s, records of %d lines", size, origin.RecordLines)
	}
	return size
}
