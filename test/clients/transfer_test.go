package clients

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/devcluster"
)

const east, west = devcluster.East, devcluster.West

func checkAWSCLI(s *session) {
	s.requireTools("aws", "curl", "rclone")
	s.writeTree()
	s.runScript(east, `find source -type f -exec touch -d yesterday {} +; aws s3 sync source s3://$BUCKET/tree`)
	require.Empty(s, s.runScript(west, `aws s3 sync source s3://$BUCKET/tree`), "the second sync found differences")
	s.runScript(west, `aws s3 cp --recursive s3://$BUCKET/tree copy; diff -r source copy`)
	s.runScript(east, `rm source/byte; aws s3 sync --delete source s3://$BUCKET/tree`)
	require.NotContains(s, s.runScript(west, `aws s3 ls s3://$BUCKET/tree/`), "byte")

	// A large move reads the tags and copies in parts. Another client then verifies the multipart result.
	s.runScript(east, `aws s3 mb s3://$BUCKET-moved; aws s3 mv s3://$BUCKET/tree/large.bam s3://$BUCKET-moved/large.bam`)
	require.NotContains(s, s.runScript(west, `aws s3 ls s3://$BUCKET/tree/`), "large.bam")
	s.runScript(west, `rclone copyto store:$BUCKET-moved/large.bam moved; cmp moved source/large.bam`)
	s.runScript(east, `cat source/large.bam | aws s3 cp - s3://$BUCKET/piped; aws s3 cp s3://$BUCKET/piped - | cmp - source/large.bam`)

	for _, region := range []string{"us-east-1", "mobula"} {
		s.runScript(west, `for key in 'lane 1/a+b=c&d%20.fq' 'deep/er/est~(1)'; do
			curl -sS --fail-with-body "$(aws s3 presign --region `+region+` "s3://$BUCKET/tree/$key")" | cmp - "source/$key"; done`)
	}
	s.runScript(east, `aws s3 rb --force s3://$BUCKET-moved`)
}

// checkInlineOutput reads a job's output whose bytes lie in its record.
func checkInlineOutput(s *session) {
	s.requireTools("aws", "curl")
	require.Equal(s, "10\n345 0123456789 2345", s.runScript(west, `printf 0123456789 | $MOBULA cp - s3://$BUCKET/input
		$MOBULA run --map cat --output s3://$BUCKET/out/ s3://$BUCKET/input >/dev/null
		call() { aws s3api "$1" --bucket $BUCKET --output text "${@:2}"; }
		key=$(call list-objects-v2 --prefix out/ --query 'Contents[0].Key')
		call head-object --key $key --query ContentLength
		curl -sS --fail -r 3-5 -w ' ' "$(aws s3 presign s3://$BUCKET/$key)"
		call copy-object --key whole --copy-source $BUCKET/$key >/dev/null
		upload=$(call create-multipart-upload --key part --query UploadId)
		etag=$(call upload-part-copy --key part --upload-id $upload --part-number 1 --copy-source $BUCKET/$key --copy-source-range bytes=2-5 --query CopyPartResult.ETag)
		call complete-multipart-upload --key part --upload-id $upload --multipart-upload "Parts=[{PartNumber=1,ETag=$etag}]" >/dev/null
		call delete-object --key $key >/dev/null
		$MOBULA cat s3://$BUCKET/whole; printf ' '; $MOBULA cat s3://$BUCKET/part`))
}

func checkBoto3(s *session) {
	s.requireTools("aws")
	// boto3 belongs to the Python that is installed beside the AWS CLI, or else to the one on PATH.
	awsPath, err := exec.LookPath("aws")
	require.NoError(s, err)
	script, err := filepath.Abs("testdata/check_boto3.py")
	require.NoError(s, err)
	python := `PATH="` + filepath.Dir(awsPath) + `:$PATH" python3 `
	if s.newCommand(east, python+`-c 'import boto3'`).Run() != nil {
		s.requireTools("boto3")
	}
	s.runScript(east, python+`"`+script+`"`)
}

