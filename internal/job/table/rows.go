package table

// A cell's objects lie in the directory of its column: /input/COLUMN/NAME for one object and its sidecars, and
// /input/COLUMN/PATH for the matches of a pattern. No path depends on the row's position, so a reused result is the
// one that the task would give.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
	"github.com/mobula-store/mobula/internal/job/table/tablepb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// These bound the objects of one row, which travel with its task.
const (
	maxRowObjectCount = 50_000
	maxRowKeysSize    = 4 << 20
)

// cellObjects is what a cell with a URL selects.
type cellObjects struct {
	bucket *metadatapb.BucketRef
	// key is the cell's text after the bucket.
	key         string
	isDirectory bool
	// directorySize is the length of the part of each key that the task does not see.
	directorySize int
	// The cell's objects are count consecutive lookups of the page from first on.
	first, count int
	// sidecars has the lookup for each of the plan's rules, or -1 if the rule does not apply.
	sidecars []int
}

// sheetPage resolves the cells of consecutive rows with one request to each shard.
type sheetPage struct {
	*tableSource
	buckets      map[string]*metadatapb.BucketRef
	objectsByURL map[string]*cellObjects
	keys         []*metadatapb.NamedKey
	found        []*metadatapb.PinnedObject
}

// buildSheetRows returns the rows from firstRow up to endRow, which lie in one page, or the first ones of those.
func (s *tableSource) buildSheetRows(ctx context.Context, firstRow, endRow int) (rows []*jobpb.Task, err error) {
	pageIndex, rowIndex := firstRow/int(s.header.PageRowCount), firstRow%int(s.header.PageRowCount)
	start, end := s.plan.Table.HeaderSize, s.plan.Table.HeaderSize+s.header.PageEnds[pageIndex]
	if pageIndex > 0 {
		start += s.header.PageEnds[pageIndex-1]
	}
	var stored tablepb.Page
	if err := s.readMessage(ctx, start, end, &stored); err != nil {
		return nil, err
	}
	text, err := s2.Decode(nil, stored.CompressedCells)
	if err != nil {
		return nil, fmt.Errorf("%w: page %d of its table: %w", ErrUnusable, pageIndex, err)
	}
	width := len(s.header.Columns)
	cells := strings.Split(string(text), "\x00")[rowIndex*width:][:(endRow-firstRow)*width]
	page := sheetPage{
		tableSource: s, buckets: map[string]*metadatapb.BucketRef{},
		objectsByURL: make(map[string]*cellObjects, endRow-firstRow),
	}
	selected := make([]*cellObjects, 0, len(cells))
	for objectCount := 0; len(selected) < len(cells) && (objectCount < maxPageObjectCount || len(selected)%width > 0); {
		objects, err := page.selectObjects(cells[len(selected)])
		if err != nil {
			return nil, err
		}
		if selected = append(selected, objects); objects != nil {
			objectCount += objects.count
		}
	}
	if page.found, err = jobplan.GetPinnedObjects(ctx, s.objects.Metadata, s.plan, page.keys...); err != nil {
		return nil, err
	}
	for offset := 0; offset < len(selected); offset += width {
		row := page.buildRow(cells[offset:][:width], selected[offset:][:width])
		row.Row.Occurrence, rows = uint64(stored.Occurrences[rowIndex+len(rows)]), append(rows, row)
	}
	jobplan.StripCheckedObjects(page.found)
	return rows, nil
}

func (p *sheetPage) addLookup(bucket *metadatapb.BucketRef, key string) int {
	p.keys = append(p.keys, &metadatapb.NamedKey{Bucket: bucket, Key: key})
	return len(p.keys) - 1
}

// selectObjects adds the lookups for a cell. It returns nil if the cell is text.
func (p *sheetPage) selectObjects(cell string) (*cellObjects, error) {
	location, isURL := strings.CutPrefix(cell, URLScheme)
	if !isURL {
		return nil, nil
	}
	if objects := p.objectsByURL[cell]; objects != nil {
		return objects, nil
	}
	bucketName, key, _ := strings.Cut(location, "/")
	if p.buckets[bucketName] == nil {
		p.buckets[bucketName] = jobplan.NewNamedKey(p.plan, jobplan.FindBucketID(p.plan, bucketName), "").Bucket
	}
	objects := &cellObjects{bucket: p.buckets[bucketName], key: key, first: len(p.keys)}
	p.objectsByURL[cell] = objects
	if pattern := p.header.Patterns[cell]; pattern != nil {
		first := decodeSelection(pattern.Selections[0])
		if objects.isDirectory = len(pattern.Selections) > 1 || !first.IsKey(); objects.isDirectory {
			matches, err := p.listMatches(bucketName, pattern)
			for _, match := range matches {
				p.addLookup(objects.bucket, match)
			}
			objects.directorySize, objects.count = int(pattern.DirectorySize), len(p.keys)-objects.first
			return objects, err
		}
		key = first.Prefix
	}
	p.addLookup(objects.bucket, key)
	objects.directorySize, objects.count = strings.LastIndexByte(key, '/')+1, 1
	for index := range p.plan.Sidecars {
		objects.sidecars = append(objects.sidecars, -1)
		if keys, _ := jobplan.ListSidecarKeys(p.plan.Sidecars[index:index+1], key); len(keys) > 0 {
			objects.sidecars[index] = p.addLookup(objects.bucket, keys[0])
		}
	}
	return objects, nil
}

func decodeSelection(selection *tablepb.Selection) glob.Selection {
	return glob.Selection{
		Prefix: selection.Prefix, Glob: selection.Glob,
		DotElementCount: int(selection.DotElementCount), SelectsDirectories: selection.SelectsDirectories,
	}
}

