package table

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job/table/tablepb"
)

const (
	// URLScheme starts the cells that are pinned.
	URLScheme = "s3://"
	// MaxRowCount bounds a sheet, and maxTaskCount its product with the values.
	MaxRowCount  = 10_000_000
	maxTaskCount = 100_000_000
	// maxVariableCount and maxVariablesSize bound the variables of one task. The kernel takes 128 KiB for one.
	maxVariableCount = 1024
	maxVariablesSize = 120 << 10
	// A page has up to maxPageRowCount rows, and fewer if the variables of so many tasks could exceed maxPageSize.
	maxPageRowCount = 2048
	maxPageSize     = 1 << 20
)

// Builder validates and encodes a job's rows and values. A sheet precedes the values.
type Builder struct {
	header    tablepb.Header
	usedNames []string
	// cells has those of all pages, and rowEnds the end of each row in it.
	cells   strings.Builder
	rowEnds []int
	// maxSize bounds the bytes of one task's variables.
	maxSize   int
	taskCount int64
}

// NewBuilder returns a builder for a job with these NAME=VALUE pairs.
func NewBuilder(environment []string) *Builder {
	b := &Builder{taskCount: 1}
	b.header.Patterns = map[string]*tablepb.Pattern{}
	for _, assignment := range environment {
		name, _, _ := strings.Cut(assignment, "=")
		b.usedNames = append(b.usedNames, name)
	}
	return b
}

func (b *Builder) addName(name string) error {
	if len(b.usedNames) >= maxVariableCount {
		return fmt.Errorf("a task has more than the limit of %d variables", maxVariableCount)
	}
	err := checkName(name, b.usedNames)
	b.usedNames = append(b.usedNames, name)
	return err
}

// EstimateURLCount returns an upper bound of a sheet's pinned cells. A search for all of URLScheme would stop at each s.
func EstimateURLCount(sheet string) int { return strings.Count(sheet, "://") }

// AddSheet adds the rows of a CSV or TSV text. It calls addURL once for each distinct cell that is pinned.
func (b *Builder) AddSheet(text string, addURL func(url string) error) error {
	lineCount := min(strings.Count(text, "\n"), MaxRowCount)
	isAdded, namesSize := make(map[string]struct{}, min(lineCount, EstimateURLCount(text))), 0
	b.rowEnds = make([]int, 0, lineCount)
	b.cells.Grow(len(text))
	addHeader := func(names []string) error {
		for _, name := range names {
			if err := b.addName(name); err != nil {
				return fmt.Errorf("in the header: %w; if this line is a title, delete it", err)
			}
			namesSize += len(name) + len("=")
		}
		b.header.Columns = names
		return nil
	}
	addRow := func(cells []string) error {
		start := b.cells.Len()
		for _, cell := range cells {
			if strings.HasPrefix(cell, URLScheme) {
				count := len(isAdded)
				if isAdded[cell] = struct{}{}; len(isAdded) > count {
					if err := addURL(cell); err != nil {
						return err
					}
				}
			} else if strings.HasPrefix(strings.TrimLeftFunc(cell, isInvisible), URLScheme) {
				return fmt.Errorf("the URL %.200q has spaces before it", cell)
			}
			b.cells.WriteString(cell)
			b.cells.WriteByte(0)
		}
		if len(b.rowEnds) == MaxRowCount {
			return fmt.Errorf("the table has more than the limit of %d rows", MaxRowCount)
		}
		b.rowEnds, b.maxSize = append(b.rowEnds, b.cells.Len()), max(b.maxSize, namesSize+b.cells.Len()-start)
		return b.checkSize()
	}
	err := scanSheet(text, addHeader, addRow)
	b.taskCount = int64(len(b.rowEnds))
	return err
}

func (b *Builder) checkSize() error {
	if b.maxSize > maxVariablesSize {
		return fmt.Errorf("a task's variables have %d bytes and the limit is %d", b.maxSize, maxVariablesSize)
	}
	return nil
}

