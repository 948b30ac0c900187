package s3

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestParseRange(t *testing.T) {
	whole := byteRange{length: 10}
	for text, expected := range map[string]byteRange{
		"":                             whole,
		"bytes=0-":                     {0, 10, true},
		"bytes=4-7":                    {4, 4, true},
		"bytes=9-9":                    {9, 1, true},
		"bytes=4-99999999999999999999": {4, 6, true},
		"bytes=-3":                     {7, 3, true},
		"bytes=-30":                    {0, 10, true},
		"bytes=7-4":                    whole,
		"bytes=-":                      whole,
		"bytes=+1-2":                   whole,
		"bytes=0-1,4-5":                whole,
		"lines=0-1":                    whole,
	} {
		actual, err := parseRange(text, 10)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for text, size := range map[string]int64{"bytes=10-": 10, "bytes=10-12": 10, "bytes=-0": 10, "bytes=0-": 0, "bytes=-1": 0} {
		_, err := parseRange(text, size)
		require.ErrorIs(t, err, errUnsatisfiableRange, text)
	}
}

func FuzzParseRange(f *testing.F) {
	f.Add("bytes=4-7", int64(10))
	f.Add("bytes=-9223372036854775808", int64(1))
	f.Fuzz(func(t *testing.T, text string, size int64) {
		if size < 0 {
			return
		}
		for _, parse := range []func(string, int64) (byteRange, error){parseRange, parseCopyRange} {
			if selected, err := parse(text, size); err == nil {
				require.True(t, selected.offset >= 0 && selected.length <= size-selected.offset && (selected.length > 0 || size == 0), "%+v", selected)
			}
		}
	})
}

func FuzzParseCopySource(f *testing.F) {
	f.Add("a+b c/../%2F?versionId=7")
	f.Fuzz(func(t *testing.T, key string) {
		_, _, _, _ = parseCopySource(key)
		if key == "" || validateKey(key) != nil {
			return
		}
		bucketName, actual, _, err := parseCopySource("/runs/" + url.QueryEscape(key) + "?versionId=null")
		require.NoError(t, err)
		require.Equal(t, []string{"runs", key}, []string{bucketName, actual})
	})
}

// FuzzDocument checks that encoding/xml reads back a key and any text.
func FuzzDocument(f *testing.F) {
	f.Add("a<b>&\"]]>\r\n\t +%é\x01\xff", int64(1799398918007))
	f.Fuzz(func(t *testing.T, text string, milliseconds int64) {
		milliseconds %= 1 << 45
		d := newDocument("Result")
		d.encodeKeys = true
		d.addKey("Key", text)
		d.addText("Text", replaceInvalidXML(text))
		d.addTime("Time", milliseconds)
		d.closeElement("Result")
		var decoded struct {
			Key, Text string
			Time      time.Time
		}
		require.NoError(t, xml.Unmarshal(d.buffer, &decoded))
		key, err := url.QueryUnescape(decoded.Key)
		require.NoError(t, err)
		require.Equal(t, text, key)
		require.Equal(t, replaceInvalidXML(text), decoded.Text)
		require.Equal(t, milliseconds, decoded.Time.UnixMilli())
	})
}

// FuzzCompletion checks that any part list either selects the stored part or is rejected with a 400.
func FuzzCompletion(f *testing.F) {
	stored := []*metadatapb.Part{{Number: 3, Md5: make([]byte, 16), Blob: &blobpb.Blob{Size: 1}}}
	f.Add(`<CompleteMultipartUpload><Part><PartNumber>3</PartNumber><ETag>`+strings.Repeat("0", 32)+
		`</ETag><ChecksumCRC64NVME>AAAAAAAAAAA=</ChecksumCRC64NVME></Part></CompleteMultipartUpload>`, "CRC64NVME", "AAAAAAAAAAA=")
	f.Fuzz(func(t *testing.T, body, algorithmName, checksumText string) {
		request := completion{algorithm: algorithmsByName[algorithmName], checksumText: checksumText}
		if xml.Unmarshal([]byte(body), &request) != nil {
			return
		}
		var selected []*metadatapb.Part
		_, err := request.computeMD5()
		if err == nil {
			selected, _, err = request.selectParts(&metadatapb.Upload{}, stored)
		}
		if err != nil {
			require.Equal(t, http.StatusBadRequest, classifyError(err).Status)
			return
		}
		require.Equal(t, stored, selected)
	})
}

func TestCombinedChecksumEqualsThatOfAllBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chosen := algorithmsByName[rapid.SampledFrom([]string{"CRC32", "CRC32C", "CRC64NVME"}).Draw(t, "algorithm")]
		whole := chosen.newHash()
		var parts []*metadatapb.Part
		for _, data := range rapid.SliceOfN(rapid.SliceOf(rapid.Byte()), 1, 5).Draw(t, "parts") {
			partHash := chosen.newHash()
			partHash.Write(data)
			whole.Write(data)
			parts = append(parts, &metadatapb.Part{
				Blob:     &blobpb.Blob{Size: int64(len(data)), Checksum: checksum.Compute(data)},
				Checksum: &metadatapb.ClientChecksum{Algorithm: chosen.name, Digest: partHash.Sum(nil)},
			})
		}
		combined, err := combineChecksums(chosen, false, parts)
		require.NoError(t, err)
		require.Equal(t, whole.Sum(nil), combined.Digest)
	})
}

