package sandbox

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

// toolFixture has one tool directory.
type toolFixture struct {
	*fixture
	toolDirectory string
}

func newToolFixture(t *testing.T, files map[string]string) toolFixture {
	directory, err := os.MkdirTemp("/tmp", "mobula-tools-") // The tasks' user cannot enter a t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, os.Chmod(directory, 0o755))
	f := toolFixture{newFixture(t, Config{ToolDirectories: []string{directory}}), directory}
	for name, content := range files {
		f.installFile(name, content)
	}
	return f
}

// installFile replaces the file by a new inode.
func (f toolFixture) installFile(name, content string) {
	path := filepath.Join(f.toolDirectory, name)
	require.NoError(f, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f, createFile(path+".new", strings.NewReader(content), 0o644))
	require.NoError(f, os.Rename(path+".new", path))
}

// takeToolFiles returns the reported digests of each file in the tool directory.
func takeToolFiles(s *Sandbox) map[string][]uint64 {
	digests := map[string][]uint64{}
	for _, program := range s.TakeHostPrograms() {
		if name, isToolFile := strings.CutPrefix(program.Name, openedFilePrefix+"./"); isToolFile {
			digests[name] = append(digests[name], program.Digest)
		}
	}
	return digests
}

func TestEachOpenedFileOfTheHostIsReported(t *testing.T) {
	t.Parallel()
	f := newToolFixture(t, map[string]string{
		"lib/script": "echo 1\n", "lib/module.py": "print(1)\n", "lib/Module.pm": "print qq(1\\n); 1;\n", "lib/unused": "echo 1\n",
		"lib/site-packages/a.pth": "1\n", "lib/a.dist-info/RECORD": "1\n", "lib/classes.jsa": "\x001\n",
	})
	f.newSandbox(Spec{}).requirePrograms("python3", "perl")
	library := f.toolDirectory + "/lib"
	// Python opens the cache instead of the source.
	compile := fmt.Sprintf(`python3 -c 'import py_compile as p; p.compile("%s/module.py", "cache")'; cat cache`, library)
	cache, failure := f.newSandbox(Spec{}).runTask(newTask(compile, nil))
	require.Nil(t, failure)
	tag, _ := f.newSandbox(Spec{}).runTask(newTask(`python3 -c 'import sys; print(sys.implementation.cache_tag, end="")'`, nil))
	f.installFile("lib/__pycache__/module."+tag+".pyc", cache)
	for command, expected := range map[string]string{
		". LIB/script":                              "lib/script",
		"sh LIB/script":                             "lib/script",
		"cd LIB; sh ../lib/script":                  "lib/script",
		"ln -s LIB link; bash link/script":          "lib/script",
		"PYTHONPATH=LIB python3 -c 'import module'": "lib/module.py",
		"perl -ILIB -MModule -e 1":                  "lib/Module.pm",
		`python3 -c 'import os; os.open("script", 0, dir_fd=os.open("LIB", os.O_PATH)); print(1)'`:      "lib/script",
		"cat LIB/site-packages/a.pth LIB/a.dist-info/RECORD LIB/classes.jsa >/dev/null; sh <LIB/script": "lib/script",
	} {
		// A damaged input adds the filter for its reads, and a large one rules out a shell server.
		for _, input := range [][]byte{nil, compressBytes(nil)[:12], make([]byte, 2<<20)} {
			s := f.newSandbox(Spec{})
			s.requireTaskOutput(newTask(strings.ReplaceAll(command, "LIB", library), input), "1\n")
			digests := takeToolFiles(s.Sandbox)
			require.Len(t, digests, 1, command)
			require.Len(t, digests[expected], 1, command)
			s.Close()
		}
	}

	s := f.newSandbox(Spec{})
	s.requireOutput("sed -n p /etc/os-release /usr/lib/os-release /usr/share/zoneinfo/*.tab &>/dev/null || true", "")
	var names string
	for name := range takeDigests(s.Sandbox) {
		names += name + "\n"
	}
	require.Regexp(t, `(?m)^file /.*/libc\.`, names)
	require.NotRegexp(t, "/etc/|os-release|zoneinfo", names)
}

