package agent

import (
	"context"
	"io"
	"slices"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// The small objects of a row go to disk if there are more than maxRowMemoryFileCount.
	maxRowMemoryFileCount = 16
	// rowStdoutName is the input file of a row's later maps. No column has this name.
	rowStdoutName = "previous-output"
)

// runSheetRow runs a row of --tasks.
func (e *execution) runSheetRow(output io.Writer) (*jobpb.Failure, error) {
	task := &e.attempt.task
	var objects []*metadatapb.PinnedObject
	for _, pinned := range jobplan.ListObjects(task) {
		objects = append(objects, pinned)
	}
	files, err := e.openSharedObjects(objects)
	if err != nil {
		return nil, err
	}
	for index := range files {
		files[index].Name = task.Row.Paths[index]
	}
	return e.runCommands(sandbox.Task{RowFiles: files}, output)
}

// openSharedObjects is openPinned for several objects. It fetches those that the node lacks at once, as shared copies.
func (e *execution) openSharedObjects(objects []*metadatapb.PinnedObject) (files []sandbox.File, err error) {
	hasManyObjects := len(objects) > maxRowMemoryFileCount
	needsCopy := func(pinned *metadatapb.PinnedObject) bool {
		source := pinned.Object.Blob
		isSmallCopy := source.GetSize() <= blob.MaxSmallSize && len(source.GetCopies()) > 0
		return e.needsSharedCopy(pinned) || hasManyObjects && isSmallCopy
	}
	copies := make([]*sharedCopy, len(objects))
	if slices.ContainsFunc(objects, needsCopy) {
		err = transferFiles(e.ctx, len(objects), func(ctx context.Context, index int) error {
			fetch := func() (err error) {
				if pinned := objects[index]; needsCopy(pinned) {
					isOnDisk := hasManyObjects || pinned.Object.Blob.Size > blob.MaxSmallSize
					copies[index], err = e.agent.fetchSharedCopy(ctx, e.plan, pinned, isOnDisk)
				}
				return err
			}
			if hasManyObjects {
				return runInSlot(ctx, rowFetchSlots, fetch)
			}
			return fetch()
		})
	}
	files = make([]sandbox.File, len(objects))
	for index, pinned := range objects {
		if copies[index] != nil {
			files[index] = e.presentSharedCopy(copies[index], pinned)
		} else if err == nil {
			files[index], err = e.openPinned(pinned)
		}
	}
	return files, err
}

// needsSharedCopy reports whether other tasks of the job may have to fetch the same object from another node.
func (e *execution) needsSharedCopy(pinned *metadatapb.PinnedObject) bool {
	source := pinned.Object.Blob
	isRemote := e.attempt.isRemote || e.agent.findLocalCopy(source) == nil
	return isRemote && e.plan.Table != nil && len(source.GetCopies()) > 0
}

// newBatchInput describes a task whose only object has data.
func newBatchInput(plan *jobpb.Plan, task *jobpb.Task, data []byte) sandbox.BatchInput {
	input := sandbox.BatchInput{Data: data, IsRow: jobplan.IsSheetRow(task), Variables: jobplan.ListVariables(plan, task)}
	input.ModifiedUnixMs = task.Input.Object.ModifiedUnixMs
	if pinned := task.Input; input.IsRow {
		input.Name = task.Row.Paths[0]
	} else {
		input.Name, input.URL = jobplan.GetFileName(pinned.Key), jobplan.FormatURL(plan, pinned.BucketId, pinned.Key)
	}
	return input
}
