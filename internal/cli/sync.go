package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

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
or if SRC is missing or empty.`,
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
		c.destinationObjects = map[string]client.ObjectInfo{}
		for object, err := range c.client.ListObjects(c.ctx, to.bucket, client.ListOptions{Prefix: to.key}) {
			if err != nil {
				return prefixError(destination, err)
			}
			c.destinationObjects[object.Key] = object
		}
	}
	if c.deletesExtras {
		c.sourcePaths = map[string]bool{}
	}
	switch err := c.copyPaths(source, destination); {
	case !c.deletesExtras:
		return err
	case err != nil:
		return fmt.Errorf("%w; nothing was deleted", err)
	case len(c.sourcePaths) == 0:
		return fmt.Errorf("%s has no files, as if it were not mounted; nothing was deleted", source)
	case isURL(destination):
		return prefixError(destination, c.deleteExtraObjects(to))
	default:
		return c.deleteExtraFiles(destination)
	}
}

// recordSourcePath notes that the source has relativePath, and so its directories. Only the enumeration calls it.
func (c *copier) recordSourcePath(relativePath string) {
	if c.sourcePaths == nil {
		return
	}
	c.sourcePaths[relativePath] = true
	for end := len(relativePath); end > 0; {
		end = strings.LastIndexByte(relativePath[:end-1], '/') + 1
		c.sourcePaths[relativePath[:end]] = true
	}
}

func (c *copier) deleteExtraObjects(prefix objectName) error {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(c.destinationObjects)), func(key string) bool {
		return c.sourcePaths[key[len(prefix.key):]] || c.isExcluded(key[len(prefix.key):])
	})
	return c.plan.deleteObjects(c.ctx, c.client, prefix.bucket, keys)
}

// deleteExtraFiles follows no link, and leaves directories. It deletes only once it has listed all of them.
func (c *copier) deleteExtraFiles(directory string) error {
	root, err := os.OpenRoot(directory)
	if errors.Is(err, fs.ErrNotExist) && c.plan != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer root.Close()
	var extras []string
	err = fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case entry.IsDir() && c.isExcluded(name+"/"):
			return fs.SkipDir
		case entry.IsDir(), c.sourcePaths[name], c.sourcePaths[name+"/"], c.isExcluded(name), partialNamePattern.MatchString(path.Base(name)):
			return nil
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		// A key's file has another name behind a linked directory, or where names ignore case.
		if _, isDownload := c.keyByFile[getFileID(info)]; !isDownload && (info.Mode().IsRegular() || info.Mode()&fs.ModeSymlink != 0) {
			extras = append(extras, name)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("list %s: %w; nothing was deleted", directory, err)
	}
	for _, name := range extras {
		if !c.plan.record("delete", joinLocalPath(directory, name)) {
			err = errors.Join(err, root.Remove(name))
		}
	}
	return err
}
