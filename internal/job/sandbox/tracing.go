package sandbox

import (
	"bytes"
	"errors"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// recordBufferBytes is the kernel's PIPE_BUF, which bounds a record.
const recordBufferBytes = 4 << 10

// processEvents are the sources of what a task's processes do.
type processEvents struct {
	notifier trace.Notifier
	// reportPipe is the FIFO at taskenv.ReportPath, and records holds an incomplete record from it.
	reportPipe int
	records    []byte
	// hasSignalFilter is set after trace.InstallFilter. The runner can then start no untraced task.
	hasSignalFilter bool
}

func (p *processEvents) open() error {
	var notifierErr, pipeErr error
	p.records = make([]byte, 0, recordBufferBytes)
	p.notifier, notifierErr = trace.OpenNotifier()
	p.reportPipe, pipeErr = unix.Open(taskenv.ReportPath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	return errors.Join(notifierErr, pipeErr)
}

// installSignalFilter precedes each child of the runner that is traced, or whose children are. It is idempotent.
func (p *processEvents) installSignalFilter() error {
	if p.hasSignalFilter {
		return nil
	}
	err := trace.InstallFilter()
	p.hasSignalFilter = err == nil
	return err
}

// addReportPipe creates the FIFO that processEvents reads. Tasks can only write to it.
func (b *rootBuilder) addReportPipe() {
	b.apply(taskenv.ReportPath, func(path string) error { return unix.Mkfifo(path, 0o200) })
}

// startTracing precedes the first process of a task that is no resident.
func (e *Execution) startTracing() {
	if e.hasNewProcesses {
		return
	}
	e.hasNewProcesses, e.events.records = true, e.events.records[:0]
	if e.request.Shell == nil {
		e.err = errors.Join(e.err, e.events.installSignalFilter())
		e.observer = e.executor.NewObserver()
		e.tracer = trace.NewTracer(e.observer, ptraceKey)
		if e.hostPrograms.root != nil {
			e.tracer.InspectProgram, e.tracer.InspectOpen = e.hostPrograms.recordExec, e.hostPrograms.recordOpen
		}
		e.tracer.Intercept = func(process *trace.Suspension) bool { return e.executor.Intercept(e, process) }
	}
	if e.readObserver != nil {
		e.tracer.Syscalls, e.readObserver.processes = e.readObserver, e.observer
	}
}

// readRecords passes the FIFO's records to the observer. It reads at most the capacity that a task can give the FIFO.
func (e *Execution) readRecords() {
	for range streamBufferBytes / recordBufferBytes {
		records := e.events.records
		count, _ := unix.Read(e.events.reportPipe, records[len(records):cap(records)])
		if count <= 0 {
			return
		}
		records = records[:len(records)+count]
		for bytes.IndexByte(records, 0) >= 0 || len(records) == recordBufferBytes {
			var record []byte
			if record, records, _ = bytes.Cut(records, []byte{0}); e.observer != nil {
				e.observer.AddRecord(string(record))
			}
		}
		e.events.records = append(e.events.records[:0], records...)
	}
}

// hasFailedStage reports whether the command, which still runs, has already failed.
func (e *Execution) hasFailedStage() bool {
	if e.hasNewProcesses {
		e.readRecords()
	}
	return e.observer != nil && e.observer.HasFailed()
}
