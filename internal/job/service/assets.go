package service

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/indexcheck"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	maxAssetCount = 256
	assetPageSize = 1000
)

// asset is an object, or a directory if its key is empty or ends in a slash.
type asset struct {
	jobplan.Location
	bucket *metadatapb.BucketRef
	// keys are its objects, once they have been listed.
	keys []string
}

func (a asset) isDirectory() bool { return a.Key == "" || strings.HasSuffix(a.Key, "/") }

// getName returns the asset's entry in the working directory.
func (a asset) getName() string {
	return jobplan.GetFileName(strings.TrimSuffix(a.Bucket+"/"+a.Key, "/"))
}

// GetAssetName returns the path of the plan's asset with this index in the working directory.
func GetAssetName(plan *jobpb.Plan, index int) string {
	if index < len(plan.AssetNames) {
		return plan.AssetNames[index]
	}
	return jobplan.GetFileName(plan.Assets[index].Key) // A plan of format version 1.
}

func (p *parsedSpec) parseAssets(spec *api.JobSpec) error {
	if len(spec.Assets) > maxAssetCount {
		return rpc.Errorf(rpc.Invalid, "the job has %d assets and the limit is %d; pass their directory", len(spec.Assets), maxAssetCount)
	}
	urlByName := map[string]string{}
	for _, given := range spec.Assets {
		source, err := parseLocation(given.URL)
		if err != nil {
			return err
		}
		name := asset{Location: source}.getName()
		if !sandbox.IsValidPath(name) {
			return rpc.Errorf(rpc.Invalid, "the base name of asset %s is not a valid file name", given.URL)
		}
		if other, exists := urlByName[name]; exists {
			return rpc.Errorf(rpc.Invalid, "assets %s and %s have the same base name", other, given.URL)
		}
		urlByName[name] = given.URL
		p.assets = append(p.assets, asset{Location: source})
	}
	return nil
}

// resolveAssets adds the assets to snapshot. A directory is a selector, so the snapshot waits for files that are being
// published there. Its listing only keeps one that is absent or too large from being pinned.
func (r *resolver) resolveAssets(ctx context.Context, assets []asset, snapshot *metadata.SnapshotRequest) (err error) {
	for index := range assets {
		a := &assets[index]
		if a.bucket, err = r.resolveReadable(ctx, a.Location); err != nil {
			return err
		}
		if !a.isDirectory() {
			a.keys = []string{a.Key}
			snapshot.Keys = append(snapshot.Keys, &metadatapb.NamedKey{Bucket: a.bucket, Key: a.Key, LookupOnly: true})
			continue
		}
		if a.keys, err = r.service.listAssetKeys(ctx, r.plan, *a); err != nil {
			return err
		}
		if err := checkAssetFileCount(assets[:index+1]); err != nil {
			return err
		}
	}
	return nil
}

// listAssetSelectors returns the selectors of the directories among assets.
func listAssetSelectors(assets []asset) (selectors []*metadatapb.Selector) {
	for _, a := range assets {
		if a.isDirectory() {
			selectors = append(selectors, &metadatapb.Selector{Bucket: a.bucket, Prefix: a.Key, LookupOnly: true, Rules: &metadatapb.MatchRules{}})
		}
	}
	return selectors
}

// checkAssetFileCount fails if the last of assets has no files, or all have too many.
func checkAssetFileCount(assets []asset) error {
	last, fileCount := assets[len(assets)-1], 0
	for _, a := range assets {
		fileCount += len(a.keys)
	}
	switch {
	case len(last.keys) == 0:
		return rpc.Errorf(rpc.Invalid, "asset %s matches no object", last.Location)
	case fileCount > api.MaxAssetFileCount:
		return rpc.Errorf(rpc.Invalid, "the assets have more than the limit of %d files; pack %s with tar and unpack it with init", api.MaxAssetFileCount, last.Location)
	}
	return nil
}

// addAssetFiles adds the files that the plan's snapshot has of each asset to the plan.
func (s *Service) addAssetFiles(ctx context.Context, plan *jobpb.Plan, assets []asset) (err error) {
	for index := range assets {
		a := &assets[index]
		if a.keys, err = s.listPinnedAssetKeys(ctx, plan, *a); err != nil {
			return err
		}
		if err := checkAssetFileCount(assets[:index+1]); err != nil {
			return err
		}
		if err := api.CheckUploadedDirectory(a.Key, len(a.keys)); err != nil {
			return rpc.Errorf(rpc.Invalid, "asset %s: %w", a.Location, err)
		}
		for _, key := range a.keys {
			name := a.getName()
			if a.isDirectory() {
				name += "/" + key[len(a.Key):]
			}
			if _, isParent := slices.BinarySearchFunc(a.keys, key+"/", compareWithPrefix); isParent || !sandbox.IsValidPath(name) {
				return rpc.Errorf(rpc.Invalid, "key %q of asset %s cannot be the path of a file", key, a.Location)
			}
			plan.Assets = append(plan.Assets, &metadatapb.NamedKey{Bucket: a.bucket, Key: key, LookupOnly: true})
			plan.AssetNames = append(plan.AssetNames, name)
		}
	}
	return nil
}

