package publish

// A provenance names the input of a map. Two further sources let later jobs tell that a file is out of date:
// the data of an index, and an input of a group. They outlast the job's results. See journal/stale-files.md.

import (
	"context"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// fileSources are those fields of a file's provenance that its result lacks.
type fileSources struct {
	indexedData   *metadatapb.IndexedData
	groupInputURL string
}

func (s *fileSources) addTo(origin *metadatapb.Provenance) {
	if s != nil {
		origin.IndexedData, origin.GroupInputUrl = s.indexedData, s.groupInputURL
	}
}

// findSources sets the sources of files, which are staged, of one stage, and at least one.
func (p *Publisher) findSources(ctx context.Context, files []*targetFile) error {
	if p.plan.PublishBucket == nil || format.GetActive() < format.Version5 {
		return nil
	}
	inputByGroup, err := p.listGroupInputs(ctx, files[0].publication.stage)
	if err != nil {
		return err
	}
	for _, file := range files {
		if group := file.publication.group; group != nil {
			file.sources = &fileSources{groupInputURL: inputByGroup[*group]}
		}
	}
	return ignoreDeletedBucket(p.findIndexedData(ctx, files))
}

// listGroupInputs returns the URL of the first input of each group of the stage. A group of a variable has none.
func (p *Publisher) listGroupInputs(ctx context.Context, stage uint32) (map[string]string, error) {
	if p.plan.Stages[stage].GroupKeyPattern == "" {
		return nil, nil
	}
	p.sourceMutex.Lock()
	defer p.sourceMutex.Unlock()
	if p.groupInputStage == stage {
		return p.inputByGroup, nil
	}
	grouping, err := jobplan.NewGrouping(p.plan.Stages[stage])
	if err != nil {
		return nil, err
	}
	inputByGroup := map[string]string{}
	err = p.visitResults(ctx, p.plan, 0, func(publications []*Publication, _ bool) error {
		for _, publication := range publications {
			if group, hasGroup := grouping.FindGroup(publication.rowKey, publication.row); hasGroup && inputByGroup[group] == "" {
				inputByGroup[group] = jobplan.FormatInput(publication.getTaskName(), false)
			}
		}
		return nil
	})
	if err == nil {
		p.groupInputStage, p.inputByGroup = stage, inputByGroup
	}
	return inputByGroup, err
}

// findIndexedData records, for each index that its task has written without its data, which data the job has had
// beside it: a file of an earlier stage, or else what its snapshot has pinned.
func (p *Publisher) findIndexedData(ctx context.Context, files []*targetFile) error {
	var indexes, data []*targetFile
	for _, file := range files {
		dataKeys := jobplan.ListIndexedKeys(file.Key)
		if slices.ContainsFunc(dataKeys, file.publication.hasKey) {
			continue
		}
		for _, key := range dataKeys {
			indexes, data = append(indexes, file), append(data, &targetFile{FileLocation: FileLocation{file.Bucket, key}})
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	objects, err := p.findPinnedFiles(ctx, data)
	if err != nil {
		return err
	}
	checksumByKeyHash, err := p.listEarlierStageChecksums(ctx, files[0].publication.stage)
	// The first of an index's keys takes precedence.
	for position, index := range slices.Backward(indexes) {
		keyHash := jobplan.ComputeKeyHash(index.Bucket.Id, data[position].Key)
		dataChecksum, hasData := checksumByKeyHash[keyHash]
		if pinned := objects[data[position]]; !hasData && pinned != nil {
			dataChecksum, hasData = pinned.Blob.GetChecksum(), true
		}
		if hasData {
			if index.sources == nil {
				index.sources = new(fileSources)
			}
			index.sources.indexedData = &metadatapb.IndexedData{KeyHash: keyHash, Checksum: dataChecksum}
		}
	}
	return err
}

// hasKey relies on the order of a result's files.
func (p *Publication) hasKey(key string) bool {
	_, isFound := slices.BinarySearchFunc(p.files, key, func(file *targetFile, key string) int { return strings.Compare(file.Key, key) })
	return isFound
}

// findPinnedFiles returns the objects that the job's snapshot has for files, which lie under the --publish prefix.
func (p *Publisher) findPinnedFiles(ctx context.Context, files []*targetFile) (map[*targetFile]*metadatapb.Object, error) {
	objects, bucket := map[*targetFile]*metadatapb.Object{}, p.plan.PublishBucket
	isPublishBucket := func(other *clusterpb.Bucket) bool { return other.Id == bucket.Id }
	if p.plan.SnapshotId == "" || !slices.ContainsFunc(p.plan.Buckets, isPublishBucket) {
		return objects, nil
	}
	keys := make([]*metadatapb.NamedKey, len(files))
	for index, file := range files {
		keys[index] = jobplan.NewNamedKey(p.plan, bucket.Id, file.Key)
		keys[index].MayBeUnpinned = true
	}
	return objects, p.retry(func() error {
		pinned, err := jobplan.GetPinnedObjects(ctx, p.objects.Metadata, p.plan, keys...)
		if rpc.IsTransient(err) {
			return err
		}
		// A restore that has dropped the snapshot also refuses the reservation.
		for index, found := range pinned {
			objects[files[index]] = found.GetObject()
		}
		return nil
	})
}

// listEarlierStageChecksums returns the checksums of the files in this job's results before stage, by
// jobplan.ComputeKeyHash. The objects at those keys prove nothing, because any client may have replaced them.
func (p *Publisher) listEarlierStageChecksums(ctx context.Context, stage uint32) (map[uint64]uint64, error) {
	p.sourceMutex.Lock()
	defer p.sourceMutex.Unlock()
	if p.checksumStage == stage {
		return p.checksumByKeyHash, nil
	}
	checksumByKeyHash := map[uint64]uint64{}
	for earlierStage := range stage {
		err := p.visitResults(ctx, p.plan, earlierStage, func(publications []*Publication, _ bool) error {
			for _, file := range listFiles(publications) {
				checksumByKeyHash[jobplan.ComputeKeyHash(file.Bucket.Id, file.Key)] = file.Checksum
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	p.checksumStage, p.checksumByKeyHash = stage, checksumByKeyHash
	return checksumByKeyHash, nil
}
