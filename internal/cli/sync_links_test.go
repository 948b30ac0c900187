package cli

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

var linkModelSeedCount = flag.Int("link-seeds", 300, "number of trees in TestExtraFilesFollowTheirModel")

// writeLinkedTree takes entries that are a file's path, or LINK=TARGET.
func writeLinkedTree(t *testing.T, entries ...string) string {
	directory := t.TempDir()
	for _, entry := range entries {
		name, target, isLink := strings.Cut(entry, "=")
		require.NoError(t, os.MkdirAll(filepath.Dir(directory+"/"+name), 0o777))
		if isLink {
			require.NoError(t, os.Symlink(strings.Replace(target, "$PWD", directory, 1), directory+"/"+name))
		} else {
			require.NoError(t, os.WriteFile(directory+"/"+name, nil, 0o666))
		}
	}
	return directory
}

func parseTestExclusions(t *testing.T, patterns ...string) glob.Exclusions {
	options := copyOptions{recursive: true, excludedPatterns: patterns}
	require.NoError(t, options.parseExclusions())
	return options.exclusions
}

func TestSyncKeepsWhatAnExcludedPathNeeds(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "in/key")
	for _, test := range []struct{ pattern, kept, deleted string }{
		{"latest/bams/*.bam", "in/store/x.bam in/latest=run in/run/bams=../store", "in/run/extra in/store/x.txt in/alias=store"},
		{"work/", "in/work/ab/input=$PWD/in/fastq/x in/fastq/x", "in/fastq/y"},
		{"alias/*", "in/alias=real in/real/x in/real/d/y", "in/extra"},
		{"genome.fa", "in/genome.fa=current.fa in/current.fa=v2/hg38.fa in/v2/hg38.fa", "in/v2/hg19.fa"},
		{"*.bam", "in/volume=../out out/d/x.bam other/x", "in/other=../other in/dangling=absent in/loop=loop"},
		{"volume/back/*.bam", "in/volume=../out out/back=../in/d in/d/x.bam", "in/d/x"},
		{"volume/*.bam", "in/volume=/absent", "in/extra in/other=/absent"},
		{"parent", "in/parent=..", "in/extra"},
	} {
		directory := writeLinkedTree(t, strings.Fields(test.kept+" "+test.deleted)...)
		_, stderr := runCommand(t, exitSuccess, "", "sync", "--delete", "--exclude", test.pattern, "s3://runs/in", directory+"/in")
		require.Equal(t, test.pattern != "parent", strings.Contains(stderr, "because an excluded path leads to or through them"), test.pattern)
		for _, entry := range strings.Fields(test.kept + " " + test.deleted) {
			_, err := os.Lstat(directory + "/" + strings.Split(entry, "=")[0])
			require.Equal(t, slices.Contains(strings.Fields(test.kept), entry), err == nil, "%s with --exclude %s", entry, test.pattern)
		}
	}
}

func TestSearchForExcludedPathsIsBounded(t *testing.T) {
	var entries []string
	for index := range 200 {
		entries = append(entries, fmt.Sprintf("d%d/up=..", index))
	}
	directory := writeLinkedTree(t, append(entries, "extra", "d7/x.bam", "a=.")...)
	extras, _, err := listExtraFiles(directory, sourceListing{}, parseTestExclusions(t, "*/up/*/up/*/up/*/up/*/up/d7/*.bam"))
	require.NoError(t, err)
	require.Equal(t, []string{"a", "extra"}, extras)

	directory = writeLinkedTree(t, "a=.", "b=.")
	_, _, err = listExtraFiles(directory, sourceListing{}, parseTestExclusions(t, "**/a/"+strings.Repeat("*/", 30)+"x"))
	require.ErrorContains(t, err, "use simpler patterns")

	directory = writeLinkedTree(t, "in/volume=../out", "in/extra", "out/d/x")
	for pattern, expectedError := range map[string]string{"*.bam": "the source lacks the link volume", "{*.bam,volume}": "", "logs/*.bam": ""} {
		_, _, err = listExtraFilesWithLimit(t, directory+"/in", pattern)
		require.Equal(t, expectedError != "", err != nil, pattern)
		require.Contains(t, fmt.Sprint(err), expectedError)
	}
}

func listExtraFilesWithLimit(t *testing.T, directory, pattern string) ([]string, string, error) {
	defer func(limit int) { maxOutsideEntryCount = limit }(maxOutsideEntryCount)
	maxOutsideEntryCount = 0
	return listExtraFiles(directory, sourceListing{}, parseTestExclusions(t, pattern))
}

