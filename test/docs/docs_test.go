// Package docs_test checks that the manual's links and indexes are complete.
package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository        = os.DirFS("../..")
	relativeLink      = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	heading           = regexp.MustCompile(`(?m)^#+ (.+)$`)
	anchorPunctuation = regexp.MustCompile(`[^\w -]`)
)

func readFile(t *testing.T, name string) string {
	t.Helper()
	content, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return string(content)
}

func listPages(t *testing.T) []string {
	pages, err := fs.Glob(repository, "docs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	return pages
}

func listAnchors(text string) (anchors []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestReadmeListsEveryPage(t *testing.T) {
	readme := readFile(t, "README.md")
	for _, page := range listPages(t) {
		assert.True(t, strings.Contains(readme, "]("+page+") |"), "the table of README.md omits %s", page)
	}
}

func TestLinksResolve(t *testing.T) {
	for _, page := range append(listPages(t), "README.md", "CHANGELOG.md") {
		for _, match := range relativeLink.FindAllStringSubmatch(readFile(t, page), -1) {
			target, anchor := page, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(page), match[1])
			}
			_, err := fs.Stat(repository, target)
			if assert.NoError(t, err, "link in %s", page) && anchor != "" {
				assert.Contains(t, listAnchors(readFile(t, target)), anchor, "link from %s to %s", page, target)
			}
		}
	}
}
