package service

import (
	"context"
	"path"
	"regexp"
	"slices"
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

// moduleSuffixes are omitted by the statement that imports a file.
var moduleSuffixes = []string{".py", ".pm", ".rb", ".js", ".lua"}

// containsAssetName reports whether text has the file name of the asset, or its module name as a word.
func containsAssetName(text, assetName string) bool {
	fileName, suffix := path.Base(assetName), path.Ext(assetName)
	if isContained := strings.Contains(text, fileName); isContained || !slices.Contains(moduleSuffixes, suffix) {
		return isContained
	}
	moduleName := strings.TrimSuffix(fileName, suffix)
	if moduleName == "__init__" || moduleName == "__main__" {
		moduleName = path.Base(path.Dir(assetName))
	}
	isMatch, _ := regexp.MatchString(`\b`+regexp.QuoteMeta(moduleName)+`\b`, text) // Only invalid UTF-8 is an error, and no module name.
	return isMatch
}

// checkTitleInScripts repeats table.CheckTitle with the text of the assets that the commands or --init name, and of those that these name.
func (s *Service) checkTitleInScripts(ctx context.Context, plan *jobpb.Plan, title *undecidedTitle) error {
	texts, isNamed := []string{plan.Init, title.commands}, map[int]bool{}
	for position := 0; position < len(texts); position++ {
		for index, name := range plan.AssetNames {
			if isNamed[index] || len(isNamed) == maxScriptCount || !containsAssetName(texts[position], name) {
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
	// The variables of a row are not set for --init.
	if _, err := table.CheckTitle(title.sheet, strings.Join(texts[1:], "\n")); err != nil {
		return rpc.Errorf(rpc.Invalid, "the table of tasks, %w", err)
	}
	return nil
}
