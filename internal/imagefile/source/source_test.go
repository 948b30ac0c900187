package source

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/imagefile/imagetest"
)

const testPlatform = "linux/amd64"

// builtImage has its entries in the notation of imagetest.BuildArchive.
type builtImage struct {
	digest       string
	stored       []byte
	config       imagefile.Config
	entries      []string
	modifiedUnix map[string]int64
}

func buildImage(t *testing.T, add func(*Builder) error) (image builtImage, err error) {
	builder := NewBuilder()
	defer builder.Close()
	var stored bytes.Buffer
	if err = add(builder); err == nil {
		image.digest, err = builder.Write(t.Context(), &stored)
	}
	if err != nil {
		return image, err
	}
	image.stored, image.modifiedUnix = bytes.Clone(stored.Bytes()), map[string]int64{}
	reader, err := imagefile.NewReader(&stored, image.digest)
	require.NoError(t, err)
	defer reader.Close()
	image.config = reader.Config
	for entry, err := reader.Next(); err != io.EOF; entry, err = reader.Next() { //nolint:errorlint // Next returns it unwrapped.
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		image.modifiedUnix[entry.Path] = entry.ModifiedUnix
		image.entries = append(image.entries, entry.Path+map[imagefile.EntryType]string{
			imagefile.Directory: "/", imagefile.SymbolicLink: " -> " + entry.Target, imagefile.HardLink: " => " + entry.Target,
			imagefile.RegularFile: map[os.FileMode]string{0o644: "=", 0o755: "*="}[entry.Mode] + string(content),
		}[entry.Type])
	}
	return image, nil
}

func importLocation(t *testing.T, location string) (builtImage, error) {
	return buildImage(t, func(builder *Builder) error { return builder.AddLocation(t.Context(), location, testPlatform) })
}

func requireImport(t *testing.T, location string) builtImage {
	image, err := importLocation(t, location)
	require.NoError(t, err, location)
	return image
}

func writeTemporaryFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "source")
	require.NoError(t, os.WriteFile(path, content, 0o644))
	return path
}

func newContainer(t *testing.T, layers ...[]string) v1.Image {
	image := empty.Image
	for _, members := range layers {
		archive := imagetest.BuildArchive(t, members...)
		layer, err := tarball.LayerFromOpener(
			func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive)), nil },
		)
		require.NoError(t, err)
		image, err = mutate.AppendLayers(image, layer)
		require.NoError(t, err)
	}
	return image
}

func writeLayout(t *testing.T, image v1.Image) string {
	directory, err := layout.Write(t.TempDir(), empty.Index)
	require.NoError(t, err)
	require.NoError(t, directory.AppendImage(image))
	return string(directory)
}

