package plan

// An index holds offsets into one version of its data. With another version, programs return too few records, or none.
// Times prove nothing, since clients upload an index before its data. So only a job's own records count.

import (
	"fmt"
	"path"
	"slices"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// indexSuffixes are those of htslib's formats. Another sidecar, such as a mate or a checksum, may outlast its input.
var indexSuffixes = []string{".bai", ".crai", ".csi", ".fai", ".gzi", ".tbi"}

// checkIndexVersion fails if sidecar is an index that a task has made from, or together with, another version of input.
func checkIndexVersion(plan *jobpb.Plan, input, sidecar *metadatapb.PinnedObject) error {
	if input.Object == nil || !slices.Contains(indexSuffixes, path.Ext(sidecar.Key)) {
		return nil
	}
	inputURL := FormatURL(plan, input.BucketId, input.Key)
	origin, siblings := sidecar.Object.GetAttributes().GetProvenance(), sidecar.Object.GetSiblings()
	isStale := FormatInput(origin.GetInputUrl(), false) == inputURL && origin.InputVersion != input.Object.FormatVersion()
	if slices.Contains(siblings.GetKeyHashes(), ComputeKeyHash(input.BucketId, input.Key)) {
		isStale = siblings.AttemptHash != input.Object.Siblings.GetAttemptHash()
	}
	if !isStale {
		return nil
	}
	return fmt.Errorf("job %s made the index %s for another version of %s; make it again, or upload it again if the bytes are the same",
		origin.GetJobId(), GetFileName(sidecar.Key), inputURL)
}
