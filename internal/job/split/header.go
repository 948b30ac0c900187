package split

import (
	"bytes"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// headerSampleSize holds the first rows of a table with thousands of columns.
	headerSampleSize   = bufferSize
	maxSampledRowCount = 100
)

var (
	// markedHeaderPattern matches the start of VCF, GFF and commented tables, of FASTA, and of SAM.
	markedHeaderPattern = regexp.MustCompile(`^([#>]|@[A-Z]{2}\t)`)
	// ErrHeader is the ErrMalformed of an input whose pieces may need its header.
	ErrHeader = fmt.Errorf("%w: it may start with a header, which only the first piece would get; omit --split, or give --record-lines 1 "+
		"if the map neither needs a header nor skips lines by their number", ErrMalformed)
	tableNamePattern = regexp.MustCompile(`(?i)\.[ct]sv$`)
)

// CheckHeader fails with ErrHeader if the file, whose name lacks the suffix of its compression, may start with a header.
func CheckHeader(file *io.SectionReader, name string) error {
	stream, _, err := openContent(file)
	if err != nil {
		return err
	}
	sample, err := stream.Peek(headerSampleSize)
	if ignoreEOF(err) != nil {
		return err
	}
	sample = bytes.TrimLeft(sample, " \r\n\ufeff")
	firstLine, _, _ := strings.Cut(string(sample), "\n")
	hasNames := tableNamePattern.MatchString(name) && !slices.ContainsFunc(strings.Split(strings.ReplaceAll(firstLine, "\t", ","), ","), isNumber)
	if !hasNames && !markedHeaderPattern.Match(sample) && !startsWithColumnNames(string(sample)) {
		return nil
	}
	return ErrHeader
}

func isNumber(field string) bool {
	_, err := strconv.ParseFloat(strings.Trim(field, "\" \r"), 64)
	return err == nil
}

// startsWithColumnNames reports whether the first line has no number, and either the second has one, or the first is a row of a table.
// It also does if a column has a name above a number in every other row.
func startsWithColumnNames(sample string) bool {
	lines := slices.DeleteFunc(strings.Split(sample, "\n"), func(line string) bool { return strings.TrimSpace(line) == "" })
	if len(lines) > 2 && !strings.HasSuffix(sample, "\n") {
		lines = lines[:len(lines)-1] // It is incomplete.
	}
	if len(lines) == 0 || strings.ContainsAny(lines[0][:1], "{[") {
		return false
	}
	splitFields, isRow := strings.Fields, false
	for _, separator := range []string{"\t", ",", ";", "|"} {
		if isRow = strings.Contains(lines[0], separator); isRow {
			splitFields = func(line string) []string { return strings.Split(line, separator) }
			break
		}
	}
	names := splitFields(lines[0])
	if !slices.ContainsFunc(names, isNumber) {
		return isRow || len(lines) > 1 && slices.ContainsFunc(splitFields(lines[1]), isNumber)
	}
	isNumeric := slices.Repeat([]bool{len(lines) > 1}, len(names))
	for _, line := range lines[1:min(len(lines), maxSampledRowCount)] {
		fields := splitFields(line)
		for index := range names {
			isNumeric[index] = isNumeric[index] && index < len(fields) && isNumber(fields[index])
		}
	}
	for index, name := range names {
		if isNumeric[index] && !isNumber(name) {
			return true
		}
	}
	return false
}
