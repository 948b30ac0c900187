package agent

// A task may have 50,000 files, and a node hundreds of tasks. So only a task's first files have a goroutine beside its
// command, the others are verified afterwards, and all reads take one of the node's slots.

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/job/sandbox"
)

const (
	maxFollowedFileCount = 8
	// These bound the node's threads, descriptors and buffers for the reads of verifications, for the checks of the
	// further files, and for the fetches of rows with many objects.
	maxVerificationReadCount = 64
	maxFileCheckCount        = 64
	maxRowFetchCount         = 256
)

var (
	verificationSlots = semaphore.NewWeighted(maxVerificationReadCount)
	fileCheckSlots    = semaphore.NewWeighted(maxFileCheckCount)
	rowFetchSlots     = semaphore.NewWeighted(maxRowFetchCount)
)

// fileCheck verifies a file of the task on disk. It succeeds only after commandEnded has been closed.
type fileCheck func(ctx context.Context, commandEnded <-chan struct{}) error

// heldWorker is a sandbox whose worker has had files that are not verified yet.
type heldWorker struct {
	key sandboxKey
	box *sandbox.Sandbox
}

func runInSlot(ctx context.Context, slots *semaphore.Weighted, run func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return run()
}

// addFileCheck precedes the first command. An error of check discards the result.
func (e *execution) addFileCheck(check fileCheck) {
	if e.fileChecks = append(e.fileChecks, check); len(e.fileChecks) <= maxFollowedFileCount {
		e.startInput(check)
	} else if len(e.fileChecks) == maxFollowedFileCount+1 {
		e.startInput(func(ctx context.Context, commandEnded <-chan struct{}) error {
			if err := waitForClose(ctx, commandEnded); err != nil {
				return err
			}
			return e.runFileChecks(ctx, e.fileChecks[maxFollowedFileCount:])
		})
	}
}

// runFileChecks follows the end of the commands.
func (e *execution) runFileChecks(ctx context.Context, checks []fileCheck) error {
	return transferFiles(ctx, len(checks), func(ctx context.Context, index int) error {
		return runInSlot(ctx, fileCheckSlots, func() error { return checks[index](ctx, e.commandEnded) })
	})
}

func (e *execution) verifySpools() (err error) {
	for index := 0; index < len(e.spools) && err == nil; index++ {
		err = e.spools[index].verifyContent()
	}
	return err
}

// releaseSandbox follows a task that box has run without an error. A worker may keep what it has read, so it serves
// no other task before releaseWorkers.
func (e *execution) releaseSandbox(key sandboxKey, box *sandbox.Sandbox, task sandbox.Task) {
	if key.worker != nil && (len(e.fileChecks) > 0 || task.Input != nil && task.Input.Path != "") {
		e.heldWorkers = append(e.heldWorkers, heldWorker{key, box})
	} else {
		e.agent.sandboxes.put(e.attempt.job, key, box)
	}
}

// releaseWorkers follows the verification of the task's files. It ends the workers unless that has succeeded.
func (e *execution) releaseWorkers() {
	if len(e.heldWorkers) == 0 {
		return
	}
	j, isIntact := e.attempt.job, e.observed.Fault == nil && e.observed.InputFault == nil
	if !isIntact && e.attempt.ctx.Err() != nil {
		// A revocation has interrupted the checks, and must not cost a start.
		ctx, cancel := e.agent.newWorkerContext(e.attempt.ctx, j, e.heldWorkers[0].key.worker)
		defer cancel()
		isIntact = e.runFileChecks(ctx, e.fileChecks) == nil && e.verifySpools() == nil
	}
	for _, held := range e.heldWorkers {
		if isIntact {
			e.agent.sandboxes.put(j, held.key, held.box)
		} else {
			held.box.Close()
		}
	}
}
