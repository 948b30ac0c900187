package agent

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileChecksOfAllTasksAreBounded(t *testing.T) {
	const taskCount, fileCount = 10, 2000
	var activeCount, checkedCount atomic.Int64
	var tasks sync.WaitGroup
	errDamaged := errors.New("damaged")
	for taskIndex := range taskCount {
		tasks.Go(func() {
			e := &execution{ctx: t.Context()}
			for index := range fileCount {
				e.addFileCheck(func(ctx context.Context, commandEnded <-chan struct{}) error {
					defer activeCount.Add(-1)
					if activeCount.Add(1) > taskCount*maxFollowedFileCount+maxFileCheckCount {
						return errors.New("too many checks run at once")
					}
					if err := waitForClose(ctx, commandEnded); taskIndex > 0 {
						checkedCount.Add(1)
						return err
					} else if index == fileCount-1 {
						return errDamaged
					}
					return nil
				})
			}
			if e.finishInputs(); (taskIndex == 0) != errors.Is(e.observed.InputFault, errDamaged) {
				t.Errorf("task %d has the fault %v", taskIndex, e.observed.InputFault)
			}
		})
	}
	tasks.Wait()
	require.EqualValues(t, (taskCount-1)*fileCount, checkedCount.Load())
}

func TestPanicOfAnAttemptEndsNoNode(t *testing.T) {
	r := newRig(t, 1, 2, 1000)
	r.putInputs(3)
	r.panicCount.Store(3)
	r.requireOutputs(r.runJob(), 3)
}