// listProtectedPaths asks the kernel for every path of up to depth segments below directory, and returns the excluded ones.
func listProtectedPaths(root, directory string, exclusions glob.Exclusions, depth int) (paths []string) {
	entries, _ := os.ReadDir(root + "/" + directory)
	for _, entry := range entries {
		path := directory + entry.Name()
		if exclusions.Matches(path) || !entry.Type().IsRegular() && exclusions.Matches(path+"/") {
			paths = append(paths, path)
		}
		if depth > 1 && !entry.Type().IsRegular() {
			paths = append(paths, listProtectedPaths(root, path+"/", exclusions, depth-1)...)
		}
	}
	return paths
}

// describePath returns what a user sees at path: the entry, the links that it leads through, and its target.
func describePath(path string) (description string) {
	for range 8 {
		directory, name := filepath.Split(strings.TrimSuffix(path, "/"))
		parent, err := os.Stat(directory)
		if err != nil {
			return description + errors.Unwrap(err).Error()
		}
		info, err := os.Lstat(directory + name)
		if err != nil {
			return description + fmt.Sprint(getFileID(parent))
		}
		description += fmt.Sprint(getFileID(info))
		target, err := os.Readlink(directory + name)
		if err != nil {
			break
		}
		path = directory + target
	}
	return description
}

// The model removes each file and link in turn. It is extra if no key and no excluded path changes.
func TestExtraFilesFollowTheirModel(t *testing.T) {
	directories, names := []string{"", "a/", "b/", "a/b/", "a/a/"}, []string{"x.bam", "y", "l", "m"}
	targets := []string{".", "..", "a", "b", "../a", "../b", "a/b", "l", "m", "../l", "l/m", "l/..", "x.bam", "../y", "b/y", "absent"}
	segments := []string{"a", "b", "l", "m", "y", "*", "*.bam", "[lm]", "**"}
	for seed := range uint64(*linkModelSeedCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		entries := map[string]string{"a/b/y": "a/b/y"}
		for range 3 + random.IntN(7) {
			directory := pickRandom(random, directories)
			path := directory + pickRandom(random, names)
			if entries[path] = path; random.IntN(2) == 0 {
				entries[path] += "=" + pickRandom(random, targets)
			}
		}
		var patterns []string
		for range 1 + random.IntN(2) {
			pattern := pickRandom(random, segments[:len(segments)-1])
			for range random.IntN(3) {
				pattern = pickRandom(random, segments) + "/" + pattern
			}
			patterns = append(patterns, pattern+pickRandom(random, []string{"", "", "/"}))
		}
		checkExtraFiles(t, slices.Sorted(maps.Values(entries)), patterns, pickRandom(random, []string{"", "l/", "m/", "a/l/", "l/m/"})+"key")
	}
}

func checkExtraFiles(t *testing.T, entries, patterns []string, key string) {
	var rootedEntries []string
	for _, entry := range entries {
		rootedEntries = append(rootedEntries, "up/up/up/in/"+entry)
	}
	parent := writeLinkedTree(t, rootedEntries...)
	defer os.RemoveAll(parent)
	root, exclusions, sourcePaths := parent+"/up/up/up/in", parseTestExclusions(t, patterns...), sourceListing{}
	// A link that leaves the destination has a rule of its own.
	for _, entry := range entries {
		path := root + "/" + strings.Split(entry, "=")[0]
		if resolved, err := filepath.EvalSymlinks(path); err == nil && !strings.HasPrefix(resolved, root) {
			require.NoError(t, os.Remove(path))
		}
	}
	protectedPaths := listProtectedPaths(root, "", exclusions, 8)
	if os.WriteFile(root+"/"+key, nil, 0o666) == nil {
		sourcePaths.add(key)
		protectedPaths = append(listProtectedPaths(root, "", exclusions, 8), key)
	}
	descriptions := map[string]string{}
	for _, path := range protectedPaths {
		descriptions[path] = describePath(root + "/" + path)
	}
	isIntact := func() bool {
		return !slices.ContainsFunc(protectedPaths, func(path string) bool { return describePath(root+"/"+path) != descriptions[path] })
	}
	var expected []string
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			require.NoError(t, os.Rename(path, parent+"/removed"))
			if isIntact() {
				expected = append(expected, strings.TrimPrefix(path, root+"/"))
			}
			err = os.Rename(parent+"/removed", path)
		}
		return err
	}))
	extras, _, err := listExtraFiles(root, sourcePaths, exclusions)
	require.NoError(t, err)
	// A dangling link stays if a pattern names it, and so do the links on the way.
	if slices.ContainsFunc(entries, func(entry string) bool {
		_, err := os.Stat(root + "/" + strings.Split(entry, "=")[0])
		return errors.Is(err, fs.ErrNotExist)
	}) {
		expected = slices.DeleteFunc(expected, func(path string) bool {
			return !slices.Contains(extras, path) && !slices.Contains(entries, path)
		})
	}
	require.ElementsMatch(t, expected, extras, "%q with --exclude %q and the key %s", entries, patterns, key)
}