func TestChangeOfAnOpenedFileIsReportedOnEveryPath(t *testing.T) {
	t.Parallel()
	for command, prefix := range map[string]string{
		"sh FILE": "echo ", "trap : EXIT; . FILE": "echo ", "sed s/x// FILE": "", "trap : EXIT; sed s/x// FILE": "", "tr -d '\\0' <FILE": "\x00",
		"read x <FILE; echo $x": "",
	} {
		f := newToolFixture(t, map[string]string{"file": prefix + "1\n"})
		s, command := f.newSandbox(Spec{}), strings.ReplaceAll(command, "FILE", f.toolDirectory+"/file")
		for range 5 { // The later tasks use residents.
			s.requireOutput(command, "1\n")
		}
		first := takeToolFiles(s.Sandbox)["file"]
		f.installFile("unrelated", "1\n")
		s.requireOutput(command, "1\n")
		require.Empty(t, takeToolFiles(s.Sandbox), command)
		f.installFile("file", prefix+"2\n")
		s.requireOutput(command, "2\n")
		digests := append(first, takeToolFiles(s.Sandbox)["file"]...)
		require.Len(t, digests, 2, command)
		require.NotEqual(t, digests[0], digests[1], command)
	}
}

func TestChangeInTheMiddleOfLargeTextIsReported(t *testing.T) {
	t.Parallel()
	end := strings.Repeat("a\n", digestedEndBytes)
	f := newToolFixture(t, map[string]string{"file": end + "1\n" + end})
	path := f.toolDirectory + "/file"
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	s, command := f.newSandbox(Spec{}), "trap : EXIT; grep -v a "+path
	s.requireOutput(command, "1\n")
	first := takeToolFiles(s.Sandbox)["file"]
	require.Len(t, first, 1)

	// A package manager's hard link changes only the ctime.
	require.NoError(t, os.Link(path, path+".link"))
	s.requireOutput(command, "1\n")
	require.Subset(t, first, takeToolFiles(s.Sandbox)["file"])

	f.installFile("file", end+"2\n"+end)
	s.requireOutput(command, "2\n")
	second := takeToolFiles(s.Sandbox)["file"]
	require.Len(t, second, 1)
	require.NotEqual(t, first, second)
}

func TestDigestCoversBothEndsOfText(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/text"
	for _, size := range []int{1, digestedEndBytes + 1, 2 * digestedEndBytes, 5 * digestedEndBytes} {
		computeDigest := func(changedIndex int) uint64 {
			content := []byte(strings.Repeat("a", size))
			if changedIndex >= 0 {
				content[changedIndex] = 'b'
			}
			require.NoError(t, os.WriteFile(path, content, 0o600))
			digest, _, err := inspectOpenedFile(path)
			require.NoError(t, err)
			return digest
		}
		for _, index := range []int{0, min(size, digestedEndBytes) - 1, size / 2, max(0, size-digestedEndBytes), size - 1} {
			isCovered := index < digestedEndBytes || index >= size-digestedEndBytes
			require.Equal(t, isCovered, computeDigest(index) != computeDigest(-1), "byte %d of %d", index, size)
		}
	}
	require.False(t, generatedFilePattern().MatchString("/opt/models/weights.pth"))
}

func TestKnownBugBinaryDataOfTheHostIsNotCompared(t *testing.T) {
	t.Parallel()
	f := newToolFixture(t, map[string]string{"index": "\x001\n"})
	s := f.newSandbox(Spec{})
	s.requireOutput("tr -d '\\0' <"+f.toolDirectory+"/index", "1\n")
	testenv.ExpectBugIf(t, "N927", len(takeToolFiles(s.Sandbox)) == 0, "the scheduler gets no digest of a file that a task has read")
}

