package imagefile

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

var testEntries = []*Entry{
	{Path: "a", Type: Directory},
	{Path: "a/\xff" + strings.Repeat("n", 200), Type: RegularFile, Size: 3 << 20, Mode: 0o755, ModifiedUnix: 7},
	{Path: "a-b", Type: SymbolicLink, Target: "/etc/../x"},
	{Path: "b", Type: HardLink, Target: "a/\xff" + strings.Repeat("n", 200)},
}

func writeTestImage(t *testing.T) (stored []byte, digest string) {
	var output bytes.Buffer
	writer, err := NewWriter(&output, Config{Environment: []string{"A=1"}, EntryCount: 4, ContentBytes: 3 << 20})
	require.NoError(t, err)
	for _, entry := range testEntries {
		require.NoError(t, writer.WriteEntry(entry, strings.NewReader(strings.Repeat("abc", 1<<20))))
	}
	digest, err = writer.Finish()
	require.NoError(t, err)
	return output.Bytes(), digest
}

func TestReaderReturnsTheWrittenEntries(t *testing.T) {
	stored, digest := writeTestImage(t)
	reader, err := NewReader(bytes.NewReader(stored), digest)
	require.NoError(t, err)
	defer reader.Close()
	require.Equal(t, []string{"A=1"}, reader.Config.Environment)
	for _, expected := range testEntries {
		entry, err := reader.Next()
		require.NoError(t, err)
		require.Equal(t, expected, entry)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("abc", int(entry.Size/3)), string(content))
	}
	_, err = reader.Next()
	require.Equal(t, io.EOF, err)
}

// Users record digests, so a change of the encoding must not go unnoticed.
func TestDigestIsStable(t *testing.T) {
	_, digest := writeTestImage(t)
	require.Equal(t, "sha256:5eddafe9b24e6705ce73beb87ca20004418d385415f35ac57440431526440773", digest)
}

func TestVerifySeparatesDamageFromSourceErrors(t *testing.T) {
	stored, digest := writeTestImage(t)
	_, err := Verify(bytes.NewReader(stored), digestPrefix+strings.Repeat("0", 64))
	require.ErrorContains(t, err, "its digest is "+digest)
	errSource := errors.New("source failed")
	for _, size := range []int{0, 1, len(stored) / 2, len(stored) - 1} {
		_, err = Verify(bytes.NewReader(stored[:size]), digest)
		require.ErrorIs(t, err, ErrInvalid)
		require.NotErrorIs(t, err, io.EOF)
	}
	for _, size := range []int{0, len(stored) / 2, len(stored)} {
		_, err = Verify(io.MultiReader(bytes.NewReader(stored[:size]), iotest.ErrReader(errSource)), digest)
		require.Equal(t, errSource, err)
	}
}

func TestVerifyRejectsInvalidEntries(t *testing.T) {
	link := tar.Header{Name: "root/a", Typeflag: tar.TypeSymlink, Linkname: "/etc"}
	for name, headers := range map[string][]tar.Header{
		"parent reference":    {{Name: "root/../a"}},
		"absolute path":       {{Name: "root//a"}},
		"outside root":        {{Name: "a"}},
		"below a link":        {link, {Name: "root/a/b"}},
		"over a link":         {link, {Name: "root/a"}},
		"hard link to a link": {link, {Name: "root/b", Typeflag: tar.TypeLink, Linkname: "root/a"}},
		"hard link outside":   {{Name: "root/b", Typeflag: tar.TypeLink, Linkname: "/etc/passwd"}},
		"missing parent":      {{Name: "root/a/b"}},
		"unsorted":            {{Name: "root/b"}, {Name: "root/a"}},
		"device":              {{Name: "root/a", Typeflag: tar.TypeChar}},
		"long name":           {{Name: "root/" + strings.Repeat("a", MaxNameBytes+1)}},
	} {
		var archive bytes.Buffer
		config, err := json.Marshal(Config{EntryCount: int64(len(headers))})
		require.NoError(t, err)
		writer := tar.NewWriter(&archive)
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: configMemberName, Size: int64(len(config))}))
		_, err = writer.Write(config)
		require.NoError(t, err)
		for _, header := range headers {
			require.NoError(t, writer.WriteHeader(&header))
		}
		require.NoError(t, writer.Close())
		var stored bytes.Buffer
		encoder := s2.NewWriter(&stored, s2.WriterSnappyCompat())
		require.NoError(t, errors.Join(encoder.EncodeBuffer(archive.Bytes()), encoder.Close()))
		sum := sha256.New()
		sum.Write(archive.Bytes())
		_, err = Verify(&stored, formatDigest(sum))
		require.ErrorIs(t, err, ErrInvalid, name)
		require.Regexp(t, "entry|path|member|link", err.Error(), name)
	}
}

func TestNewWriterRejectsInvalidConfigurations(t *testing.T) {
	for _, config := range []Config{
		{EntryCount: MaxEntryCount + 1}, {ContentBytes: MaxContentBytes + 1}, {Environment: []string{"=1"}}, {IsOnHost: true},
		{Prefixes: []string{"/work/env"}}, {Prefixes: []string{"/tmp"}}, {Prefixes: []string{"/"}}, {Prefixes: []string{"/a:b"}},
	} {
		_, err := NewWriter(io.Discard, config)
		require.ErrorIs(t, err, ErrInvalid, "%+v", config)
	}
}
