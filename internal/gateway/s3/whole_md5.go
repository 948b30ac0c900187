package s3

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"io"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// rclone fetches an object in ranges that it ties to no version, so an overwrite can mix two versions in one file. It
// notices that only by the MD5 of its last reply, and a multipart ETag is none. A gateway therefore computes the MD5 of
// a recent multipart version when rclone first asks for a range of it. See journal/client-data-loss.md.

const (
	wholeMD5Header = "x-amz-meta-md5chksum"
	// A download that has met an overwrite sends its next request within recentVersionAge.
	recentVersionAge = time.Hour
	// maxWholeMD5Wait is below rclone's idle timeout of 5 minutes. It retries the 503, and the computation goes on.
	maxWholeMD5Wait      = 4 * time.Minute
	maxWholeMD5Count     = 1 << 16
	maxWholeMD5ReadCount = 16
)

var errWholeMD5Unknown = rpc.Errorf(rpc.NotReady, "the MD5 of the object's current version is not known yet")

// wholeMD5Cache holds base64 digests by version.
type wholeMD5Cache struct {
	digests      *lru.Cache[string, string]
	computations singleflight.Group
	reads        *semaphore.Weighted
}

func newWholeMD5Cache() *wholeMD5Cache {
	digests, _ := lru.New[string, string](maxWholeMD5Count) // The size is positive.
	return &wholeMD5Cache{digests: digests, reads: semaphore.NewWeighted(maxWholeMD5ReadCount)}
}

// computeDigest caches the digest of version, unless key has another version by now.
func (c *wholeMD5Cache) computeDigest(objects *object.Service, bucket *clusterpb.Bucket, key string, version *metadatapb.Object) error {
	ctx := context.Background() // Other requests may wait for the result. Each step of a read has a timeout.
	if err := c.reads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.reads.Release(1)
	_, reader, err := objects.OpenVersion(ctx, bucket, key, "", func(current *metadatapb.Object) (int64, int64, error) {
		if current.FormatVersion() != version.FormatVersion() {
			return 0, 0, errWholeMD5Unknown
		}
		return 0, current.Blob.GetSize(), nil
	})
	if err != nil {
		return err
	}
	defer reader.Close()
	digest := md5.New()
	if _, err := io.Copy(digest, reader); err != nil {
		return err
	}
	c.digests.Add(version.FormatVersion(), base64.StdEncoding.EncodeToString(digest.Sum(nil)))
	return nil
}

// mayMixVersions reports whether the request is one of rclone's for a range of whichever version is current.
func (e *exchange) mayMixVersions() bool {
	isTiedToVersion := e.query.Has("versionId") || e.getHeader("If-Match") != ""
	return e.getHeader("Range") != "" && strings.HasPrefix(e.request.UserAgent(), "rclone/") && !isTiedToVersion
}

// findWholeMD5 returns "" if the reply to a request of mayMixVersions needs no digest, and errWholeMD5Unknown if it lacks one.
func (e *exchange) findWholeMD5(version *metadatapb.Object) (string, error) {
	isStored := slices.ContainsFunc(version.Attributes.GetHeaders(), func(pair *metadatapb.Pair) bool { return pair.Name == wholeMD5Header })
	if version.PartCount == 0 || isStored {
		return "", nil
	}
	digest, isCached := e.wholeMD5s.digests.Get(version.FormatVersion())
	if !isCached && wallclock.Now().Sub(time.UnixMilli(version.ModifiedUnixMs)) < recentVersionAge {
		return "", errWholeMD5Unknown
	}
	return digest, nil
}

// waitForWholeMD5 returns once the cache has the digest of version.
func (e *exchange) waitForWholeMD5(version *metadatapb.Object) error {
	defer e.deadline.ExcludeTime(time.Now())
	cache, objects, bucket, key := e.wholeMD5s, e.objects, e.bucket, e.key
	select {
	case result := <-cache.computations.DoChan(version.FormatVersion(), func() (any, error) {
		return nil, cache.computeDigest(objects, bucket, key, version)
	}):
		return result.Err
	case <-time.After(maxWholeMD5Wait):
		return errWholeMD5Unknown
	case <-e.ctx.Done():
		return e.ctx.Err()
	}
}
