// Package imagetest builds archives and root file systems for tests.
package imagetest

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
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

// BuildRoot returns a new directory that CopyPrograms has filled.
func BuildRoot(t testing.TB, programs ...string) string {
	root := t.TempDir()
	require.NoError(t, CopyPrograms(root, programs...))
	return root
}

// CopyPrograms copies this machine's programs to /bin of root, with the libraries that they need.
func CopyPrograms(root string, programs ...string) error {
	sources := map[string]string{}
	for _, program := range programs {
		sources["/bin/"+program] = "/usr/bin/" + program
		libraries, err := exec.Command("ldd", "/usr/bin/"+program).Output()
		if err != nil {
			return fmt.Errorf("ldd %s: %w", program, err)
		}
		for _, library := range libraryPattern.FindAllString(string(libraries), -1) {
			sources[library] = library
		}
	}
	for target, source := range sources {
		content, err := os.ReadFile(source)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(root+target), 0o755), os.WriteFile(root+target, content, 0o755))
		if err != nil {
			return err
		}
	}
	return nil
}
