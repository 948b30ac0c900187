package source

import (
	"archive/tar"
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/imagefile/imagetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestArchiveThatIsCutAtAnyBlockIsRejected(t *testing.T) {
	for _, format := range []tar.Format{tar.FormatPAX, tar.FormatGNU} {
		var archive bytes.Buffer
		writer := tar.NewWriter(&archive)
		// The terminator of a GNU name of 512 bytes has a block of zeros to itself, and so has the content.
		for _, name := range []string{"a", strings.Repeat("directory/", 51) + "bb", strings.Repeat("c", 200)} {
			require.NoError(t, writer.WriteHeader(&tar.Header{Name: name, Size: 1000, Format: format}))
			_, err := writer.Write(make([]byte, 1000))
			require.NoError(t, err)
		}
		require.NoError(t, writer.Flush())
		contentSize := archive.Len()
		require.NoError(t, writer.Close())
		requireImport(t, writeTemporaryFile(t, archive.Bytes()))
		for size := 256; size <= contentSize; size += 256 {
			_, err := importLocation(t, writeTemporaryFile(t, archive.Bytes()[:size]))
			require.Error(t, err, "%v, %d bytes", format, size)
		}
	}
}

func importPrefixOnHost(t *testing.T, prefix string, skipsActivation bool) (image builtImage, warnings []string, err error) {
	image, err = buildImage(t, func(builder *Builder) error {
		builder.UseHost()
		builder.SkipsActivation = skipsActivation
		err := builder.AddPrefix(t.Context(), []string{prefix})
		warnings = builder.ListWarnings()
		return err
	})
	return image, warnings, err
}

func TestLinkOfAPrefixOnTheHostMustWorkInATask(t *testing.T) {
	parent := t.TempDir()
	prefix := parent + "/env"
	imagetest.WriteFile(t, parent+"/outside", "")
	require.NoError(t, os.Symlink("/bin/sh", parent+"/shim"))
	for _, directory := range []string{"bin", "lib/python", "share"} {
		require.NoError(t, os.MkdirAll(prefix+"/"+directory, 0o755))
	}
	for name, target := range map[string]string{"bin/sh": "/bin/sh", "bin/alias": "sh", "bin/broken": "absent", "lib64": "lib", "share/data": "../../outside"} {
		require.NoError(t, os.Symlink(target, prefix+"/"+name))
	}
	_, warnings, err := importPrefixOnHost(t, prefix, false)
	require.NoError(t, err)
	require.Equal(t, []string{"1 links, such as " + prefix + "/share/data, lead to files that the image lacks"}, warnings)
	for name, target := range map[string]string{"bin/tool": parent + "/outside", "bin/shell": "../../shim", "lib/python/numpy": "../../share/data"} {
		require.NoError(t, os.Symlink(target, prefix+"/"+name))
		_, _, err := importPrefixOnHost(t, prefix, false)
		require.ErrorContains(t, err, prefix+"/"+name+" leads to")
		require.NoError(t, os.Remove(prefix+"/"+name))
	}
}

func TestImageHasTheVariablesOfCondaActivation(t *testing.T) {
	prefix := t.TempDir()
	imagetest.WriteFile(t, prefix+"/conda-meta/state", `{"env_vars": {"THREADS": "4", "REMOVED": "***unset***"}}`)
	imagetest.WriteFile(t, prefix+"/etc/conda/env_vars.d/tool.json", `{"THREADS": "1", "MODE": "fast"}`)
	imagetest.WriteFile(t, prefix+"/etc/conda/activate.d/a.sh", "echo activating; export DATA=$CONDA_PREFIX/$MODE CACHE=$HOME/cache; false")
	imagetest.WriteFile(t, prefix+"/etc/conda/activate.d/b.sh", "export PATH=$PATH:$DATA/scripts; LOCAL=1")
	image, _, err := importPrefixOnHost(t, prefix, false)
	require.NoError(t, err)
	require.Equal(t, []string{
		"CACHE=/work/cache", "CONDA_PREFIX=" + prefix, "DATA=" + prefix + "/fast", "MODE=fast", "PATH=$PATH:" + prefix + "/fast/scripts", "THREADS=4",
	}, image.config.Environment)
	require.Equal(t, prefix+"/bin:/bin:"+prefix+"/fast/scripts", image.config.GetSearchPath("/bin"))
	require.True(t, image.config.ExtendsPath)

	imagetest.WriteFile(t, prefix+"/bin/tool", "")
	imagetest.WriteFile(t, prefix+"/first/tool", "")
	imagetest.WriteFile(t, prefix+"/etc/conda/activate.d/c.sh", "PATH=$CONDA_PREFIX/first:$PATH")
	_, _, err = importPrefixOnHost(t, prefix, false)
	require.ErrorContains(t, err, "a task would run the latter")
	imagetest.WriteFile(t, prefix+"/etc/conda/activate.d/c.sh", "exit 0")
	_, _, err = importPrefixOnHost(t, prefix, false)
	require.ErrorContains(t, err, "has ended the shell")
	image, _, err = importPrefixOnHost(t, prefix, true)
	require.NoError(t, err)
	require.Equal(t, []string{"CONDA_PREFIX=" + prefix}, image.config.Environment)
}

func TestImageHasTheEnvironmentOfApptainer(t *testing.T) {
	importScript := func(script string) (builtImage, error) {
		return importLocation(t, writeTemporaryFile(t, imagetest.BuildArchive(t,
			".singularity.d/env/10-docker2singularity.sh=#!/bin/sh\nexport LANG=\"${LANG:-\"C.UTF-8\"}\"\n",
			".singularity.d/env/90-environment.sh="+script,
			".singularity.d/env/99-base.sh=if true; then PS1=x; fi",
		)))
	}
	image, err := importScript("ROOT=/opt/tool EMPTY=\nPATH=$ROOT/bin:$PATH\nDATA=$ROOT/data\nexport DATA EMPTY LIBS=\"$HOME/\\$R\"")
	require.NoError(t, err)
	require.Equal(t, []string{"DATA=/opt/tool/data", "EMPTY=", "LANG=C.UTF-8", "LIBS=/work/$R", "PATH=/opt/tool/bin:$PATH"}, image.config.Environment)
	for _, script := range []string{". /opt/conda/etc/profile.d/conda.sh", "export A=$(hostname)", "if true; then export A=1; fi", "export -n LANG", `export A=a\ b`, "export A=/a:~/b", "export A=$PATH"} {
		_, err := importScript("\n" + script)
		require.ErrorContains(t, err, "line 2 of /.singularity.d/env/90-environment.sh", script)
	}
}

func TestEnvironmentOfTheBaseRunsNothingDuringTheActivation(t *testing.T) {
	prefix := t.TempDir()
	imagetest.WriteFile(t, prefix+"/conda-meta/history", "")
	imagetest.WriteFile(t, prefix+"/etc/conda/activate.d/a.sh", "bash -c true; export LIBS=$CONDA_PREFIX/lib:$LIBS")
	startup := "BASH_ENV=$(touch " + prefix + "/ran)"
	image, err := buildImage(t, func(builder *Builder) error {
		builder.setEnvironment([]string{startup, "LIBS=/opt/lib"})
		return builder.AddPrefix(t.Context(), []string{prefix})
	})
	require.NoError(t, err)
	require.NoFileExists(t, prefix+"/ran")
	require.Equal(t, []string{startup, "CONDA_PREFIX=" + prefix, "LIBS=" + prefix + "/lib:/opt/lib"}, image.config.Environment)
}

// activateOnBase returns the variables after script has run on a base with these assignments.
func activateOnBase(t *testing.T, script string, base ...string) ([]string, error) {
	prefix := t.TempDir()
	imagetest.WriteFile(t, prefix+"/conda-meta/history", "")
	imagetest.WriteFile(t, prefix+"/etc/conda/activate.d/a.sh", script)
	image, err := buildImage(t, func(builder *Builder) error {
		builder.setEnvironment(base)
		return builder.AddPrefix(t.Context(), []string{prefix})
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(image.config.Environment, func(assignment string) bool { return assignment == "CONDA_PREFIX="+prefix }), nil
}

func TestActivationSeesPlainValuesOfTheBase(t *testing.T) {
	environment, err := activateOnBase(t, `export BUILD=${GENOME%.fa} PERL5LIB=/a${PERL5LIB:+:$PERL5LIB}; STEP=2`, "GENOME=/ref/hg38.fa", "STEP=1", "PERL5LIB=")
	require.NoError(t, err)
	require.Equal(t, []string{"BUILD=/ref/hg38", "GENOME=/ref/hg38.fa", "PERL5LIB=/a", "STEP=2"}, environment)
}

func TestActivationKeepsTheBasesValuesOfBashsOwnVariables(t *testing.T) {
	names, err := exec.Command("env", "-i", "bash", "-c", "compgen -v").Output()
	require.NoError(t, err)
	var base []string
	for name := range strings.FieldsSeq(string(names)) {
		base = append(base, name+"=4321")
	}
	environment, err := activateOnBase(t, "getopts a option -a; export TOOL=1", base...)
	require.NoError(t, err)
	require.ElementsMatch(t, append(base, "TOOL=1"), environment)
}

func TestActivationThatEditsAMarkerIsRefused(t *testing.T) {
	base := []string{"GENOME=/my ref/hg38.fa", "PYTHONPATH=/opt/a:/opt/b"}
	for _, script := range []string{
		`export A=${GENOME%.fa}`, `export A=$(dirname "$GENOME")`, `export A=${GENOME##*/}`, `export A=${PYTHONPATH%%:*}`,
		`export A=${GENOME// /}`, `set -- $GENOME; export A=$1`, `[[ $GENOME != *' '* ]] || export A=1`,
		`[[ $GENOME != *hg38* ]] || export A=1`, `[[ $GENOME == *hg38* ]] || export A=1`,
	} {
		_, err := activateOnBase(t, script, base...)
		require.ErrorContains(t, err, "derives A from", script)
	}
	for _, script := range []string{`GENOME=${GENOME// /}`, `[[ $GENOME != *hg38* ]] || unset GENOME`} {
		_, err := activateOnBase(t, script, base...)
		require.ErrorContains(t, err, "derives GENOME from", script)
	}
	environment, err := activateOnBase(t, `export A="$GENOME.fai" PYTHONPATH=/c:$PYTHONPATH TIME=$EPOCHREALTIME`, base...)
	require.NoError(t, err)
	require.Subset(t, environment, []string{"A=/my ref/hg38.fa.fai", "PYTHONPATH=/c:/opt/a:/opt/b"})
}

func TestActivationUnsetsVariables(t *testing.T) {
	kept := []string{"BASH_FUNC_f%%=() { :; }", "EMPTY=", `FLAGS=-DA="$(b)" *; 'c'`, "KEPT=1", "PATH=/bin", "a.b=1"}
	environment, err := activateOnBase(t, `unset GENOME PYTHONPATH OPTIONS BASH_ENV ABSENT; export COPY=$FLAGS`,
		append([]string{"GENOME=hg38", "PYTHONPATH=/opt/a", "OPTIONS=-a -b", "BASH_ENV=/etc/profile"}, kept...)...)
	require.NoError(t, err)
	require.ElementsMatch(t, append(kept, `COPY=-DA="$(b)" *; 'c'`), environment)
}

func TestKnownBugProgramOfTheActivationLacksTheBasesVariables(t *testing.T) {
	environment, err := activateOnBase(t, `export COPY=$(printenv GENOME)`, "GENOME=hg38")
	require.NoError(t, err)
	testenv.ExpectBugIf(t, "N948", slices.Contains(environment, "COPY="), "the variables are %q", environment)
}
