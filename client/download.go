package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
)

// File is the destination of a parallel download. *os.File implements it.
type File interface {
	io.ReaderAt
	io.WriterAt
}

// DownloadOptions configure Download. Every field is optional.
type DownloadOptions struct {
	// OnProgress receives the size of each written part. It is called concurrently.
	OnProgress func(byteCount int64)
	// PartialSize is the size of the file that an interrupted Download of the same version left.
	PartialSize int64
	// PartSize is the size of each range, by default the package's PartSize.
	PartSize int64
}

// Download writes the version of an object that status describes to file, in parallel parts,
// and verifies the checksum of the whole.
//
// A part starts only after the one partConcurrency before it has ended. The size of a partial file
// therefore tells which parts are complete, and a download resumes without any other state.
func (c *Client) Download(ctx context.Context, bucket, key string, status *api.ObjectStatus, file File, options DownloadOptions) error {
	err := c.downloadParts(ctx, bucket, key, status, file, options)
	if options.PartialSize > 0 && errors.Is(err, ErrChecksum) {
		// The kept parts were damaged, for example by a power failure.
		return c.downloadParts(ctx, bucket, key, status, file, DownloadOptions{PartSize: options.PartSize})
	}
	return err
}

func (c *Client) downloadParts(ctx context.Context, bucket, key string, status *api.ObjectStatus, file File, options DownloadOptions) error {
	partSize := cmp.Or(options.PartSize, PartSize)
	keptCount := (min(options.PartialSize, status.Size)+partSize-1)/partSize - partConcurrency
	sums := make([]uint64, (status.Size+partSize-1)/partSize)
	getSize := func(index int) int64 { return min(partSize, status.Size-int64(index)*partSize) }
	var window [partConcurrency]chan struct{} // Each is closed when its part has succeeded.
	group, groupCtx := errgroup.WithContext(ctx)
	for index := range sums {
		if previous := window[index%partConcurrency]; previous != nil {
			select {
			case <-previous:
			case <-groupCtx.Done():
				return cmp.Or(group.Wait(), context.Cause(ctx))
			}
		}
		succeeded := make(chan struct{})
		window[index%partConcurrency] = succeeded
		group.Go(func() (err error) {
			part := GetOptions{Offset: int64(index) * partSize, Length: getSize(index), IfMatch: status.ETag}
			if int64(index) < keptCount {
				sums[index], err = computeChecksum(io.NewSectionReader(file, part.Offset, part.Length), io.Discard)
			} else {
				sums[index], err = c.downloadPart(groupCtx, bucket, key, part, file)
			}
			if err == nil {
				reportProgress(options.OnProgress, part.Length)
				close(succeeded)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var sum uint64
	for index, partSum := range sums {
		sum = checksum.CRC64NVME.Combine(sum, partSum, getSize(index))
	}
	if received := api.FormatChecksum(sum); received != status.Checksum {
		return fmt.Errorf("%w: received %s, expected %s", ErrChecksum, received, status.Checksum)
	}
	return nil
}

func (c *Client) downloadPart(ctx context.Context, bucket, key string, part GetOptions, file File) (uint64, error) {
	reader, err := c.OpenObject(ctx, bucket, key, part)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	sum, _, err := copyWithChecksum(io.NewOffsetWriter(file, part.Offset), reader)
	return sum, err
}
