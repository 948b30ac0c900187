// Package job defines jobs, submits them and reads their results.
package job

import (
	"context"
	"io"
	"log/slog"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
)

// Service is the gateways' interface to jobs. It enforces the user's rights. Errors carry
// an rpc code: Invalid, Denied, Absent, Conflict, or a transient one within 10 s.
type Service struct{}

func NewService(objects *object.Service, logger *slog.Logger) *Service { return &Service{} }

// EnsureUserBucket returns the user's own bucket for default outputs and uploaded assets, and creates it if necessary.
func (s *Service) EnsureUserBucket(ctx context.Context, user *clusterpb.User) (*clusterpb.Bucket, error) {
	panic("unimplemented")
}
func (s *Service) SubmitJob(ctx context.Context, user *clusterpb.User, request *api.SubmitRequest) (id string, err error) {
	panic("unimplemented")
}
func (s *Service) DryRunJob(ctx context.Context, user *clusterpb.User, spec *api.JobSpec) (*api.DryRun, error) {
	panic("unimplemented")
}
func (s *Service) RetryJob(ctx context.Context, user *clusterpb.User, id string, request *api.RetryRequest) (newID string, err error) {
	panic("unimplemented")
}

// GetStatus returns as soon as the job has ended, or after waitMilliseconds.
func (s *Service) GetStatus(ctx context.Context, user *clusterpb.User, id string, waitMilliseconds int) (*api.JobStatus, error) {
	panic("unimplemented")
}
func (s *Service) ListJobs(ctx context.Context, user *clusterpb.User) ([]*api.JobStatus, error) {
	panic("unimplemented")
}

// ScanResults visits the inputs' results in input order and then the reduce tasks'.
func (s *Service) ScanResults(ctx context.Context, user *clusterpb.User, id string, failedOnly bool, visit func(*api.TaskResult) error) error {
	panic("unimplemented")
}

// WriteOutputs writes the ended job's final outputs in order, starting at byte offset of their concatenation.
func (s *Service) WriteOutputs(ctx context.Context, user *clusterpb.User, id string, offset int64, output io.Writer) error {
	panic("unimplemented")
}
func (s *Service) CancelJob(ctx context.Context, user *clusterpb.User, id string) error {
	panic("unimplemented")
}
func (s *Service) RemoveJob(ctx context.Context, user *clusterpb.User, id string) error {
	panic("unimplemented")
}
