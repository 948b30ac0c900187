package split

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// sample is a file whose pieces must each be a run of groups, after the header if that is repeated.
type sample struct {
	format Format
	header string
	groups []string
}

func chooseText(random *rand.Rand, texts ...string) string { return texts[random.IntN(len(texts))] }

func generateTable(random *rand.Rand, name api.SplitFormat, newline string) (s sample) {
	delimiter := map[api.SplitFormat]string{api.SplitCSV: chooseText(random, ",", ";"), api.SplitTSV: "\t"}[name]
	s.format = Format{Name: name, LacksHeader: random.IntN(4) == 0}
	if !s.format.LacksHeader {
		s.header = chooseText(random, "", "\n") + chooseText(random, "id", `"i`+newline+`d"`) + delimiter + "a" + delimiter + "note" + newline
		if random.IntN(2) == 0 {
			s.header = chooseText(random, "", "# version 2,\""+newline, "sep=;"+newline, "Run 7"+newline+newline) +
				chooseText(random, s.header, "#chrom"+delimiter+"1"+newline)
			s.format.HeaderLineCount = int64(strings.Count(s.header, "\n"))
		}
	}
	numericIndex := random.IntN(3)
	for range random.IntN(80) {
		fields := make([]string, 3)
		for index := range fields {
			fields[index] = chooseText(random, "7", `5" disk`, `""`, `"a`+newline+`b"`, `"a""`+newline+`""b"`, `"`+newline+newline+`"`,
				`"x,;`+"\t"+`"`, `"`+strings.Repeat("y"+newline, random.IntN(100))+`"`)
		}
		if !s.format.LacksHeader && s.format.HeaderLineCount == 0 && len(s.groups) < sampledRowCount {
			fields[numericIndex] = "7"
		}
		s.groups = append(s.groups, strings.Join(fields, delimiter)+newline)
	}
	return s
}

func generateSample(random *rand.Rand, name api.SplitFormat, newline string) sample {
	if IsTable(name) {
		return generateTable(random, name, newline)
	}
	s := sample{format: Format{Name: name}}
	s.header = map[api.SplitFormat]string{
		api.SplitVCF: strings.Repeat("##contig=<ID=1>"+newline, random.IntN(60)) + "#CHROM\tPOS" + newline,
		api.SplitSAM: strings.Repeat("@SQ\tSN:1"+newline, random.IntN(60)),
	}[name]
	// Mates have one name, or all reads are in pairs.
	hasDistinctNames := name == api.SplitFASTQ && random.IntN(3) == 0
	for number := range random.IntN(80) {
		group, suffix := "", chooseText(random, "/%d", " %d:N")
		recordCount := map[api.SplitFormat]int{api.SplitVCF: 1, api.SplitSAM: 1 + random.IntN(9)}[name]
		if recordCount = max(recordCount, 1+min(1, random.IntN(4))); hasDistinctNames {
			recordCount, suffix = 2, ".%d"
		}
		for mate := range recordCount {
			readName, size := fmt.Sprintf("r%d"+suffix, number, mate+1), random.IntN(30)
			group += strings.ReplaceAll(map[api.SplitFormat]string{
				api.SplitFASTQ: "@" + readName + "\n" + strings.Repeat("A", size) + "\n+\n" + strings.Repeat(chooseText(random, "@", "+"), size) + "\n",
				api.SplitFASTA: ">" + readName + "\n" + strings.Repeat("ACGT\n", random.IntN(1<<random.IntN(9))),
				api.SplitSAM:   fmt.Sprintf("r%d\t%d\t\"@\n", number, mate),
				api.SplitVCF:   fmt.Sprintf("1\t%d\t\"\n", number),
			}[name], "\n", newline)
			if name == api.SplitVCF {
				break
			}
		}
		s.groups = append(s.groups, group)
	}
	return s
}

func (s sample) checkPieces(t *testing.T, pieces []string, description string) {
	groups := s.groups
	for index, piece := range pieces {
		if index == 0 || s.format.repeatsHeader() {
			var hasHeader bool
			piece, hasHeader = strings.CutPrefix(piece, s.header)
			require.True(t, hasHeader, "%s, piece %d", description, index)
		}
		require.True(t, piece != "" || index == 0, description)
		for ; piece != ""; piece, groups = piece[len(groups[0]):], groups[1:] {
			require.True(t, len(groups) > 0 && strings.HasPrefix(piece, groups[0]), "%s, piece %d at %q", description, index, piece)
		}
	}
	require.Empty(t, groups, description)
}

