package publish

// The files of an ordinary task are not staged by its node. It stores their copies, and its outcome carries their blobs
// and tickets to the reservation. See shard/unlinked_files.go.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// UnlinkedFiles holds the open tickets of one attempt's files. StoreFile is safe for concurrent use.
type UnlinkedFiles struct {
	mutex   sync.Mutex
	writers []*object.Writer
	files   []*metadatapb.StagedFile
}

// StoreFile makes content, a named file of task, durable in both sites.
func (u *UnlinkedFiles) StoreFile(
	ctx context.Context, objects *object.Service, plan *jobpb.Plan, task *jobpb.Task, name string, content *io.SectionReader,
) (*jobpb.OutputFile, error) {
	file := &jobpb.OutputFile{Name: name}
	target := GetFileLocation(plan, task.Stage, jobplan.GetRowKey(plan, task), file)
	writer, err := writeContent(ctx, objects, target, object.Destination{}, file, content)
	unlinked := &metadatapb.StagedFile{}
	if err == nil {
		unlinked.Blob, unlinked.Md5, err = writer.StoreCopies()
	}
	if err != nil {
		writer.Discard()
		return nil, err
	}
	unlinked.Id = metadatapb.FormatFileID(unlinked.Blob.Id)
	file.StagedId = unlinked.Id
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.writers, u.files = append(u.writers, writer), append(u.files, unlinked)
	return file, nil
}

// IsEmpty reports whether no ticket is open.
func (u *UnlinkedFiles) IsEmpty() bool { return len(u.writers) == 0 }

// ReplaceLostCopies precedes Encode. A file may have waited for hours while the attempt's other outputs were stored.
// If the error is transient, it may be called again while CanRetry.
func (u *UnlinkedFiles) ReplaceLostCopies(ctx context.Context, objects *object.Service) error {
	return objects.ReplaceLostCopies(ctx, u.writers)
}

// CanRetry reports whether every file still has a copy.
func (u *UnlinkedFiles) CanRetry() bool {
	return !slices.ContainsFunc(u.writers, func(writer *object.Writer) bool { return !writer.CanRetryCommit() })
}

// Encode returns Outcome.UnlinkedFiles.
func (u *UnlinkedFiles) Encode(objects *object.Service) ([]byte, error) {
	reports, err := objects.ExportWriters(u.writers)
	if err != nil {
		return nil, err
	}
	files, filesErr := metadatapb.EncodeMessages(u.files)
	writers, writersErr := metadatapb.EncodeMessages(reports)
	if err := errors.Join(filesErr, writersErr); err != nil {
		return nil, err
	}
	return (&metadatapb.UnlinkedFiles{Files: files, Writers: writers}).MarshalVT()
}

// Close ends the tickets. The copies of a file that has not been reserved become orphans.
func (u *UnlinkedFiles) Close() {
	for _, writer := range u.writers {
		writer.Close()
	}
	u.writers, u.files = nil, nil
}

// Discard is Close for files that no scheduler has been told of. It deletes their copies.
func (u *UnlinkedFiles) Discard() {
	for _, writer := range u.writers {
		writer.Discard()
	}
	u.writers, u.files = nil, nil
}

// AddUnlinkedFiles takes Outcome.UnlinkedFiles, and the node that sent it. A shard accepts only that node's own writers.
func (p *Publication) AddUnlinkedFiles(encoded []byte, node rpc.NodeID) error {
	var unlinked metadatapb.UnlinkedFiles
	if err := unlinked.UnmarshalVTUnsafe(encoded); err != nil {
		return fmt.Errorf("decode the unlinked files of an outcome: %w", err)
	}
	// The ID is the first field of these files, which have no key.
	getID := metadatapb.PeekResultTask
	slices.SortFunc(unlinked.Files, func(first, second []byte) int { return bytes.Compare(getID(first), getID(second)) })
	p.writers, p.node = unlinked.Writers, node
	for _, file := range p.files {
		compareID := func(other []byte, id []byte) int { return bytes.Compare(getID(other), id) }
		if index, found := slices.BinarySearchFunc(unlinked.Files, []byte(file.StagedId), compareID); found {
			file.unlinked = unlinked.Files[index]
		}
	}
	return nil
}

// newFileBatchWithBlobs is newFileBatch with what a shard needs to decide the files' tickets.
func (p *Publisher) newFileBatchWithBlobs(
	files []*targetFile, addFields func(*targetFile, *metadatapb.StagedFile),
) (*metadata.FileBatch, *clusterpb.Bucket) {
	var decoder metadatapb.FileDecoder
	batch, bucket := p.newFileBatch(files, func(file *targetFile, staged *metadatapb.StagedFile) {
		// A malformed file gets no blob, and so counts as lost.
		if unlinked, err := decoder.DecodeFile(file.unlinked); err == nil {
			staged.Blob, staged.Md5 = unlinked.Blob, unlinked.Md5
		}
		if addFields != nil {
			addFields(file, staged)
		}
	})
	batch.Header.Writers = listLatestReports(files)
	return batch, bucket
}

// listLatestReports returns one report for each writer of the files. It leaves out a malformed one, whose files then count as lost.
func listLatestReports(files []*targetFile) []*metadatapb.WriterReport {
	type writerKey struct {
		writer uint64
		node   rpc.NodeID
		shard  uint32
	}
	type encodedReport struct {
		revision uint64
		data     []byte
	}
	latest := map[writerKey]encodedReport{}
	var decoder metadatapb.ReportDecoder
	for index, file := range files {
		if index > 0 && file.publication == files[index-1].publication {
			continue
		}
		for _, encoded := range file.publication.writers {
			report, err := decoder.DecodeWithoutSequences(encoded)
			key := writerKey{report.Writer, file.publication.node, report.Shard}
			if err == nil && latest[key].revision < report.Progress.GetRevision() {
				latest[key] = encodedReport{report.Progress.Revision, encoded}
			}
		}
	}
	reports := make([]*metadatapb.WriterReport, 0, len(latest))
	for key, encoded := range latest {
		if report := new(metadatapb.WriterReport); report.UnmarshalVTUnsafe(encoded.data) == nil {
			report.Node, reports = uint32(key.node), append(reports, report)
		}
	}
	return reports
}
