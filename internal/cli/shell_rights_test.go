package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestRevocationEndsAShellThatIsOnlyWritten(t *testing.T) {
	_, alice, bob := startSharedCluster(t, nodetest.Options{Jobs: true})
	useKey(t, alice)
	runLine(t, "mb s3://runs")
	putObject(t, "s3://runs/in/a", "secret")
	runLine(t, "admin grant add s3://runs/in/ --user bob")

	useKey(t, bob)
	connection, err := client.NewFromEnvironment()
	require.NoError(t, err)
	defer connection.Close()
	shell, err := connection.OpenShell(t.Context(), &api.ShellSpec{Input: "s3://runs/in/a", Command: "cat >/dev/null; sleep 600"})
	require.NoError(t, err)

	useKey(t, alice)
	runLine(t, "admin grant rm s3://runs/in/ --user bob")
	require.ErrorContains(t, shell.CopyInput(t.Context(), strings.NewReader("line\n")), "may not read")
}
