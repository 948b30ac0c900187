package cli

import (
	"crypto/md5"
	"encoding/hex"
	"io"
	"os"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// maxMD5ComparisonSize is the size above which a request for the CRC costs less than the file's MD5.
const maxMD5ComparisonSize = 1 << 20

// Any error in a comparison counts as a difference, and the transfer then meets it again.

// findDestination returns the object that a transfer would replace, if --skip-identical needs it.
// One whose copies are all lost or known to be damaged counts as absent.
func (c *copier) findDestination(to objectName) (existing client.ObjectInfo, isFound bool) {
	if !c.skipIdentical || c.destinationKeys != nil && !c.destinationKeys[to.key] {
		return existing, false
	}
	if c.confirmations != nil {
		if existing = c.confirmations.findObject(to.key); existing.Key != "" {
			return existing, true
		}
	}
	// A gateway of version 4 and a read-only key confirm nothing in batches.
	status, err := c.client.StatObject(c.ctx, to.bucket, to.key)
	if err != nil {
		return existing, false
	}
	return client.ObjectInfo{Key: to.key, Size: status.Size, ETag: status.ETag}, len(status.Copies) > 0
}

// statObject sends no HEAD request, whose errors lack their cause.
func (c *copier) statObject(name objectName) (client.ObjectInfo, error) {
	status, err := c.client.StatRecord(c.ctx, name.bucket, name.key)
	if err != nil {
		return client.ObjectInfo{}, err
	}
	return client.ObjectInfo{Key: name.key, Size: status.Size, ETag: status.ETag}, nil
}

// hasContent reports whether file has the bytes of object.
func (c *copier) hasContent(file *os.File, bucket string, object client.ObjectInfo) bool {
	if info, err := file.Stat(); err != nil || info.Size() != object.Size {
		return false
	}
	// A file of /proc has more bytes than its size.
	content := io.NewSectionReader(file, 0, object.Size+1)
	if isMultipart := strings.Contains(object.ETag, "-"); !isMultipart && object.Size <= maxMD5ComparisonSize {
		digest := md5.New()
		_, err := io.CopyBuffer(digest, content, make([]byte, min(content.Size(), 32<<10)))
		return err == nil && hex.EncodeToString(digest.Sum(nil)) == object.ETag
	}
	status, err := c.client.StatRecord(c.ctx, bucket, object.Key)
	if err != nil {
		return false
	}
	digest := crc64nvme.New()
	size, err := io.Copy(digest, content)
	return err == nil && size == status.Size && api.FormatChecksum(digest.Sum64()) == status.Checksum
}

// isCopyOf reports whether the object at to has the bytes of source.
func (c *copier) isCopyOf(to objectName, sourceBucket string, source client.ObjectInfo) bool {
	existing, isFound := c.findDestination(to)
	if !isFound || existing.Size != source.Size {
		return false
	}
	if existing.ETag == source.ETag {
		return true
	}
	// The ETag of a multipart object depends on its parts.
	first, firstErr := c.client.StatRecord(c.ctx, sourceBucket, source.Key)
	second, secondErr := c.client.StatRecord(c.ctx, to.bucket, to.key)
	return firstErr == nil && secondErr == nil && first.Size == second.Size && first.Checksum == second.Checksum
}
