// Package source imports container images, root file systems and installations into the stored form of an image.
package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/imagefile/tree"
)

const (
	registryScheme = "docker://"
	systemPath     = "/bin:/usr/bin:/usr/local/bin"
)

// Builder assembles one image: from AddLocation, or from AddBase or UseHost followed by AddPrefix.
type Builder struct {
	files  *tree.Tree
	config imagefile.Config
}

// NewBuilder returns an empty Builder. The caller must close it.
func NewBuilder() *Builder { return &Builder{files: tree.New()} }

// Close removes the temporary files.
func (b *Builder) Close() { b.files.Close() }

// AddLocation imports docker://REFERENCE, or a directory or tar archive that holds a container image or a root file
// system.
func (b *Builder) AddLocation(ctx context.Context, location, platformText string) error {
	platform, err := parsePlatform(platformText)
	if err != nil {
		return err
	}
	if reference, isRemote := strings.CutPrefix(location, registryScheme); isRemote {
		err = b.addRemote(ctx, reference, platform)
	} else {
		err = b.addLocal(ctx, location, platform)
	}
	if err == nil && b.files.IsEmpty() {
		err = errors.New("it has no files")
	}
	if err != nil {
		return fmt.Errorf("import %s: %w", location, err)
	}
	return nil
}

// setEnvironment keeps the last value of each name.
func (b *Builder) setEnvironment(assignments []string) {
	byName := map[string]string{}
	for _, assignment := range assignments {
		if name, _, hasValue := strings.Cut(assignment, "="); hasValue {
			byName[name] = assignment
		}
	}
	b.config.Environment = slices.Sorted(maps.Values(byName))
}

// AddBase starts from a stored image.
func (b *Builder) AddBase(content io.Reader, digest string) error {
	base, err := imagefile.NewReader(content, digest)
	if err != nil {
		return err
	}
	defer base.Close()
	b.config = base.Config
	return b.files.AddImage(base)
}

// UseHost starts from the nodes' own programs.
func (b *Builder) UseHost() { b.config.IsOnHost = true }

// ListPrefixPaths returns the absolute path of directory and, if a link leads elsewhere, its real path.
// An installation may have recorded either in its files.
func ListPrefixPaths(directory string) ([]string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := imagefile.CheckPrefix(absolute); err != nil {
		return nil, err
	}
	resolved, err := filepath.EvalSymlinks(absolute)
	if err != nil {
		return nil, err
	}
	if resolved == absolute {
		return []string{absolute}, nil
	}
	if strings.HasPrefix(absolute, resolved+"/") || strings.HasPrefix(resolved, absolute+"/") {
		return nil, fmt.Errorf(
			"prefix %s is a link to %s, and one lies inside the other; name the real path",
			absolute,
			resolved,
		)
	}
	return []string{absolute, resolved}, imagefile.CheckPrefix(resolved)
}

// AddPrefix adds the installation at the paths that ListPrefixPaths has returned.
func (b *Builder) AddPrefix(ctx context.Context, paths []string) error {
	prefix := paths[0]
	if err := b.files.AddDirectory(ctx, prefix, paths, nil); err != nil {
		return err
	}
	earlier := slices.DeleteFunc(b.config.Prefixes, func(other string) bool { return slices.Contains(paths, other) })
	b.config.Prefixes = slices.Concat(paths, earlier)
	if b.files.Exists(prefix + "/conda-meta") {
		b.setEnvironment(append(b.config.Environment, "CONDA_PREFIX="+prefix))
	}
	if b.config.IsOnHost {
		return nil
	}
	// PATH would lead past a broken link, to another program of that name.
	programs, err := os.ReadDir(prefix + "/bin")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, program := range programs {
		name := prefix + "/bin/" + program.Name()
		if target, err := filepath.EvalSymlinks(name); err == nil && !b.files.Exists(name) {
			return fmt.Errorf("%s leads to %s, which neither the prefix nor its base image has", name, target)
		}
	}
	return nil
}

// Write writes the image, and returns its digest.
func (b *Builder) Write(ctx context.Context, output io.Writer) (digest string, err error) {
	if !b.config.IsOnHost {
		b.config.BashPath, _ = b.files.FindProgram(systemPath+":"+b.config.GetSearchPath(""), "bash")
	}
	return b.files.Write(ctx, output, tree.WriteOptions{Config: b.config})
}

// ListWarnings follows Write.
func (b *Builder) ListWarnings() (warnings []string) {
	if b.config.BashPath == "" && !b.config.IsOnHost {
		warnings = append(warnings, "the image has no bash, so it runs only plain pipelines of programs")
	}
	if _, fileName := b.files.FindProgram(b.config.GetSearchPath(systemPath), "awk"); fileName == "mawk" {
		warnings = append(
			warnings,
			"the image's awk is mawk, some builds of which print integers above 2^31 wrongly; install gawk",
		)
	}
	return warnings
}