func TestFormatsKeepRecordsWholeAndRepeatTheHeader(t *testing.T) {
	for name := range delimitersByFormat {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			pieceCounts := map[string]int{}
			for seed := range uint64(25) {
				random := rand.New(rand.NewPCG(seed, 0))
				newline := chooseText(random, "\n", "\r\n")
				s := generateSample(random, name, newline)
				s.header = chooseText(random, "", byteOrderMark) + s.header
				if last := len(s.groups) - 1; last >= 0 && random.IntN(2) == 0 {
					s.groups[last] = strings.TrimSuffix(s.groups[last], newline)
				}
				text, size := []byte(s.header+strings.Join(s.groups, "")), 20+random.Int64N(400)
				for encoding, file := range map[string][]byte{"text": text, "bgzf": compressBlocks(random, text), "gzip": compressMember(text, nil)} {
					description := fmt.Sprintf("seed %d, %s", seed, encoding)
					pieces, _, err := listPieces(file, size, s.format)
					require.NoError(t, err, description)
					pieces = append(pieces[:1], slices.DeleteFunc(pieces[1:], func(piece string) bool { return piece == "" })...)
					s.checkPieces(t, pieces, description)
					pieceCounts[encoding] += len(pieces)
				}
			}
			for encoding, count := range pieceCounts {
				require.Greater(t, count, 35, encoding)
			}
		})
	}
}

// Arbitrary text has unbalanced and misplaced quotes. A reader that starts again in each piece must still find the same records.
func TestPiecesOfMalformedCSVParseAsTheWholeDoes(t *testing.T) {
	parse := func(text string) [][]string {
		reader := csv.NewReader(strings.NewReader(text))
		reader.LazyQuotes, reader.FieldsPerRecord = true, -1
		records, err := reader.ReadAll()
		require.NoError(t, err)
		return records
	}
	for seed := range uint64(15) {
		random, text := rand.New(rand.NewPCG(seed, 0)), "a,b\n"
		for range 300 {
			text += chooseText(random, `a"b`, `c"`, ",", ",", "\n", "\n", ";", `,"q`+"\n"+`""",`)
		}
		pieces, _, err := listPieces([]byte(text), 30, Format{Name: api.SplitCSV, LacksHeader: true})
		require.NoError(t, err)
		var records [][]string
		for _, piece := range pieces {
			records = append(records, parse(piece)...)
		}
		require.Equal(t, parse(text), records, "seed %d", seed)
	}
}

func TestOtherContentThanTheDeclaredFormatIsRefused(t *testing.T) {
	records := strings.Repeat("@read\nACGT\n+\nIIII\n", 50)
	wrapped := strings.Repeat("@read\nACGTACGT\nACGT\n+\nIIIIIIII\nIII@\n", 50)
	for _, test := range []struct {
		name           api.SplitFormat
		text, expected string
	}{
		{api.SplitFASTQ, wrapped, "four lines"},
		{api.SplitFASTQ, records + wrapped, "four lines"},
		{api.SplitFASTQ, records + "\n" + records, "blank line"},
		{api.SplitFASTA, records, "not FASTA"},
	} {
		for _, file := range [][]byte{[]byte(test.text), compressMember([]byte(test.text), nil)} {
			_, _, err := listPieces(file, 200, Format{Name: test.name})
			require.ErrorIs(t, err, ErrMalformed)
			require.ErrorContains(t, err, test.expected)
		}
	}
}

