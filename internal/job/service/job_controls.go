package service

// The parts of a specification that say how a job runs, and not what it computes: its name, its limits and
// its predecessors.

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/imagestore"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/rpc"
)

const maxNameSize = 256

func (p *parsedSpec) parseControls(spec *api.JobSpec) error {
	if err := validateName(spec.Name); err != nil {
		return err
	}
	if len(spec.After) > maxPredecessorCount {
		return rpc.Errorf(rpc.Invalid, "the job is after %d others and the limit is %d", len(spec.After), maxPredecessorCount)
	}
	p.plan.Name, p.plan.AfterIds = spec.Name, spec.After
	hasSettings := func(phase api.Phase) bool { return phase.Limits != api.Limits{} || phase.Image != "" }
	if slices.ContainsFunc(spec.Phases, hasSettings) {
		for index, phase := range spec.Phases {
			limits, err := jobplan.ParseLimits(phase.Limits, nil)
			if err != nil {
				return rpc.Errorf(rpc.Invalid, "phase %d: %w", index, err)
			}
			p.plan.PhaseSettings = append(p.plan.PhaseSettings, &jobpb.PhaseSettings{Limits: limits})
		}
	}
	return setMaximums(p.plan, spec.MaxTasks, spec.MaxMemoryBytes)
}

func validateName(name string) error {
	if len(name) > maxNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return rpc.Errorf(rpc.Invalid, "name %.300q is not UTF-8 text of up to %d bytes without control characters",
			name, maxNameSize)
	}
	return nil
}

// setMaximums keeps the plan's value where an argument is zero.
func setMaximums(plan *jobpb.Plan, maxTaskCount int, maxMemoryBytes int64) error {
	if maxTaskCount < 0 || maxTaskCount > math.MaxInt32 {
		return rpc.Errorf(rpc.Invalid, "max-tasks %d is outside 1 to %d", maxTaskCount, math.MaxInt32)
	}
	smallestLimit := uint64(math.MaxInt64)
	for phase := range uint32(max(1, len(plan.PhaseSettings))) {
		smallestLimit = min(smallestLimit, jobplan.GetMemoryLimit(jobplan.GetPhaseLimits(plan, phase, 0)))
	}
	if maxMemoryBytes != 0 && maxMemoryBytes < int64(smallestLimit) {
		return rpc.Errorf(rpc.Invalid, "max-memory of %d bytes is below the memory limit of %s with which tasks start",
			maxMemoryBytes, humanize.IBytes(smallestLimit))
	}
	plan.MaxTaskCount = cmp.Or(uint32(maxTaskCount), plan.MaxTaskCount)
	plan.MaxMemoryBytes = cmp.Or(uint64(maxMemoryBytes), plan.MaxMemoryBytes)
	return nil
}

// setRetryLimits replaces the job's limits with those that request gives. A phase keeps its own only if that is larger.
func setRetryLimits(plan *jobpb.Plan, request *api.RetryRequest) (err error) {
	if plan.Limits, err = jobplan.ParseLimits(request.Limits, plan.Limits); err != nil {
		return err
	}
	given, _ := jobplan.ParseLimits(request.Limits, nil) // They have just been validated.
	for _, settings := range plan.PhaseSettings {
		own := settings.Limits
		clearIfSmaller(&own.Millicores, given.Millicores)
		clearIfSmaller(&own.MemoryBytes, given.MemoryBytes)
		clearIfSmaller(&own.DiskBytes, given.DiskBytes)
		clearIfSmaller(&own.TimeoutMs, given.TimeoutMs)
	}
	return setMaximums(plan, request.MaxTasks, request.MaxMemoryBytes)
}

func clearIfSmaller[Value int64 | uint64](limit *Value, other Value) {
	if *limit < other {
		*limit = 0
	}
}

// checkLimits fails unless each kind of the plan's tasks fits on a node, also with the most memory that it may get.
func (s *Service) checkLimits(plan *jobpb.Plan) error {
	nodes := s.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)
	var tasks []*jobpb.Task
	if plan.Init != "" {
		tasks = append(tasks, &jobpb.Task{IsInit: true})
	}
	for stage := range uint32(len(plan.Stages)) {
		tasks = append(tasks, &jobpb.Task{Stage: stage})
	}
	for _, task := range tasks {
		if err := jobplan.CheckLimitsFit(nodes, jobplan.GetReservation(plan, task)); err != nil {
			return err
		}
		task.RaisedMemoryBytes = plan.MaxMemoryBytes
		if err := jobplan.CheckLimitsFit(nodes, jobplan.GetReservation(plan, task)); err != nil {
			return rpc.Errorf(rpc.Invalid, "with max-memory %s, %w", humanize.IBytes(plan.MaxMemoryBytes), err)
		}
	}
	return nil
}

// describeControls adds to status what parseControls and resolveImages have put in plan.
func describeControls(plan *jobpb.Plan, status *api.JobStatus) {
	status.Name, status.MaxTasks, status.MaxMemoryBytes = plan.Name, int(plan.MaxTaskCount), int64(plan.MaxMemoryBytes)
	status.After = plan.AfterIds
	for index, settings := range plan.PhaseSettings {
		if status.Phases[index].Limits = jobplan.FormatLimits(settings.Limits); settings.Image != nil {
			status.Phases[index].Image = imagestore.FormatReference(settings.Image)
		}
	}
}
