package job

import (
	"context"
	"errors"
	"strings"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// maxProvenanceBytes bounds the command text that a job's record keeps for good.
	maxProvenanceBytes = 1024
	truncationMarker   = " [truncated]"
)

// GetProvenanceCommands returns the commands of the job that wrote an object, also after the job has been removed.
func (s *Service) GetProvenanceCommands(ctx context.Context, origin *metadatapb.Provenance) ([]string, error) {
	if len(origin.Commands) > 0 {
		return origin.Commands, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record, err := GetRecord(ctx, s.objects.Metadata, origin.JobId)
	if errors.Is(err, metadata.ErrNoSuchJob) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return listProvenanceCommands(record), nil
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
				return append(commands, strings.ToValidUTF8(command[:remainingBytes], "")+truncationMarker)
			}
			commands, remainingBytes = append(commands, command), remainingBytes-len(command)
		}
	}
	return commands
}
