package plan

// An index holds offsets into one version of its data. With another version, programs return too few records, or none.
// Times prove nothing, since clients upload an index before its data. So only a job's own records count here, and package indexcheck compares the bytes.

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// dataSuffixByIndexSuffix has the indexes of htslib's formats. Another sidecar, such as a mate or a checksum, may outlast its input.
// The suffix of an index follows that of its data, or replaces the one given here.
var dataSuffixByIndexSuffix = map[string]string{".bai": ".bam", ".crai": ".cram", ".csi": ".bam", ".fai": "", ".gzi": "", ".tbi": ""}

// ListIndexedKeys returns the keys that the data of an index may have, and none for another key.
func ListIndexedKeys(key string) []string {
	extension := path.Ext(key)
	dataSuffix, isIndex := dataSuffixByIndexSuffix[extension]
	switch stem := strings.TrimSuffix(key, extension); {
	case !isIndex || stem == "":
		return nil
	case strings.HasSuffix(stem, dataSuffix):
		return []string{stem}
	default:
		return []string{stem + dataSuffix, stem}
	}
}

// IndexPair is an index and the data that programs read with it.
type IndexPair struct{ Index, Data *metadatapb.PinnedObject }

// PairIndexes returns each index among pinned whose data is among them too.
func PairIndexes(pinned []*metadatapb.PinnedObject) (pairs []IndexPair) {
	type location struct {
		bucketID uint64
		key      string
	}
	var byLocation map[location]*metadatapb.PinnedObject
	for _, index := range pinned {
		dataKeys := ListIndexedKeys(index.GetKey())
		if dataKeys == nil || index.Object == nil {
			continue
		}
		if byLocation == nil {
			byLocation = make(map[location]*metadatapb.PinnedObject, len(pinned))
			for _, other := range pinned {
				byLocation[location{other.GetBucketId(), other.GetKey()}] = other
			}
		}
		for _, key := range dataKeys {
			if data := byLocation[location{index.BucketId, key}]; data.GetObject() != nil {
				pairs = append(pairs, IndexPair{index, data})
				break
			}
		}
	}
	return pairs
}

// checkIndexVersion fails if sidecar is an index that a task has made from, or together with, another version of input.
func checkIndexVersion(plan *jobpb.Plan, input, sidecar *metadatapb.PinnedObject) error {
	if input.Object == nil || ListIndexedKeys(sidecar.Key) == nil {
		return nil
	}
	inputURL := FormatURL(plan, input.BucketId, input.Key)
	origin, siblings := sidecar.Object.GetAttributes().GetProvenance(), sidecar.Object.GetSiblings()
	isStale := FormatInput(origin.GetInputUrl(), false) == inputURL && origin.InputVersion != input.Object.FormatVersion()
	if data := origin.GetIndexedData(); data != nil && data.KeyHash == ComputeKeyHash(input.BucketId, input.Key) {
		isStale = data.Checksum != input.Object.Blob.GetChecksum()
	} else if slices.Contains(siblings.GetKeyHashes(), ComputeKeyHash(input.BucketId, input.Key)) {
		isStale = siblings.AttemptHash != input.Object.Siblings.GetAttemptHash()
	}
	if !isStale {
		return nil
	}
	return fmt.Errorf("job %s made the index %s for another version of %s; make it again, or upload it again if the bytes are the same",
		origin.GetJobId(), GetFileName(sidecar.Key), inputURL)
}
