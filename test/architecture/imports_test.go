// Package architecture checks the product's imports against the package table of docs/architecture.md.
package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/mobula-store/mobula/"

var repository = os.DirFS("../..")

// packageTable maps a directory in the table's first column to its row, counted from the top.
type packageTable map[string]int

func readPackageTable(t *testing.T) packageTable {
	document, err := fs.ReadFile(repository, "docs/architecture.md")
	require.NoError(t, err)
	_, section, found := strings.Cut(string(document), "\n## Packages\n")
	require.True(t, found, `docs/architecture.md has no section "Packages"`)
	section, _, _ = strings.Cut(section, "\n## ")
	table, codeSpan := packageTable{}, regexp.MustCompile("`([^`]+)`")
	for row, firstCell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(section, -1) {
		for _, match := range codeSpan.FindAllStringSubmatch(firstCell, -1) {
			table[match[1]] = row
		}
	}
	return table
}

// findRow returns the row of directory or of its nearest listed ancestor.
func (table packageTable) findRow(directory string) (row int, found bool) {
	for ; directory != "." && !found; directory = path.Dir(directory) {
		row, found = table[directory]
	}
	return row, found
}

// readImports returns the module's packages that each file of the product imports, whatever its build tags.
func readImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name == "test" || strings.HasPrefix(name, ".") && name != "."):
			return fs.SkipDir
		case !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(repository, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)
		if err != nil {
			return err
		}
		imports[name] = nil
		for _, spec := range file.Imports {
			if imported, isLocal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix); isLocal {
				imports[name] = append(imports[name], imported)
			}
		}
		return nil
	}))
	require.NotEmpty(t, imports)
	return imports
}

func TestImportsPointDownTheTable(t *testing.T) {
	table := readPackageTable(t)
	for directory := range table {
		_, err := fs.Stat(repository, directory)
		assert.NoError(t, err, "the table lists %s", directory)
	}
	for file, imports := range readImports(t) {
		row, found := table.findRow(path.Dir(file))
		assert.True(t, found, "the table has no row for %s", file)
		for _, imported := range imports {
			importedRow, found := table.findRow(imported)
			assert.True(t, found && importedRow >= row, "%s imports %s, which is not in its row or below", file, imported)
		}
	}
}

func TestPublicPackagesImportNoServerCode(t *testing.T) {
	table := readPackageTable(t)
	require.Contains(t, table, "api")
	for file, imports := range readImports(t) {
		if strings.HasPrefix(file, "internal/") || strings.HasPrefix(file, "cmd/") {
			continue
		}
		for _, imported := range imports {
			row, _ := table.findRow(imported)
			assert.True(t, imported == "client" || row >= table["api"], "%s imports %s", file, imported)
		}
	}
}
