package cli

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/minio/crc64nvme"
	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// readInputList returns the URLs of the file at path, or of stdin for "-".
func readInputList(in *invocation, path string) ([]string, error) {
	if path == "-" {
		return parseInputList(in.openStdin(), "stdin", in.stderr)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return parseInputList(file, path, in.stderr)
}

// parseInputList reads one literal URL per line. It ignores a byte order mark, CRLF, blank lines and indentation.
func parseInputList(source io.Reader, name string, warnings io.Writer) ([]string, error) {
	var urls []string
	lines := bufio.NewScanner(transform.NewReader(source, encodings.BOMOverride(transform.Nop)))
	lineNumber, hasWarned := 1, false
	for ; lines.Scan(); lineNumber++ {
		// Lists that were joined with cat have a byte order mark inside.
		line := strings.TrimLeftFunc(lines.Text(), func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' })
		if line == "" {
			continue
		}
		if err := checkInputLine(line); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", name, lineNumber, err)
		}
		if !hasWarned && strings.TrimRightFunc(line, unicode.IsSpace) != line {
			hasWarned = true
			fmt.Fprintf(warnings, "warning: %s, line %d: %q ends in white space, which is part of the key\n", escapeText(name), lineNumber, line)
		}
		urls = append(urls, line)
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("%s, line %d: %w", name, lineNumber, err)
	}
	if len(urls) == 0 {
		return nil, fmt.Errorf("%s lists no input", name)
	}
	return urls, nil
}

func checkInputLine(line string) error {
	switch _, key, err := client.ParseURL(line); {
	case !utf8.ValidString(line) || strings.Contains(line, "\x00"):
		return fmt.Errorf("%.200q is not UTF-8 text; save the list as UTF-8", line)
	case strings.Contains(line, "\r"):
		return fmt.Errorf("%.200q contains a carriage return; end lines with LF or CRLF", line)
	case err != nil || key == "":
		return fmt.Errorf("%.200q is not of the form s3://BUCKET/KEY", line)
	case strings.HasSuffix(key, "/"):
		return fmt.Errorf("%.200q is a prefix, and each line names one object; pass a prefix as an argument", line)
	}
	return nil
}

// resolveAssets uploads the local ones among assets, unless dryRun is set, and returns the stored ones.
func resolveAssets(in *invocation, assets []string, dryRun bool) ([]api.Asset, error) {
	var resolved []api.Asset
	getBucket := sync.OnceValues(func() (string, error) { return in.client.EnsureUserBucket(in.ctx) })
	for _, asset := range assets {
		if !isURL(asset) {
			info, err := os.Stat(asset)
			if err != nil {
				return nil, fmt.Errorf("--asset: %w", err)
			} else if !info.Mode().IsRegular() {
				return nil, fmt.Errorf("--asset %s is not a regular file; pack a directory with tar and unpack it with --init", asset)
			}
			warnAboutAssetText(in, asset)
			if dryRun {
				continue
			}
			bucket, err := getBucket()
			if err != nil {
				return nil, err
			}
			stored, err := uploadAsset(in, asset, bucket)
			if err != nil {
				return nil, prefixError("--asset "+asset, err)
			}
			asset = stored.String()
		} else {
			warnAboutAssetText(in, asset)
		}
		resolved = append(resolved, api.Asset{URL: asset})
	}
	return resolved, nil
}

// uploadAsset stores a file under the hash of its content, so it is uploaded once and no other job's asset is replaced.
func uploadAsset(in *invocation, path, bucket string) (objectName, error) {
	file, err := os.Open(path)
	if err != nil {
		return objectName{}, err
	}
	defer file.Close()
	before, err := file.Stat()
	if err != nil {
		return objectName{}, err
	}
	hash, sum := sha256.New(), crc64nvme.New()
	size, err := io.Copy(io.MultiWriter(hash, sum), file)
	if err != nil {
		return objectName{}, err
	}
	name := objectName{bucket, fmt.Sprintf("assets/%x/%s", hash.Sum(nil), filepath.Base(path))}
	if stored, err := in.client.StatRecord(in.ctx, bucket, name.key); err == nil && stored.Size == size && stored.Checksum == api.FormatChecksum(sum.Sum64()) {
		return name, nil
	}
	progress := newProgressBar(in.stderr, formatBytes)
	defer progress.close()
	progress.addTotal(size)
	options := client.UploadOptions{OnProgress: progress.addProgress, BeforeCommit: func() error { return checkUnchanged(file, before) }}
	_, err = in.client.Upload(in.ctx, bucket, name.key, file, size, options)
	return name, err
}
