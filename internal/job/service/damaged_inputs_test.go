package service_test

import (
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// generateGzip returns a file whose content is the line "first" and then randomSize incompressible bytes.
func generateGzip(randomSize int) string {
	content := make([]byte, randomSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var file bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&file, gzip.NoCompression)
	_, _ = writer.Write(append([]byte("first\n"), content...))
	_ = writer.Close()
	return file.String()
}

// requireDamage runs a job in which one task must fail for the damage of name, and returns its ID.
func (f *fixture) requireDamage(spec api.JobSpec, name string) string {
	f.Helper()
	id := f.submitJob(spec)
	_, results := f.waitForEnd(id, api.JobFailed)
	var messages []string
	for _, result := range results {
		if result.Error != nil && result.Error.Code != api.UpstreamFailed {
			messages = append(messages, result.Error.Message)
		}
	}
	require.Len(f, messages, 1)
	require.Regexp(f, "has read .*"+name+".* truncated or corrupt", messages[0])
	return id
}

func TestDamagedInputFailsItsTaskUnlessTheJobAllowsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	const inputCount = 200 // Enough for batches.
	intact, contents := generateGzip(1000), map[string]string{}
	for index := range inputCount {
		contents[fmt.Sprintf("in/%03d", index)] = intact
	}
	contents["in/150"] = intact[:500]
	f.putObjects(contents)
	spec := f.newSpec(mapPhase("md5sum"))
	strictID := f.requireDamage(spec, "/input/150")

	allowingID, err := f.jobs.RetryJob(t.Context(), f.user, strictID, &api.RetryRequest{AllowDamagedInputs: true})
	require.NoError(t, err)
	status, _ := f.waitForEnd(allowingID, api.JobSucceeded)
	require.EqualValues(t, inputCount-1, status.ReusedCount)

	spec.Reuse = allowingID
	f.requireDamage(spec, "/input/150")
	spec.AllowDamagedInputs = true
	status, _ = f.waitForEnd(f.submitJob(spec), api.JobSucceeded)
	require.EqualValues(t, inputCount, status.ReusedCount)
}

func TestDamageFailsAReducer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	small, large := generateGzip(1000), generateGzip(2<<20)
	f.putObjects(map[string]string{"in/a": small, "in/b": "text\n", "in/c": large, "in/d": small})
	f.runJob(f.newSpec(reducePhase("cksum", 1)))
	f.runJob(f.newSpec(mapPhase("cat"), reducePhase("cksum", 1)))
	f.requireDamage(f.newSpec(mapPhase("head -c 1500"), reducePhase("cksum", 1)), "output")

	f.putObjects(map[string]string{"in/c": large[:len(large)-1]})
	f.requireDamage(f.newSpec(reducePhase("cksum", 1)), "in/c")
	f.requireDamage(f.newSpec(reducePhase("awk 'BEGIN {exit 2}' || true; cksum", 1)), "in/c")
	require.Equal(t, "damaged\n", f.runJob(f.newSpec(reducePhase("awk 'END {exit 2}' || echo damaged", 1))))
	f.requireDamage(f.newSpec(reduceFilesPhase("cksum /input/*")), "/input/c")
	require.Equal(t, "text\n", f.runJob(f.newSpec(reduceFilesPhase("cat /input/b"))))
	require.Equal(t, "2000\n", f.runJob(f.newSpec(reducePhase("head -c 2000 | wc -c", 1))))

	f.putObjects(map[string]string{"pieces/0": large[:1<<20], "pieces/1": large[1<<20:]})
	spec := f.newSpec(reducePhase("zcat | wc -c", 1))
	spec.Inputs = []string{f.getURL("pieces/")}
	require.Equal(t, fmt.Sprintln(len("first\n")+2<<20), f.runJob(spec))

	f.putObjects(map[string]string{"pieces/1": large[1<<20+100:]})
	spec.Phases = []api.Phase{reducePhase("cksum", 1)}
	f.requireDamage(spec, "pieces/0")
}

func TestTaskThatLeavesADamagedNamedFileFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": generateGzip(2 << 20)})
	f.runJob(f.newSpec(mapPhase("cd $MOBULA_OUTPUT_DIR; cat >a.gz; split -b 1M a.gz a.gz.; echo text >b.gz; touch empty")))
	for _, writer := range []string{"head -c -1", "head -c 1000", "true", "{ cat; echo text; }"} {
		spec := f.newSpec(mapPhase(writer + " >$MOBULA_OUTPUT_DIR/a.gz"))
		_, results := f.waitForEnd(f.submitJob(spec), api.JobFailed)
		require.Equal(t, api.InvalidOutput, results[0].Error.Code, writer)
		require.Contains(t, results[0].Error.Message, `"a.gz" is truncated or corrupt`, writer)
		spec.AllowDamagedInputs = true
		f.runJob(spec)
	}
}

// The first job of each input usually gets a pipe, because the store has not consolidated the uneven parts yet.
func TestDamageOfALargeInputCountsOnlyIfItIsRead(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	intact := generateGzip(6 << 20)
	for _, size := range []int{len(intact), len(intact) - 1} {
		for _, command := range []string{"md5sum", "zcat | head -1"} {
			f := newFixture(t, running)
			f.putMultipartObject("in/large", intact[:3_000_001], intact[3_000_001:5_000_000], intact[5_000_000:size])
			for range 2 {
				if spec := f.newSpec(mapPhase(command)); command == "md5sum" && size < len(intact) {
					f.requireDamage(spec, "large")
				} else {
					f.runJob(spec)
				}
			}
		}
	}
}

func TestEmptyStdoutIsNoDamagedInputOfTheNextMap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a.gz": generateGzip(0)})
	require.Equal(t, "0\n", f.runJob(f.newSpec(mapPhase("zcat | grep absent"), mapPhase("wc -l"))))
}

func TestDamagedAssetFailsOnlyItsReaders(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": "a\n", "reference.gz": generateGzip(2 << 20)[:3<<19]})
	spec := f.newSpec(mapPhase("cat"))
	spec.Assets = []api.Asset{{URL: f.getURL("reference.gz")}}
	require.Equal(t, "a\n", f.runJob(spec))
	spec.Init = "cp reference.gz copy"
	f.requireDamage(spec, "/work/reference.gz")
	spec.Init, spec.Phases = "", []api.Phase{mapPhase("cksum reference.gz")}
	f.requireDamage(spec, "/work/reference.gz")
}

func TestFaultyCopyIsNoDamagedInput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.cordonWest()
	content := generateGzip(2 << 20)
	for command, expected := range map[string]string{
		`tail -c 8 "$MOBULA_INPUT_FILE"`: content[len(content)-8:],
		`md5sum <"$MOBULA_INPUT_FILE"`:   fmt.Sprintf("%x  -\n", md5.Sum([]byte(content))),
	} {
		f.putObjects(map[string]string{"in/a": content})
		source := f.getObject("in/a").Blob
		isInEast := func(stored *blobpb.Copy) bool { return f.getNodeName(stored) == "east-storage-1" }
		f.corruptCopy(source, source.Copies[slices.IndexFunc(source.Copies, isInEast)])
		require.Equal(t, expected, f.runJob(f.newSpec(mapPhase(command))), command)
	}
}