// AddEach multiplies the tasks so far by the values.
func (b *Builder) AddEach(each api.Each) error {
	if err := b.addName(each.Name); err != nil {
		return err
	}
	if len(each.Values) == 0 {
		return fmt.Errorf("the list of %s is empty", each.Name)
	}
	if index := slices.IndexFunc(each.Values, isInvalidText); index >= 0 {
		return fmt.Errorf("value %d of %s has a NUL byte or invalid UTF-8", index+1, each.Name)
	}
	for index, value := range each.Values {
		if err := checkPadding(value); err != nil {
			return fmt.Errorf("value %d of %s: %w", index+1, each.Name, err)
		}
	}
	if b.taskCount *= int64(len(each.Values)); b.taskCount > maxTaskCount {
		return newTaskCountError(b.taskCount)
	}
	longest := slices.MaxFunc(each.Values, func(first, second string) int { return len(first) - len(second) })
	b.maxSize += len(each.Name) + len("=") + len(longest)
	b.header.Each = append(b.header.Each, &tablepb.Each{Name: each.Name, Values: each.Values})
	return b.checkSize()
}

func newTaskCountError(count int64) error {
	return fmt.Errorf("the job has at least %d tasks and the limit is %d", count, maxTaskCount)
}

// HasSheet reports whether the rows come from a sheet, and not from a listing. b may be nil.
func (b *Builder) HasSheet() bool { return b != nil && len(b.header.Columns) > 0 }

// DescribeSheet returns what a status shows in place of the INPUT arguments.
func (b *Builder) DescribeSheet() string {
	return fmt.Sprintf("table of %d rows: %.200s", len(b.rowEnds), strings.Join(b.header.Columns, ", "))
}

// HasVariable reports whether name is a column or an --each. b may be nil.
func (b *Builder) HasVariable(name string) bool {
	hasName := func(each *tablepb.Each) bool { return each.Name == name }
	return b != nil && (slices.Contains(b.header.Columns, name) || slices.ContainsFunc(b.header.Each, hasName))
}

// AddPattern records what a cell selects, unless it is a plain URL of one object.
func (b *Builder) AddPattern(cell string, directorySize int, selections []glob.Selection) {
	pattern := &tablepb.Pattern{DirectorySize: uint32(directorySize)}
	for _, selection := range selections {
		pattern.Selections = append(pattern.Selections, &tablepb.Selection{
			Prefix: selection.Prefix, Glob: selection.Glob,
			DotElementCount: uint32(selection.DotElementCount), SelectsDirectories: selection.SelectsDirectories,
		})
	}
	b.header.Patterns[cell] = pattern
}

// countOccurrences returns for each row the number of identical ones before it. Rows whose hashes collide are counted
// together, and still get distinct numbers.
func (b *Builder) countOccurrences() []uint32 {
	occurrences, start := make([]uint32, len(b.rowEnds)), 0
	countByHash, seed := make(map[uint64]uint32, len(b.rowEnds)), maphash.MakeSeed()
	for index, end := range b.rowEnds {
		hash := maphash.String(seed, b.cells.String()[start:end])
		occurrences[index], start = countByHash[hash], end
		countByHash[hash]++
	}
	return occurrences
}

// encode returns the object's header, and the pages that follow it. The builder cannot be used afterwards.
func (b *Builder) encode() (header, pages []byte, err error) {
	pageRowCount := min(maxPageRowCount, maxPageSize/max(1, b.maxSize))
	b.header.RowCount, b.header.PageRowCount = uint32(len(b.rowEnds)), uint32(pageRowCount)
	var cells, compressed []byte
	occurrences := b.countOccurrences()
	for firstRow, start := 0, 0; firstRow < len(b.rowEnds); firstRow += pageRowCount {
		endRow := min(firstRow+pageRowCount, len(b.rowEnds))
		end := b.rowEnds[endRow-1]
		cells = append(cells[:0], b.cells.String()[start:end]...)
		compressed = s2.Encode(compressed[:cap(compressed)], cells)
		page := tablepb.Page{CompressedCells: compressed, Occurrences: occurrences[firstRow:endRow]}
		encoded, err := page.MarshalVT()
		if err != nil {
			return nil, nil, err
		}
		pages, start = append(pages, encoded...), end
		b.header.PageEnds = append(b.header.PageEnds, int64(len(pages)))
	}
	header, err = b.header.MarshalVT()
	return header, pages, err
}
