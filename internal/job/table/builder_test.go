package table

import (
	"encoding/csv"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func readRecords(text string) (records [][]string, err error) {
	add := func(cells []string) error { records = append(records, slices.Clone(cells)); return nil }
	return records, scanSheet(text, add, add)
}

func TestSheetsAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	expected := [][]string{{"a", "b"}, {"1", `5" x`}, {"2", ""}}
	for _, text := range []string{
		"a,b\n1,5\" x\n2,",
		"\ufeffa,b\r\n1,\"5\"\" x\"\r\n2,\r\n",
		"a\tb\r1\t5\" x\r2\t\r",
		"\n;\n\"a\";\"b\"\n \n1;5\" x\n\"\";\"\"\n2;\"\"\n\n",
		"a,b,,\n1,5\" x,,\n,,,\n2,,,\n",
		"a , b\n\u00a01 , \"5\"\" x\" \n\ufeff2\u200b, \n",
		"sep=|\r\na|b\r\n1|5\" x\r\n2|\r\n",
	} {
		records, err := readRecords(text)
		require.NoError(t, err, "%q", text)
		require.Equal(t, expected, records, "%q", text)
	}
}

func hasPadding(cell string) bool { return strings.TrimSpace(cell) != cell }

func quoteAll(records [][]string, separator string) (text string) {
	for _, record := range records {
		var cells []string
		for _, cell := range record {
			cells = append(cells, `"`+strings.ReplaceAll(cell, `"`, `""`)+`"`)
		}
		text += strings.Join(cells, separator) + "\n"
	}
	return text
}

func TestAnyCellSurvivesQuoting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		expected := [][]string{{"a", "b", "c"}}
		for range 1 + random.IntN(3) {
			row := []string{"", "", ""}
			for range random.IntN(12) {
				row[random.IntN(3)] += string([]rune("\",;\t\r\n é#\\")[random.IntN(10)])
			}
			row[random.IntN(3)] += "x"
			expected = append(expected, row)
		}
		var text strings.Builder
		writer := csv.NewWriter(&text)
		writer.Comma = []rune(",;\t")[random.IntN(3)]
		require.NoError(t, writer.WriteAll(expected))
		records, err := readRecords(text.String())
		if err != nil || slices.ContainsFunc(slices.Concat(expected...), hasPadding) {
			// The writer has left out quotes that tell a value from a comment, from padding, or from a lone quote.
			require.True(t, err == nil || regexp.MustCompile("starts with #|a quote joins").MatchString(err.Error()), "%q: %v", text.String(), err)
			records, err = readRecords(quoteAll(expected, string(writer.Comma)))
		}
		require.NoError(t, err, "%q", text.String())
		require.Equal(t, expected, records, "%q", text.String())
	}
}

func TestBadSheetsAreRejectedByLine(t *testing.T) {
	for text, expected := range map[string]string{
		"a,b\n\"1\n\",2\n\n3\n":              "line 5: the row has 1 cells and the header has 2",
		"a\n1,2\n":                           "line 2: the row has 2 cells",
		"a\n1\t2\n":                          "line 2: the row has 2 cells",
		"Samples\na,b\n1,2\n":                "line 2: the row has 2 cells",
		"Samples\na;b\n1;2\n":                "line 2: the row has 2 cells",
		"Samples,\na,b\n1,2\n":               "line 2: the row has a cell in a column without a name",
		"a,b\n":                              "line 1: the table is empty",
		"\n\n":                               "the table is empty",
		"a,b\n1,\"2\n3,4\n":                  "line 2: a quoted cell has no closing quote",
		"a,b\n\"1\"x,2\n":                    "line 2: text follows the closing quote",
		"a,b\n1,2\n #3,4\n":                  "line 3: it starts with #",
		"a,b\n1,2\n# batch 2\n":              "line 3: it starts with #",
		"a,b\n1,2\n\"# batch 2, new\",\n":    "line 3: it starts with #",
		"id,gene\n1,2\nId,Gene\n":            "line 3: the row repeats the header",
		"id,gene\n1,2\ngene,id\n":            "line 3: the row repeats the header",
		"a\n1\na\n2\n":                       "line 3: the row repeats the header",
		"#a,b\n1,2\n":                        "line 1: it starts with #",
		"a\tb\n1\t\"\n2\tx\n3\t\"\n":         "line 2: a quote joins the lines up to line 4",
		"a,b,c\r1,\",x\r2,5\",y\r":           "line 2: a quote joins the lines up to line 3",
		"a,b\n1,2\n\ufeffa,b\n":              "line 3: the row repeats the header",
		"a,b\n1,\" s3://b/k\"\n":             "line 2: the URL \" s3://b/k\" has spaces before it",
		"a\n\"\u00a0s3://b/k\"\n":            "line 2: the URL",
		"a\n\xe9\n":                          "line 2: it has a NUL byte or invalid UTF-8",
		"\na,b c\n1,2\n":                     `line 2: in the header: "b c" is not a valid name`,
		"a,,b\n1,2,3\n":                      `"" is not a valid name`,
		"a,a\n1,2\n":                         "the variable a is repeated",
		"a,given\n1,2\n":                     "the variable given is repeated",
		"PATH\n1\n":                          "PATH is special",
		"LD_PRELOAD\n1\n":                    "LD_PRELOAD is special",
		"MOBULA_GROUP\n1\n":                  "MOBULA_GROUP is special",
		"a\n" + strings.Repeat("x", 128<<10): "line 2: a task's variables have",
	} {
		err := NewBuilder([]string{"given=1"}).AddSheet(text, func(string) error { return nil })
		require.ErrorContains(t, err, expected, "%.100q", text)
	}
}

func TestBadValuesAreRejected(t *testing.T) {
	builder, many := NewBuilder(nil), make([]string, 20_000)
	require.NoError(t, builder.AddSheet("HISTOLOGY,_id\n1,2\n", nil))
	require.ErrorContains(t, builder.AddEach(api.Each{Name: "_id", Values: many}), "repeated")
	require.ErrorContains(t, builder.AddEach(api.Each{Name: "IFS", Values: many}), "special")
	require.ErrorContains(t, builder.AddEach(api.Each{Name: "a"}), "empty")
	require.ErrorContains(t, builder.AddEach(api.Each{Name: "b", Values: []string{"", "\x00"}}), "value 2 of b")
	require.ErrorContains(t, builder.AddEach(api.Each{Name: "e", Values: []string{"\t", "a b", "chr2\n"}}), "value 3 of e")
	require.NoError(t, builder.AddEach(api.Each{Name: "c", Values: many}))
	require.ErrorContains(t, builder.AddEach(api.Each{Name: "d", Values: many}), "400000000 tasks")
}
