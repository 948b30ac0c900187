package cli

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// modelTree maps relative paths to contents.
type modelTree = map[string]string

var (
	modelDirectories = []string{"", "", "work/", "work2/", "lane1/", "lane5/", ".git/", "work/lane1/", "lane1/work/"}
	modelFileNames   = []string{"workflow.nf", "S1.bam", "Sx.bam", ".S2.bam", "a b.tmp", "lane2"}
	// modelSegments has a regular expression for each segment of a generated glob.
	modelSegments = map[string]string{
		"*": `[^/]+`, "work": `work`, "work*": `work[^/]*`, "work[!0-9]*": `work[^0-9/][^/]*`, "lane{1..4}": `lane[1-4]`,
		"S[[:digit:]].bam": `S\d\.bam`, "*.{bam,tmp}": `[^/]*\.(bam|tmp)`, "lane?": `lane[^/]`,
	}
)

func pickRandom(random *rand.Rand, values []string) string { return values[random.IntN(len(values))] }

func generateTree(random *rand.Rand) modelTree {
	tree := modelTree{}
	for range 1 + random.IntN(16) {
		tree[pickRandom(random, modelDirectories)+pickRandom(random, modelFileNames)] = fmt.Sprint(random.IntN(3))
	}
	return tree
}

// generateGlob returns a glob of one or two segments, and the regular expression of the paths that it matches.
func generateGlob(random *rand.Rand) (pattern, expression string) {
	segments := slices.Sorted(maps.Keys(modelSegments))
	first, second := pickRandom(random, segments), pickRandom(random, segments)
	switch random.IntN(5) {
	case 0:
		return first + "/" + second, modelSegments[first] + "/" + modelSegments[second]
	case 1:
		return first + "/**", modelSegments[first] + "/.+"
	case 2:
		return "**/" + first, "(.*/)?" + modelSegments[first]
	}
	return first, modelSegments[first]
}

// generateExclusion applies the rules of docs/cli.md to a generated glob.
func generateExclusion(random *rand.Rand) (pattern string, excluded *regexp.Regexp) {
	pattern, expression := generateGlob(random)
	if !strings.Contains(pattern, "/") {
		expression = "(.*/)?" + expression
	}
	if random.IntN(2) == 0 {
		pattern = strings.ReplaceAll(pattern, "work", "{work}")
	}
	if strings.HasSuffix(pattern, "**") {
		pattern += pickRandom(random, []string{"", "/"})
	} else if random.IntN(4) == 0 {
		return pattern + "/", regexp.MustCompile("^" + expression + "/")
	}
	return pattern, regexp.MustCompile("^" + expression + "(/|$)")
}

// storeTree returns a new local directory, or prefix, with the files of tree.
func storeTree(t *testing.T, tree modelTree, isLocal bool, prefix string) string {
	directory := writeTree(t, tree)
	if isLocal {
		return directory
	}
	requireSuccess(t, "cp", "-r", directory, prefix)
	return prefix
}

func loadTree(t *testing.T, location string) modelTree {
	if !isURL(location) {
		return readTree(t, location)
	}
	directory := t.TempDir()
	if len(listURLs(t, location+"/")) > 0 {
		requireSuccess(t, "cp", "-r", location, directory)
	}
	return readTree(t, directory)
}

// requireChanges requires that the dry run of arguments prints the difference between location and expected, and that the run leaves expected.
func requireChanges(t *testing.T, status int, location string, expected modelTree, arguments ...string) {
	before := loadTree(t, location)
	var expectedChanges, changes []string
	for path, content := range before {
		if _, isKept := expected[path]; !isKept {
			expectedChanges = append(expectedChanges, "delete "+location+"/"+path)
		} else if expected[path] != content {
			expectedChanges = append(expectedChanges, location+"/"+path)
		}
	}
	for path := range expected {
		if _, exists := before[path]; !exists {
			expectedChanges = append(expectedChanges, location+"/"+path)
		}
	}
	var plan strings.Builder
	dryStatus := Execute(t.Context(), append(arguments, "--dry-run"), nil, &plan, io.Discard)
	for line := range strings.Lines(plan.String()) {
		sides := strings.Split(strings.TrimSuffix(line, "\n"), " -> ")
		changes = append(changes, sides[len(sides)-1])
	}
	require.ElementsMatch(t, expectedChanges, changes, "%q", arguments)
	require.Equal(t, dryStatus, Execute(t.Context(), arguments, nil, io.Discard, io.Discard), "%q", arguments)
	require.True(t, status < 0 || status == dryStatus, "%q exited with %d", arguments, dryStatus)
	require.Equal(t, expected, loadTree(t, location), "%q", arguments)
}

