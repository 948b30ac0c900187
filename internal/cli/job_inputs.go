package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"
	"unicode/utf8"

	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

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
