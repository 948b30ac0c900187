package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"regexp"

	"github.com/mobula-store/mobula/client"
)

const (
	// maxInspectedAssetBytes bounds the start of an asset that is searched for line endings.
	maxInspectedAssetBytes = 8 << 20
	// sampleBytes is the start of an asset that tells text from binary data.
	sampleBytes = 4 << 10
)

// utf16Pattern matches ASCII text in UTF-16 without a byte order mark.
var utf16Pattern = regexp.MustCompile(`^(?:(?:[\t\n\r -~]\x00){2,}|(?:\x00[\t\n\r -~]){2,})$`)

// findTextDefect names the property of an asset's text that makes scripts fail and patterns miss, or returns "".
func findTextDefect(reader io.Reader) string {
	// A read error only omits the warning: the upload or the submission reports it.
	text, _ := io.ReadAll(io.LimitReader(reader, sampleBytes))
	switch {
	case bytes.HasPrefix(text, []byte("\xff\xfe")) || bytes.HasPrefix(text, []byte("\xfe\xff")) || utf16Pattern.Match(text):
		return "is UTF-16; convert it with 'iconv -f UTF-16 -t UTF-8'"
	case bytes.IndexByte(text, 0) >= 0:
		return ""
	}
	remainder, _ := io.ReadAll(io.LimitReader(reader, maxInspectedAssetBytes-sampleBytes))
	switch text = append(text, remainder...); {
	case bytes.IndexByte(text, 0) >= 0:
		return ""
	case bytes.HasPrefix(text, []byte("\ufeff")) || bytes.Contains(text, []byte("\n\ufeff")):
		return "has a byte order mark (BOM); remove it with dos2unix"
	case bytes.Contains(text, []byte("\r\n")):
		return "has CRLF line endings; convert them with dos2unix"
	case bytes.IndexByte(text, '\r') >= 0:
		return "has carriage returns; convert them with mac2unix"
	}
	return ""
}

// warnAboutAssetText inspects the local file or the object that asset names.
func warnAboutAssetText(in *invocation, asset string) {
	var reader io.ReadCloser
	name, err := parseObjectURL(asset)
	if err == nil {
		reader, err = in.client.OpenObject(in.ctx, name.bucket, name.key, client.GetOptions{Length: maxInspectedAssetBytes})
	} else {
		reader, err = os.Open(asset)
	}
	if err != nil {
		return // The upload or the submission reports it.
	}
	defer reader.Close()
	if defect := findTextDefect(reader); defect != "" {
		fmt.Fprintf(in.stderr, "warning: --asset %s %s. Tasks see it unchanged, so a script fails and the patterns of grep -f miss\n", escapeText(asset), defect)
	}
}
