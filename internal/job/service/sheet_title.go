package service

import (
	"context"
	"strings"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/job/table"
)

// undecidedTitle is a sheet of one column, of whose first two lines the job's commands use neither as a variable.
type undecidedTitle struct{ sheet, commands string }

// checkTitleInScripts is table.CheckTitleInScripts with the pinned assets.
func (s *Service) checkTitleInScripts(ctx context.Context, plan *jobpb.Plan, title *undecidedTitle) error {
	return table.CheckTitleInScripts(title.sheet, title.commands, plan.Init, plan.AssetNames, func(index int) (string, error) {
		pinned, err := jobplan.GetPinnedObjects(ctx, s.objects.Metadata, plan, plan.Assets[index])
		if err != nil || pinned[0].Object.Blob.GetSize() > table.MaxScriptSize {
			return "", err
		}
		var script strings.Builder
		err = shuffle.CopyExtent(ctx, s.objects, shuffle.NewPinnedExtent(plan, pinned[0]), &script)
		return script.String(), err
	})
}