func TestWorkerWithoutStopsReportsAFileThatEachTaskReads(t *testing.T) {
	t.Parallel()
	f := newToolFixture(t, map[string]string{"file": "1"})
	w := f.newWorker(Spec{})
	code := fmt.Sprintf(`[open(task["input_file"]).close() for _ in range(20)]; output = open(%q).read()`, f.toolDirectory+"/file")
	for deadline := time.Now().Add(5 * time.Minute); w.startCount < 2; {
		require.Less(t, time.Now(), deadline)
		w.requireSuccess((*testWorker).runAlone, code)
	}
	require.Len(t, takeToolFiles(w.Sandbox)["file"], 1)
	f.installFile("file", "2")
	require.Equal(t, "2", w.requireSuccess((*testWorker).runBatched, code))
	require.Len(t, takeToolFiles(w.Sandbox)["file"], 1)
}

func TestOnlyAReportedStartSparesOtherWorkersTheirStops(t *testing.T) {
	t.Parallel()
	f := newToolFixture(t, map[string]string{"module.py": "version = '1'\n"})
	files := f.manager.NewJobFiles()
	defer files.Release()
	command := fmt.Sprintf("PYTHONPATH=%s START='import module' %s", f.toolDirectory, workerCommand)
	countReports := func() int {
		w := f.newWorker(Spec{JobFiles: files})
		w.command = command
		w.requireSuccess((*testWorker).runAlone, "pass")
		return len(takeToolFiles(w.Sandbox))
	}
	// This worker has no result yet, and may never have one.
	running := f.newWorker(Spec{JobFiles: files})
	ctx, cancel := context.WithCancel(t.Context())
	hasStarted, hasEnded := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(hasEnded)
		_, _ = running.RunTask(ctx, Task{
			Command: command, Input: &textInput, InputURL: "s3://b/time.sleep(1000)", OnWorkerStart: func(time.Duration) { close(hasStarted) },
		})
	}()
	<-hasStarted
	_, isKnown := files.observedStarts.times.Load(command)
	reportCount := countReports()
	cancel()
	<-hasEnded
	require.False(t, isKnown)
	require.Equal(t, 1, reportCount)
	_, isKnown = files.observedStarts.times.Load(command)
	require.True(t, isKnown)
	files.observedStarts.times.Store(command, time.Now().Add(time.Hour))
	require.Zero(t, countReports())
	files.observedStarts.times.Store(command, time.Now().Add(-observedStartLifetime))
	require.Equal(t, 1, countReports())
}

func TestWorkerWithoutStopsReportsAChangedModule(t *testing.T) {
	t.Parallel()
	f := newToolFixture(t, map[string]string{"module.py": "version = '1'\n"})
	w := f.newWorker(Spec{})
	w.command = fmt.Sprintf("PYTHONPATH=%s START='import module' %s", f.toolDirectory, workerCommand)
	const code = "output = module.version"
	require.Equal(t, "1", w.requireSuccess((*testWorker).runAlone, code))
	first := takeToolFiles(w.Sandbox)["module.py"]
	require.Len(t, first, 1)

	f.installFile("module.py", "version = '2'\n")
	// The worker is replaced after a short task, once its stops have cost a start.
	for deadline := time.Now().Add(5 * time.Minute); w.startCount == 1; {
		require.Empty(t, takeToolFiles(w.Sandbox), "the first worker keeps its version")
		require.Less(t, time.Now(), deadline)
		w.requireSuccess((*testWorker).runAlone, `[open(task["input_file"]).close() for _ in range(20)]`)
	}
	require.Equal(t, "2", w.requireSuccess((*testWorker).runAlone, code))
	second := takeToolFiles(w.Sandbox)["module.py"]
	require.Len(t, second, 1)
	require.NotEqual(t, first, second)
}
