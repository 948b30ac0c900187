package agent

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestProgramSearchRecordsAReadFault(t *testing.T) {
	var search programSearch
	search.visitScript(sandbox.File{Path: t.TempDir() + "/absent"}, false)
	require.NoError(t, search.readFault)
	testenv.RunWithoutDescriptors(t, func() { search.visitScript(sandbox.File{Path: "/bin/sh"}, false) })
	require.ErrorIs(t, search.readFault, syscall.EMFILE)
}
