package clients

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/testenv"
	"github.com/mobula-store/mobula/test/harness"
)

const regions = "chr1:1000-9000 chr1:700000-900000 chr2:5-50 chr2:1200000-1300000"

var shardLeaderPattern = regexp.MustCompile(`mobula_raft_is_leader\{group="[1-9]\d*"\} 1`)

// writeAlignments creates local.bam, of about 20 MiB, and its index.
func (s *session) writeAlignments() {
	s.requireTools("samtools")
	random := rand.New(rand.NewPCG(1, 2))
	text := bytes.NewBufferString("@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:2000000\n@SQ\tSN:chr2\tLN:2000000\n")
	bases, qualities := make([]byte, 150), make([]byte, 150)
	for read := range 130_000 {
		for index := range bases {
			bases[index], qualities[index] = "ACGT"[random.IntN(4)], byte('#'+random.IntN(40))
		}
		fmt.Fprintf(text, "read%d\t0\tchr%d\t%d\t60\t150M\t*\t0\t0\t%s\t%s\n", read, 1+read/65_000, 1+read%65_000*25, bases, qualities)
	}
	require.NoError(s, os.WriteFile(filepath.Join(s.directory, "local.sam"), text.Bytes(), 0o644))
	s.runScript(east, `samtools view --no-PG -1 -o local.bam local.sam; samtools index local.bam`)
}

func checkSamtools(s *session) {
	s.writeAlignments()
	expected := s.runScript(west, `samtools view local.bam `+regions+` | md5sum`)
	require.NotEqual(s, "0\n", s.runScript(west, `samtools view -c local.bam `+regions))
	for _, style := range []string{"auto", "path"} {
		settings := `export HTS_S3_ADDRESS_STYLE=` + style + `; key=` + style + `.bam; `
		s.runScript(east, settings+`samtools view --no-PG -1 -o $HTS_URL/$key local.sam; samtools index $HTS_URL/$key -o $HTS_URL/$key.bai`)
		s.runScript(west, settings+`$MOBULA cat s3://$BUCKET/$key | cmp - local.bam`)
		require.Equal(s, expected, s.runScript(west, settings+`samtools view $HTS_URL/$key `+regions+` | md5sum`), style)
	}
	require.Equal(s, expected, s.runScript(west,
		`$MOBULA run --sidecar .bai --map 'samtools view "$MOBULA_INPUT_FILE" `+regions+` | md5sum' s3://$BUCKET/path.bam`))
}

func TestKnownBugHtslibIgnoresARefusedUpload(t *testing.T) {
	s := &session{T: t, cluster: harness.StartCluster(t, devcluster.Options{StorageNodes: 1}), directory: t.TempDir(), bucket: "runs"}
	s.requireTools("samtools")
	const asUser = `source alice.env; `
	s.runScript(east, `$MOBULA admin user add alice >alice.env; $MOBULA admin quota set alice --storage 1KiB; `+asUser+`$MOBULA mb s3://$BUCKET
		{ printf '@SQ\tSN:c\tLN:99999\n'; printf 'r%s\t0\tc\t1\t60\t4M\t*\t0\t0\tACGT\t*\n' {1..20000}; } >a.sam`)
	output, err := s.newCommand(east, asUser+`samtools addreplacerg -r ID:x -o $HTS_URL/a.bam a.sam`).CombinedOutput()
	require.Empty(t, s.runScript(east, `$MOBULA ls s3://$BUCKET/`))
	testenv.ExpectBugIf(t, "K10c", err == nil, "samtools exited with 0, and stored nothing: %s", output)
}

// checkSamtoolsDuringElection kills a shard's leader in the middle of an upload. htslib retries no request.
func checkSamtoolsDuringElection(s *session) {
	s.writeAlignments()
	text, err := os.ReadFile(filepath.Join(s.directory, "local.sam"))
	require.NoError(s, err)
	// The keys are spread over the shards, so some of the uploads depend on the killed leader.
	const keys = "1 2 3 4 5 6"
	command := s.newCommand(east, `for key in `+keys+`; do mkfifo $key.sam; samtools view --no-PG -1 -o $HTS_URL/$key.bam $key.sam & pids+=($!); done
		tee $(printf '%s.sam ' `+keys+`) >/dev/null; for pid in "${pids[@]}"; do wait $pid; done`)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	input, err := command.StdinPipe()
	require.NoError(s, err)
	require.NoError(s, command.Start())
	_, firstErr := input.Write(text[:len(text)/2])

	leader, mostGroups := "", 0
	for _, node := range s.cluster.Status.Nodes {
		if count := len(shardLeaderPattern.FindAllString(fetchMetrics(s, node.Name), -1)); count > mostGroups {
			leader, mostGroups = node.Name, count
		}
	}
	require.NoError(s, s.cluster.Kill(s.Context(), leader))
	_, secondErr := input.Write(text[len(text)/2:])
	require.NoError(s, input.Close())
	require.NoError(s, command.Wait(), "%s", &output)
	require.NoError(s, firstErr)
	require.NoError(s, secondErr)
	s.runScript(west, `for key in `+keys+`; do $MOBULA cat s3://$BUCKET/$key.bam | cmp - local.bam; done`)
	s.cluster.Restart(devcluster.Options{})
}

// checkSamtoolsReportsAFailedUpload loses a site after an upload has begun, so that its last part gets 503.
func checkSamtoolsReportsAFailedUpload(s *session) {
	s.requireTools("aws", "samtools")
	command := s.newCommand(east, `samtools view -o $HTS_URL/a.bam -`)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	input, err := command.StdinPipe()
	require.NoError(s, err)
	require.NoError(s, command.Start())
	_, err = fmt.Fprint(input, "@SQ\tSN:chr1\tLN:1000\n", strings.Repeat("read\t0\tchr1\t1\t60\t4M\t*\t0\t0\tACGT\tIIII\n", 10_000))
	require.NoError(s, err)
	require.Eventually(s, func() bool {
		uploads, _ := s.newCommand(east, `aws --endpoint-url $AWS_ENDPOINT_URL s3api list-multipart-uploads --bucket $BUCKET`).Output()
		return bytes.Contains(uploads, []byte("a.bam"))
	}, recoveryTimeout, time.Millisecond)
	require.NoError(s, s.cluster.Kill(s.Context(), west))
	require.NoError(s, input.Close())
	assert.Error(s, command.Wait(), "%s", &output)
	assert.Contains(s, output.String(), "error closing")
	s.cluster.Restart(devcluster.Options{})
}
