package source

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/mobula-store/mobula/internal/imagefile/tree"
)

const (
	maxDocumentBytes = 16 << 20
	// maxIndexCount bounds the nested indexes of a layout.
	maxIndexCount = 64
)

// localStore is a directory, or the members of an archive, that may hold a container image.
// The library's readers take only one of the two for each format, and verify no digest.
type localStore struct {
	ctx    context.Context
	open   func(name string) (io.ReadCloser, error)
	exists func(name string) bool
}

func (b *Builder) addLocal(ctx context.Context, location string, platform v1.Platform) error {
	file, err := os.Open(location)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	store, members := localStore{ctx: ctx, open: b.files.Open, exists: b.files.Exists}, b.files
	if info.IsDir() {
		root, err := os.OpenRoot(location)
		if err != nil {
			return err
		}
		defer root.Close()
		store.open = func(name string) (io.ReadCloser, error) { return root.Open(name) }
		store.exists = func(name string) bool {
			_, err := root.Lstat(name)
			return err == nil
		}
	} else if isSIF(file) {
		return errors.New("it is a SIF file; convert it with `apptainer build --sandbox DIRECTORY FILE`, and add that directory")
	} else if err := readDecompressed(ctx, file, io.Discard, members.AddArchive); err != nil {
		return fmt.Errorf("read it as a tar archive: %w", err)
	}
	switch image, err := store.findImage(platform); {
	case err != nil:
		return err
	case image != nil:
		defer members.Close()
		b.files = tree.New()
		return b.addContainer(ctx, image, platform)
	case info.IsDir():
		return b.files.AddDirectory(ctx, location, []string{"/"}, tree.KernelDirectories)
	}
	return nil
}

// isSIF looks for the magic number of Apptainer's format, which follows a launch line of 32 bytes.
func isSIF(file *os.File) bool {
	const magic = "SIF_MAGIC"
	header := make([]byte, len(magic))
	_, err := file.ReadAt(header, 32)
	return err == nil && string(header) == magic
}

func (s localStore) getBlob(name string, digest v1.Hash) blob {
	return blob{digest, func() (io.ReadCloser, error) { return s.open(name) }}
}

func (s localStore) getLayoutBlob(digest v1.Hash) blob {
	return s.getBlob(path.Join("blobs", digest.Algorithm, digest.Hex), digest)
}

func (s localStore) decodeDocument(name string, source blob, document any) error {
	err := source.readVerified(s.ctx, func(content io.Reader) error {
		encoded, err := io.ReadAll(io.LimitReader(content, maxDocumentBytes))
		if err != nil {
			return err
		}
		return json.Unmarshal(encoded, document)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// findImage returns nil for a root file system. Docker writes both formats, and only its own lists just what it has
// saved.
func (s localStore) findImage(platform v1.Platform) (*containerImage, error) {
	var saved tarball.Manifest
	err := s.decodeDocument("manifest.json", s.getBlob("manifest.json", v1.Hash{}), &saved)
	switch {
	case err == nil && len(saved) > 0 && saved[0].Config != "":
		return s.readSavedImage(saved)
	case s.exists("oci-layout") || s.exists("index.json") && s.exists("blobs"):
		return s.readLayoutImage(platform)
	case s.exists("manifest.json") && !slices.ContainsFunc([]string{"bin", "etc", "usr"}, s.exists):
		return nil, errors.Join(errors.New("its manifest.json is not that of `docker save`"), err)
	}
	return nil, nil
}

func (s localStore) readSavedImage(saved tarball.Manifest) (*containerImage, error) {
	if len(saved) > 1 {
		return nil, fmt.Errorf("it holds %d images, expected one", len(saved))
	}
	// Docker names a file by its digest, except the layers of versions before 25.
	getNamedBlob := func(name string) blob {
		digest, err := v1.NewHash("sha256:" + strings.TrimPrefix(strings.TrimSuffix(path.Base(name), ".json"), "sha256:"))
		if err != nil {
			digest = v1.Hash{}
		}
		return s.getBlob(name, digest)
	}
	image := &containerImage{config: &v1.ConfigFile{}}
	for _, name := range saved[0].Layers {
		image.layers = append(image.layers, getNamedBlob(name))
	}
	return image, s.decodeDocument("configuration", getNamedBlob(saved[0].Config), image.config)
}

func (s localStore) readLayoutImage(platform v1.Platform) (*containerImage, error) {
	digests, err := s.listManifests(platform)
	if err != nil {
		return nil, err
	}
	if len(digests) != 1 {
		return nil, fmt.Errorf("it holds %d images for %s, expected one", len(digests), platform)
	}
	var manifest v1.Manifest
	if err := s.decodeDocument("manifest", s.getLayoutBlob(digests[0]), &manifest); err != nil {
		return nil, err
	}
	image := &containerImage{config: &v1.ConfigFile{}}
	for _, layer := range manifest.Layers {
		image.layers = append(image.layers, s.getLayoutBlob(layer.Digest))
	}
	return image, s.decodeDocument("configuration", s.getLayoutBlob(manifest.Config.Digest), image.config)
}

// listManifests returns the distinct images of a layout that may be for platform.
func (s localStore) listManifests(platform v1.Platform) (digests []v1.Hash, err error) {
	indexes := []blob{s.getBlob("index.json", v1.Hash{})}
	for position := 0; position < len(indexes); position++ {
		var index v1.IndexManifest
		if position == maxIndexCount {
			return nil, fmt.Errorf("it has more than the limit of %d indexes", maxIndexCount)
		}
		if err := s.decodeDocument("index", indexes[position], &index); err != nil {
			return nil, err
		}
		for _, entry := range index.Manifests {
			switch {
			case entry.Platform != nil && !entry.Platform.Satisfies(platform):
			case entry.MediaType.IsIndex():
				indexes = append(indexes, s.getLayoutBlob(entry.Digest))
			case !slices.Contains(digests, entry.Digest):
				digests = append(digests, entry.Digest)
			}
		}
	}
	return digests, nil
}
