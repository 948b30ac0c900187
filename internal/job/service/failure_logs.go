package service

import (
	"bytes"
	"context"
	"errors"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxLogIDSize exceeds the size of every ID that a node generates.
const maxLogIDSize = 64

// GetFailureLog returns the log that a result of job id names.
func (s *Service) GetFailureLog(ctx context.Context, user *clusterpb.User, id, logID string) (*api.FailureLog, error) {
	ctx, cancel := object.WithTotalTimeout(ctx, job.RequestTimeout)
	defer cancel()
	if len(logID) > maxLogIDSize {
		return nil, rpc.Errorf(rpc.Invalid, "the log's ID has %d bytes and the limit is %d", len(logID), maxLogIDSize)
	}
	record, err := s.getVisibleRecord(ctx, user, id)
	if err != nil {
		return nil, err
	}
	source := shuffle.HiddenObject{Bucket: jobplan.GetIntermediateBucket(record.Plan), Key: jobplan.GetLogRoot(record.Plan) + logID}
	var encoded bytes.Buffer
	extent, err := source.GetExtent(ctx, s.objects)
	if err == nil {
		err = shuffle.CopyExtent(ctx, s.objects, extent, &encoded)
	}
	if errors.Is(err, shuffle.ErrUnavailable) {
		return nil, rpc.Errorf(rpc.Absent, "job %s has no log %q; a restore, a full cluster and a full quota delete logs", id, logID)
	}
	if err != nil {
		return nil, err
	}
	var log jobpb.FailureLog
	if err := log.UnmarshalVTUnsafe(encoded.Bytes()); err != nil {
		return nil, rpc.Errorf(rpc.Corrupt, "decode %s: %w", source, err)
	}
	return &api.FailureLog{Stderr: formatExcerpt(log.Stderr), Stdout: formatExcerpt(log.Stdout)}, nil
}

func formatExcerpt(stream *jobpb.StreamExcerpt) api.StreamExcerpt {
	return api.StreamExcerpt{Head: stream.GetHead(), Tail: stream.GetTail(), Size: stream.GetSize()}
}
