// Package harness runs local clusters of real processes for tests.
package harness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/testenv"
)

// coresPerCluster sets how many clusters one test binary runs at a time. A cluster that runs no tasks counts as half.
const coresPerCluster = 8

var (
	// Binary is the mobula executable that Main built.
	Binary string
	cores  = semaphore.NewWeighted(int64(max(runtime.NumCPU(), coresPerCluster)))
)

// Main builds the binary and runs the tests. A package's TestMain calls it.
func Main(m *testing.M) {
	directory, err := os.MkdirTemp("", "mobula-test-")
	if err == nil {
		Binary = filepath.Join(directory, "mobula")
		err = BuildBinary(Binary)
	}
	status := 1
	if err == nil {
		status = m.Run()
	} else {
		fmt.Fprintln(os.Stderr, err)
	}
	_ = os.RemoveAll(directory)
	os.Exit(status)
}

// BuildBinary builds the mobula command with additional flags for "go build".
// Its other settings are those of a release, so all such builds share their compiled packages.
func BuildBinary(path string, flags ...string) error {
	// Test binaries that start together would each compile every dependency.
	cacheDirectory, err := exec.Command("go", "env", "GOCACHE").Output()
	if err != nil {
		return fmt.Errorf("go env GOCACHE: %w", err)
	}
	lock, err := os.Open(strings.TrimSpace(string(cacheDirectory)))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	build := exec.Command("go", slices.Concat([]string{"build"}, flags, []string{"-trimpath", "-o", path, "github.com/mobula-store/mobula/cmd/mobula"})...)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}

// Cluster is a running local cluster that ends with its test.
type Cluster struct {
	*devcluster.Cluster
	Options devcluster.Options
	Status  *devcluster.Status
	// East and West are the administrator's clients, each limited to its site's gateways.
	East, West *client.Client
	t          *testing.T
}

// StartCluster marks the test parallel and starts a cluster once the machine has room for it.
func StartCluster(t *testing.T, options devcluster.Options) *Cluster {
	t.Parallel()
	coreCount := int64(coresPerCluster)
	if slices.Contains(options.NodeArguments, "--no-tasks") {
		coreCount /= 2
	}
	require.NoError(t, cores.Acquire(t.Context(), coreCount))
	t.Cleanup(func() { cores.Release(coreCount) })
	options.Directory, options.Attached = t.TempDir(), true
	if options.Binary == "" {
		options.Binary = Binary
	}
	processes, err := devcluster.Up(t.Context(), options)
	require.NoError(t, err)
	c := &Cluster{Cluster: processes, Options: options, t: t}
	t.Cleanup(func() {
		require.NoError(t, c.Down(context.Background()))
		if t.Failed() {
			c.saveLogs()
		}
	})
	c.Status, err = c.GetStatus()
	require.NoError(t, err)
	c.East = c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.East]})
	c.West = c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.West]})
	return c
}

func (c *Cluster) saveLogs() {
	directory, err := os.MkdirTemp("", "mobula-logs-")
	require.NoError(c.t, err)
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(filepath.Join(c.Options.Directory, "logs"))))
	c.t.Logf("the nodes' logs are in %s", directory)
}

// NewClient returns a client with the administrator's key, unless config has another.
func (c *Cluster) NewClient(config client.Config) *client.Client {
	if config.AccessKey == "" {
		config.AccessKey, config.SecretKey = c.Status.AccessKey, c.Status.SecretKey
	}
	var err error
	config.TLS, err = c.LoadClientTLS()
	require.NoError(c.t, err)
	created, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
}

// Restart runs "dev up" again, with the given changes to the options.
func (c *Cluster) Restart(options devcluster.Options) {
	options.Directory, options.Binary, options.Attached = c.Options.Directory, c.Options.Binary, true
	processes, err := devcluster.Up(c.t.Context(), options)
	require.NoError(c.t, err)
	c.Cluster = processes
}

// NewCommand returns a command with the client settings of site, and no other AWS settings.
func (c *Cluster) NewCommand(site, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), program, arguments...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + c.Options.Directory, "LC_ALL=C.UTF-8",
		"AWS_ENDPOINT_URL=" + c.Status.Endpoints[site][0], "MOBULA_ENDPOINTS=" + strings.Join(c.Status.Endpoints[site], ","),
		"AWS_ACCESS_KEY_ID=" + c.Status.AccessKey, "AWS_SECRET_ACCESS_KEY=" + c.Status.SecretKey,
		"AWS_DEFAULT_REGION=mobula", "AWS_EC2_METADATA_DISABLED=true",
	}
	if c.Status.CABundle != "" {
		command.Env = append(command.Env, "AWS_CA_BUNDLE="+c.Status.CABundle)
	}
	return command
}

// RunCommand runs a command of NewCommand, requires success and returns its standard output.
func (c *Cluster) RunCommand(site, program string, arguments ...string) string {
	c.t.Helper()
	command := c.NewCommand(site, program, arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(c.t, err, "%s: %s", command, &stderr)
	return string(output)
}

// RequireTool skips the test if a program or file is missing, except in CI, which installs them all.
func RequireTool(t *testing.T, nameOrPath string) {
	_, lookupErr := exec.LookPath(nameOrPath)
	if _, err := os.Stat(nameOrPath); err != nil && lookupErr != nil {
		SkipForMissingTool(t, nameOrPath)
	}
}

// SkipForMissingTool skips the test, or fails it in CI.
func SkipForMissingTool(t *testing.T, tool string) {
	testenv.SkipUnlessRequired(t, "%s is not installed", tool)
}
