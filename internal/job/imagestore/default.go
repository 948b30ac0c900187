package imagestore

// The default image is a copy that belongs to no user, so neither a moved name nor a removal changes it. The copy's
// key starts with the version of the setting that it is to replace, and the control group refuses it under any
// other. So once the setting has a later version and names another key, the copy can never be referenced.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

var defaultBucket = cluster.NewImageBucket(cluster.DefaultImageBucketID)

func formatCopyPrefix(settingVersion uint64) string { return fmt.Sprintf("%016x/", settingVersion) }

// SetDefault makes the version that text selects for an administrator the default image. Empty text unsets it.
func (s *Store) SetDefault(ctx context.Context, user *clusterpb.User, text string) error {
	clusterMap, err := s.objects.RefreshMap(ctx)
	if err != nil {
		return err
	}
	setting := &clusterpb.OperatorSetting{Name: api.DefaultImageSetting}
	setting.Version = clusterMap.GetSetting(setting.Name).GetVersion()
	if text != "" {
		if setting.Image, err = s.copyImage(invocation.WithoutAttempt(ctx), user, text, setting.Version); err != nil {
			return err
		}
		setting.Value = FormatReference(setting.Image)
	}
	stepContext, cancel := object.WithStepTimeout(ctx)
	defer cancel()
	if err := s.objects.Member.SetSetting(stepContext, setting); err != nil {
		return err
	}
	if clusterMap.GetDefaultImage().GetDigest() != "" || setting.Image.GetDigest() != "" {
		if err := s.deleteReplacedCopies(invocation.WithoutAttempt(ctx)); err != nil {
			s.logger.Warn("a replaced default image stays until the setting changes again", "error", err)
		}
	}
	return nil
}

func (s *Store) copyImage(
	ctx context.Context,
	user *clusterpb.User,
	text string,
	settingVersion uint64,
) (*clusterpb.Image, error) {
	image, err := s.Resolve(ctx, user, text)
	if err != nil || text == api.HostImage {
		return image, err
	}
	request := object.CopyRequest{
		SourceBucket: cluster.NewImageBucket(image.BucketId), SourceKey: image.Key,
		Bucket: defaultBucket, Key: formatCopyPrefix(settingVersion) + rand.Text(),
		Prepare: func(source *metadatapb.Object) (*metadatapb.Attributes, error) { return source.Attributes, nil },
	}
	if _, err := s.objects.CopyObject(ctx, request); errors.Is(err, metadata.ErrNoSuchKey) {
		return nil, s.ExplainMissingObject(ctx, image)
	} else if err != nil {
		return nil, err
	}
	version, err := parseReference(image.Name)
	version.owner = cmp.Or(version.owner, user.Name)
	image.Name, image.BucketId, image.Key = version.String(), defaultBucket.Id, request.Key
	return image, err
}

func (s *Store) deleteReplacedCopies(ctx context.Context) error {
	setting := s.objects.Member.GetMap().GetSetting(api.DefaultImageSetting)
	copies, err := s.listObjects(ctx, defaultBucket, "")
	for _, stored := range copies {
		if stored.Key < formatCopyPrefix(setting.GetVersion()) && stored.Key != setting.GetImage().GetKey() {
			err = errors.Join(err, s.objects.DeleteObject(ctx, defaultBucket, stored.Key, nil))
		}
	}
	return err
}
