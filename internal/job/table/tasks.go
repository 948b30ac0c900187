package table

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sortedlist"
	"github.com/mobula-store/mobula/internal/job/table/tablepb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	// maxPageObjectCount ends a page of tasks early.
	maxPageObjectCount = 8192
	minNumberWidth     = 5
	// occurrenceRadix exceeds the length of any list of values, and is odd so that no digit is shifted out.
	occurrenceRadix = maxTaskCount + 1
)

// tableSource has a task for each row and each combination of values. Tasks are dealt to the streams in chunks of
// header.PageRowCount, so the rows of a chunk lie in one page.
type tableSource struct {
	objects *object.Service
	plan    *jobpb.Plan
	// pinned is the table's object. If it is nil, content has the bytes.
	pinned  *metadatapb.PinnedObject
	content []byte
	header  tablepb.Header
	axes    []axis
	// combinationCount is the number of tasks of one row.
	combinationCount, taskCount int
	numberWidth                 int
	// listed has the sorted row keys of a scan of the snapshot. They are the rows of a job without a sheet.
	// With one they have no position, and are the candidates for its prefixes and globs.
	listed *sortedlist.List
	// literals and sectionByGlob lead some globs to fewer candidates.
	literals      *glob.LiteralIndex
	sectionByGlob map[string]string
	// maxListedSize bounds the size of listed, unless it is 0.
	maxListedSize int64
	hiddenCount   int64
}

// axis is one --each.
type axis struct {
	assignments []string
	// occurrences has, for each value, the number of equal ones before it.
	occurrences []uint32
}

func newAxis(each *tablepb.Each) (a axis) {
	countByValue := make(map[string]uint32, len(each.Values))
	for _, value := range each.Values {
		a.assignments, a.occurrences = append(a.assignments, each.Name+"="+value), append(a.occurrences, countByValue[value])
		countByValue[value]++
	}
	return a
}

func openTable(ctx context.Context, objects *object.Service, plan *jobpb.Plan, maxSize int64) (_ *tableSource, err error) {
	s := &tableSource{objects: objects, plan: plan, maxListedSize: maxSize}
	if s.pinned, err = GetPinnedObject(ctx, objects.Metadata, plan); err != nil {
		return nil, err
	}
	return s, s.load(ctx)
}

// load reads the header, and lists the snapshot if the rows depend on it. Close follows its success.
func (s *tableSource) load(ctx context.Context) (err error) {
	s.listed = sortedlist.New(s.objects.TemporaryDirectory, maxRunSize)
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	if err := s.readMessage(ctx, 0, s.plan.Table.HeaderSize, &s.header); err != nil {
		return err
	}
	s.combinationCount = 1
	for _, each := range s.header.Each {
		s.axes, s.combinationCount = append(s.axes, newAxis(each)), s.combinationCount*len(each.Values)
	}
	if s.header.Each = nil; !s.hasSheet() || len(s.header.Patterns) > 0 {
		if err := s.listSnapshot(ctx); err != nil {
			return err
		}
	}
	if !s.hasSheet() {
		s.header.RowCount = uint32(s.listed.CountKeys())
	}
	if s.taskCount = int(s.header.RowCount) * s.combinationCount; s.taskCount > maxTaskCount {
		return fmt.Errorf("%w: %w", ErrUnusable, newTaskCountError(int64(s.taskCount)))
	}
	s.numberWidth = max(minNumberWidth, len(strconv.Itoa(s.taskCount-1)))
	return nil
}

func (s *tableSource) hasSheet() bool { return len(s.header.Columns) > 0 }

func (s *tableSource) NewScan(stream int) Scan {
	numbering := jobplan.NewTaskNumbering(s.objects.Metadata, s.plan, stream, len(s.plan.SnapshotIndexes))
	return &tableScan{tableSource: s, stream: stream, numbering: numbering, next: stream * int(s.header.PageRowCount)}
}

type tableScan struct {
	*tableSource
	stream    int
	numbering *jobplan.TaskNumbering
	// next is the number of the next task.
	next int
}

// CountTasks attributes all tasks to the first stream.
func (s *tableScan) CountTasks(context.Context) (int64, error) {
	if s.stream > 0 {
		return 0, nil
	}
	return int64(s.taskCount), nil
}

