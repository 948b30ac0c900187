// Package images_test uses images through the command line, as ordinary users of a cluster that runs without root.
package images_test

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/imagefile/imagetest"
	"github.com/mobula-store/mobula/test/harness"
)

const nobodyID = 65534

func TestMain(m *testing.M) { harness.Main(m) }

// session runs commands with one user's key. If the test has root, they run as nobody.
type session struct {
	t *testing.T
	// home is a directory that the commands may write.
	home        string
	environment []string
}

// startCluster returns the administrator's session.
func startCluster(t *testing.T) (session, *devcluster.Status) {
	home, err := os.MkdirTemp("", "mobula-images-")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(home, 0o777))
	t.Cleanup(func() {
		_ = filepath.WalkDir(home, func(path string, entry fs.DirEntry, _ error) error {
			if entry != nil && entry.IsDir() {
				_ = os.Chmod(path, 0o700) // RemoveAll reports the error.
			}
			return nil
		})
		require.NoError(t, os.RemoveAll(home))
	})
	binary, err := os.ReadFile(harness.Binary)
	require.NoError(t, err)
	imagetest.WriteFile(t, home+"/mobula", string(binary))
	s := session{t, home, []string{"PATH=/usr/bin:/bin", "HOME=" + home}}
	t.Cleanup(func() { s.run("dev", "down", "--dir", "cluster") })
	s.run("dev", "up", "--dir", "cluster", "--storage-nodes", "1")
	status := decodeLines[devcluster.Status](t, s.run("dev", "status", "--dir", "cluster", "--json"))[0]
	s.environment = append(s.environment, "MOBULA_ENDPOINTS="+strings.Join(status.Endpoints[devcluster.East], ","),
		"AWS_ACCESS_KEY_ID="+status.AccessKey, "AWS_SECRET_ACCESS_KEY="+status.SecretKey)
	return s, &status
}

// addUser returns the session of a new user, whose bucket has the input s3://NAME/input.
func (s session) addUser(t *testing.T, name string) session {
	s.t = t
	key := decodeLines[api.UserCredentials](t, s.run("admin", "user", "add", name, "--json"))[0]
	s.environment = slices.Concat(
		s.environment,
		[]string{"AWS_ACCESS_KEY_ID=" + key.AccessKey, "AWS_SECRET_ACCESS_KEY=" + key.SecretKey},
	)
	s.run("mb", "s3://"+name)
	imagetest.WriteFile(t, s.home+"/input", "input\n")
	s.run("cp", "input", "s3://"+name+"/input")
	return s
}

func (s session) execute(arguments []string) (stdout, stderr string, err error) {
	var output, errors bytes.Buffer
	command := exec.Command(s.home+"/mobula", arguments...)
	command.Dir, command.Env, command.Stdout, command.Stderr = s.home, s.environment, &output, &errors
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	err = command.Run()
	return output.String(), errors.String(), err
}

// run returns the stdout of a command that has to succeed, without its last newline.
func (s session) run(arguments ...string) string {
	s.t.Helper()
	stdout, stderr, err := s.execute(arguments)
	require.NoError(s.t, err, "mobula %q: %s", arguments, stderr)
	return strings.TrimSuffix(stdout, "\n")
}

func (s session) requireFailure(expectedMessage string, arguments ...string) {
	s.t.Helper()
	_, stderr, err := s.execute(arguments)
	require.Error(s.t, err, "mobula %q", arguments)
	require.Contains(s.t, stderr, expectedMessage)
}

func (s session) getStatus(id string) api.JobStatus {
	return decodeLines[api.JobStatus](s.t, s.run("job", "status", "--json", id))[0]
}

func (s session) listImages() []api.Image {
	return decodeLines[api.Image](s.t, s.run("image", "ls", "--json"))
}

// buildRoot returns a root file system whose file /version has this content.
func (s session) buildRoot(version string, programs ...string) string {
	root, err := os.MkdirTemp(s.home, "root-")
	require.NoError(s.t, err)
	require.NoError(s.t, os.Chmod(root, 0o755))
	require.NoError(s.t, os.CopyFS(root, os.DirFS(imagetest.BuildRoot(s.t, programs...))))
	imagetest.WriteFile(s.t, root+"/version", version+"\n")
	return root
}

func (s session) addImage(name, version string) (reference string) {
	return s.run("image", "add", name, s.buildRoot(version, "bash", "cat"))
}

func decodeLines[Value any](t *testing.T, text string) (values []Value) {
	for decoder := json.NewDecoder(strings.NewReader(text)); decoder.More(); {
		var value Value
		require.NoError(t, decoder.Decode(&value), text)
		values = append(values, value)
	}
	return values
}