func packDirectory(t *testing.T, directory string, options ...string) string {
	path := filepath.Join(t.TempDir(), "packed")
	output, err := exec.Command("tar", append(options, "-cf", path, "-C", directory, ".")...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func saveImage(t *testing.T, image v1.Image) string {
	path := filepath.Join(t.TempDir(), "saved.tar")
	require.NoError(t, tarball.WriteToFile(path, name.MustParseReference("saved.invalid/tool:1"), image))
	return path
}

// pushImage returns the location of image in a new registry on loopback, whose handler wrap may replace.
func pushImage(t *testing.T, image v1.Image, wrap func(http.Handler) http.Handler) string {
	server := httptest.NewServer(wrap(registry.New(registry.Logger(log.New(io.Discard, "", 0)))))
	t.Cleanup(server.Close)
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	reference, err := name.ParseReference(server.Listener.Addr().String() + "/lab/tool:1")
	require.NoError(t, err)
	require.NoError(t, remote.Write(reference, image))
	return "docker://" + reference.String()
}

func TestLayersAreFlattened(t *testing.T) {
	for description, test := range map[string]struct{ lower, upper, expected []string }{
		"whiteout": {
			[]string{"a/b=1", "a/c=2", "d/e=3"}, []string{"a/.wh.b=", ".wh.d=", ".wh.absent=", "absent/.wh.x="}, []string{"a/", "a/c=2"},
		},
		"whiteout keeps its own layer": {[]string{"a/b=1"}, []string{"a/c=2", ".wh.a="}, []string{"a/", "a/c=2"}},
		"opaque marker after its siblings": {
			[]string{"a/b/old=1", "a/c=2"}, []string{"a/b/new=3", "a/.wh..wh..opq="}, []string{"a/", "a/b/", "a/b/new=3"},
		},
		"opaque root":           {[]string{"a=1"}, []string{".wh..wh..opq=", "b=2"}, []string{"b=2"}},
		"directory over others": {[]string{"a=1", "b -> c", "c/d=2"}, []string{"a/", "b/", "c/"}, []string{"a/", "b/", "c/", "c/d=2"}},
		"file over a directory": {[]string{"a/b=1"}, []string{"a=2", "a/.wh.b="}, []string{"a=2"}},
		"file over a link":      {[]string{"a -> b", "b=1"}, []string{"a=2"}, []string{"a=2", "b=1"}},
		"link over a directory": {[]string{"a/x=1", "b/x=2"}, []string{"a -> b", "a/.wh.x="}, []string{"a -> b", "b/", "b/x=2"}},
		"entries below a link":  {[]string{"l -> u/l", "u/l/x=1"}, []string{"l/y=2", "l/.wh.x="}, []string{"l -> u/l", "u/", "u/l/", "u/l/y=2"}},
		"whiteout before the directory that replaces a link": {
			[]string{"l -> v", "v/x=1"}, []string{"l/.wh..wh..opq=", "l/.wh.x=", "l/", "l/y=2"}, []string{"l/", "l/y=2", "v/", "v/x=1"},
		},
		"entry below a removed link": {[]string{"l -> v", "v/x=1"}, []string{".wh.l=", "l/y=2"}, []string{"l/", "l/y=2", "v/", "v/x=1"}},
		"links stay in the root":     {[]string{"a -> /etc", "b -> ../../x"}, []string{"a/p=1", "/b/q=2"}, []string{"a -> /etc", "b -> ../../x", "etc/", "etc/p=1", "x/", "x/q=2"}},
		"hard links":                 {[]string{"z=1", "y => z"}, []string{"a => ./z", "z=2"}, []string{"a=1", "y => a", "z=2"}},
		"removed link target":        {[]string{"a=1", "b => a"}, []string{".wh.a="}, []string{"b=1"}},
		"devices":                    {[]string{"a=1", "dev/x=2"}, []string{"a!", "b => a", "dev/null!"}, []string{"dev/"}},
		"setuid":                     {nil, []string{"su*=1"}, []string{"su*=1"}},
	} {
		require.Equal(
			t,
			test.expected,
			requireImport(t, writeLayout(t, newContainer(t, test.lower, test.upper))).entries,
			description,
		)
	}
}

func TestInvalidArchivesAreRejected(t *testing.T) {
	complete := imagetest.BuildArchive(t, "a=1", "b=2")
	var oversized, compressed bytes.Buffer
	require.NoError(t, tar.NewWriter(&oversized).WriteHeader(&tar.Header{Name: "a", Size: imagefile.MaxContentBytes + 1}))
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(complete)
	require.NoError(t, compressor.Close())
	compressed.Bytes()[compressed.Len()-5] ^= 1
	for expected, archive := range map[string][]byte{
		`"a/../../x" leads outside`:  imagetest.BuildArchive(t, "a/../../x=1"),
		`"../x" leads outside`:       imagetest.BuildArchive(t, "a => ../x"),
		"is not a file of the image": imagetest.BuildArchive(t, "l -> /etc", "a => l/passwd"),
		"too many levels":            imagetest.BuildArchive(t, "a -> b", "b -> a", "a/c=1"),
		"a is not a directory":       imagetest.BuildArchive(t, "a=1", "a/b=2"),
		"names of at most 255":       imagetest.BuildArchive(t, strings.Repeat("n", 256)+"=1"),
		"it has no files":            imagetest.BuildArchive(t),
		"lacks its end marker":       complete[:1024],
		"unexpected EOF":             complete[:512],
		"invalid tar header":         bytes.Repeat([]byte("text"), 1000),
		"limit of 256 GiB":           oversized.Bytes(),
		"it is a SIF file":           []byte("#!/usr/bin/env run-singularity\n\x00SIF_MAGIC\x00"),
		"wrong checksum":             compressed.Bytes(),
	} {
		_, err := importLocation(t, writeTemporaryFile(t, archive))
		require.ErrorContains(t, err, expected)
	}
}

func TestAllSourcesOfOneContentHaveOneDigest(t *testing.T) {
	container := newContainer(
		t,
		[]string{"bin/bash*=1", "old=2"},
		[]string{".wh.old=", "etc/a=3", "etc/b => etc/a", "sh -> bin/bash"},
	)
	root := t.TempDir()
	imagetest.WriteFile(t, root+"/bin/bash", "1")
	require.NoError(t, os.Mkdir(root+"/etc", 0o750))
	require.NoError(t, os.WriteFile(root+"/etc/b", []byte("3"), 0o664))
	require.NoError(t, os.Link(root+"/etc/b", root+"/etc/a"))
	require.NoError(t, os.Symlink("bin/bash", root+"/sh"))
	expected := requireImport(t, root)
	require.Equal(t, "/bin/bash", expected.config.BashPath)
	for _, location := range []string{
		packDirectory(t, root), packDirectory(t, root, "--gzip"), packDirectory(t, root, "--xz"), packDirectory(t, root, "--bzip2"),
		packDirectory(t, root, "--zstd"), writeLayout(t, container), packDirectory(t, writeLayout(t, container), "--gzip"),
		saveImage(t, container), pushImage(t, container, func(inner http.Handler) http.Handler { return inner }),
	} {
		require.Equal(t, expected.digest, requireImport(t, location).digest, location)
	}
	configured, err := mutate.Config(
		container,
		v1.Config{Env: []string{"B=1", "A=x=y", "B=2"}, User: "1", Entrypoint: []string{"x"}},
	)
	require.NoError(t, err)
	image := requireImport(t, saveImage(t, configured))
	require.Equal(t, []string{"A=x=y", "B=2"}, image.config.Environment)
	require.NotEqual(t, expected.digest, image.digest)
}

func TestWrongDigestsAreRejected(t *testing.T) {
	original, changed := imagetest.BuildArchive(t, "a=right"), imagetest.BuildArchive(t, "a=wrong")
	layer := static.NewLayer(original, types.OCIUncompressedLayer)
	container, err := mutate.AppendLayers(empty.Image, layer)
	require.NoError(t, err)
	container, err = mutate.Config(container, v1.Config{Env: []string{"A=good"}})
	require.NoError(t, err)
	packed, err := os.ReadFile(packDirectory(t, writeLayout(t, container)))
	require.NoError(t, err)
	saved, err := os.ReadFile(saveImage(t, container))
	require.NoError(t, err)
	digest, err := layer.Digest()
	require.NoError(t, err)
	// Docker before version 25 names a layer by an ID that is no digest.
	legacy := imagetest.BuildArchive(
		t,
		"id/layer.tar="+string(original),
		`manifest.json=[{"Config":"c.json","Layers":["id/layer.tar"]}]`,
		fmt.Sprintf(`c.json={"rootfs":{"diff_ids":[%q]}}`, digest),
	)
	for _, archive := range [][]byte{packed, saved, legacy} {
		requireImport(t, writeTemporaryFile(t, archive))
		_, err = importLocation(t, writeTemporaryFile(t, bytes.ReplaceAll(archive, original, changed)))
		require.ErrorContains(t, err, "wrong digest")
	}
	for _, archive := range [][]byte{packed, saved} {
		_, err = importLocation(t, writeTemporaryFile(t, bytes.ReplaceAll(archive, []byte("A=good"), []byte("A=evil"))))
		require.ErrorContains(t, err, "configuration: wrong digest")
	}
	_, err = importLocation(t, pushImage(t, container, func(inner http.Handler) http.Handler {
		return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, digest.String()) {
				_, _ = response.Write(changed)
			} else {
				inner.ServeHTTP(response, request)
			}
		})
	}))
	require.ErrorContains(t, err, "checksum")
}

