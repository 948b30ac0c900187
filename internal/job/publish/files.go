package publish

// A task's named files take three steps. Its node stores them, and lists them in its result. The scheduler reserves their
// keys, which stages them as hidden objects unless the node has, and commits the result, or a failure if they conflict. Then it links them, as does any successor.
// So only the attempt that counts ever has a visible file. See shard/reservations.go and journal/file-reservations.md.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/indexcheck"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A task's result lists its files, so these bound a row.
	maxFileCount     = 10_000
	maxFileNamesSize = 1 << 20
	stagedIDLength   = 20
)

// FileLocation is the bucket and key of a file's object.
type FileLocation struct {
	Bucket *clusterpb.Bucket
	Key    string
}

func (l FileLocation) String() string {
	if cluster.IsIntermediateBucket(l.Bucket.Id) {
		return "intermediate file " + l.Key
	}
	return jobplan.Location{Bucket: l.Bucket.Name, Key: l.Key}.String()
}

func getStagedLocation(plan *jobpb.Plan, stage uint32, file *jobpb.OutputFile) FileLocation {
	bucket := jobplan.GetIntermediateBucket(plan)
	if !KeepsFilesHidden(plan, stage) {
		bucket = cmp.Or(plan.StagingBucket, bucket) // The file counts in the quota of its target, and not in the submitter's.
	}
	return FileLocation{bucket, GetStageRoot(plan, stage) + "files/" + file.StagedId}
}

func GetStageRoot(plan *jobpb.Plan, stage uint32) string {
	return jobplan.GetIntermediateRoot(plan) + strconv.Itoa(int(stage)) + "/"
}

// KeepsFilesHidden reports whether the stage's files stay staged, because only the next stage reads them.
func KeepsFilesHidden(plan *jobpb.Plan, stage uint32) bool {
	return plan.PublishBucket == nil && jobplan.IsReadAsFiles(plan, stage)
}

// GetFileLocation returns where a file of the committed result of the task with rowKey lies.
func GetFileLocation(plan *jobpb.Plan, stage uint32, rowKey []byte, file *jobpb.OutputFile) FileLocation {
	switch {
	case plan.PublishBucket != nil:
		return FileLocation{plan.PublishBucket, plan.PublishPrefix + file.Name}
	case KeepsFilesHidden(plan, stage):
		return getStagedLocation(plan, stage, file)
	case stage > 0:
		return FileLocation{plan.OutputBucket, jobplan.GetFinalKey(plan, &jobpb.Task{Stage: stage, Reducer: binary.BigEndian.Uint32(rowKey)}) + "/" + file.Name}
	}
	naming := metadatapb.OutputNaming{KeyPrefix: jobplan.GetOutputRoot(plan), KeySuffix: plan.OutputSuffix}
	return FileLocation{plan.OutputBucket, string(naming.AppendOutputKey(nil, rowKey, "")) + "/" + file.Name}
}

// CheckFileNames returns the failure of a task that left files with these names, or nil.
func CheckFileNames(plan *jobpb.Plan, task *jobpb.Task, names []string) *jobpb.Failure {
	rowKey, isListed, size := jobplan.GetRowKey(plan, task), make(map[string]bool, len(names)), 0
	for _, name := range names {
		keySize := len(GetFileLocation(plan, task.Stage, rowKey, &jobpb.OutputFile{Name: name}).Key)
		switch size += len(name); {
		case !utf8.ValidString(name):
			return jobplan.NewFailure(api.InvalidOutput, "the name of output file %q is not UTF-8", name)
		case max(keySize, len(name)) > metadata.MaxKeyBytes:
			return jobplan.NewFailure(api.OutputKeyTooLong, "the key of output file %.200q would have %d bytes and the limit is %d", name, max(keySize, len(name)), metadata.MaxKeyBytes)
		case isListed[name]:
			return jobplan.NewFailure(api.OutputConflict, "two phases or pieces of the task left an output file %q", name)
		case len(names) > maxFileCount || size > maxFileNamesSize:
			return jobplan.NewFailure(api.InvalidOutput, "the task left %d output files; the limit is %d, with %d bytes of names", len(names), maxFileCount, maxFileNamesSize)
		}
		isListed[name] = true
	}
	return nil
}

