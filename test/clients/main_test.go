// Package clients runs real S3 clients with their default settings against local clusters, over HTTP and TLS.
package clients

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// largeSize is above the multipart thresholds of the AWS CLI and boto3.
const largeSize = 20<<20 + 7

// trustingSamtools runs samtools in a mount namespace whose system trust store
// is the cluster's CA, because the S3 writer of htslib 1.16 ignores CURL_CA_BUNDLE.
const trustingSamtools = `samtools() {
	unshare --map-root-user --mount sh -c 'mount --bind "$CURL_CA_BUNDLE" /etc/ssl/certs/ca-certificates.crt && exec samtools "$@"' - "$@"
}
`

func TestMain(m *testing.M) { harness.Main(m) }

func TestClientsOverHTTP(t *testing.T) { checkClients(t, false) }

func TestClientsOverTLS(t *testing.T) { checkClients(t, true) }

func checkClients(t *testing.T, useTLS bool) {
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 2, TLS: useTLS})
	t.Run("healthy", func(t *testing.T) {
		// With t.Parallel, these would wait for the slots of tests that wait for this cluster's end.
		var checks sync.WaitGroup
		defer checks.Wait()
		for name, check := range map[string]func(*session){
			"aws-cli": checkAWSCLI, "boto3": checkBoto3, "rclone": checkRclone, "s5cmd": checkS5cmd,
			"samtools": checkSamtools, "abandoned-reads": checkAbandonedReads, "inline-output": checkInlineOutput,
		} {
			checks.Go(func() { t.Run(name, func(t *testing.T) { check(newSession(t, c)) }) })
		}
	})
	t.Run("election", func(t *testing.T) { checkSamtoolsDuringElection(newSession(t, c)) })
	t.Run("site-loss", func(t *testing.T) { checkSamtoolsReportsAFailedUpload(newSession(t, c)) })
	t.Run("no-majority", func(t *testing.T) { checkSyncWithoutMajority(newSession(t, c)) })
}

// session is a shell environment with a working directory and a bucket of its own, in $BUCKET.
type session struct {
	*testing.T
	cluster           *harness.Cluster
	directory, bucket string
}

func newSession(t *testing.T, c *harness.Cluster) *session {
	s := &session{T: t, cluster: c, directory: t.TempDir(), bucket: filepath.Base(t.Name())}
	require.NoError(t, c.East.CreateBucket(t.Context(), s.bucket))
	return s
}

// newCommand returns a bash script for which only the endpoint, the keys and the CA are configured.
// The region is the one that clients fall back to, in which they presign with Signature Version 2.
func (s *session) newCommand(site, script string) *exec.Cmd {
	if s.cluster.Status.CABundle != "" {
		script = trustingSamtools + script
	}
	command := s.cluster.NewCommand(site, "bash", "-euo", "pipefail", "-c", script)
	endpoint := s.cluster.Status.Endpoints[site][0]
	scheme, host, _ := strings.Cut(endpoint, "://")
	htslibScheme := "s3"
	if scheme == "http" {
		htslibScheme = "s3+http"
	}
	command.Dir = s.directory
	command.Env = append(command.Env, "AWS_DEFAULT_REGION=us-east-1", "BUCKET="+s.bucket, "MOBULA="+harness.Binary,
		"RCLONE_CONFIG_STORE_TYPE=s3", "RCLONE_CONFIG_STORE_PROVIDER=Other", "RCLONE_CONFIG_STORE_ENV_AUTH=true", "RCLONE_CONFIG_STORE_ENDPOINT="+endpoint,
		"S3_ENDPOINT_URL="+endpoint,
		"HTS_S3_HOST="+strings.Replace(host, "127.0.0.1", "s3.localhost", 1), "HTS_URL="+htslibScheme+"://"+s.bucket,
		// CRAM references are never fetched from the network.
		"REF_PATH="+s.directory)
	if bundle := s.cluster.Status.CABundle; bundle != "" {
		command.Env = append(command.Env, "CURL_CA_BUNDLE="+bundle, "RCLONE_CA_CERT="+bundle)
	}
	return command
}

// runScript requires success and returns stdout.
func (s *session) runScript(site, script string) string {
	s.Helper()
	command := s.newCommand(site, script)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(s, err, "%s\n%s%s", script, output, &stderr)
	return string(output)
}

func (s *session) requireTools(names ...string) {
	for _, name := range names {
		harness.RequireTool(s.T, name)
	}
}

// writeTree creates the directory "source" with empty, small and multipart files, and names that need escaping.
func (s *session) writeTree() {
	random := rand.NewChaCha8([32]byte{})
	for name, size := range map[string]int{
		"empty": 0, "byte": 1, "large.bam": largeSize, "lane 1/a+b=c&d%20.fq": 5000, "lane 1/échantillon <1>.vcf": 70_000, "deep/er/est~(1)": 300,
	} {
		data, path := make([]byte, size), filepath.Join(s.directory, "source", name)
		_, _ = random.Read(data)
		require.NoError(s, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(s, os.WriteFile(path, data, 0o644))
	}
}