func checkSyncAgainstModel(t *testing.T, random *rand.Rand, prefix string) {
	source, destination, direction := generateTree(random), generateTree(random), random.IntN(3)
	pattern, excluded := generateExclusion(random)
	expected, status := maps.Clone(destination), exitSuccess
	included := maps.Clone(source)
	maps.DeleteFunc(included, func(path, _ string) bool { return excluded.MatchString(path) })
	maps.DeleteFunc(expected, func(path, _ string) bool { return !excluded.MatchString(path) })
	if len(included) == 0 && len(expected) < len(destination) {
		expected, status = destination, exitFailure
	}
	maps.Copy(expected, included)
	from, to := storeTree(t, source, direction == 0, prefix+"from"), storeTree(t, destination, direction == 1, prefix+"to")
	requireChanges(t, status, to, expected, "sync", "--delete", "--exclude", pattern, from, to)
	require.Equal(t, source, loadTree(t, from))
}

// checkLinkedSyncAgainstModel downloads to a directory whose subdirectories are links. Each file must behave as in a real subdirectory.
func checkLinkedSyncAgainstModel(t *testing.T, random *rand.Rand, prefix string) {
	source, destination := generateTree(random), generateTree(random)
	pattern, excluded := generateExclusion(random)
	source["README"] = ""
	if excluded.MatchString("README") {
		pattern, excluded = "work/", regexp.MustCompile("(^|/)work/")
	}
	from, to := storeTree(t, source, false, prefix+"from"), writeTree(t, destination)
	for index, name := range []string{"work", "work2", "lane1", "lane5"} {
		if target := fmt.Sprint("target", index); os.Rename(to+"/"+name, to+"/"+target) == nil {
			require.NoError(t, os.Symlink(target, to+"/"+name))
		}
	}
	requireSuccess(t, "sync", "--delete", "--exclude", pattern, from, to)
	for _, path := range slices.Concat(slices.Collect(maps.Keys(source)), slices.Collect(maps.Keys(destination))) {
		expected, isExpected := source[path]
		if excluded.MatchString(path) {
			expected, isExpected = destination[path]
		}
		content, err := os.ReadFile(to + "/" + path)
		require.Equal(t, isExpected, err == nil, "existence of %s with --exclude %s", path, pattern)
		require.Equal(t, expected, string(content), path)
	}
}

func checkMoveAgainstModel(t *testing.T, random *rand.Rand, prefix string) {
	tree, directory := generateTree(random), pickRandom(random, []string{"work", "lane1"})
	moved, remaining := modelTree{}, maps.Clone(tree)
	for path, content := range tree {
		if suffix, isMoved := strings.CutPrefix(path, directory+"/"); isMoved {
			moved[suffix] = content
			delete(remaining, path)
		}
	}
	from, status := storeTree(t, tree, false, prefix+"from"), exitSuccess
	if len(moved) == 0 {
		status = exitFailure
	}
	requireChanges(t, status, prefix+"to", moved, "mv", "-r", from+"/"+directory, prefix+"to")
	require.Equal(t, remaining, loadTree(t, from))
}

func checkRemoveAgainstModel(t *testing.T, random *rand.Rand, prefix string) {
	tree, isRecursive := generateTree(random), random.IntN(2) == 0
	pattern, expression := generateGlob(random)
	selected, expected := regexp.MustCompile("^"+expression+"$"), maps.Clone(tree)
	maps.DeleteFunc(expected, func(path, _ string) bool {
		for end := range len(path) + 1 {
			// No generated glob has a literal dot at the start of a segment.
			if (end == len(path) || isRecursive && path[end] == '/') && selected.MatchString(path[:end]) && !strings.Contains("/"+path[:end], "/.") {
				return true
			}
		}
		return false
	})
	location := storeTree(t, tree, false, prefix+"from")
	// The status tells whether each alternative of the braces has a match.
	requireChanges(t, -1, location, expected, "rm", "--glob", fmt.Sprint("--recursive=", isRecursive), location+"/"+pattern)
}

func TestSyncMoveAndRemoveFollowTheirModel(t *testing.T) {
	startCluster(t, nodetest.Options{})
	requireSuccess(t, "mb", "s3://runs")
	checks := []func(*testing.T, *rand.Rand, string){checkSyncAgainstModel, checkSyncAgainstModel, checkSyncAgainstModel, checkRemoveAgainstModel, checkMoveAgainstModel}
	for seed := range 100 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checks[seed%len(checks)](t, rand.New(rand.NewPCG(uint64(seed), 0)), fmt.Sprintf("s3://runs/%d/", seed))
			checkLinkedSyncAgainstModel(t, rand.New(rand.NewPCG(uint64(seed), 1)), fmt.Sprintf("s3://runs/%d/linked/", seed))
		})
	}
}
