package cli

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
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
	case bytes.HasPrefix(text, []byte("\xff\xfe")) || bytes.HasPrefix(text, []byte("\xfe\xff")) || utf16Pattern.Match(text) || hasUTF16Lines(text):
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

// hasUTF16Lines reports whether sample is lines of printable characters in UTF-16, in either byte order.
func hasUTF16Lines(sample []byte) bool {
	return slices.ContainsFunc([]binary.ByteOrder{binary.LittleEndian, binary.BigEndian}, func(order binary.ByteOrder) bool {
		units := make([]uint16, len(sample)/2)
		_, err := binary.Decode(sample, order, units)
		return err == nil && slices.Contains(units, '\n') && !slices.ContainsFunc(utf16.Decode(units), func(r rune) bool {
			return !unicode.IsGraphic(r) && !unicode.IsSpace(r)
		})
	})
}

// warnAboutStoredAsset inspects the object that asset names, or those under it. It stops at the first transient error and returns that,
// because the client would retry each further read for as long.
func warnAboutStoredAsset(in *invocation, asset string) error {
	urls := []string{asset}
	if name, err := parseURL(asset); err == nil && name.isPrefix() {
		urls = nil
		for object, err := range in.client.ListObjects(in.ctx, name.bucket, client.ListOptions{Prefix: name.key}) {
			if client.IsTransient(err) {
				return err
			}
			if err != nil || len(urls) > api.MaxAssetFileCount {
				return nil // The submission reports it.
			}
			urls = append(urls, client.FormatURL(name.bucket, object.Key))
		}
	}
	warnings := make([]string, len(urls))
	group, ctx := errgroup.WithContext(in.ctx)
	group.SetLimit(maxAssetUploadCount)
	for index, url := range urls {
		group.Go(func() (err error) {
			if ctx.Err() == nil {
				warnings[index], err = inspectAssetText(in, url)
			}
			if client.IsTransient(err) {
				return err
			}
			return nil // The submission reports any other error.
		})
	}
	err := group.Wait()
	fmt.Fprint(in.stderr, strings.Join(warnings, ""))
	return err
}

// inspectAssetText returns the warning, if any, about the local file or the object that asset names.
func inspectAssetText(in *invocation, asset string) (string, error) {
	var reader io.ReadCloser
	name, err := parseObjectURL(asset)
	if err == nil {
		reader, err = in.client.OpenObject(in.ctx, name.bucket, name.key, client.GetOptions{Length: maxInspectedAssetBytes})
	} else {
		reader, err = os.Open(asset)
	}
	if err != nil {
		return "", err
	}
	defer reader.Close()
	if defect := findTextDefect(reader); defect != "" {
		return fmt.Sprintf("warning: --asset %s %s. Tasks see it unchanged, so a script fails and the patterns of grep -f miss\n", escapeText(asset), defect), nil
	}
	return "", nil
}
