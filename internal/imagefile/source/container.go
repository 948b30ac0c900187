package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"runtime"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/mobula-store/mobula/internal/contextio"
	"github.com/mobula-store/mobula/internal/imagefile"
)

// containerImage is an image of any origin, whose configuration has been verified.
type containerImage struct {
	config *v1.ConfigFile
	layers []blob
}

// blob is a stored layer or document.
type blob struct {
	// digest is that of the stored bytes. It is zero where `docker save` records none.
	digest v1.Hash
	open   func() (io.ReadCloser, error)
}

func parsePlatform(text string) (v1.Platform, error) {
	if text == "" && runtime.GOOS == "linux" {
		text = "linux/" + runtime.GOARCH
	} else if text == "" {
		text = "linux/amd64"
	}
	platform, err := v1.ParsePlatform(text)
	if err != nil || platform.OS != "linux" || platform.Architecture == "" {
		return v1.Platform{}, fmt.Errorf("platform is %q, expected linux/ARCHITECTURE", text)
	}
	return *platform, nil
}

// digestCheck compares the bytes written to it with a digest, unless that is zero.
type digestCheck struct {
	io.Writer
	expected v1.Hash
}

func newDigestCheck(expected v1.Hash) (digestCheck, error) {
	if expected == (v1.Hash{}) {
		return digestCheck{Writer: io.Discard}, nil
	}
	sum, err := v1.Hasher(expected.Algorithm)
	return digestCheck{sum, expected}, err
}

func (c digestCheck) verify() error {
	if sum, isHashed := c.Writer.(hash.Hash); isHashed && fmt.Sprintf("%x", sum.Sum(nil)) != c.expected.Hex {
		return fmt.Errorf("wrong digest: the content has %s:%x, expected %s", c.expected.Algorithm, sum.Sum(nil), c.expected)
	}
	return nil
}

// readVerified passes the blob's bytes to consume. A wrong digest takes precedence over the errors that it may have
// caused.
func (b blob) readVerified(ctx context.Context, consume func(io.Reader) error) error {
	check, err := newDigestCheck(b.digest)
	if err != nil {
		return err
	}
	stored, err := b.open()
	if err != nil {
		return err
	}
	defer stored.Close()
	content := io.TeeReader(contextio.NewReader(ctx, stored), check)
	err = consume(content)
	if errors.Is(err, imagefile.ErrInvalid) {
		return err // A limit is refused without reading further.
	}
	if _, readErr := io.Copy(io.Discard, content); readErr != nil {
		return readErr
	}
	return cmp.Or(check.verify(), err)
}

func (b *Builder) addContainer(ctx context.Context, image *containerImage, platform v1.Platform) error {
	config, diffIDs := image.config, image.config.RootFS.DiffIDs
	if cmp.Or(config.OS, platform.OS) != platform.OS ||
		cmp.Or(config.Architecture, platform.Architecture) != platform.Architecture {
		return fmt.Errorf("the image is for %s/%s, expected %s; name the nodes' platform if that differs",
			config.OS, config.Architecture, platform)
	}
	if len(diffIDs) != len(image.layers) {
		return fmt.Errorf("the image has %d layers, and its configuration has digests of %d", len(image.layers), len(diffIDs))
	}
	for index, layer := range image.layers {
		if err := b.addLayer(ctx, layer, diffIDs[index]); err != nil {
			return fmt.Errorf("layer %d, with the digest %s: %w", index+1, diffIDs[index], err)
		}
	}
	b.setEnvironment(config.Config.Env)
	return nil
}

// addLayer verifies both the stored bytes and, with diffID, the decompressed ones.
func (b *Builder) addLayer(ctx context.Context, layer blob, diffID v1.Hash) error {
	check, err := newDigestCheck(diffID)
	if err != nil {
		return err
	}
	err = layer.readVerified(
		ctx,
		func(stored io.Reader) error { return readDecompressed(ctx, stored, check, b.files.AddLayer) },
	)
	if err != nil {
		return err
	}
	return check.verify()
}