// newStagedFile returns a file whose staged object, which no other attempt names, lies in the shard of the file's key.
func newStagedFile(objects *object.Service, plan *jobpb.Plan, task *jobpb.Task, name string) (*jobpb.OutputFile, object.Destination) {
	computeShard := func(at FileLocation) uint32 { return objects.Metadata.ComputeShard(at.Bucket.Id, at.Key) }
	file, rowKey := &jobpb.OutputFile{Name: name}, jobplan.GetRowKey(plan, task)
	staged := getStagedLocation(plan, task.Stage, file)
	prefix, id := staged.Key, generateStagedID()
	file.StagedId = id
	target := GetFileLocation(plan, task.Stage, rowKey, file)
	for shard, suffix := computeShard(target), int64(0); ; suffix++ {
		if staged.Key = prefix + file.StagedId; computeShard(staged) == shard {
			return file, object.Destination(target)
		}
		file.StagedId = id + strconv.FormatInt(suffix, 36)
	}
}

func generateStagedID() string { return rand.Text()[:stagedIDLength] }

// StageFile stores content, a named file of task, in both sites as a hidden object. It is for the files that no
// reservation follows soon, or at all: those of a piece, and those that stay hidden.
func StageFile(
	ctx context.Context, objects *object.Service, plan *jobpb.Plan, task *jobpb.Task, name string, content *io.SectionReader,
) (*jobpb.OutputFile, error) {
	file, destination := newStagedFile(objects, plan, task, name)
	return file, writeStagedObject(ctx, objects, getStagedLocation(plan, task.Stage, file), destination, file, content)
}

// StagePieceOutput stores the stdout of a piece as a hidden object that is never published.
func StagePieceOutput(ctx context.Context, objects *object.Service, plan *jobpb.Plan, content *io.SectionReader) (*jobpb.OutputFile, error) {
	file := &jobpb.OutputFile{StagedId: generateStagedID()}
	return file, writeStagedObject(ctx, objects, getStagedLocation(plan, 0, file), object.Destination{}, file, content)
}

// writeContent returns a finished writer, also with an error. It sets the size and the checksum of file.
func writeContent(
	ctx context.Context, objects *object.Service, staged FileLocation, destination object.Destination,
	file *jobpb.OutputFile, content *io.SectionReader,
) (*object.Writer, error) {
	options := object.WriteOptions{SizeHint: content.Size(), LocalCopy: true, IsTaskOutput: true, Destination: destination}
	writer := objects.NewWriter(ctx, staged.Bucket, staged.Key, options)
	_, err := writer.ReadFrom(content)
	if err == nil {
		digest := writer.Finish()
		file.Size, file.Checksum = digest.Size, digest.Checksum
	}
	return writer, err
}

func writeStagedObject(
	ctx context.Context, objects *object.Service, staged FileLocation, destination object.Destination,
	file *jobpb.OutputFile, content *io.SectionReader,
) error {
	writer, err := writeContent(ctx, objects, staged, destination, file, content)
	if err == nil {
		_, err = writer.CommitObject(nil, nil)
	}
	writer.Close()
	return err
}

// DeleteStagedFile deletes a file that no committed result needs any more.
func DeleteStagedFile(ctx context.Context, objects *object.Service, plan *jobpb.Plan, stage uint32, file *jobpb.OutputFile) error {
	staged := getStagedLocation(plan, stage, file)
	return objects.DeleteObject(ctx, staged.Bucket, staged.Key, nil)
}

