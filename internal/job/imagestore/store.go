// Package imagestore keeps users' images, their names and the cluster's default image.
//
// A user's image bucket has these objects:
//
//	NAME/sha256:DIGEST   a version, in the format of package imagefile, with its summary in the attributes
//	NAME/current         empty; its attributes have the digest that NAME selects
//
// A version is committed only after its bytes have been verified, so a key never holds other content than its
// digest names. A name is shared by a read grant on NAME/. A job pins the version like an asset, which keeps it
// after its removal. The objects are their own catalog: an interrupted request leaves a version that its owner can
// list and remove.
package imagestore

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strconv"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const pointerName = "current"

// The attributes of a pointer and of a version.
const (
	digestHeader       = "digest"
	lacksBashHeader    = "lacks-bash"
	isOnHostHeader     = "is-on-host"
	entryCountHeader   = "entry-count"
	contentBytesHeader = "content-bytes"
)

// Store enforces the user's rights, and keeps no state. Errors carry an rpc code, or are object.ErrQuotaExceeded.
type Store struct {
	objects *object.Service
	logger  *slog.Logger
}

// New returns a Store.
func New(objects *object.Service, logger *slog.Logger) *Store {
	return &Store{objects: objects, logger: logger}
}

func getUserBucket(userID uint64) *clusterpb.Bucket {
	return cluster.NewImageBucket(cluster.GetImageBucketID(userID))
}

func getHeader(stored *metadatapb.Object, name string) string {
	headers := stored.Attributes.GetHeaders()
	if index := slices.IndexFunc(headers, func(pair *metadatapb.Pair) bool { return pair.Name == name }); index >= 0 {
		return headers[index].Value
	}
	return ""
}

func encodeSummary(config imagefile.Config) *metadatapb.Attributes {
	return &metadatapb.Attributes{Headers: []*metadatapb.Pair{
		{Name: lacksBashHeader, Value: strconv.FormatBool(config.BashPath == "" && !config.IsOnHost)},
		{Name: isOnHostHeader, Value: strconv.FormatBool(config.IsOnHost)},
		{Name: entryCountHeader, Value: strconv.FormatInt(config.EntryCount, 10)},
		{Name: contentBytesHeader, Value: strconv.FormatInt(config.ContentBytes, 10)},
	}}
}

func decodeSummary(stored *metadatapb.Object) *clusterpb.Image {
	image := &clusterpb.Image{
		Key: stored.Key, LacksBash: getHeader(stored, lacksBashHeader) == "true", IsOnHost: getHeader(stored, isOnHostHeader) == "true",
	}
	// Only encodeSummary writes these attributes.
	image.EntryCount, _ = strconv.ParseInt(getHeader(stored, entryCountHeader), 10, 64)
	image.ContentBytes, _ = strconv.ParseInt(getHeader(stored, contentBytesHeader), 10, 64)
	return image
}

// PutContent stores size bytes of content as a version of the user's name, if they are an image with digest.
func (s *Store) PutContent(
	ctx context.Context,
	user *clusterpb.User,
	name, digest string,
	content io.Reader,
	size int64,
) error {
	version, err := parseOwnVersion(name, digest)
	if err != nil {
		return err
	}
	// Like a first bucket, a first copy must follow a read of every shard. See object.Service.CreateBucket.
	if err := s.objects.RefreshUsage(ctx); err != nil {
		return err
	}
	reservation, err := s.objects.ReserveQuota(ctx, user.Id, size)
	if err != nil {
		return err
	}
	defer s.objects.ReleaseQuota(reservation)
	writer := s.objects.NewWriter(ctx, getUserBucket(user.Id), version.getContentKey(), object.WriteOptions{SizeHint: size})
	defer writer.Close()
	config, err := imagefile.Verify(io.TeeReader(content, writer), digest)
	if errors.Is(err, imagefile.ErrInvalid) {
		return rpc.Errorf(rpc.Invalid, "%w", err)
	} else if err != nil {
		return err
	}
	// Nobody could name the image of a user who was deleted during the upload.
	if current, err := s.objects.RefreshMap(ctx); err != nil {
		return err
	} else if current.GetUser(user.Id) == nil {
		return rpc.Errorf(rpc.Denied, "user %s has been deleted", user.Name)
	}
	_, err = writer.CommitObject(encodeSummary(config), nil)
	return err
}