// listMatches returns the sorted keys of a pattern, and stops soon after maxRowObjectCount. An alternative that
// names one key has it, whether or not it exists. The result is empty if any other alternative has no match.
func (s *tableSource) listMatches(bucketName string, pattern *tablepb.Pattern) (keys []string, err error) {
	for _, encoded := range pattern.Selections {
		selection, earlierCount := decodeSelection(encoded), len(keys)
		if selection.IsKey() {
			keys = append(keys, selection.Prefix)
			continue
		}
		err = s.scanCandidates(bucketName, selection, func(key string) bool {
			if selection.Matches(key) {
				keys = append(keys, strings.Clone(key))
			}
			return len(keys)-earlierCount <= maxRowObjectCount
		})
		if err != nil || len(keys) == earlierCount {
			return nil, err
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// rowBuilder collects the objects of one row. Those of a failed row are the absent ones.
type rowBuilder struct {
	*sheetPage
	task     *jobpb.Task
	objects  []*metadatapb.PinnedObject
	absent   []*metadatapb.PinnedObject
	keysSize int
}

func (p *sheetPage) buildRow(cells []string, selected []*cellObjects) *jobpb.Task {
	row := &jobpb.Row{Variables: make([]string, len(cells))}
	b := rowBuilder{sheetPage: p, task: &jobpb.Task{Row: row}}
	for index, column := range p.header.Columns {
		if row.Variables[index] = column + "=" + cells[index]; selected[index] != nil {
			b.addCell(column, selected[index])
		}
	}
	for index := range p.plan.Sidecars {
		b.addSidecars(index, selected)
	}
	if len(b.objects) > maxRowObjectCount || b.keysSize > maxRowKeysSize {
		b.fail(api.InputUnavailable, "the row selects more than the limit of %d objects, or of %d bytes of keys",
			maxRowObjectCount, maxRowKeysSize)
	}
	if err := jobplan.CheckSiblings(p.plan, b.objects); err != nil {
		b.fail(api.InputUnavailable, "%v", err)
	}
	if b.task.Failure != nil {
		b.task.Sidecars, row.Paths, row.PathVariables = b.absent, nil, nil
	} else if len(b.objects) > 0 {
		b.moveLargestFirst()
		b.task.Input, b.task.Sidecars = b.objects[0], b.objects[1:]
	}
	return b.task
}

func (b *rowBuilder) fail(code api.TaskErrorCode, format string, arguments ...any) {
	if b.task.Failure == nil {
		b.task.Failure = jobplan.NewFailure(code, format, arguments...)
	}
}

func (b *rowBuilder) addObject(path string, pinned *metadatapb.PinnedObject) {
	b.objects, b.task.Row.Paths = append(b.objects, pinned), append(b.task.Row.Paths, path)
	b.keysSize += len(pinned.Key)
}

func (b *rowBuilder) addCell(column string, objects *cellObjects) {
	if objects.count == 0 {
		b.absent = append(b.absent, &metadatapb.PinnedObject{BucketId: objects.bucket.Id, Key: objects.key})
		b.fail(api.InputNotFound, "column %s: %s matched no object when the job started",
			column, jobplan.FormatURL(b.plan, objects.bucket.Id, objects.key))
	}
	path := column
	for _, pinned := range b.found[objects.first:][:objects.count] {
		if pinned.Object == nil {
			b.absent = append(b.absent, pinned)
			b.fail(api.InputNotFound, "column %s: %s did not exist when the job started",
				column, jobplan.FormatURL(b.plan, pinned.BucketId, pinned.Key))
		}
		path = column + "/" + pinned.Key[objects.directorySize:]
		b.addObject(path, pinned)
	}
	if objects.isDirectory {
		path = column
	}
	b.task.Row.PathVariables = append(b.task.Row.PathVariables, column+"="+taskenv.InputDirectory+"/"+path)
}

// addSidecars applies one of the plan's rules to each cell that names one object.
func (b *rowBuilder) addSidecars(ruleIndex int, selected []*cellObjects) {
	var absent []*metadatapb.PinnedObject
	isFound := false
	for index, objects := range selected {
		if objects == nil || objects.isDirectory || objects.sidecars[ruleIndex] < 0 {
			continue
		}
		pinned := b.found[objects.sidecars[ruleIndex]]
		if pinned.Object == nil {
			absent = append(absent, pinned)
			continue
		}
		isFound = true
		if err := jobplan.CheckSidecarAttempt(b.plan, b.found[objects.first], pinned); err != nil {
			b.fail(api.InputUnavailable, "%v", err)
		}
		// Two rules may derive one key.
		path := b.header.Columns[index] + "/" + pinned.Key[objects.directorySize:]
		if !slices.Contains(b.task.Row.Paths, path) {
			b.addObject(path, pinned)
		}
	}
	if !isFound {
		b.absent = append(b.absent, absent...)
		b.fail(api.InputNotFound, "no object of the row had the sidecar %s when the job started",
			jobplan.FormatSidecarRule(b.plan.Sidecars[ruleIndex]))
	}
}

func (b *rowBuilder) moveLargestFirst() {
	largest, paths := 0, b.task.Row.Paths
	for index, pinned := range b.objects {
		if pinned.Object.Blob.GetSize() > b.objects[largest].Object.Blob.GetSize() {
			largest = index
		}
	}
	b.objects[0], b.objects[largest] = b.objects[largest], b.objects[0]
	paths[0], paths[largest] = paths[largest], paths[0]
}