func TestMatchDomain(t *testing.T) {
	configured := []string{"example.org", "s3.example.org"}
	for _, test := range []struct {
		host    string
		domains []string
		bucket  string
		certain bool
	}{
		{"localhost", nil, "", true},
		{"127.0.0.1", nil, "", true},
		{"::ffff:127.0.0.1", nil, "", true},
		{"s3.localhost", nil, "", true},
		{"runs.localhost", nil, "runs", true},
		{"runs.2027.localhost", nil, "runs.2027", true},
		{"runs.s3.localhost", nil, "runs", true},
		{"runs.127.0.0.1", nil, "runs", true},
		{"runs.example.org", nil, "", false},
		{"s3.example.org", configured, "", true},
		{"runs.s3.example.org", configured, "runs", true},
		{"runs.example.org", configured, "runs", true},
		{"runs.example.net", configured, "", false},
	} {
		bucket, certain := matchDomain(test.host, test.domains)
		require.Equal(t, []any{test.bucket, test.certain}, []any{bucket, certain}, test.host)
	}
}

func TestOnlyDefinitiveErrorsBecome4xx(t *testing.T) {
	for _, test := range []struct {
		err    error
		status int
		code   string
	}{
		{fmt.Errorf("shard 3: %w", metadata.ErrNoSuchKey), 404, "NoSuchKey"},
		{rpc.Errorf(rpc.NotReady, "no copy is readable: %w", metadata.ErrNoSuchKey), 503, "ServiceUnavailable"},
		{rpc.Errorf(rpc.Absent, "the copy is missing"), 503, "ServiceUnavailable"},
		{rpc.Errorf(rpc.Corrupt, "block 3"), 503, "ServiceUnavailable"},
		{rpc.Errorf(rpc.Overloaded, "the queue is full"), 503, "SlowDown"},
		{context.DeadlineExceeded, 503, "ServiceUnavailable"},
		{object.ErrBucketReplaced, 503, "ServiceUnavailable"},
		{errors.New("unclassified"), 500, "InternalError"},
	} {
		failure := classifyError(test.err)
		require.Equal(t, []any{test.status, test.code}, []any{failure.Status, failure.Code}, test.err)
	}
}

func TestSlowWorkSendsWhitespaceBeforeItsError(t *testing.T) {
	release := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		e := &exchange{monitored: new(monitor.Request), Handler: &Handler{keepAliveDelay: time.Millisecond}, ctx: request.Context(), request: request, response: response}
		e.ticket = admission.NewController().NewTicket(response)
		e.attempt.Begin(request, time.Now())
		e.writeError(e.runWithKeepAlive(false, func() error {
			<-release
			return metadata.ErrPreconditionFailed
		}))
	}))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)

	var body bytes.Buffer
	for buffer := make([]byte, 1); !strings.HasPrefix(body.String(), xml.Header+"  "); body.Write(buffer) {
		_, err := response.Body.Read(buffer)
		require.NoError(t, err)
	}
	close(release)
	_, err = body.ReadFrom(response.Body)
	require.NoError(t, err)
	require.Regexp(t, `^<\?xml[^<]*<Error><Code>PreconditionFailed</Code>`, body.String())
}

func TestSlowReplyToHTSlibEndsItsConnection(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		e := &exchange{monitored: new(monitor.Request), Handler: &Handler{keepAliveDelay: time.Millisecond}, ctx: request.Context(), request: request, response: response}
		e.ticket = admission.NewController().NewTicket(response)
		e.attempt.Begin(request, time.Now())
		e.writeError(e.runWithKeepAlive(false, func() error {
			<-request.Context().Done()
			return metadata.ErrPreconditionFailed
		}))
	}))
	defer server.Close()
	for userAgent, expectedClose := range map[string]bool{"htslib/1.16 libcurl/7.88.1": true, "curl/7.88.1": false} {
		request, err := http.NewRequest(http.MethodPost, server.URL, nil)
		require.NoError(t, err)
		request.Header.Set("User-Agent", userAgent)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, expectedClose, response.Close, userAgent)
		require.Equal(t, expectedClose, response.TransferEncoding == nil, userAgent)
	}
}

func TestWriteConditionIsNeverDropped(t *testing.T) {
	for _, header := range []http.Header{
		{"If-Match": {""}}, {"If-Match": {`""`}}, {"If-Match": {`"a", "b"`}}, {"If-None-Match": {""}},
		{"If-None-Match": {`"a"`, "*"}}, {"If-Match": {"*"}, "If-None-Match": {"*"}},
	} {
		_, err := parseWriteCondition(header)
		require.IsType(t, &auth.Error{}, err, header)
	}
}

func BenchmarkEncodeListing(b *testing.B) {
	listing := new(metadata.Listing)
	for index := range maxPageEntries {
		listing.Objects = append(listing.Objects, &metadatapb.Object{Key: fmt.Sprintf("runs/2027/flowcell-17/sample-%06d.vcf.gz", index),
			Md5: make([]byte, 16), ModifiedUnixMs: 1799398918007, Blob: &blobpb.Blob{Size: 4096}})
	}
	b.Run("document", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			result := newDocument("ListBucketResult")
			result.addListing(listing, nil)
			documentPool.Put(result)
		}
	})
	b.Run("encoding/xml", func(b *testing.B) {
		type entry struct {
			Key, LastModified, ETag, StorageClass string
			Size                                  int64
		}
		type result struct{ Contents []entry }
		b.ReportAllocs()
		for b.Loop() {
			entries := make([]entry, len(listing.Objects))
			for index, version := range listing.Objects {
				entries[index] = entry{version.Key, time.UnixMilli(version.ModifiedUnixMs).UTC().Format("2006-01-02T15:04:05.000Z"),
					`"` + version.FormatETag() + `"`, storageClass, version.Blob.Size}
			}
			if _, err := xml.Marshal(result{entries}); err != nil {
				b.Fatal(err)
			}
		}
	})
}
