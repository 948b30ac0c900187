// Package imagetest builds archives and root file systems for tests.
package imagetest

import (
	"archive/tar"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// BuildArchive returns a tar archive. A member is "NAME/", "NAME=CONTENT", "NAME*=CONTENT" for a setuid program,
// "NAME -> TARGET" for a symbolic link, "NAME => TARGET" for a hard link, or "NAME!" for a device.
func BuildArchive(t testing.TB, members ...string) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, member := range members {
		header, content := parseMember(member)
		require.NoError(t, writer.WriteHeader(header))
		_, err := writer.Write([]byte(content))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

func parseMember(member string) (header *tar.Header, content string) {
	for separator, typeflag := range map[string]byte{" -> ": tar.TypeSymlink, " => ": tar.TypeLink} {
		if name, target, isLink := strings.Cut(member, separator); isLink {
			return &tar.Header{Name: name, Linkname: target, Typeflag: typeflag}, ""
		}
	}
	name, content, isFile := strings.Cut(member, "=")
	switch {
	case isFile && strings.HasSuffix(name, "*"):
		return &tar.Header{Name: strings.TrimSuffix(name, "*"), Size: int64(len(content)), Mode: 0o4711}, content
	case isFile:
		return &tar.Header{Name: name, Size: int64(len(content)), Mode: 0o600}, content
	case strings.HasSuffix(name, "!"):
		return &tar.Header{Name: strings.TrimSuffix(name, "!"), Typeflag: tar.TypeChar}, ""
	}
	return &tar.Header{Name: name, Typeflag: tar.TypeDir, Mode: 0o700}, ""
}

// WriteFile writes an executable file and its directories.
func WriteFile(t testing.TB, path, content string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o755))
}

var libraryPattern = regexp.MustCompile(`/\S+`)

// BuildRoot returns a directory with this machine's programs in /bin, and the libraries that they need.
func BuildRoot(t testing.TB, programs ...string) string {
	root := t.TempDir()
	copyFile := func(source, target string) {
		content, err := os.ReadFile(source)
		require.NoError(t, err)
		WriteFile(t, root+target, string(content))
	}
	for _, program := range programs {
		copyFile("/usr/bin/"+program, "/bin/"+program)
		libraries, err := exec.Command("ldd", "/usr/bin/"+program).Output()
		require.NoError(t, err)
		for _, library := range libraryPattern.FindAllString(string(libraries), -1) {
			copyFile(library, library)
		}
	}
	return root
}