// CopyStagedFile writes the bytes of a staged file to output.
func CopyStagedFile(ctx context.Context, objects *object.Service, plan *jobpb.Plan, stage uint32, file *jobpb.OutputFile, output io.Writer) error {
	return fileSource{getStagedLocation(plan, stage, file), file}.copyTo(ctx, objects, output)
}

// ReuseFile returns the file with this index of task.Reused as a file of task. It fails unless the file is intact.
func ReuseFile(ctx context.Context, objects *object.Service, plan *jobpb.Plan, task *jobpb.Task, index int) (*jobpb.OutputFile, error) {
	reused := task.Reused
	previous := reused.Result.Files[index]
	source := fileSource{FileLocation{reused.FileBucket, reused.FileKeys[index]}, previous}
	if plan.PublishBucket.GetId() == source.Bucket.Id && plan.PublishPrefix+previous.Name == source.Key {
		stored, err := source.LocateBlob(ctx, objects)
		if err == nil {
			err = source.probeCopies(ctx, objects, stored, 1)
		}
		return &jobpb.OutputFile{Name: previous.Name, Size: previous.Size, Checksum: previous.Checksum}, err
	}
	file, destination := newStagedFile(objects, plan, task, previous.Name)
	file.Size, file.Checksum = previous.Size, previous.Checksum
	staged := getStagedLocation(plan, 0, file)
	return file, source.copyObject(ctx, objects, object.CopyRequest{Bucket: staged.Bucket, Key: staged.Key, Destination: destination}, nil)
}

// fileSource is an object that must hold a file's bytes. Published files are copied, so they are identified by content.
type fileSource struct {
	FileLocation
	file *jobpb.OutputFile
}

func holdsFile(stored *metadatapb.Object, file *jobpb.OutputFile) bool {
	return stored != nil && stored.Blob.GetSize() == file.Size && stored.Blob.GetChecksum() == file.Checksum
}

func (s fileSource) newChangedError() error {
	return fmt.Errorf("%w: %s was overwritten or deleted after its task committed it", shuffle.ErrUnavailable, s)
}

// findObject returns nil if the key is absent.
func findObject(ctx context.Context, objects *object.Service, at FileLocation) (*metadatapb.Object, error) {
	stored, err := objects.GetObject(ctx, at.Bucket, at.Key)
	if errors.Is(err, metadata.ErrNoSuchKey) {
		return nil, nil
	}
	return stored, err
}

func (s fileSource) LocateBlob(ctx context.Context, objects *object.Service) (*blobpb.Blob, error) {
	stored, err := findObject(ctx, objects, s.FileLocation)
	if shuffle.IsBucketDeleted(err) || err == nil && !holdsFile(stored, s.file) {
		return nil, s.newChangedError()
	}
	return stored.GetBlob(), err
}

func (s fileSource) copyTo(ctx context.Context, objects *object.Service, output io.Writer) error {
	source, err := s.LocateBlob(ctx, objects)
	if err != nil {
		return err
	}
	return shuffle.CopyExtent(ctx, objects, shuffle.Extent{Blob: source, Length: source.GetSize(), Source: s}, output)
}

// copyObject copies the object on its own nodes, where large files are hard links. It fails with ErrUnavailable if the bytes are lost.
func (s fileSource) copyObject(ctx context.Context, objects *object.Service, request object.CopyRequest, attributes *metadatapb.Attributes) error {
	request.SourceBucket, request.SourceKey = s.Bucket, s.Key
	request.Prepare = func(stored *metadatapb.Object) (*metadatapb.Attributes, error) {
		if !holdsFile(stored, s.file) {
			return nil, s.newChangedError()
		}
		return attributes, nil
	}
	_, err := objects.CopyObject(ctx, request)
	if !rpc.IsTransient(err) {
		return err
	}
	probeSize := int64(1)
	if errors.Is(err, object.ErrNoIntactCopy) {
		probeSize = s.file.Size
	}
	if source, locateErr := s.LocateBlob(ctx, objects); locateErr == nil {
		return cmp.Or(s.probeCopies(ctx, objects, source, probeSize), err)
	}
	return err
}

