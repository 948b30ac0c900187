package inputcheck

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// A large check runs in a child process. That has the tasks' priority, which a thread of the node cannot have without
// delaying its garbage collector. It is the kernel's first victim if memory runs out, and a signal cancels it.

const (
	// processName is the argv[0] that selects this role.
	processName = "mobula-input-check"
	// dataDescriptor is the file or the pipe to check.
	dataDescriptor = 3

	ioPriorityWhoProcess, ioPriorityIdle = 1, 3 << 13
)

// request is the child's stdin, whose end stops it. It checks the whole file, unless a field is set.
type request struct {
	Ranges   []Range
	IsStream bool
}

// event is one line of the child's stdout.
type event struct {
	// IntactSize is below the Offset of any damage.
	IntactSize int64   `json:",omitempty"`
	Damage     *Damage `json:",omitempty"`
	// PartIndex counts the parts of a stream before the one with Damage.
	PartIndex    int    `json:",omitempty"`
	SuspectRange *Range `json:",omitempty"`
	Error        string `json:",omitempty"`
}

// init runs on the main thread, which is the one whose priority serveRequest lowers.
func init() {
	if len(os.Args) > 0 && os.Args[0] == processName {
		events := json.NewEncoder(os.Stdout)
		if err := serveRequest(func(next event) { _ = events.Encode(next) }); err != nil {
			_ = events.Encode(event{Error: err.Error()})
		}
		syscall.Exit(0)
	}
}

func serveRequest(report func(event)) error {
	// The check is right without these, so their errors are ignored.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0)
	_, _, _ = unix.RawSyscall(unix.SYS_IOPRIO_SET, ioPriorityWhoProcess, 0, ioPriorityIdle)

	var received request
	if err := json.NewDecoder(os.Stdin).Decode(&received); err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		syscall.Exit(1) // The node has died.
	}()
	ctx, data := context.Background(), os.NewFile(dataDescriptor, "input")
	if received.IsStream {
		return checkParts(ctx, data, report)
	}
	var result event
	var err error
	if len(received.Ranges) > 0 {
		result.SuspectRange, err = findSuspectRange(ctx, data, received.Ranges)
	} else {
		d := new(decoder)
		result.Damage, err = d.checkFile(ctx, &progressReader{file: data, decoder: d, report: report}, fullLimits)
	}
	report(result)
	return err
}

// progressReader reports how much of a file the decoder has accepted.
type progressReader struct {
	file    io.ReaderAt
	decoder *decoder
	offset  int64
	report  func(event)
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if intactSize := min(r.offset-sourceBufferSize-maxMargin, r.decoder.bzip2BlockStart) - 1; intactSize > 0 {
		r.report(event{IntactSize: intactSize})
	}
	count, err := r.file.ReadAt(buffer, r.offset)
	if r.offset += int64(count); count > 0 {
		return count, nil
	}
	return 0, err
}

// runProcess runs a child over data, which it closes, and passes the child's events to handle.
func runProcess(ctx context.Context, sent request, data *os.File, handle func(event)) error {
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args, command.Env, command.Dir = []string{processName}, []string{"GOMAXPROCS=1"}, "/"
	command.ExtraFiles, command.SysProcAttr = []*os.File{data}, &syscall.SysProcAttr{Setpgid: true}
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	err := errors.Join(stdinErr, stdoutErr)
	if err == nil {
		err = command.Start()
	}
	if data.Close(); err != nil {
		return fmt.Errorf("start the input check: %w", err)
	}
	err = json.NewEncoder(stdin).Encode(sent)
	for events := json.NewDecoder(stdout); events.More(); {
		var next event
		if events.Decode(&next) != nil {
			break // The child has been killed, which Wait reports.
		}
		if handle(next); next.Error != "" {
			err = errors.New(next.Error)
		}
	}
	if err = errors.Join(err, command.Wait()); err == nil {
		return nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("input check: %w", err)
}
