package blob

// A label names the object of a copy, for salvage; see blobpb.Label. That of a small copy lies in its record. A large
// copy shares its block files with the copies that are composed from it, so its label is a file of one frame (segment_index.go).

import (
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	labelSuffix  = ".label"
	labelFrame   = 5
	maxLabelSize = 1<<(32-dataSizeBits) - 1
)

func checkLabelSize(label []byte) error {
	if len(label) > maxLabelSize {
		return rpc.Errorf(rpc.Invalid, "label has %d bytes, expected at most %d", len(label), maxLabelSize)
	}
	return nil
}

// writeLabelAndSyncDirectory makes the large copy at path durable. The two syncs run at once, to share a journal commit.
func (s *Store) writeLabelAndSyncDirectory(path string, label []byte) error {
	if err := checkLabelSize(label); err != nil {
		return err
	}
	file, err := s.fs.Create(path+labelSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(encodeFrame(0, labelFrame, label)); err == nil {
		var syncs errgroup.Group
		syncs.Go(file.Sync)
		err = errors.Join(durable.SyncDirectory(s.fs, s.largeDirectory), syncs.Wait())
	}
	return errors.Join(err, file.Close())
}

// readLabel returns nil for a copy of format version 1, and for a damaged label file, which leaves the bytes usable.
func (o openCopy) readLabel() ([]byte, error) {
	if o.large == nil {
		return o.label, nil
	}
	return o.large.store.readLabelFile(o.large.path)
}

func (s *Store) readLabelFile(path string) ([]byte, error) {
	content, err := readFile(s.fs, path+labelSuffix)
	if err != nil && !IsDamage(err) {
		return nil, err
	}
	if kind, label, valid := decodeFrame(content, 0); valid && kind == labelFrame {
		return label, nil
	}
	return nil, nil
}

// inheritLabel moves the label of a replaced copy to its replacement, if a crash has left that without one.
func (s *Store) inheritLabel(replacedPath, path string) {
	if label, err := s.readLabelFile(path); label == nil && err == nil {
		_ = s.fs.Rename(replacedPath+labelSuffix, path+labelSuffix) // The replaced copy may have none either.
	}
}

// ReadHeader returns the checksum and the label with which a copy was stored. The label may be empty.
func (s *Store) ReadHeader(id *blobpb.WriteID) (sum uint64, label []byte, err error) {
	o, err := s.open(makeKey(id))
	if err != nil {
		return 0, nil, err
	}
	defer o.release()
	label, err = o.readLabel()
	return o.checksum, append([]byte(nil), label...), err // The caller must not retain the record's data.
}

// openWithLabel reads all of blob. The label arrives with the first chunk.
func (c *Client) openWithLabel(ctx context.Context, blob *blobpb.Blob) (content io.ReadCloser, label []byte, err error) {
	if blob.GetSize() == 0 && len(blob.GetCopies()) > 0 && len(blob.Copies) <= maxCopyCount {
		r := &reader{client: c, ctx: ctx, blob: blob, sources: c.makeSources(blob), label: &label}
		_, _ = r.waitForFetch(r.startFetch(0, 0)) // An empty blob is restored even without a source.
		return r, label, nil
	}
	content, err = c.openReader(ctx, blob, 0, blob.GetSize(), &label)
	return content, label, err
}
