package docs_test

import (
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	knownBugTest = regexp.MustCompile(`\bTestKnownBug\w+`)
	issueRow     = regexp.MustCompile(`(?m)^\| ([EKN]\d[^|]*)\|`)
	bugID        = regexp.MustCompile(`\b[EKN]\d+[a-z]?\b`)
)

func listDistinct(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func TestKnownIssuesAgreeWithTheirTests(t *testing.T) {
	var tests []string
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, "_test.go") {
			tests = append(tests, knownBugTest.FindAllString(readFile(t, name), -1)...)
		}
		return err
	}))
	page := readFile(t, "docs/known-issues.md")
	assert.Equal(t, listDistinct(tests), listDistinct(knownBugTest.FindAllString(page, -1)))

	var ids []string
	for _, row := range issueRow.FindAllStringSubmatch(page, -1) {
		ids = append(ids, bugID.FindAllString(row[1], -1)...)
	}
	require.NotEmpty(t, ids)
	assert.Equal(t, listDistinct(ids), listDistinct(bugID.FindAllString(readFile(t, "README.md"), -1)), "the README names every open bug")
}
