package tasks

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/imagefile/imagetest"
	"github.com/mobula-store/mobula/test/harness"
)

// localCohort runs the documented steps over the local files.
const localCohort = `set -o pipefail; rm -rf local; mkdir -p local/lanes
tail -n +2 lanes.csv | while IFS=, read -r sample lane r1 r2; do
	bwa mem -R "@RG\tID:$sample.$lane\tSM:$sample" ref/genome.fa "${r1#s3://lab/}" "${r2#s3://lab/}" | samtools sort -o local/lanes/$sample.$lane.bam
done 2>/dev/null
samples=$(tail -n +2 lanes.csv | cut -d, -f1 | sort -u)
for sample in $samples; do samtools merge local/$sample.bam local/lanes/$sample.*.bam; samtools index local/$sample.bam; done
for region in $(cat regions.txt); do
	for sample in $samples; do
		bcftools mpileup -f ref/genome.fa -r $region local/$sample.bam | bcftools call -mv -Oz -o local/$sample.vcf.gz
		bcftools index -f local/$sample.vcf.gz
	done 2>/dev/null
	bcftools merge local/*.vcf.gz
done | grep -v '^##' | awk 'NR == 1 || !/^#/'`

// The commands are those of the manual, with a pause in each alignment so that the faults hit the job.
func TestDocumentedCohortEqualsLocalResultsUnderFaults(t *testing.T) {
	programs := []string{"bwa", "samtools", "bcftools", "awk", "bash", "mkdir", "sleep"}
	for _, program := range programs {
		harness.RequireTool(t, program)
	}
	page, err := os.ReadFile("../../docs/pipelines.md")
	require.NoError(t, err)
	steps := strings.Join(regexp.MustCompile(`(?m)^    \w+=\$\(mobula job submit .*\n(      .*\n)*`).FindAllString(string(page), 2), "")
	steps = strings.Replace(steps, "bwa mem", "sleep 2; bwa mem", 1) + `echo "$align" "$call"`
	c, directory := startClusterWithObjects(t, devcluster.Options{}, nil), t.TempDir()
	runScript := func(script string) string {
		return c.RunCommand(devcluster.East, "bash", "-ec", `cd "$0"; PATH=$1:$PATH; `+script, directory, filepath.Dir(harness.Binary))
	}
	genome, random := make([]byte, 5000), rand.New(rand.NewPCG(0, 1))
	for index := range genome {
		genome[index] = "ACGT"[random.IntN(4)]
	}
	// The C library loads libgcc_s when a thread of bwa exits.
	runScript(fmt.Sprintf(`mkdir ref reads; printf '>chr1\n%s\n' >ref/genome.fa; bwa index ref/genome.fa; samtools faidx ref/genome.fa
		printf 'chr1:%%s\n' 1-900 901-2500 2501-5000 >regions.txt; echo sample,lane,r1,r2 >lanes.csv
		mobula mb s3://lab; mobula cp -r ref s3://lab/ref/; cp --parents /lib/*-linux-gnu/libgcc_s.so.1 %[2]q; mobula image add bio %[2]q`, genome, imagetest.BuildRoot(t, programs...)))
	laneCount := 0
	addLane := func(sample string) {
		laneCount++
		writeSample(t, directory, genome, laneCount)
		runScript(fmt.Sprintf(`for mate in reads/s%d_R?.fq; do gzip $mate; mobula cp $mate.gz s3://lab/reads/; done
			echo %s,L%[1]d,s3://lab/reads/s%[1]d_R1.fq.gz,s3://lab/reads/s%[1]d_R2.fq.gz >>lanes.csv`, laneCount, sample))
	}
	requireLocalResult := func(id string) {
		expected := runScript(localCohort)
		require.Greater(t, strings.Count(expected, "\n"), 15)
		require.Equal(t, expected, runScript("mobula job cat "+id+" >cohort.vcf; grep -v '^##' cohort.vcf"))
	}
	getStatus := func(checked require.TestingT, id string) *api.JobStatus {
		status, err := c.East.GetJobStatus(t.Context(), id)
		require.NoError(checked, err)
		return status
	}

	for _, sample := range []string{"b", "a", "b", "c", "b", "c"} {
		addLane(sample)
	}
	ids := strings.Fields(runScript(steps))
	var scheduler string
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status := getStatus(t, ids[0])
		scheduler = status.Scheduler
		require.Positive(t, status.RunningCount+status.SucceededCount)
	})
	require.NoError(t, c.Kill(t.Context(), scheduler, "east-storage-1"))
	runScript("mobula job wait " + ids[0])
	requireLocalResult(ids[1])
	c.Restart(devcluster.Options{})

	addLane("a")
	ids = strings.Fields(runScript(strings.Replace(steps, "submit", "submit --reuse "+ids[0], 1)))
	runScript("mobula job wait " + ids[0])
	requireLocalResult(ids[1])
	status := getStatus(t, ids[0])
	require.Equal(t, []int64{7, 6, 3}, []int64{status.InputCount, status.ReusedCount, status.GroupCount})
	require.Contains(t, runScript("mobula job logs "+ids[0]+" task-00006"), "s7_R1.fq.gz")
	require.Contains(t, runScript("mobula stat s3://lab/cohort/lanes/a.L7.bam"), `lane="L7"`)
}
