package table

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// MaxScriptSize and maxScriptCount bound what CheckTitleInScripts reads of the assets.
	MaxScriptSize  = 256 << 10
	maxScriptCount = 16
)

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

// CheckTitleInScripts repeats an undecided CheckTitle with the text of the assets that commands or initCommand name, and of those
// that these name. readScript takes an index of assetNames, and returns no text for an asset above MaxScriptSize.
func CheckTitleInScripts(sheet, commands, initCommand string, assetNames []string, readScript func(index int) (string, error)) error {
	texts, isNamed := []string{initCommand, commands}, map[int]bool{}
	for position := 0; position < len(texts); position++ {
		for index, name := range assetNames {
			if isNamed[index] || len(isNamed) == maxScriptCount || !containsAssetName(texts[position], name) {
				continue
			}
			isNamed[index] = true
			script, err := readScript(index)
			if err != nil {
				return err
			}
			// Compressed data may contain any short name by chance.
			if !strings.Contains(script, "\x00") {
				texts = append(texts, script)
			}
		}
	}
	// The variables of a row are not set for --init.
	if _, err := CheckTitle(sheet, strings.Join(texts[1:], "\n")); err != nil {
		return rpc.Errorf(rpc.Invalid, "the table of tasks, %w", err)
	}
	return nil
}