// probeCopies returns ErrUnavailable if the object exists and no copy of source can ever deliver its first probeSize bytes, and otherwise nil.
func (s fileSource) probeCopies(ctx context.Context, objects *object.Service, source *blobpb.Blob, probeSize int64) error {
	err := shuffle.CopyExtent(ctx, objects, shuffle.Extent{Blob: source, Length: min(probeSize, source.GetSize()), Source: s}, io.Discard)
	if errors.Is(err, shuffle.ErrUnavailable) {
		// That error may also mean that the object has just been deleted.
		if _, locateErr := s.LocateBlob(ctx, objects); locateErr == nil {
			return err
		}
	}
	return nil
}

// ReduceFile is one file below $MOBULA_INPUT_DIR.
type ReduceFile struct {
	Name string
	// ModifiedUnixMs is set for an input or a sidecar.
	ModifiedUnixMs int64
	// CopyTo writes the verified bytes.
	CopyTo func(ctx context.Context, output io.Writer) error
}

// ListReduceFiles returns the files of the successful tasks of the stage before task's, or the inputs and their sidecars.
func ListReduceFiles(ctx context.Context, objects *object.Service, plan *jobpb.Plan, task *jobpb.Task) (files []ReduceFile, err error) {
	stage := task.Stage - 1
	var keys []*metadatapb.NamedKey
	var paths []string
	isListed := map[jobplan.Location]bool{}
	addRow := func(row *metadatapb.TaskResult) error {
		if jobplan.IsPassThrough(plan, stage) {
			input := jobplan.ParseInputRowKey(row.Task)
			sidecarKeys, _ := jobplan.ListSidecarKeys(plan.Sidecars, input.Key)
			for _, key := range append(sidecarKeys, input.Key) {
				// One input may be the sidecar of another.
				if source := (jobplan.Location{Bucket: input.Bucket, Key: key}); !isListed[source] {
					isListed[source], keys = true, append(keys, jobplan.NewNamedKey(plan, jobplan.FindBucketID(plan, input.Bucket), key))
					paths = append(paths, jobplan.GetInputPath(plan, row.Task, key))
				}
			}
			return nil
		}
		result, err := jobresult.DecodeResult(row)
		for _, file := range result.GetFiles() {
			source := fileSource{GetFileLocation(plan, stage, row.Task, file), file}
			files = append(files, ReduceFile{Name: file.Name, CopyTo: func(ctx context.Context, output io.Writer) error { return source.copyTo(ctx, objects, output) }})
		}
		return err
	}
	err = shuffle.ScanUpstreamRows(ctx, objects.Metadata, plan, task, func(rows []*metadatapb.TaskResult) (err error) {
		for _, row := range rows {
			if !row.Failed && err == nil {
				err = addRow(row)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	inputs, err := jobplan.GetPinnedObjects(ctx, objects.Metadata, plan, keys...)
	if err == nil {
		err = indexcheck.CheckObjects(ctx, objects, plan, inputs)
	}
	if err := jobplan.CheckSiblings(plan, inputs); err != nil {
		return nil, fmt.Errorf("%w: %w", shuffle.ErrUnavailable, err)
	}
	for index, input := range inputs {
		if input.Object == nil {
			return nil, fmt.Errorf("snapshot %s lacks %s", plan.SnapshotId, jobplan.FormatURL(plan, input.BucketId, input.Key))
		}
		copyInput := func(ctx context.Context, output io.Writer) error {
			return shuffle.CopyExtent(ctx, objects, shuffle.NewPinnedExtent(plan, input), output)
		}
		files = append(files, ReduceFile{Name: paths[index], ModifiedUnixMs: input.Object.ModifiedUnixMs, CopyTo: copyInput})
	}
	return files, err
}
