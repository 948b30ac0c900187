package job

import (
	"strings"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

const (
	// maxProvenanceBytes bounds the command text in each output's record.
	maxProvenanceBytes = 1024
	truncationMarker   = " [truncated]"
)

// ListProvenanceCommands returns the commands of all phases, in order, up to maxProvenanceBytes.
func ListProvenanceCommands(plan *jobpb.Plan) (commands []string) {
	remainingBytes := maxProvenanceBytes
	for _, stage := range plan.Stages {
		for _, command := range stage.Commands {
			if len(command) > remainingBytes {
				return append(commands, strings.ToValidUTF8(command[:remainingBytes], "")+truncationMarker)
			}
			commands, remainingBytes = append(commands, command), remainingBytes-len(command)
		}
	}
	return commands
}
