package service_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func (f *fixture) followOutputs(id string, offset int) io.Reader {
	reader, writer := io.Pipe()
	go func() {
		writer.CloseWithError(f.jobs.FollowOutputs(f.Context(), f.user, id, "", int64(offset), writer))
	}()
	f.Cleanup(func() { reader.Close() })
	return reader
}

func TestFollowerGetsOutputsInOrderWhileTheJobRuns(t *testing.T) {
	t.Parallel()
	const inputCount, failedIndex, gatedIndex = 30, 3, 10
	for _, isCancelled := range []bool{false, true} {
		f := newGatedFixture(t)
		contents := map[string]string{}
		var earlier, gated, later strings.Builder
		for index := range inputCount {
			// Some outputs are inline, and none has a last newline.
			content, expected := fmt.Sprint(index, strings.Repeat(" x", 20*index)), &later
			if contents[fmt.Sprintf("in/%02d", index)] = content; index < gatedIndex {
				expected = &earlier
			} else if index == gatedIndex {
				expected = &gated
			}
			if index != failedIndex {
				fmt.Fprintln(expected, content)
			}
		}
		f.putObjects(contents)
		command := fmt.Sprintf("case $MOBULA_INPUT in */%02d) exit 3;; */%02d) %s;; esac; cat", failedIndex, gatedIndex, f.gateCommand)
		id := f.submitJob(f.newSpec(mapPhase(command)))
		f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == inputCount-2 })

		const offset = 5
		outputs, prefix := f.followOutputs(id, offset), make([]byte, earlier.Len()-offset)
		_, err := io.ReadFull(outputs, prefix)
		require.NoError(t, err)
		require.Equal(t, earlier.String()[offset:], string(prefix))
		if isCancelled {
			gated.Reset()
			require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
		} else {
			f.openGate()
		}
		rest, err := io.ReadAll(outputs)
		require.NoError(t, err)
		require.Equal(t, gated.String()+later.String(), string(rest))
		require.Equal(t, earlier.String()+string(rest), f.readOutputs(id))
	}
}

func TestFollowerWaitsForAnOnlyOutputAndForReducers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": "text"})
	for expected, phases := range map[string][]api.Phase{
		"text": {mapPhase("sleep 1; cat")}, "5\n": {mapPhase("sleep 1; cat"), reducePhase("wc -c", 1)},
	} {
		actual, err := io.ReadAll(f.followOutputs(f.submitJob(f.newSpec(phases...)), 0))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
