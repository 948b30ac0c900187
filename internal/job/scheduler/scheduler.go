// Package scheduler drives jobs from their pinned inputs to one committed result for each task.
package scheduler

import (
	"log/slog"

	"github.com/mobula-store/mobula/internal/object"
)

// Scheduler runs the jobs that are assigned to this node.
type Scheduler struct{}

// New registers the scheduler's methods and starts to adopt jobs.
func New(objects *object.Service, logger *slog.Logger) (*Scheduler, error) { return &Scheduler{}, nil }

// Close stops all jobs of this scheduler. Another scheduler adopts them.
func (s *Scheduler) Close() {}
