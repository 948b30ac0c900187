package publish

// The files of an ordinary task are not staged by its node. It stores their copies, and its outcome carries their blobs
// and tickets to the reservation. See shard/unlinked_files.go.

import (
	"context"
	"fmt"
	"io"
	"sync"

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

// Encode returns Outcome.UnlinkedFiles.
func (u *UnlinkedFiles) Encode(objects *object.Service) ([]byte, error) {
	reports, err := objects.ExportWriters(u.writers)
	if err != nil {
		return nil, err
	}
	return (&metadatapb.UnlinkedFiles{Files: u.files, Writers: reports}).MarshalVT()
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
	if len(encoded) == 0 {
		return nil
	}
	var unlinked metadatapb.UnlinkedFiles
	if err := unlinked.UnmarshalVTUnsafe(encoded); err != nil {
		return fmt.Errorf("decode the unlinked files of an outcome: %w", err)
	}
	p.writers = unlinked.Writers
	for _, report := range p.writers {
		report.Node = uint32(node)
	}
	byID := make(map[string]*metadatapb.StagedFile, len(unlinked.Files))
	for _, file := range unlinked.Files {
		byID[file.Id] = file
	}
	for _, file := range p.files {
		file.unlinked = byID[file.StagedId]
	}
	return nil
}

// addBlobs gives batch, which lists files, what a shard needs to decide their tickets.
func addBlobs(batch *metadata.FileBatch, files []*targetFile) {
	type writerKey struct {
		writer      uint64
		node, shard uint32
	}
	latest := map[writerKey]*metadatapb.WriterReport{}
	for index, file := range files {
		batch.Files[index].Blob, batch.Files[index].Md5 = file.unlinked.GetBlob(), file.unlinked.GetMd5()
		if index > 0 && file.publication == files[index-1].publication {
			continue
		}
		for _, report := range file.publication.writers {
			key := writerKey{report.Writer, report.Node, report.Shard}
			if latest[key].GetProgress().GetRevision() < report.Progress.GetRevision() {
				latest[key] = report
			}
		}
	}
	for _, report := range latest {
		batch.Header.Writers = append(batch.Header.Writers, report)
	}
}
