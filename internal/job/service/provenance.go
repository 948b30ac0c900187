package service

import (
	"context"
	"errors"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// maxProvenanceBytes bounds the command text that a job's record keeps for good.
	maxProvenanceBytes = 1024
	truncationMarker   = " [truncated]"
)

// CompleteProvenance adds what the job that wrote an object ran, also after the job has been removed.
func (s *Service) CompleteProvenance(ctx context.Context, origin *metadatapb.Provenance, provenance *api.Provenance) error {
	ctx, cancel := context.WithTimeout(ctx, job.RequestTimeout)
	defer cancel()
	provenance.Commands = origin.Commands
	record, err := job.GetRecord(ctx, s.objects.Metadata, origin.JobId)
	if errors.Is(err, metadata.ErrNoSuchJob) {
		return nil
	}
	if err != nil {
		return err
	}
	if len(origin.Commands) == 0 {
		provenance.Commands = listProvenanceCommands(record)
	}
	plan := getProvenancePlan(record.Plan)
	provenance.Init, provenance.Environment, provenance.Sidecars = plan.Init, plan.Environment, listSidecars(plan)
	provenance.Image = formatStoredImage(jobplan.GetPhaseImage(plan, origin.Phase))
	provenance.SplitBytes, provenance.RecordLines = plan.PieceSize, int(plan.RecordLineCount)
	provenance.SplitFormat, provenance.NoHeader = api.SplitFormat(plan.SplitFormat), plan.SplitLacksHeader
	provenance.HeaderLines = int(plan.HeaderLineCount)
	for _, summary := range plan.AssetSummaries {
		provenance.Assets = append(provenance.Assets, api.AssetVersion{URL: summary.Url, Digest: summary.Digest, Version: summary.Version})
	}
	if plan.Limits != nil {
		provenance.Limits = new(jobplan.GetEffectiveLimits(jobplan.GetPhaseLimits(plan, origin.Phase, 0)))
	}
	return nil
}

// getProvenancePlan returns the part of a plan that CompleteProvenance reports, also for a removed job.
func getProvenancePlan(plan *jobpb.Plan) *jobpb.Plan {
	kept := &jobpb.Plan{
		Id: plan.Id, Init: truncateText(plan.Init, maxProvenanceBytes), Limits: plan.Limits, Sidecars: plan.Sidecars,
		AssetSummaries: plan.AssetSummaries, PieceSize: plan.PieceSize, RecordLineCount: plan.RecordLineCount,
		Images: plan.Images, PhaseSettings: plan.PhaseSettings, HeaderLineCount: plan.HeaderLineCount,
		SplitFormat: plan.SplitFormat, SplitLacksHeader: plan.SplitLacksHeader, DestinationDigests: listDestinationDigests(plan),
		ShownInputs: plan.ShownInputs, OmittedInputCount: plan.OmittedInputCount,
	}
	for _, assignment := range plan.Environment {
		kept.Environment = append(kept.Environment, truncateText(assignment, maxProvenanceBytes))
	}
	return kept
}

func truncateText(text string, size int) string {
	if len(text) <= size {
		return text
	}
	return strings.ToValidUTF8(text[:size], "") + truncationMarker
}

// listSidecars is the inverse of parseSidecars.
func listSidecars(plan *jobpb.Plan) (sidecars []string) {
	for _, rule := range plan.Sidecars {
		sidecars = append(sidecars, jobplan.FormatSidecarRule(rule))
	}
	return sidecars
}

// listProvenanceCommands returns the commands of all phases, in order, up to maxProvenanceBytes.
func listProvenanceCommands(record *jobpb.Record) (commands []string) {
	if len(record.Plan.Stages) == 0 {
		return record.ProvenanceCommands
	}
	remainingBytes := maxProvenanceBytes
	for _, stage := range record.Plan.Stages {
		for _, command := range stage.Commands {
			if len(command) > remainingBytes {
				return append(commands, truncateText(command, remainingBytes))
			}
			commands, remainingBytes = append(commands, command), remainingBytes-len(command)
		}
	}
	return commands
}
