package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/internal/glob"
)

func newMoveCommand() *cobra.Command {
	options := copyOptions{deletesSources: true}
	command := &cobra.Command{
		Use:   "mv [-r] s3://SRC s3://DST",
		Short: "Move objects inside the cluster",
		Long: `Move objects inside the cluster. With -r, the contents of the prefix SRC are moved into DST.

Each object is copied on its nodes, and then deleted if it is still the version that was copied.
To resume an interrupted move, repeat the command.`,
		Example:           "  mobula mv s3://runs/a.bam s3://archive/2027/\n  mobula mv -r --dry-run s3://runs/2026/ s3://archive/2026/",
		Args:              validateURLs(cobra.ExactArgs(2), parseURL),
		ValidArgsFunction: completeURL,
	}
	command.Flags().BoolVarP(&options.recursive, "recursive", "r", false, "move everything under a prefix")
	options.configureCommand(command)
	return command
}

// rejectMoveOntoPrefix fails if to, which has no trailing slash, is a directory. Several moves to it would replace each other.
func (c *copier) rejectMoveOntoPrefix(to objectName) error {
	isDirectory, err := glob.HasPrefix(readableKeys{bucketKeys{c.invocation, to.bucket, listObjects}}, to.asPrefix().key)
	if isDirectory {
		return fmt.Errorf("it is a directory; write %s to move into it, or use cp and rm for an object of this name", escapeText(to.asPrefix().String()))
	}
	return err
}

// checkOverlap rejects prefixes of which one contains the other. A command that deletes could otherwise delete what it has to keep.
func checkOverlap(from, to objectName) error {
	source, destination := from.asPrefix().key, to.asPrefix().key
	if from.bucket == to.bucket && (strings.HasPrefix(source, destination) || strings.HasPrefix(destination, source)) {
		return usageErrorf("%s and %s overlap; go through a prefix outside both", from, to)
	}
	return nil
}
