package agent

import (
	"bytes"
	"context"
	"io"
	"strings"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shuffle"
)

// Simulator stands in for a task's programs where no process can run, as under testing/synctest. It returns
// the task's named files. command has a line for each of the stage's, and inputURL is empty for a reducer or a row.
type Simulator func(
	ctx context.Context, command, inputURL string, row SimulatedRow, stdin io.Reader, stdout io.Writer,
) (files map[string][]byte, err error)

// SimulatedRow has a task's own NAME=VALUE pairs, and the content of its row's files by their relative paths.
type SimulatedRow struct {
	Variables []string
	Files     map[string][]byte
}

func (e *execution) simulateStage(output io.Writer) (*jobpb.Failure, error) {
	task := &e.attempt.task
	var inputURL string
	var stdin io.Reader
	row := SimulatedRow{Variables: jobplan.ListVariables(e.plan, task)}
	if task.Stage > 0 {
		stdin, _ = e.startReduceInput()
	} else if jobplan.IsSheetRow(task) {
		stdin, row.Files = strings.NewReader(""), map[string][]byte{}
		for index, pinned := range jobplan.ListObjects(task) {
			var content bytes.Buffer
			if err := shuffle.CopyExtent(e.ctx, e.agent.config.Objects, shuffle.NewPinnedExtent(e.plan, pinned), &content); err != nil {
				return nil, err
			}
			row.Files[task.Row.Paths[index]] = content.Bytes()
		}
	} else {
		input := new(bytes.Buffer)
		if e.piece != nil {
			input.Write(e.piece.Data)
		} else if err := shuffle.CopyExtent(e.ctx, e.agent.config.Objects, shuffle.NewPinnedExtent(e.plan, task.Input), input); err != nil {
			return nil, err
		} else if e.plan.PieceSize > 0 {
			return e.splitFile(sandbox.File{Data: input.Bytes()}, output)
		}
		inputURL, stdin = jobplan.FormatURL(e.plan, task.Input.BucketId, task.Input.Key), input
	}
	files, err := e.agent.config.Simulator(e.ctx, strings.Join(e.plan.Stages[task.Stage].Commands, "\n"), inputURL, row, stdin, output)
	for name, data := range files {
		e.files = append(e.files, sandbox.File{Name: name, Data: data})
	}
	return nil, err
}
