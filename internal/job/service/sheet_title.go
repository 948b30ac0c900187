package service

import (
	"context"
	"path"
	"strings"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/rpc"
)

// These bound what a submission reads of its assets.
const maxScriptCount, maxScriptSize = 16, 256 << 10

// undecidedTitle is a sheet of one column, of whose first two lines the job's commands use neither as a variable.
type undecidedTitle struct{ sheet, commands string }

// checkTitleInScripts repeats table.CheckTitle with the text of the assets that the commands name, and of those that these name.
func (s *Service) checkTitleInScripts(ctx context.Context, plan *jobpb.Plan, title *undecidedTitle) error {
	texts, isNamed := []string{title.commands}, map[int]bool{}
	for position := 0; position < len(texts); position++ {
		for index, name := range plan.AssetNames {
			if isNamed[index] || len(isNamed) == maxScriptCount || !strings.Contains(texts[position], path.Base(name)) {
				continue
			}
			isNamed[index] = true
			pinned, err := jobplan.GetPinnedObjects(ctx, s.objects.Metadata, plan, plan.Assets[index])
			if err != nil {
				return err
			} else if pinned[0].Object.Blob.GetSize() > maxScriptSize {
				continue
			}
			var script strings.Builder
			if err := shuffle.CopyExtent(ctx, s.objects, shuffle.NewPinnedExtent(plan, pinned[0]), &script); err != nil {
				return err
			}
			// Compressed data may contain any short name by chance.
			if !strings.Contains(script.String(), "\x00") {
				texts = append(texts, script.String())
			}
		}
	}
	if _, err := table.CheckTitle(title.sheet, strings.Join(texts, "\n")); err != nil {
		return rpc.Errorf(rpc.Invalid, "the table of tasks, %w", err)
	}
	return nil
}
