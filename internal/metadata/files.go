package metadata

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ErrKeyHeld means that a snapshot is being taken of a file's key. The reservation can be requested again.
var ErrKeyHeld = errors.New("a job's snapshot of the key is being taken")

// ErrBackupPending means that no key is reserved until the snapshots of a backup have been taken.
var ErrBackupPending = errors.New("a backup of the metadata is being taken")

var errKeyReserved = rpc.Errorf(rpc.NotReady, "a job is publishing a file under the key")

// filesPerCredit charges a file 10 µs for its reservation and its link. See journal/files-in-one-second.md.
const filesPerCredit = 2

// FileBatch is a request for files of any shards.
type FileBatch struct {
	// Header has no files.
	Header    *metadatapb.FileBatch
	FileCount int
	// GetFile is called by one goroutine. Its result may be changed, and is used until the next call.
	GetFile func(index int) *metadatapb.StagedFile
}

// ReserveFiles keeps the keys of the files from changing until LinkFiles or ReleaseFiles.
// It is idempotent.
// The error of the whole is ErrJobRevision for a fenced epoch, ErrJobRestored, ErrJobClosed or ErrStaleBucket.
//
// rejections has an element for each file: nil; ErrNoSuchKey or ErrStalePlacement if it has no staged object and cannot
// get one; or another error if a later request may succeed.
func (c *Client) ReserveFiles(
	ctx context.Context, bucket *metadatapb.BucketRef, batch *FileBatch,
) (rejections []error, err error) {
	newMutation := func(part *metadatapb.FileBatch) *metadatapb.Mutation {
		return &metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_ReserveFiles{ReserveFiles: part}}
	}
	for clusterMap, isMapFresh := c.member.GetMap(), false; ; isMapFresh = true {
		rejections, err = c.applyFileBatch(ctx, bucket.Id, batch, func(file *metadatapb.StagedFile) {
			file.PlacementEpoch = computeCopiesEpoch(clusterMap, bucket.Id, file.Blob.GetCopies())
		}, newMutation)
		if isMapFresh || !slices.Contains(rejections, ErrStalePlacement) {
			return rejections, err
		}
		if clusterMap, err = c.member.RefreshMap(ctx); err != nil {
			return nil, err
		}
	}
}

// ExportWriters returns what another client needs to decide the open tickets, with one report for each shard.
func (c *Client) ExportWriters(tickets []*Ticket) (reports []*metadatapb.WriterReport, _ error) {
	for _, t := range tickets {
		isOwnReport := func(report *metadatapb.WriterReport) bool {
			return report.Shard == t.ID.Shard && report.Writer == t.ID.Writer
		}
		if !slices.ContainsFunc(reports, isOwnReport) {
			progress, err := c.exportProgress(t)
			if err != nil {
				return nil, err
			}
			reports = append(reports, &metadatapb.WriterReport{Shard: t.ID.Shard, Writer: t.ID.Writer, Progress: progress})
		}
	}
	return reports, nil
}

// LinkFiles makes each reserved file the current version of its key, unless an earlier call has.
// A file's rejection is ErrNoSuchKey if its reservation or its staged object has been lost.
func (c *Client) LinkFiles(
	ctx context.Context, bucket *metadatapb.BucketRef, batch *FileBatch,
) (rejections []error, err error) {
	return c.applyFileBatch(ctx, bucket.Id, batch, nil, func(part *metadatapb.FileBatch) *metadatapb.Mutation {
		return &metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_LinkFiles{LinkFiles: part}}
	})
}

// ReleaseFiles ends the reservations that the files have, if any. The bucket may have been deleted.
func (c *Client) ReleaseFiles(ctx context.Context, bucketID uint64, batch *FileBatch) error {
	bucket := NewUnfencedBucketRef(bucketID)
	_, err := c.applyFileBatch(ctx, bucketID, batch, nil, func(part *metadatapb.FileBatch) *metadatapb.Mutation {
		return &metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_ReleaseFiles{ReleaseFiles: part}}
	})
	return err
}

// ReleaseOldReservations ends the reservations of a job's phase that epochs before epoch have taken.
func (c *Client) ReleaseOldReservations(ctx context.Context, jobID string, phase uint32, epoch uint64) error {
	batch := &metadatapb.FileBatch{JobId: jobID, Phase: phase, Epoch: epoch}
	mutation := &metadatapb.Mutation{Operation: &metadatapb.Mutation_ReleaseOldReservations{ReleaseOldReservations: batch}}
	_, err := c.applyToAllShards(ctx, mutation, direct)
	return err
}

