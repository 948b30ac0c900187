package images_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachPhaseRunsInItsOwnImage(t *testing.T) {
	t.Parallel()
	administrator, _ := startCluster(t)
	s := administrator.addUser(t, "ada")
	first := s.addImage("first", "1")
	s.addImage("second", "2")
	submit := func(arguments ...string) string {
		return s.run(append([]string{"job", "submit", "--image", "second", "--init", "cat /version > init",
			"--map", "cat init /version", "--phase-image", "first", "--map", "cat - /version",
			"--reduce", "cat; test -e /version || echo host", "--phase-image", "host", "s3://ada/input"}, arguments...)...)
	}
	id := submit()
	require.Equal(t, "2\n1\n2\nhost", s.run("job", "cat", id))
	phases := s.getStatus(id).Phases
	require.Equal(t, []string{first, "", "host"}, []string{phases[0].Image, phases[1].Image, phases[2].Image})

	for expectedReusedCount, version := range []string{"3", "1"} {
		s.addImage("first", version)
		repeated := submit("--reuse", id)
		require.Equal(t, "2\n"+version+"\n2\nhost", s.run("job", "cat", repeated))
		require.EqualValues(t, expectedReusedCount, s.getStatus(repeated).ReusedCount)
	}

	administrator.run("admin", "settings", "set", "default-image=")
	id = s.run("job", "submit", "--map", "cat /version", "--phase-image", "first",
		"--reduce", "cat - /version", "--phase-image", "second", "s3://ada/input")
	require.Equal(t, "1\n2", s.run("job", "cat", id))
	require.True(t, strings.Contains(s.run("stat", s.getStatus(id).Output+"reduce-00000"), "second@sha256:"))

	s.requireFailure("has to follow", "run", "--phase-image", "first", "--map", "cat", "s3://ada/input")
	s.requireFailure("already has it", "run", "--map", "cat", "--phase-cpu", "1", "--phase-cpu", "2", "s3://ada/input")
}
