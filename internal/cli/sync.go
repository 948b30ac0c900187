package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/client"
)

func newSyncCommand() *cobra.Command {
	options := copyOptions{recursive: true, skipIdentical: true, isSync: true}
	command := &cobra.Command{
		Use:   "sync SRC DST",
		Short: "Make a directory or prefix equal to another, by checksums",
		Long: `Copy the files of SRC that DST lacks or has with other bytes. One of the two may be a local directory.

--delete then deletes what SRC lacks. It keeps excluded files, and deletes nothing after any failure
or if SRC has no file to copy.`,
		Example: `  mobula sync ./fastq s3://runs/2027/
  mobula sync --delete --exclude '*.tmp' --dry-run s3://runs/2027/ ./2027`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeURL,
	}
	command.Flags().BoolVar(&options.deletesExtras, "delete", false, "delete what only DST has")
	options.addExcludeFlag(command)
	options.configureCommand(command)
	return command
}

// synchronize copies with one listing of the destination in place of a request for each file.
func (c *copier) synchronize(source, destination string) error {
	to, _ := parseURL(destination)
	to = to.asPrefix()
	if !isURL(source) {
		if info, err := os.Stat(source); err != nil {
			return err
		} else if !info.IsDir() {
			return usageErrorf("%s is not a directory", source)
		}
	}
	if isURL(destination) {
		c.destinationKeys = map[string]bool{}
		for object, err := range c.client.ListObjects(c.ctx, to.bucket, client.ListOptions{Prefix: to.key}) {
			if err != nil {
				return prefixError(destination, err)
			}
			c.destinationKeys[object.Key] = true
		}
		c.confirmations = startConfirmationBatcher(c.ctx, c.client, to.bucket)
		defer c.confirmations.stop()
	}
	if !c.deletesExtras {
		return c.copyPaths(source, destination)
	}
	c.sourcePaths = sourceListing{}
	if err := c.copyPaths(source, destination); err != nil {
		return fmt.Errorf("%w; nothing was deleted", err)
	}
	return c.deleteExtras(source, destination)
}