func (s *tableScan) GetHiddenCount() int64 {
	if s.stream > 0 {
		return 0
	}
	return s.hiddenCount
}

func (s *tableScan) ScanPages(ctx context.Context, visit func([]*jobpb.Task) (bool, error)) (hasMore bool, err error) {
	for continues := true; continues && err == nil && s.next < s.taskCount; {
		var tasks []*jobpb.Task
		if tasks, err = s.buildPage(ctx); err == nil {
			continues, err = visit(tasks)
		}
	}
	return s.next < s.taskCount, err
}

// buildPage returns the rest of the current chunk, or the start of that if it has many objects.
func (s *tableScan) buildPage(ctx context.Context) ([]*jobpb.Task, error) {
	chunkSize := int(s.header.PageRowCount)
	end := min(s.taskCount, (s.next/chunkSize+1)*chunkSize)
	firstRow, buildRows := s.next/s.combinationCount, s.buildInputRows
	if s.hasSheet() {
		buildRows = s.buildSheetRows
	}
	rows, err := buildRows(ctx, firstRow, (end-1)/s.combinationCount+1)
	if err != nil {
		return nil, err
	}
	end = min(end, (firstRow+len(rows))*s.combinationCount)
	tasks := make([]*jobpb.Task, 0, end-s.next)
	for objectCount := 0; s.next < end && objectCount < maxPageObjectCount; s.next++ {
		task := s.buildTask(rows[s.next/s.combinationCount-firstRow], s.next)
		// A dry run has no output bucket, and commits nothing.
		if s.plan.OutputBucket != nil {
			s.numbering.NumberTask(task)
		}
		tasks, objectCount = append(tasks, task), objectCount+1+len(task.Sidecars)
	}
	if s.next%chunkSize == 0 {
		s.next += (len(s.plan.SnapshotIndexes) - 1) * chunkSize
	}
	return tasks, nil
}

// buildTask returns the task with this number. row has all of it but its values and its identity.
func (s *tableSource) buildTask(row *jobpb.Task, number int) *jobpb.Task {
	task := row
	if len(s.axes) > 0 {
		task = &jobpb.Task{Input: row.Input, Sidecars: row.Sidecars, Failure: row.Failure, Row: &jobpb.Row{
			Variables: slices.Clip(row.Row.Variables), Occurrence: row.Row.Occurrence, InputUrl: row.Row.InputUrl,
			Paths: row.Row.Paths, PathVariables: row.Row.PathVariables,
		}}
	}
	stride := s.combinationCount
	for _, current := range s.axes {
		stride /= len(current.assignments)
		index := number / stride % len(current.assignments)
		task.Row.Variables = append(task.Row.Variables, current.assignments[index])
		task.Row.Occurrence = task.Row.Occurrence*occurrenceRadix + uint64(current.occurrences[index])
	}
	task.Row.Number, task.Row.Name = uint32(number), jobplan.FormatTaskName(number, s.numberWidth)
	return task
}

// buildInputRows returns the listed inputs from firstRow up to endRow.
func (s *tableSource) buildInputRows(ctx context.Context, firstRow, endRow int) ([]*jobpb.Task, error) {
	var keys []*metadatapb.NamedKey
	err := s.listed.ScanKeys(firstRow, func(rowKey string) bool {
		input := jobplan.ParseInputRowKey([]byte(rowKey))
		keys = append(keys, jobplan.NewNamedKey(s.plan, jobplan.FindBucketID(s.plan, input.Bucket), input.Key))
		return len(keys) < endRow-firstRow
	})
	if err != nil {
		return nil, err
	}
	inputs, err := jobplan.GetPinnedObjects(ctx, s.objects.Metadata, s.plan, keys...)
	if err != nil {
		return nil, err
	}
	rows, err := jobplan.BuildTasks(ctx, s.objects.Metadata, s.plan, inputs, nil)
	for _, row := range rows {
		row.Row = &jobpb.Row{InputUrl: jobplan.FormatURL(s.plan, row.Input.StripForTask().BucketId, row.Input.Key)}
	}
	return rows, err
}
