package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
)

const titledSheet = "Cohort2027\ngene\nA\nB\n"

func TestTitleIsFoundThroughTheScriptsAmongTheAssets(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{
		"tools/count.sh": `echo "$gene"`, "tools/run.sh": `bash "$(dirname "$0")/count.sh"`, "tools/empty.sh": "", "tools/row.sh": `A=1; echo "$A $gene"`,
		"tools/header.sh": "cat <<END\n##gene=$gene\nEND", "tools/usage.sh": "# needs $gene\ntrue",
		"tools/comment.sh": "# formerly $Cohort2027\necho $gene # or $Cohort2027",
	})
	newSpec := func(sheet, script string) api.JobSpec {
		spec := f.newTableSpec(sheet, mapPhase("./tools/"+script))
		spec.Assets = []api.Asset{{URL: f.getURL("tools/")}}
		return spec
	}
	for _, script := range []string{"count.sh", "run.sh", "header.sh", "comment.sh"} {
		_, err := f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: newSpec(titledSheet, script)})
		require.ErrorContains(t, err, "gene, may be the header below the title Cohort2027")
	}
	for _, script := range []string{"run.sh", "empty.sh", "row.sh", "usage.sh"} {
		f.runToEnd(newSpec("gene\nA\nB\n", script), api.JobSucceeded)
	}
}

func TestTitleIsFoundThroughModulesAndInit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	const readVariable = `os.environ.get("gene")`
	f.putObjects(map[string]string{"tools/main.py": "import helper", "tools/helper.py": readVariable, "tools/counting/__init__.py": readVariable})
	submitJob := func(init, command string) error {
		spec := f.newTableSpec(titledSheet, mapPhase(command))
		spec.Init, spec.Assets = init, []api.Asset{{URL: f.getURL("tools/")}}
		_, err := f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: spec})
		return err
	}
	for command, init := range map[string]string{"python3 tools/main.py": "", "python3 -m tools.helper": "", "python3 -m tools.counting": "", "./tool": "cp tools/helper.py tool"} {
		require.ErrorContains(t, submitJob(init, command), "may be the header below the title", command)
	}
	require.NoError(t, submitJob(`gene=1; echo "$gene"`, "echo helpers"))
}

func TestKnownBugTitleAboveAColumnThatOnlyAScriptReads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	_, err := f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: f.newTableSpec(titledSheet, mapPhase("count-gene"))})
	testenv.ExpectBugIf(t, "N980", err == nil, "the title is the variable's name, and the header is a row")
}

func TestKnownBugCommentCountsAsAUseOfASheetsVariable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"tools/valid.sh": "# $A is obsolete\ntrue", "tools/titled.sh": ": <<'END'\nformerly $Cohort2027\nEND\necho $gene"})
	isAccepted := func(sheet, script string) bool {
		spec := f.newTableSpec(sheet, mapPhase("./tools/"+script))
		spec.Assets = []api.Asset{{URL: f.getURL("tools/")}}
		_, err := f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: spec})
		return err == nil
	}
	testenv.ExpectBugIf(t, "N1031", !isAccepted("gene\nA\nB\n", "valid.sh") || isAccepted(titledSheet, "titled.sh"), "a comment has decided whether a sheet has a title")
}
