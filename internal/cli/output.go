package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// addJSONFlag adds --json to command and returns its value.
func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

// printJSON writes value as one line of JSON.
func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printJSONLines writes one line of JSON for each value.
func printJSONLines[Value any](output io.Writer, values []Value) error {
	for _, value := range values {
		if err := printJSON(output, value); err != nil {
			return err
		}
	}
	return nil
}

// newTable returns a writer that aligns tab-separated columns. The caller flushes it.
func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// printRow writes escaped cells to a table.
func printRow(table *tabwriter.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeText(fmt.Sprint(cell))
	}
	fmt.Fprintln(table, strings.Join(texts, "\t"))
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// escapeText replaces control characters and invalid UTF-8 with Go escape sequences,
// so that users' text can neither drive a terminal nor forge a line or a column.
func escapeText(text string) string { return escapeExcept(text, "") }

// escapeLines is escapeText for text whose newlines and tabs are layout.
func escapeLines(text string) string { return escapeExcept(text, "\n\t") }

func escapeExcept(text, allowed string) string {
	isUnsafe := func(r rune) bool {
		return r == utf8.RuneError || !unicode.IsGraphic(r) && !strings.ContainsRune(allowed, r)
	}
	var escaped strings.Builder
	for {
		index := strings.IndexFunc(text, isUnsafe)
		if index < 0 {
			return escaped.String() + text
		}
		_, size := utf8.DecodeRuneInString(text[index:])
		quoted := strconv.Quote(text[index : index+size])
		escaped.WriteString(text[:index])
		escaped.WriteString(quoted[1 : len(quoted)-1])
		text = text[index+size:]
	}
}
