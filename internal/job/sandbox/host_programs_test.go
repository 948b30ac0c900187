package sandbox

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func takeDigests(s *Sandbox) map[string]uint64 {
	digests := map[string]uint64{}
	for _, program := range s.TakeHostPrograms() {
		digests[program.Name] = program.Digest
	}
	return digests
}

func TestEachUsedProgramOfTheHostIsReported(t *testing.T) {
	t.Parallel()
	tools, err := os.MkdirTemp("/tmp", "mobula-tools-") // The tasks' user cannot enter a t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(tools) })
	require.NoError(t, os.Chmod(tools, 0o755))
	require.NoError(t, createDirectories(tools, "bin"))
	install := func(name, content string) {
		require.NoError(t, createFile(tools+"/new", strings.NewReader(content), 0o755))
		require.NoError(t, os.Rename(tools+"/new", tools+"/"+name))
	}
	install("bin/aligner", "#!/bin/sh\necho 1\n")
	install("helper", "#!/bin/sh\ntrue\n")
	install("bin/unused", "#!/bin/sh\n")
	f := newFixture(t, Config{ToolDirectories: []string{tools}})
	assets := []File{{Name: "script", Data: []byte("#!/usr/bin/perl\nsystem 'aligner';\n")}}
	memfdCommand := fmt.Sprintf(`perl -e '$n = "own"; $d = syscall(%d, $n, 0); system "cat /bin/true >/proc/$$/fd/$d"; exec "/proc/self/fd/$d"; die'`, unix.SYS_MEMFD_CREATE)
	for command, expected := range map[string][]string{
		"aligner":                             {"aligner", "sh"},
		"./script":                            {"aligner", "perl"},
		"cd " + tools + "/bin; ../helper":     {tools + "/helper", "bash"},
		"ln -s /bin/sleep link; ./link 0":     {"sleep"},
		"ln -s " + tools + "/helper h; ./h":   {tools + "/helper", "sh"},
		memfdCommand:                          {"perl"},
		"zcat | grep -c a":                    {"zcat", "gzip", "grep"},
		"xargs -n1 /bin/echo <<<a >/dev/null": {"xargs", "echo"},
	} {
		s := f.newSandbox(Spec{Assets: assets})
		_, failure := s.runTask(newTask(command, compressBytes([]byte("a\n"))))
		require.Nil(t, failure, command)
		digests := takeDigests(s.Sandbox)
		for _, name := range expected {
			require.Contains(t, digests, name, command)
		}
		require.NotContains(t, digests, "unused")
		require.NotContains(t, digests, "/work/script")
		require.NotContains(t, digests, "/memfd:own")
	}

	s := f.newSandbox(Spec{})
	s.requireOutput("aligner", "1\n")
	first := takeDigests(s.Sandbox)["aligner"]
	s.requireOutput("aligner", "1\n")
	require.Empty(t, takeDigests(s.Sandbox))
	install("bin/aligner", "#!/bin/sh\necho 2\n")
	s.requireOutput("aligner", "2\n")
	require.NotContains(t, []uint64{0, first}, takeDigests(s.Sandbox)["aligner"])
	install("bin/aligner", "#!/bin/sh\necho 1\n")
	s.requireOutput("aligner", "1\n")
	require.Equal(t, first, takeDigests(s.Sandbox)["aligner"])

	image := f.createImage("bash cat", `mkdir -p opt/env/bin; cp usr/bin/cat opt/env/bin`)
	for _, root := range []Root{{Directory: image}, {Directory: image, IsOnHost: true, Prefixes: []string{"/opt/env"}}} {
		s := f.newSandbox(Spec{Root: root})
		s.requireOutput("cat -n", "")
		for name := range takeDigests(s.Sandbox) {
			require.True(t, root.IsOnHost && IsOpenedFile(name) && !strings.Contains(name, "/opt/env"), "an image pins %s", name)
		}
	}
}
