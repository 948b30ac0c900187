package service

import (
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (p *parsedSpec) parseTable(spec *api.JobSpec) error {
	hasGroups := slices.ContainsFunc(spec.Phases, func(phase api.Phase) bool { return phase.GroupBy+phase.GroupByKey != "" })
	if spec.Tasks != "" || len(spec.Each) > 0 || spec.KeepPaths || hasGroups {
		return rpc.Errorf(rpc.Invalid, "tasks, each, groups and keep-paths are not implemented")
	}
	return nil
}