func TestLayoutSelectsThePlatform(t *testing.T) {
	index := v1.ImageIndex(empty.Index)
	for _, architecture := range []string{"arm64", "amd64", "unknown"} {
		index = mutate.AppendManifests(index, mutate.IndexAddendum{
			Add:        newContainer(t, []string{"a=" + architecture}),
			Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: architecture}},
		})
	}
	directory, err := layout.Write(t.TempDir(), mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: index}))
	require.NoError(t, err)
	require.Equal(t, []string{"a=amd64"}, requireImport(t, string(directory)).entries)
	require.NoError(t, directory.AppendImage(newContainer(t, []string{"b=1"})))
	_, err = importLocation(t, string(directory))
	require.ErrorContains(t, err, "it holds 2 images")

	foreign, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: "s390x"})
	require.NoError(t, err)
	_, err = importLocation(t, writeLayout(t, foreign))
	require.ErrorContains(t, err, "the image is for linux/s390x")
}

// recordingTransport sends nothing.
type recordingTransport struct{ requestCount int }

func (r *recordingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	r.requestCount++
	return nil, http.ErrNotSupported
}

func TestPlainHTTPIsPermittedOnlyOnLoopback(t *testing.T) {
	for url, expectedCount := range map[string]int{
		"http://127.0.0.2:5000/": 1, "http://[::1]/": 1, "http://localhost:1/": 1, "https://registry.invalid/": 1,
		"http://192.0.2.1:5000/": 0, "http://registry.invalid/": 0, "http://localhost.invalid/": 0,
	} {
		inner := &recordingTransport{}
		request := httptest.NewRequest(http.MethodGet, url, nil)
		_, err := encryptingTransport{inner}.RoundTrip(request) //nolint:bodyclose // It fails.
		require.Error(t, err)
		require.Equal(t, expectedCount, inner.requestCount, url)
	}
}