func (s *Service) listPinnedAssetKeys(ctx context.Context, plan *jobpb.Plan, a asset) ([]string, error) {
	switch {
	case !a.isDirectory():
		return a.keys, nil
	case format.GetActive() >= format.Version5:
		snapshot := &metadata.Snapshot{ID: plan.SnapshotId, Indexes: plan.SnapshotIndexes}
		return s.objects.Metadata.ListLookupKeys(ctx, snapshot, a.bucket, a.Key, api.MaxAssetFileCount)
	}
	// A shard of version 4 cannot list them, so the listings before and after the snapshot must agree.
	keys, err := s.listAssetKeys(ctx, plan, a)
	if err == nil && !slices.Equal(keys, a.keys) {
		err = newAssetChangedError(a)
	}
	return keys, err
}

func newAssetChangedError(a asset) error {
	return rpc.Errorf(rpc.NotReady, "the keys of asset %s changed during the submission", a.Location)
}

func compareWithPrefix(key, prefix string) int {
	return strings.Compare(key[:min(len(key), len(prefix))], prefix)
}

// listAssetKeys lists a directory as it is now, and stops soon after api.MaxAssetFileCount keys.
func (s *Service) listAssetKeys(ctx context.Context, plan *jobpb.Plan, a asset) (keys []string, err error) {
	for options := (metadata.ListOptions{Prefix: a.Key, Limit: assetPageSize}); len(keys) <= api.MaxAssetFileCount; {
		listing, err := s.objects.ListObjects(ctx, jobplan.GetBucket(plan, a.bucket.Id), options)
		if err != nil {
			return nil, err
		}
		for _, stored := range listing.Objects {
			if !strings.HasSuffix(stored.Key, "/") || stored.Blob.GetSize() > 0 {
				keys = append(keys, stored.Key)
			}
		}
		if options.StartAfter = listing.NextStartAfter; !listing.Truncated {
			break
		}
	}
	return keys, nil
}

// checkAssetIndexes checks as many of the indexes among pinned as a submission has time for.
func (s *Service) checkAssetIndexes(ctx context.Context, plan *jobpb.Plan, pinned []*metadatapb.PinnedObject) error {
	const minIndexCharge = 1 << 20
	remainingSize := int64(64 << 20)
	isBeyondLimit := func(file *metadatapb.PinnedObject) bool {
		if jobplan.ListIndexedKeys(file.Key) == nil {
			return false
		}
		remainingSize -= max(minIndexCharge, file.Object.GetBlob().GetSize())
		return remainingSize < 0
	}
	switch err := indexcheck.CheckObjects(ctx, s.objects, plan, slices.DeleteFunc(slices.Clone(pinned), isBeyondLimit)); {
	case errors.Is(err, shuffle.ErrUnavailable):
		return rpc.Errorf(rpc.Invalid, "%v", err)
	case err != nil:
		return rpc.Errorf(rpc.NotReady, "cannot compare the indexes among the assets with their data: %v", err)
	}
	return nil
}

// summarizeAssets sets the plan's asset files and summaries from its snapshot.
func (s *Service) summarizeAssets(ctx context.Context, plan *jobpb.Plan, assets []asset) error {
	if err := s.addAssetFiles(ctx, plan, assets); err != nil {
		return err
	}
	pinned, err := jobplan.GetPinnedObjects(ctx, s.objects.Metadata, plan, plan.Assets...)
	if err != nil {
		return err
	}
	if err := jobplan.CheckSiblings(plan, pinned); err != nil {
		return rpc.Errorf(rpc.Invalid, "%w", err)
	}
	if err := s.checkAssetIndexes(ctx, plan, pinned); err != nil {
		return err
	}
	for _, a := range assets {
		files := pinned[:len(a.keys)]
		pinned = pinned[len(a.keys):]
		isComplete := !slices.ContainsFunc(files, func(file *metadatapb.PinnedObject) bool { return file.Object == nil })
		switch {
		case !isComplete && !a.isDirectory():
			return rpc.Errorf(rpc.Invalid, "asset %s does not exist; the URL of a directory ends in a slash", a.Location)
		case !isComplete:
			return newAssetChangedError(a)
		}
		digest := sha256.New()
		for _, file := range files {
			fmt.Fprintf(digest, "%q %d %x\n", file.Key[len(a.Key):], file.Object.Blob.GetSize(), file.Object.Blob.GetChecksum())
		}
		summary := &jobpb.AssetSummary{Url: a.String(), Name: a.getName(), Digest: fmt.Sprintf("%.16x", digest.Sum(nil))}
		if !a.isDirectory() {
			summary.Version = files[0].Object.FormatVersion()
		}
		plan.AssetSummaries = append(plan.AssetSummaries, summary)
	}
	return nil
}
