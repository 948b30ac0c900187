// Package source imports container images, root file systems and installations into the stored form of an image.
package source

import (
	"context"
	"errors"
	"fmt"
	"io"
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
	// brokenLinks are those of a prefix that hold no program or library, and whose targets the image lacks.
	brokenLinks []string
	// SkipsActivation makes AddPrefix run no activation script of a conda environment.
	SkipsActivation bool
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
	if err == nil {
		err = b.addApptainerEnvironment()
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
	if _, err := os.Stat(prefix + "/conda-meta"); err == nil {
		// The scripts may change files of the prefix, so they precede the walk.
		if err := b.activateConda(ctx, prefix); err != nil {
			return fmt.Errorf("activate %s (--no-activation leaves that out): %w", prefix, err)
		}
	}
	if err := b.files.AddDirectory(ctx, prefix, paths, nil); err != nil {
		return err
	}
	earlier := slices.DeleteFunc(b.config.Prefixes, func(other string) bool { return slices.Contains(paths, other) })
	b.config.Prefixes = slices.Concat(paths, earlier)
	return b.checkLinks(paths)
}

// Write writes the image, and returns its digest.
func (b *Builder) Write(ctx context.Context, output io.Writer) (digest string, err error) {
	if !b.config.IsOnHost {
		b.config.BashPath = b.files.FindProgram(systemPath+":"+b.config.GetSearchPath(""), "bash")
	}
	b.config.ExtendsPath = slices.ContainsFunc(b.config.Environment, func(assignment string) bool {
		return strings.HasPrefix(assignment, "PATH=") && strings.Contains(assignment, imagefile.DefaultPathMarker)
	})
	return b.files.Write(ctx, output, tree.WriteOptions{Config: b.config})
}

// ListWarnings follows Write.
func (b *Builder) ListWarnings() (warnings []string) {
	if b.config.BashPath == "" && !b.config.IsOnHost {
		warnings = append(warnings, "the image has no bash, so it runs only plain pipelines of programs")
	}
	if len(b.brokenLinks) > 0 {
		warnings = append(warnings, fmt.Sprintf("%d links, such as %s, lead to files that the image lacks", len(b.brokenLinks), b.brokenLinks[0]))
	}
	return warnings
}