func TestOnlySourcesOfCurrentBytecodeKeepTheirTimes(t *testing.T) {
	const modifiedUnix = 1_700_000_000
	root := t.TempDir()
	for module, recordedUnix := range map[string]uint32{"current": modifiedUnix, "stale": 5, "ambiguous": imagefile.DefaultModifiedUnix} {
		imagetest.WriteFile(t, root+"/lib/"+module+".py", "pass")
		require.NoError(t, os.Chtimes(root+"/lib/"+module+".py", time.Time{}, time.Unix(modifiedUnix, 0)))
		header := binary.LittleEndian.AppendUint32([]byte("\xcb\r\r\n\x00\x00\x00\x00"), recordedUnix)
		imagetest.WriteFile(t, root+"/lib/__pycache__/"+module+".cpython-312.pyc", string(header))
	}
	times := requireImport(t, root).modifiedUnix
	require.EqualValues(t, modifiedUnix, times["lib/current.py"])
	require.EqualValues(t, modifiedUnix, times["lib/ambiguous.py"])
	require.EqualValues(t, imagefile.DefaultModifiedUnix, times["lib/stale.py"])
}

func TestPrefixIsAddedToItsBase(t *testing.T) {
	parent := t.TempDir()
	imagetest.WriteFile(t, parent+"/real/bin/tool", "new")
	imagetest.WriteFile(t, parent+"/real/conda-meta/history", "")
	require.NoError(t, os.Symlink("real", parent+"/env"))
	base := requireImport(t, writeTemporaryFile(t, imagetest.BuildArchive(t, "usr/bin/bash*=1", parent+"/env/old=2")))
	addPrefix := func(builder *Builder) error {
		require.NoError(t, builder.AddBase(bytes.NewReader(base.stored), base.digest))
		paths, err := ListPrefixPaths(parent + "/env/")
		require.NoError(t, err)
		return builder.AddPrefix(t.Context(), paths)
	}
	image, err := buildImage(t, addPrefix)
	require.NoError(t, err)
	require.Equal(t, parent+"/env/bin:"+parent+"/real/bin:/bin", image.config.GetSearchPath("/bin"))
	require.Equal(t, []string{"CONDA_PREFIX=" + parent + "/env"}, image.config.Environment)
	tool := parent[1:] + "/env/bin/tool"
	require.Subset(t, image.entries, []string{"usr/bin/bash*=1", tool + "*=new", parent[1:] + "/real/bin/tool => " + tool})
	require.NotContains(t, image.entries, parent[1:]+"/env/old=2")

	imagetest.WriteFile(t, parent+"/outside", "")
	require.NoError(t, os.Symlink(parent+"/outside", parent+"/real/bin/python"))
	_, err = buildImage(t, addPrefix)
	require.ErrorContains(t, err, "neither the prefix nor its base image has")
	_, err = ListPrefixPaths("/work/env")
	require.ErrorContains(t, err, "would hide prefix /work/env")
}

func TestFileThatChangesDuringTheImportIsRejected(t *testing.T) {
	root := t.TempDir()
	imagetest.WriteFile(t, root+"/a", "1")
	_, err := buildImage(t, func(builder *Builder) error {
		defer imagetest.WriteFile(t, root+"/a", "22")
		return builder.AddLocation(t.Context(), root, testPlatform)
	})
	require.ErrorContains(t, err, "changed while the image was built")
}