// MoveName makes the user's name select a version of it. It fails with Absent if that has to be stored first.
// The attempt in ctx, if any, keeps a resent request from undoing a later one.
func (s *Store) MoveName(ctx context.Context, user *clusterpb.User, request *api.ImageName) (*api.Image, error) {
	version, err := parseOwnVersion(request.Name, request.Digest)
	if err != nil {
		return nil, err
	}
	version.owner = user.Name
	bucket := getUserBucket(user.Id)
	stored, err := s.objects.GetObject(ctx, bucket, version.getContentKey())
	if errors.Is(err, metadata.ErrNoSuchKey) || err == nil && len(s.objects.ListConfirmedCopies(ctx, bucket, stored)) == 0 {
		return nil, rpc.Errorf(rpc.Absent, "the content of %s has not been stored", version.format(user.Name))
	} else if err != nil {
		return nil, err
	}
	writer := s.objects.NewWriter(ctx, bucket, version.getPointerKey(), object.WriteOptions{})
	defer writer.Close()
	attributes := &metadatapb.Attributes{Headers: []*metadatapb.Pair{{Name: digestHeader, Value: version.digest}}}
	if _, err := writer.CommitObject(attributes, nil); ignoreAppliedAttempt(err) != nil {
		return nil, err
	}
	described := describeVersion(user, version, stored)
	described.IsCurrent = true
	return &described, nil
}

func ignoreAppliedAttempt(err error) error {
	if _, isApplied := errors.AsType[*metadata.AlreadyAppliedError](err); isApplied {
		return nil
	}
	return err
}

// findManagedName returns the image bucket of a reference whose owner is user, or any for an administrator.
func findManagedName(clusterMap *cluster.Map, user *clusterpb.User, text string) (reference, *clusterpb.Bucket, error) {
	parsed, err := parseReference(text)
	switch owner := clusterMap.FindUser(parsed.owner); {
	case err != nil:
		return parsed, nil, err
	case parsed.owner == "" || parsed.owner == user.Name:
		return parsed, getUserBucket(user.Id), nil
	case !user.Administrator:
		return parsed, nil, rpc.Errorf(rpc.Denied, "only %s and administrators may change image %s", parsed.owner, parsed)
	case owner == nil:
		return parsed, nil, newAbsentError(parsed)
	default:
		return parsed, getUserBucket(owner.Id), nil
	}
}

// Remove deletes a name with all its versions and grants or, if the reference has a digest, that one version.
func (s *Store) Remove(ctx context.Context, user *clusterpb.User, text string) error {
	clusterMap, err := s.objects.RefreshMap(ctx)
	if err != nil {
		return err
	}
	removed, bucket, err := findManagedName(clusterMap, user, text)
	if err != nil {
		return err
	}
	listed, err := s.listObjects(ctx, bucket, removed.getKeyPrefix())
	if err != nil {
		return err
	}
	// The grants and the pointer go with the last version, and before it, so a repeated request finds the name.
	isKept := func(stored *metadatapb.Object) bool {
		return removed.digest != "" && stored.Key != removed.getContentKey() && stored.Key != removed.getPointerKey()
	}
	isRemoved := func(stored *metadatapb.Object) bool {
		return removed.digest == "" || stored.Key == removed.getContentKey()
	}
	switch {
	case !slices.ContainsFunc(listed, isRemoved) && invocation.GetAttempt(ctx).IsRetry():
		return nil
	case !slices.ContainsFunc(listed, isRemoved):
		return newAbsentError(removed)
	case slices.ContainsFunc(listed, isKept):
		return ignoreAppliedAttempt(s.objects.DeleteObject(ctx, bucket, removed.getContentKey(), nil))
	}
	if err := s.deleteGrants(ctx, clusterMap, bucket, removed); err != nil {
		return err
	}
	for _, stored := range listed {
		if err := s.objects.DeleteObject(ctx, bucket, stored.Key, nil); ignoreAppliedAttempt(err) != nil {
			return err
		}
	}
	return nil
}

// OpenContent returns the stored bytes of an image that Resolve has returned, and their count.
func (s *Store) OpenContent(ctx context.Context, image *clusterpb.Image) (io.ReadCloser, int64, error) {
	if image.Digest == "" {
		return nil, 0, rpc.Errorf(rpc.Invalid, "image %s has no content", api.HostImage)
	}
	selectAll := func(stored *metadatapb.Object) (offset, length int64, err error) {
		return 0, stored.Blob.GetSize(), nil
	}
	stored, content, err := s.objects.OpenVersion(ctx, cluster.NewImageBucket(image.BucketId), image.Key, "", selectAll)
	if errors.Is(err, metadata.ErrNoSuchKey) {
		err = s.ExplainMissingObject(ctx, image)
	}
	return content, stored.GetBlob().GetSize(), err
}
