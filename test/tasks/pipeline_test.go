package tasks

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// localPipeline runs the documented steps over the local files.
const localPipeline = `set -e -o pipefail; cd "$0"; mkdir -p local
for first in reads/*_R1.fq.gz; do
	sample=$(basename $first _R1.fq.gz)
	bwa mem -R "@RG\tID:$sample\tSM:$sample" ref/genome.fa reads/${sample}_R[12].fq.gz | samtools sort -o local/$sample.bam
	bcftools mpileup -f ref/genome.fa local/$sample.bam | bcftools call -mv -Oz -o local/$sample.vcf.gz
	bcftools index -f local/$sample.vcf.gz
done 2>/dev/null
bcftools merge local/*.vcf.gz | grep -v '^##'`

// writeSample writes error-free read pairs of the genome with a few substitutions of the sample's own.
func writeSample(t *testing.T, directory string, genome []byte, number int) {
	const readSize, fragmentSize = 80, 300
	random, mutated := rand.New(rand.NewPCG(uint64(number), 0)), bytes.Clone(genome)
	for range 10 {
		mutated[random.IntN(len(mutated))] = "ACGT"[random.IntN(4)]
	}
	var mates [2]bytes.Buffer
	for index := range 600 {
		fragment := mutated[random.IntN(len(mutated)-fragmentSize):][:fragmentSize-random.IntN(40)]
		reversed := make([]byte, readSize)
		for offset := range reversed {
			reversed[offset] = "TGCA"[strings.IndexByte("ACGT", fragment[len(fragment)-1-offset])]
		}
		for mate, bases := range [][]byte{fragment[:readSize], reversed} {
			fmt.Fprintf(&mates[mate], "@read%d\n%s\n+\n%s\n", index, bases, strings.Repeat("I", readSize))
		}
	}
	for mate := range mates {
		require.NoError(t, os.WriteFile(fmt.Sprintf("%s/reads/s%d_R%d.fq", directory, number, mate+1), mates[mate].Bytes(), 0o644))
	}
}

// The commands are those of the manual.
func TestDocumentedPipelineEqualsLocalResults(t *testing.T) {
	for _, tool := range []string{"bwa", "samtools", "bcftools", "bgzip"} {
		harness.RequireTool(t, tool)
	}
	page, err := os.ReadFile("../../docs/pipelines.md")
	require.NoError(t, err)
	steps := regexp.MustCompile(`(?m)^    mobula run .*\n(      .*\n)*`).FindAllString(string(page), 3)
	c, directory := startClusterWithObjects(t, devcluster.Options{}, nil), t.TempDir()
	runScript := func(script string) string {
		return c.RunCommand(devcluster.East, "bash", "-ec", `cd "$0"; PATH=$1:$PATH; `+script, directory, filepath.Dir(harness.Binary))
	}
	genome, random := make([]byte, 5000), rand.New(rand.NewPCG(0, 1))
	for index := range genome {
		genome[index] = "ACGT"[random.IntN(4)]
	}
	runScript(fmt.Sprintf("mkdir ref reads; printf '>chr1\\n%s\\n' >ref/genome.fa; bwa index ref/genome.fa; samtools faidx ref/genome.fa", genome))
	runScript("mobula mb s3://lab; mobula cp -r ref s3://lab/ref/")

	var earlierIDs [2]string
	for round, numbers := range [][]int{{1, 2, 3}, {4, 5}} {
		for _, number := range numbers {
			writeSample(t, directory, genome, number)
			runScript(fmt.Sprintf("for mate in reads/s%d_R?.fq; do bgzip $mate; mobula cp $mate.gz s3://lab/reads/; done", number))
		}
		for index, step := range steps[:2] {
			if round > 0 {
				step = strings.Replace(step, "run", "run --reuse "+earlierIDs[index], 1)
			}
			runScript(step)
			var status api.JobStatus
			require.NoError(t, json.Unmarshal([]byte(runScript("mobula job ls --json | tail -1")), &status))
			require.EqualValues(t, len(numbers), status.InputCount-status.ReusedCount)
			earlierIDs[index] = status.ID
		}
		runScript(steps[2])
		expected := c.RunCommand(devcluster.East, "bash", "-c", localPipeline, directory)
		require.Greater(t, strings.Count(expected, "\n"), 15)
		require.Equal(t, expected, runScript("grep -v '^##' cohort.vcf"))
	}
	require.Equal(t, runScript("samtools view local/s4.bam"), runScript("mobula cat s3://lab/bam/s4.bam | samtools view"))
	require.Regexp(t, `(?s)sidecar +_R1.fq.gz=_R2.fq.gz.*asset +s3://lab/ref/, digest`, runScript("mobula stat s3://lab/bam/s4.bam.bai"))

	// BGZF from the real tool, in pieces, with a local directory as the asset.
	runScript("mkdir -p tools/bin; echo 'paste - - - - | cut -f$FIELD' >tools/bin/extract")
	require.Equal(t, runScript("zcat reads/s1_R1.fq.gz | FIELD=2 bash tools/bin/extract"),
		runScript("mobula run --split 16KiB --record-lines 4 --asset tools --env FIELD=2 --map 'bash tools/bin/extract' s3://lab/reads/s1_R1.fq.gz"))
}

func TestFollowedLogsHaveEachLineOnce(t *testing.T) {
	c := startClusterWithObjects(t, devcluster.Options{}, map[string][]byte{"in/a": []byte("a"), "in/b": []byte("b")})
	id := strings.TrimSpace(c.RunCommand(devcluster.East, harness.Binary, "job", "submit",
		"--map", `for i in {1..30}; do printf same >&2; sleep 0.05; echo >&2; done; printf end >&2; [ $(cat) = a ]`, "s3://runs/in/"))
	for _, flags := range [][]string{{"-f"}, nil} {
		logs := c.RunCommand(devcluster.East, harness.Binary, append([]string{"job", "logs", id}, flags...)...)
		for _, input := range []string{"s3://runs/in/a", "s3://runs/in/b"} {
			require.Equal(t, []int{30, 1}, []int{strings.Count(logs, input+"\tsame\n"), strings.Count(logs, input+"\tend\n")}, logs)
		}
		require.Equal(t, 62, strings.Count(logs, "\n"))
	}
	require.Equal(t, strings.Repeat("same\n", 30)+"end\n", c.RunCommand(devcluster.East, harness.Binary, "job", "logs", "-f", id, "s3://runs/in/b"))
	_, stderr, status := runMobula(t, c, "", "job", "logs", id, "s3://runs/in/c")
	require.Equal(t, 1, status)
	require.Contains(t, stderr, "is not an input")
}