func TestAmbiguousTableHeaderMustBeDeclared(t *testing.T) {
	for _, test := range []struct{ header, row, expectedCause string }{
		{"gene,count\n", "g,1\n", ""},
		{"\n,count\n", "g,1\n", ""},
		{"gene;count\n", "g;1,5\n", ""},
		{"gene,note\n", "g,\n", "may be data"},
		{"gene\n", "g\n", "may be data"},
		{"", "bob,smoker\n", "may be data"},
		{"Smokers,cohort\nname,status\n", "bob,smoker\n", "may be data"},
		{"g,NA\n", "g,1\n", "may be data"},
		{"g,#DIV/0!\n", "g,1\n", "may be data"},
		{"g,\"#NAME?\"\n", "g,1\n", "may be data"},
		{"g,Err:502\n", "g,1\n", "may be data"},
		{"gene,#reads\n", "g,1\n", ""},
		{"g,<LOD\n", "g,1\n", "may be data"},
		{"g,,x\n", "g,1,x\n", "may be data"},
		{"# made by X, version 2\ngene,count\n", "g,1\n", "starts with #"},
		{"#clade,count,species\n", "g,1\n", "starts with #"},
		{"#gene,count\n", "g,1\n", "starts with #"},
		{"gene,count\n#types,numeric\n", "g,1\n", "starts with #"},
		{"sep=;\ngene;count\n", "g;1\n", "sep= line"},
		{"sep=,\ngene,name\n", "g,a\n", "sep= line"},
		{"Run 7\ngene,name\n", "g,a\n", "title"},
		{"Run 7,\n\ngene,name\n", "g,a\n", "title"},
		{"Run 7\nLane 2\ngene;name\n", "g;a\n", "title"},
		{"Counts, run 7\ngene;name\n", "g;a\n", "title"},
		{"count\n", "g,1\n", "field count is 1"},
		{"Counts, run 7\ngene,count\n", "g,1\n", "second may belong to the header"},
		{"country,1990\n", "g,1\n", "may be data"},
		{"", "g,-1.5e3\n", "may be data"},
	} {
		for _, newline := range []string{"\n", "\r\n"} {
			s := sample{
				format: Format{Name: api.SplitCSV}, header: byteOrderMark + strings.ReplaceAll(test.header, "\n", newline),
				groups: slices.Repeat([]string{strings.ReplaceAll(test.row, "\n", newline)}, 100),
			}
			file := []byte(s.header + strings.Join(s.groups, ""))
			pieces, _, err := listPieces(file, 70, s.format)
			if test.expectedCause != "" {
				require.ErrorIs(t, err, ErrMalformed, test.header)
				require.ErrorContains(t, err, test.expectedCause, test.header)
				require.ErrorContains(t, err, "--header-lines N, or give --no-header")
				s.format.HeaderLineCount, s.format.LacksHeader = int64(strings.Count(test.header, "\n")), test.header == ""
				pieces, _, err = listPieces(file, 70, s.format)
			}
			require.NoError(t, err, test.header)
			require.Greater(t, len(pieces), 1)
			s.checkPieces(t, slices.DeleteFunc(pieces, func(piece string) bool { return piece == "" }), test.header)
		}
	}
}

func TestDeclaredLinesThatMissTheHeaderAreRefused(t *testing.T) {
	for _, test := range []struct{ header, row, expectedCause string }{
		{"\ngene,class\n", "g,coding\n", "they are blank"},
		{"\n\ngene,class\n", "g,coding\n", "they are blank"},
		{",\ngene,class\n", "g,coding\n", "they are blank"},
		{"\"\",\"\"\ngene,class\n", "g,coding\n", "they are blank"},
		{" \ngene,class\n", "g,coding\n", "they are blank"},
		{"\nRun 7\ngene,count\n", "g,1\n", "they start with a blank line"},
		{"gene,\"functional\nclass\"\n", "g,coding\n", "inside a quoted field"},
		{"# a,\"b\ngene;\"functional\n#class\nname\"\n", "g;coding\n", "inside a quoted field"},
	} {
		for _, newline := range []string{"\n", "\r\n"} {
			s := sample{
				format: Format{Name: api.SplitCSV, HeaderLineCount: int64(strings.Count(test.header, "\n")) - 1},
				header: byteOrderMark + strings.ReplaceAll(test.header, "\n", newline),
				groups: slices.Repeat([]string{strings.ReplaceAll(test.row, "\n", newline)}, 100),
			}
			file := []byte(s.header + strings.Join(s.groups, ""))
			_, _, err := listPieces(file, 70, s.format)
			require.ErrorIs(t, err, ErrMalformed, test.header)
			require.ErrorContains(t, err, test.expectedCause, test.header)
			s.format.HeaderLineCount++
			pieces, _, err := listPieces(file, 70, s.format)
			require.NoError(t, err, test.header)
			s.checkPieces(t, slices.DeleteFunc(pieces, func(piece string) bool { return piece == "" }), test.header)
		}
	}
}

// The two tables differ in no way that a program could detect, so only the declaration decides.
func TestDeclarationDecidesWhetherATableWithoutNumbersHasAHeader(t *testing.T) {
	rows := strings.Repeat("bob,smoker\n", 100)
	for _, first := range []string{"name,smoker\n", "alice,smoker\n"} {
		for _, lacksHeader := range []bool{false, true} {
			format := Format{Name: api.SplitCSV, LacksHeader: lacksHeader}
			if !lacksHeader {
				format.HeaderLineCount = 1
			}
			pieces, _, err := listPieces([]byte(first+rows), 70, format)
			require.NoError(t, err)
			pieces = slices.DeleteFunc(pieces, func(piece string) bool { return piece == "" })
			require.Greater(t, len(pieces), 1)
			content, expectedCount := strings.Join(pieces, ""), len(pieces)
			if lacksHeader {
				expectedCount = 1
			}
			require.Equal(t, expectedCount, strings.Count(content, first))
			require.Equal(t, rows, strings.ReplaceAll(content, first, ""))
		}
	}
}