// ListReservingJobs returns the sorted IDs of the jobs that have reservations. CloseJob ends those of a job.
func (c *Client) ListReservingJobs(ctx context.Context) ([]string, error) {
	query := newTableQuery(metadatapb.Table_TABLE_RESERVATIONS)
	reservationsByShard, err := collectAllShards(ctx, c, query, (*metadatapb.Answer).GetReservations)
	ids := map[string]bool{}
	for _, reservation := range slices.Concat(reservationsByShard...) {
		ids[reservation.JobId] = true
	}
	return slices.Sorted(maps.Keys(ids)), err
}

// ListReservedFiles returns the files of a job's phase that are reserved, and so not linked yet.
// A replica of version 4 ignores ReservingJobId, and answers with every job's reservations but without their files.
func (c *Client) ListReservedFiles(ctx context.Context, jobID string, phase uint32) (files []*metadatapb.StagedFile, _ error) {
	query := newTableQuery(metadatapb.Table_TABLE_RESERVATIONS)
	query.ReservingJobId = jobID
	reservationsByShard, err := collectAllShards(ctx, c, query, (*metadatapb.Answer).GetReservations)
	for _, reservation := range slices.Concat(reservationsByShard...) {
		for index := 0; index < len(reservation.Files) && reservation.Phase == phase && err == nil; index++ {
			files = append(files, &metadatapb.StagedFile{})
			err = files[len(files)-1].UnmarshalVT(reservation.Files[index])
		}
	}
	return files, err
}

// encodedFile is an element of metadatapb.FileBatch.Files.
type encodedFile struct {
	data   []byte
	writer uint64
	shard  uint32
}

// encodeFiles calls prepare, unless it is nil, with each file before it is encoded.
func (c *Client) encodeFiles(bucketID uint64, batch *FileBatch, prepare func(*metadatapb.StagedFile)) ([]encodedFile, error) {
	const maxFilesPerBuffer = 64
	files := make([]encodedFile, batch.FileCount)
	var buffer []byte
	for index := range files {
		file := batch.GetFile(index)
		if prepare != nil {
			prepare(file)
		}
		size := file.SizeVT()
		if size > len(buffer) {
			buffer = make([]byte, size*min(len(files)-index, maxFilesPerBuffer))
		}
		if _, err := file.MarshalToSizedBufferVT(buffer[:size]); err != nil {
			return nil, err
		}
		files[index] = encodedFile{buffer[:size], file.Blob.GetId().GetWriter(), c.ComputeShard(bucketID, file.Key)}
		buffer = buffer[size:]
	}
	return files, nil
}

// applyFileBatch sends each shard its files, in as few entries as their bound allows. prepare is as in encodeFiles.
func (c *Client) applyFileBatch(
	ctx context.Context, bucketID uint64, batch *FileBatch, prepare func(*metadatapb.StagedFile),
	newMutation func(*metadatapb.FileBatch) *metadatapb.Mutation,
) (rejections []error, err error) {
	allFiles, err := c.encodeFiles(bucketID, batch, prepare)
	if err != nil {
		return nil, err
	}
	header, writersByShard := batch.Header, map[uint32][]*metadatapb.WriterReport{}
	for _, report := range header.Writers {
		writersByShard[report.Shard] = append(writersByShard[report.Shard], report)
	}
	applyPart := func(ctx context.Context, shardID uint32, files []encodedFile) ([]error, error) {
		part := &metadatapb.FileBatch{
			JobId: header.JobId, Phase: header.Phase, Epoch: header.Epoch, Files: make([][]byte, len(files)),
			StagingBucketId: header.StagingBucketId, StagingPrefix: header.StagingPrefix,
			WaitsForHolds: header.WaitsForHolds, MinCopyCount: header.MinCopyCount,
			DeletesStagedObjects: header.DeletesStagedObjects, Writers: selectWriters(writersByShard[shardID], files),
		}
		for index, file := range files {
			part.Files[index] = file.data
		}
		mutation := newMutation(part)
		// The reservation pays for the link too, because writes and snapshots wait for that.
		if mutation.GetReserveFiles() != nil {
			ctx = credit.WithWork(ctx, credit.Work{Class: credit.Job, Cost: uint32(len(files) / filesPerCredit)})
		}
		outcome, err := c.applyToShard(ctx, shardID, mutation, direct)
		rejections := make([]error, len(files))
		copy(rejections, convertResultCodes(outcome.GetResultCodes()))
		return rejections, err
	}
	getShard := func(file encodedFile) uint32 { return file.shard }
	return lookUpByShard(ctx, c, allFiles, getShard, applyPart, shard.MaxBatchFileCount)
}

// selectWriters returns the reports of the writers of the files' blobs.
func selectWriters(reports []*metadatapb.WriterReport, files []encodedFile) []*metadatapb.WriterReport {
	if len(reports) == 0 {
		return nil
	}
	isWriter := make(map[uint64]bool, len(files))
	for _, file := range files {
		isWriter[file.writer] = true
	}
	return slices.DeleteFunc(slices.Clone(reports), func(report *metadatapb.WriterReport) bool { return !isWriter[report.Writer] })
}
