package sandbox

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func (s *testSandbox) requireGuardFailure(command, expectedStderr string) {
	failure, err := s.RunTask(s.Context(), newTask(command, nil))
	require.NoError(s, err)
	require.NotNil(s, failure, command)
	require.Equal(s, api.NonZeroExit, failure.Code, command)
	require.Contains(s, failure.Stderr, expectedStderr, command)
}

func TestInexactMawkOfAnImageFailsOnlyTheTasksThatStartAwk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for _, installation := range []string{
		"mkdir -p etc/alternatives; ln -s /usr/bin/mawk etc/alternatives/awk; ln -s /etc/alternatives/awk usr/bin/awk",
		"ln -s mawk usr/bin/awk",
		"cp usr/bin/mawk usr/bin/awk",
	} {
		for version, isExact := range map[string]bool{"20200120": false, "20240123": true} {
			script := fmt.Sprintf(`printf '#!/bin/sh\necho ran; exit\n\0%%s\0%s' %s >usr/bin/mawk; chmod +x usr/bin/mawk; ln -s mawk usr/bin/nawk; %s`, mawkCopyright, version, installation)
			s := f.newSandbox(Spec{Root: Root{Directory: f.createImage("bash sh", script)}})
			s.requireOutput("mawk; ALLOW_MAWK=1 awk", "ran\nran\n")
			for _, command := range []string{"awk", "/usr/bin/awk", "sh -c 'awk; true'", "nawk", "if awk; then :; fi", "awk || true", "set +e; awk; true", "trap '' SYS; awk || true", `sh -c "trap '' SYS; awk; true"`} {
				if isExact {
					s.requireOutput(command, "ran\n")
				} else {
					s.requireGuardFailure(command, "prints 3000000001 as 3e+09")
				}
			}
			s.Close()
		}
	}
}

func TestBrokenLinkOfAPrefixDoesNotSelectTheProgramOfTheHost(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for _, prefix := range []string{"/home/ada/env", "/tmp/a/env"} {
		script := fmt.Sprintf("mkdir -p .%s/bin; cd .%[1]s/bin; ln -s /home/ada/build/sort sort; ln -s sort tac; ln -s loop loop; ln -s /usr/bin/nproc cores; cd -", prefix)
		root := Root{Directory: f.createImage("", script), IsOnHost: true, Prefixes: []string{prefix}, Environment: []string{"PATH=$PATH:/opt/scripts"}}
		s := f.newSandbox(Spec{Root: root})
		s.requireOutput("cores | wc -l; echo ${PATH##*/sbin}", "1\n:/opt/scripts\n")
		for _, command := range []string{"echo a | sort", "sh -c 'echo a | tac; true'", "echo a | sort || true"} {
			s.requireGuardFailure(command, "is a link to a file that tasks do not see")
		}
		s.Close()
	}
}
