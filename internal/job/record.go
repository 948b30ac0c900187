package job

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// IsRetained reports whether the job has nothing to release before its pins expire. Schedulers
// do not list such a job. ReleaseAbandonedSnapshots reaches it through its snapshot.
func IsRetained(record *jobpb.Record) bool {
	return !record.Removed && !record.PinsExpired &&
		(record.State == jobpb.State_STATE_FAILED || record.State == jobpb.State_STATE_CANCELLED && record.IntermediatesDeleted)
}

// HasEnded reports whether the job is in one of the three final states.
func HasEnded(record *jobpb.Record) bool {
	return record.State > jobpb.State_STATE_RUNNING && record.State != jobpb.State_STATE_QUEUED
}

func DecodeRecord(stored *metadatapb.Job) (*jobpb.Record, error) {
	record := &jobpb.Record{}
	if err := record.UnmarshalVT(stored.Body); err != nil {
		return nil, rpc.Errorf(rpc.Corrupt, "decode record of job %s: %w", stored.Id, err)
	}
	if err := format.CheckVersion("a job's record", record.FormatVersion); err != nil {
		return nil, fmt.Errorf("job %s: %w", stored.Id, err)
	}
	record.Revision = stored.Revision
	return record, nil
}

// GetRecord reads a job's record. It fails with metadata.ErrNoSuchJob if there is none.
func GetRecord(ctx context.Context, records *metadata.Client, id string) (*jobpb.Record, error) {
	stored, err := records.GetJob(ctx, id)
	if err != nil {
		return nil, err
	}
	return DecodeRecord(stored)
}

// ListRecords reads the records of ownerID, or of all users if it is 0. With activeOnly
// it returns those that are running or have a cleanup due, and not those that only wait for a retry.
func ListRecords(ctx context.Context, records *metadata.Client, ownerID uint64, activeOnly bool) ([]*jobpb.Record, error) {
	stored, err := records.ListJobs(ctx, ownerID, activeOnly)
	if err != nil {
		return nil, err
	}
	return DecodeRecords(stored)
}

// DecodeRecords is DecodeRecord for each of stored.
func DecodeRecords(stored []*metadatapb.Job) (decoded []*jobpb.Record, err error) {
	decoded = make([]*jobpb.Record, len(stored))
	for index := range stored {
		if decoded[index], err = DecodeRecord(stored[index]); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

// PutRecord replaces the revision that record was read from, and updates record.Revision.
func PutRecord(ctx context.Context, records *metadata.Client, record *jobpb.Record) error {
	return PutRecordInTerm(ctx, records, record, 0)
}

// PutRecordInTerm is PutRecord, but also fails with metadata.ErrJobRevision unless nonce, from GetJobNonce, is current or 0.
func PutRecordInTerm(ctx context.Context, records *metadata.Client, record *jobpb.Record, nonce uint64) error {
	return WriteRecord(ctx, records.PutJob, record, nonce)
}

func WriteRecord(ctx context.Context, putJob func(context.Context, *metadatapb.Job) (uint64, error), record *jobpb.Record, nonce uint64) error {
	record.FormatVersion = format.GetActive()
	body, err := record.MarshalVT()
	if err != nil {
		return err
	}
	revision, err := putJob(ctx, &metadatapb.Job{
		Id: record.Plan.Id, OwnerId: record.Plan.OwnerId, Revision: record.Revision, Active: !record.CleanedUp && !IsRetained(record), Body: body,
		IndexEntry:    getIndexEntry(record),
		RequiredNonce: nonce, Removed: record.CleanedUp && (record.Removed || record.State == jobpb.State_STATE_REJECTED),
	})
	if err == nil {
		record.Revision = revision
	}
	return err
}

// getIndexEntry returns nil for a job that users do not see.
func getIndexEntry(record *jobpb.Record) *metadatapb.JobIndexEntry {
	if record.State < jobpb.State_STATE_RUNNING || record.Removed {
		return nil
	}
	return &metadatapb.JobIndexEntry{SubmittedUnixMs: record.SubmittedUnixMs, State: uint32(record.State), Name: record.Plan.GetName()}
}

// IndexOldRecords adds the jobs of formats 1 to 3 to the index. It leaves out a record that nothing can read.
func IndexOldRecords(ctx context.Context, records *metadata.Client) error {
	return records.IndexOldJobs(ctx, func(stored *metadatapb.Job) *metadatapb.JobIndexEntry {
		record, err := DecodeRecord(stored)
		if err != nil {
			return nil
		}
		return getIndexEntry(record)
	})
}

// UpdateRecord applies change to a copy of record and stores it. After a concurrent update it repeats with
// the current record. A change that modifies nothing writes nothing, and its error ends the update.
func UpdateRecord(ctx context.Context, records *metadata.Client, record *jobpb.Record, change func(*jobpb.Record) error) (*jobpb.Record, error) {
	for {
		changed := proto.CloneOf(record)
		if err := change(changed); err != nil {
			return nil, err
		}
		if proto.Equal(record, changed) {
			return record, nil
		}
		err := PutRecord(ctx, records, changed)
		if err == nil {
			return changed, nil
		}
		if !errors.Is(err, metadata.ErrJobRevision) {
			return nil, err
		}
		if record, err = GetRecord(ctx, records, record.Plan.Id); err != nil {
			return nil, err
		}
	}
}

// IsLostWriter takes the record of a job that has written an object, or nil if there is none. It reports whether a restore has
// lost that run: the record is then absent, from before its start, or that of a later submission with its token.
func IsLostWriter(record *jobpb.Record) bool {
	return record.GetState() < jobpb.State_STATE_RUNNING || record.SpecKey != "" || record.IsRemovedUnstarted
}
