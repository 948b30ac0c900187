package service

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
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

// resolveAssets lists the directories among assets, and adds every file to the plan.
func (r *resolver) resolveAssets(ctx context.Context, assets []asset) error {
	for index := range assets {
		a := &assets[index]
		bucket, err := r.resolveReadable(ctx, a.Location)
		if err != nil {
			return err
		}
		if a.keys, err = r.service.listAssetKeys(ctx, r.plan, bucket.Id, *a); err != nil {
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
			r.plan.Assets = append(r.plan.Assets, &metadatapb.NamedKey{Bucket: bucket, Key: key, LookupOnly: true})
			r.plan.AssetNames = append(r.plan.AssetNames, name)
		}
		if len(r.plan.Assets) > api.MaxAssetFileCount {
			return rpc.Errorf(rpc.Invalid, "the assets have more than the limit of %d files; pack %s with tar and unpack it with init", api.MaxAssetFileCount, a.Location)
		}
	}
	return nil
}

func compareWithPrefix(key, prefix string) int {
	return strings.Compare(key[:min(len(key), len(prefix))], prefix)
}

// listAssetKeys stops soon after api.MaxAssetFileCount keys.
func (s *Service) listAssetKeys(ctx context.Context, plan *jobpb.Plan, bucketID uint64, a asset) (keys []string, err error) {
	if !a.isDirectory() {
		return []string{a.Key}, nil
	}
	for options := (metadata.ListOptions{Prefix: a.Key, Limit: assetPageSize}); len(keys) <= api.MaxAssetFileCount; {
		listing, err := s.objects.ListObjects(ctx, jobplan.GetBucket(plan, bucketID), options)
		if err != nil {
			return nil, err
		}
		for _, stored := range listing.Objects {
			if !strings.HasSuffix(stored.Key, "/") {
				keys = append(keys, stored.Key)
			}
		}
		if options.StartAfter = listing.NextStartAfter; !listing.Truncated {
			break
		}
	}
	if len(keys) == 0 {
		return nil, rpc.Errorf(rpc.Invalid, "asset %s matches no object", a.Location)
	}
	return keys, nil
}

// summarizeAssets sets the plan's asset summaries from its snapshot. A directory is listed before the
// snapshot is pinned, so it is listed again: if both listings agree, the snapshot has the whole directory.
func (s *Service) summarizeAssets(ctx context.Context, plan *jobpb.Plan, assets []asset) error {
	pinned, err := jobplan.GetPinnedObjects(ctx, s.objects.Metadata, plan, plan.Assets...)
	if err != nil {
		return err
	}
	if err := jobplan.CheckSiblings(plan, pinned); err != nil {
		return rpc.Errorf(rpc.Invalid, "%w", err)
	}
	for _, a := range assets {
		files := pinned[:len(a.keys)]
		pinned = pinned[len(a.keys):]
		keys, err := s.listAssetKeys(ctx, plan, files[0].BucketId, a)
		isComplete := !slices.ContainsFunc(files, func(file *metadatapb.PinnedObject) bool { return file.Object == nil })
		switch {
		case err != nil:
			return err
		case !isComplete && !a.isDirectory():
			return rpc.Errorf(rpc.Invalid, "asset %s does not exist; the URL of a directory ends in a slash", a.Location)
		case !isComplete || !slices.Equal(keys, a.keys):
			return rpc.Errorf(rpc.NotReady, "the keys of asset %s changed during the submission", a.Location)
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
