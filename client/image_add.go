package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/imagefile/source"
)

// ImageSource is what AddImage imports. It has exactly one of Location and Prefix.
type ImageSource struct {
	// Location is docker://REFERENCE, or the path of an OCI archive or layout, a `docker save` file or a root file system.
	Location string
	// Platform is the OS/ARCHITECTURE of a container image. The default is linux/amd64, or linux/arm64 on that platform.
	Platform string
	// Prefix is the directory of an installation, which keeps its absolute path.
	Prefix string
	// Base is the image that Prefix is added to. The default is the cluster's default image.
	Base string
	// SkipsActivation keeps the activation scripts of a conda environment from running on this machine, so the image lacks their variables.
	SkipsActivation bool
	// OnWarning, if set, receives each property of the image that will limit its jobs.
	OnWarning func(message string)
}

// AddImage imports an image as the current version of the caller's name. It needs space in os.TempDir for the
// compressed files.
func (c *Client) AddImage(ctx context.Context, name string, from ImageSource) (*api.Image, error) {
	if (from.Location == "") == (from.Prefix == "") || from.Base != "" && from.Prefix == "" {
		return nil, errors.New("an image has either a location, or a prefix with an optional base")
	}
	if name == api.HostImage || name == "" || strings.ContainsAny(name, "/@") {
		return nil, fmt.Errorf("the name %q of a new image must not be empty or %s, nor contain / or @", name, api.HostImage)
	}
	// The gateway checks the name and the credentials before the import, which may take minutes.
	if _, err := c.ResolveImage(ctx, name); err != nil && GetErrorCode(err) != api.CodeNotFound {
		return nil, err
	}
	file, err := os.CreateTemp("", "mobula-image-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // Where that fails for an open file, it is repeated below.
	defer os.Remove(file.Name())
	defer file.Close()
	builder := source.NewBuilder()
	defer builder.Close()
	builder.SkipsActivation = from.SkipsActivation
	if from.Prefix == "" {
		err = builder.AddLocation(ctx, from.Location, from.Platform)
	} else {
		err = c.addPrefix(ctx, builder, from, file)
	}
	if err != nil {
		return nil, err
	}
	digest, err := builder.Write(ctx, file)
	if err != nil {
		return nil, err
	}
	if from.OnWarning != nil {
		for _, warning := range builder.ListWarnings() {
			from.OnWarning(warning)
		}
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, err
	}
	return c.storeImage(ctx, api.ImageName{Name: name, Digest: digest}, io.NewSectionReader(file, 0, size))
}

// addPrefix uses temporary for the base image, and leaves its offset at 0.
func (c *Client) addPrefix(ctx context.Context, builder *source.Builder, from ImageSource, temporary *os.File) error {
	prefixes, err := source.ListPrefixPaths(from.Prefix)
	if err != nil {
		return err
	}
	base, err := c.ResolveImage(ctx, from.Base)
	if err != nil {
		return fmt.Errorf("base of the prefix: %w", err)
	}
	if base.Reference == api.HostImage {
		builder.UseHost()
		return builder.AddPrefix(ctx, prefixes)
	}
	size, err := c.downloadImage(ctx, base.Reference, temporary)
	if err == nil {
		err = builder.AddBase(io.NewSectionReader(temporary, 0, size), base.Digest)
	}
	if err != nil {
		return fmt.Errorf("base image %s: %w", base.Reference, err)
	}
	return builder.AddPrefix(ctx, prefixes)
}