func checkRclone(s *session) {
	s.requireTools("rclone")
	s.writeTree()
	s.runScript(east, `rclone sync source store:$BUCKET/tree; rclone rcat store:$BUCKET/piped <source/large.bam`)
	s.runScript(west, `rclone check source store:$BUCKET/tree; rclone copy store:$BUCKET/tree copy; diff -r source copy`)
	require.Contains(s, s.runScript(west, `rclone sync -v source store:$BUCKET/tree 2>&1`), "nothing to transfer")
	// A changed time is stored by copying the object onto itself.
	s.runScript(east, `touch -d 2020-01-02T03:04:05Z source/byte; rclone sync source store:$BUCKET/tree`)
	require.Contains(s, s.runScript(west, `TZ=UTC rclone lsl store:$BUCKET/tree/byte`), "2020-01-02 03:04:05")
	s.runScript(west, `rclone moveto store:$BUCKET/piped store:$BUCKET/moved; rclone cat store:$BUCKET/moved | cmp - source/large.bam
		rclone cat --offset 4 --count 4 store:$BUCKET/moved | cmp - <(head -c 8 source/large.bam | tail -c 4)`)
	s.runScript(east, `rclone purge store:$BUCKET`)
	require.NotContains(s, s.runScript(west, `rclone lsd store:`), s.bucket)
}

func checkS5cmd(s *session) {
	s.requireTools("s5cmd")
	s.writeTree()
	s.runScript(east, `s5cmd sync source/ s3://$BUCKET/tree/; cat source/large.bam{,,} | s5cmd pipe s3://$BUCKET/piped`)
	s.runScript(west, `s5cmd cp "s3://$BUCKET/tree/*" copy/; diff -r source copy
		s5cmd mv s3://$BUCKET/piped s3://$BUCKET/moved; s5cmd cat s3://$BUCKET/moved | cmp - <(cat source/large.bam{,,})`)
	s.runScript(east, `s5cmd rm "s3://$BUCKET/*"; s5cmd rb s3://$BUCKET`)
}

// checkAbandonedReads opens unbounded ranges and disconnects, as older htslib versions do for each seek.
func checkAbandonedReads(s *session) {
	s.requireTools("aws")
	s.writeTree()
	url := strings.TrimSpace(s.runScript(west, `$MOBULA cp source/large.bam s3://$BUCKET/large; aws s3 presign s3://$BUCKET/large`))
	expected, err := os.ReadFile(filepath.Join(s.directory, "source", "large.bam"))
	require.NoError(s, err)
	tlsConfig, err := s.cluster.LoadClientTLS()
	require.NoError(s, err)
	transport := &http.Transport{TLSClientConfig: tlsConfig}
	var readers sync.WaitGroup
	for reader := range 4 {
		readers.Go(func() {
			for index := range 250 {
				offset := (reader*250 + index) * 10_007
				first, err := readFirstByte(transport, url, offset)
				if !assert.NoError(s, err) || !assert.Equal(s, expected[offset], first) {
					return
				}
			}
		})
	}
	readers.Wait()
	require.Eventually(s, func() bool {
		return strings.Contains(fetchMetrics(s, "west-gateway-1"), "\nmobula_http_requests_in_progress 0\n")
	}, recoveryTimeout, 10*time.Millisecond, "the gateway still serves an abandoned read")
}

// checkSyncWithoutMajority requires that an unavailable listing reaches each client as an error, never as an empty listing.
func checkSyncWithoutMajority(s *session) {
	s.requireTools("aws", "rclone", "s5cmd")
	s.runScript(east, `mkdir source; echo data >source/file; aws s3 sync source s3://$BUCKET/; for name in aws rclone s5cmd; do cp -r source $name; done`)
	require.NoError(s, s.cluster.Kill(s.Context(), west, devcluster.Witness))
	require.Eventually(s, func() bool { return s.newCommand(east, `AWS_MAX_ATTEMPTS=1 aws s3 ls s3://$BUCKET/`).Run() != nil }, recoveryTimeout, time.Millisecond)
	var clients sync.WaitGroup
	// Retries are off to save time. "s5cmd sync --delete" is left out: it deletes the local files even after it has reported the 503.
	for name, script := range map[string]string{
		"aws":    `AWS_MAX_ATTEMPTS=1 aws s3 sync --delete s3://$BUCKET/ aws`,
		"rclone": `rclone sync --retries 1 --low-level-retries 1 store:$BUCKET rclone`,
		"s5cmd":  `s5cmd --retry-count 0 cp "s3://$BUCKET/*" s5cmd/`,
	} {
		clients.Go(func() {
			output, err := s.newCommand(east, script).CombinedOutput()
			assert.Error(s, err, "%s: %s", name, output)
			assert.Contains(s, string(output), "ServiceUnavailable", name)
			assert.FileExists(s, filepath.Join(s.directory, name, "file"), "%s", output)
		})
	}
	clients.Wait()
}
