package plan

import (
	"cmp"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

// InitPhase stands for the init command, which has the job's own limits and image.
const InitPhase = ^uint32(0)

func getPhaseSettings(plan *jobpb.Plan, phase uint32) *jobpb.PhaseSettings {
	if phase >= uint32(len(plan.GetPhaseSettings())) {
		return nil
	}
	return plan.PhaseSettings[phase]
}

// GetPhaseImage returns the image in which a phase runs. It has no digest for the host, and may then be nil.
func GetPhaseImage(plan *jobpb.Plan, phase uint32) *clusterpb.Image {
	return cmp.Or(getPhaseSettings(plan, phase).GetImage(), GetImage(plan))
}

// ListImages returns the stored images of the job and of its phases, which may repeat.
func ListImages(plan *jobpb.Plan) []*clusterpb.Image {
	images := plan.Images[:len(plan.Images):len(plan.Images)]
	for _, settings := range plan.PhaseSettings {
		if settings.Image.GetDigest() != "" {
			images = append(images, settings.Image)
		}
	}
	return images
}

// UsesHost reports whether the leading maps or the init command can see a node's own files.
func UsesHost(plan *jobpb.Plan) bool {
	isOnHost := func(phase uint32) bool {
		image := GetPhaseImage(plan, phase)
		return image.GetDigest() == "" || image.IsOnHost
	}
	return plan.Init != "" && isOnHost(InitPhase) || len(plan.Stages) > 0 && slices.ContainsFunc(ListPhases(plan, 0), isOnHost)
}

// ListPhases returns the indexes of the stage's phases.
func ListPhases(plan *jobpb.Plan, stage uint32) (phases []uint32) {
	for offset := range plan.Stages[stage].Commands {
		phases = append(phases, plan.Stages[stage].FirstPhase+uint32(offset))
	}
	return phases
}

// GetPhaseLimits returns the limits of a phase's command. raisedMemoryBytes is that of its task.
func GetPhaseLimits(plan *jobpb.Plan, phase uint32, raisedMemoryBytes uint64) *jobpb.Limits {
	own, limits := getPhaseSettings(plan, phase).GetLimits(), plan.Limits
	if own == nil && raisedMemoryBytes == 0 {
		return limits
	}
	limits = &jobpb.Limits{
		Millicores:  cmp.Or(own.GetMillicores(), limits.GetMillicores()),
		MemoryBytes: cmp.Or(own.GetMemoryBytes(), limits.GetMemoryBytes()),
		DiskBytes:   cmp.Or(own.GetDiskBytes(), limits.GetDiskBytes()),
		TimeoutMs:   cmp.Or(own.GetTimeoutMs(), limits.GetTimeoutMs()),
	}
	if raisedMemoryBytes > GetMemoryLimit(limits) {
		limits.MemoryBytes = raisedMemoryBytes
	}
	return limits
}

// GetMemoryLimit returns the bytes that a command with these limits may use.
func GetMemoryLimit(limits *jobpb.Limits) uint64 {
	return cmp.Or(limits.GetMemoryBytes(), DefaultMemoryBytes)
}

// GetReservation returns what task reserves on its node: the largest limits of its phases, which run back to back.
// It needs only the task's stage, whether it is the init task, and its raised memory.
func GetReservation(plan *jobpb.Plan, task *jobpb.Task) *jobpb.Limits {
	if task.IsInit || len(plan.PhaseSettings) == 0 {
		return GetPhaseLimits(plan, InitPhase, task.RaisedMemoryBytes)
	}
	reservation, hasDefaultCPU := &jobpb.Limits{}, false
	for _, phase := range ListPhases(plan, task.Stage) {
		limits := GetPhaseLimits(plan, phase, task.RaisedMemoryBytes)
		hasDefaultCPU = hasDefaultCPU || limits.GetMillicores() == 0
		reservation.Millicores = max(reservation.Millicores, limits.GetMillicores())
		reservation.MemoryBytes = max(reservation.MemoryBytes, limits.GetMemoryBytes())
		reservation.DiskBytes = max(reservation.DiskBytes, limits.GetDiskBytes())
	}
	if hasDefaultCPU && reservation.Millicores < DefaultMillicores {
		reservation.Millicores = 0
	}
	return reservation
}
