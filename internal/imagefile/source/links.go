package source

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/imagefile"
)

// softwareDirectories are those of a prefix in which a search leads past a broken link, to the base's program or library of that name.
var softwareDirectories = []string{"bin", "lib", "lib64"}

// checkLinks finds the links of the prefix at paths that work here and would be broken in a task.
func (b *Builder) checkLinks(paths []string) error {
	prefix := paths[0]
	return fs.WalkDir(os.DirFS(prefix), ".", func(relative string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type() != fs.ModeSymlink {
			return err
		}
		name := filepath.Join(prefix, relative)
		target, isResolved := resolveLocalPath(name)
		if !isResolved || b.files.Exists(name) || b.config.IsOnHost && leadsToHostFile(name, paths) {
			return nil
		}
		if directory, _, _ := strings.Cut(relative, "/"); slices.Contains(softwareDirectories, directory) {
			return fmt.Errorf("%s leads to %s, which neither the prefix nor its base image has; replace the link with a copy", name, target)
		}
		b.brokenLinks = append(b.brokenLinks, name)
		return nil
	})
}

func resolveLocalPath(name string) (target string, isResolved bool) {
	target, err := filepath.EvalSymlinks(name)
	return target, err == nil
}

// leadsToHostFile reports whether each link on the way from name, which has no cycle, lies in a prefix or among the files that tasks see of a node.
func leadsToHostFile(name string, prefixes []string) bool {
	for {
		isInPrefix := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name+"/", prefix+"/") })
		if !isInPrefix && !imagefile.IsHostPath(name) {
			return false
		}
		target, err := os.Readlink(name)
		if err != nil {
			return true
		}
		if !filepath.IsAbs(target) {
			directory, _ := resolveLocalPath(filepath.Dir(name))
			target = filepath.Join(directory, target)
		}
		name = filepath.Clean(target)
	}
}
