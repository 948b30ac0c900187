package client

import (
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const listedObject = `<Contents><Key>a%26b%2Bc%3C</Key><LastModified>2027-01-02T03:04:05.678Z</LastModified>` +
	`<ETag>&quot;0123456789abcdef0123456789abcdef-2&quot;</ETag><Size>42</Size><StorageClass>STANDARD</StorageClass></Contents>`

func formatListing(entries string) string {
	return xml.Header + `<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Prefix>a</Prefix>` +
		`<IsTruncated>true</IsTruncated><NextContinuationToken>token</NextContinuationToken>` + entries + `</ListBucketResult>`
}

func TestDecodeListing(t *testing.T) {
	document := formatListing(listedObject + `<CommonPrefixes><Prefix>a%20b/</Prefix></CommonPrefixes>`)
	page, err := decodeListing(document)
	require.NoError(t, err)
	require.Equal(t, listingPage{truncated: true, nextToken: "token", entries: []ObjectInfo{
		{Key: "a&b+c<", Size: 42, ETag: "0123456789abcdef0123456789abcdef-2", ModifiedAt: time.Date(2027, 1, 2, 3, 4, 5, 678e6, time.UTC)},
		{Key: "a b/", IsPrefix: true},
	}}, page)

	for length := range len(document) {
		_, err := decodeListing(document[:length])
		require.Error(t, err, "truncated to %d bytes", length)
	}
	for _, fields := range []string{"", "<Key>a&amp;b</Key>", "<Key>%zz</Key>", "<Key>a</Key><Size>large</Size>"} {
		_, err := decodeListing(formatListing("<Contents>" + fields + "</Contents>"))
		require.Error(t, err, fields)
	}
}

func BenchmarkDecodeListing(b *testing.B) {
	document := formatListing(strings.Repeat(listedObject, maxPageEntryCount))
	b.Run("tags", func(b *testing.B) {
		for b.Loop() {
			_, err := decodeListing(document)
			require.NoError(b, err)
		}
	})
	b.Run("encoding-xml", func(b *testing.B) {
		for b.Loop() {
			var reply struct{ Contents []ObjectInfo }
			require.NoError(b, xml.Unmarshal([]byte(document), &reply))
		}
	})
}
