package api

// The kinds of an FsckProblem.
const (
	// ProblemMissing means that the node answered and does not have the copy.
	ProblemMissing = "missing"
	// ProblemCorrupt means that the copy fails its checksums.
	ProblemCorrupt = "corrupt"
	// ProblemUnreachable means that the node did not answer, so nothing is known of the copy.
	ProblemUnreachable = "unreachable"
	// ProblemUnderreplicated means that the record names fewer copies in a site than its bucket requires.
	ProblemUnderreplicated = "underreplicated"
	// ProblemColocated means that the copy shares a rack with another, although its site has other racks.
	ProblemColocated = "colocated"
)

// FsckProblem is one fault of one record.
type FsckProblem struct {
	Kind string `json:"kind"`
	URL  string `json:"url"`
	// Owner is "object", "noncurrent_version", "retained_version" (a superseded version that a job has pinned), "part",
	// or "backup" (a deleted version or part that a backup lists).
	Owner      string `json:"owner"`
	UploadID   string `json:"upload_id,omitempty"`
	PartNumber uint32 `json:"part_number,omitempty"`
	Site       string `json:"site"`
	Node       string `json:"node,omitempty"`
	// VersionID is set for a noncurrent version, and for a current one other than the null version.
	VersionID string `json:"version_id,omitempty"`
	// IntactCopyCount is the number of the record's copies that passed the check.
	IntactCopyCount int `json:"intact_copy_count"`
}

// FsckSummary counts what a check has covered and found.
type FsckSummary struct {
	RecordCount          int64 `json:"record_count"`
	CopyCount            int64 `json:"copy_count"`
	ByteCount            int64 `json:"byte_count"`
	MissingCount         int64 `json:"missing_count"`
	CorruptCount         int64 `json:"corrupt_count"`
	UnreachableCount     int64 `json:"unreachable_count"`
	UnderreplicatedCount int64 `json:"underreplicated_count"`
	ColocatedCount       int64 `json:"colocated_count"`
}

// AddProblem counts a problem of the given kind.
func (s *FsckSummary) AddProblem(kind string) {
	switch kind {
	case ProblemMissing:
		s.MissingCount++
	case ProblemCorrupt:
		s.CorruptCount++
	case ProblemUnreachable:
		s.UnreachableCount++
	case ProblemUnderreplicated:
		s.UnderreplicatedCount++
	case ProblemColocated:
		s.ColocatedCount++
	}
}

// CountProblems returns the number of problems of all kinds.
func (s *FsckSummary) CountProblems() int64 {
	return s.MissingCount + s.CorruptCount + s.UnreachableCount + s.UnderreplicatedCount + s.ColocatedCount
}

// FsckLine is one line of a check's stream, with one field set.
// A stream whose last line has neither Summary nor Error is truncated.
type FsckLine struct {
	Problem  *FsckProblem `json:"problem,omitempty"`
	Progress *FsckSummary `json:"progress,omitempty"`
	Summary  *FsckSummary `json:"summary,omitempty"`
	Error    *Error       `json:"error,omitempty"`
}

// CollectionReport is the outcome of a forced garbage collection.
type CollectionReport struct {
	// GarbageCount counts the deleted copies that records once referenced, and OrphanCount the others.
	GarbageCount int64 `json:"garbage_count"`
	OrphanCount  int64 `json:"orphan_count"`
	// KeptCount counts the copies that no record references and that stay, because the metadata may have lost their records.
	KeptCount int64 `json:"kept_count"`
	// SkippedNodes names the storage nodes that are down.
	SkippedNodes []string `json:"skipped_nodes"`
}
