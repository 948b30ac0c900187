package sandbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// maxAnswerBytes bounds the line of an answer, and maxMessageBytes what a result keeps of its message.
	maxAnswerBytes  = 1 << 20
	maxMessageBytes = 2 << 10
)

// taskLine is what a worker reads for each task. Input and InputFile are null for a task without one input.
type taskLine struct {
	ID              string            `json:"id"`
	Input           *string           `json:"input"`
	InputFile       *string           `json:"input_file"`
	OutputFile      string            `json:"output_file"`
	OutputDirectory string            `json:"output_directory"`
	Variables       map[string]string `json:"variables"`
}

func (l *taskLine) encode() ([]byte, error) {
	// The worker has evicted package json from the processor's caches, so that costs several times its usual time.
	if l.Input != nil && l.InputFile != nil && len(l.Variables) == 0 {
		if !strings.ContainsFunc(*l.Input+*l.InputFile, needsJSONEscape) {
			return []byte(`{"id":"` + l.ID + `","input":"` + *l.Input + `","input_file":"` + *l.InputFile +
				`","output_file":"` + l.OutputFile + `","output_directory":"` + l.OutputDirectory + "\",\"variables\":{}}\n"), nil
		}
	}
	return l.encodeAnyLine()
}

func needsJSONEscape(character rune) bool {
	return character < ' ' || character > '~' || strings.ContainsRune(`"\`, character)
}

func (l *taskLine) encodeAnyLine() ([]byte, error) {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(l)
	return line.Bytes(), err
}

func newProtocolFailure(format string, arguments ...any) *sandboxpb.Failure {
	failure := newFailure(api.NonZeroExit, format, arguments...)
	failure.ExitCode = 1
	return failure
}

type workerAnswer struct {
	// An ID consists of digits, so it may come back as a string or as a number.
	ID      json.Number
	Status  *int
	Message json.RawMessage
}

// decodeAnswer uses a map, since package json would match a struct's fields without regard to case.
func decodeAnswer(line []byte) (answer workerAnswer, err error) {
	var fields map[string]json.RawMessage
	err = json.Unmarshal(line, &fields)
	answer.Message = fields["message"]
	err = errors.Join(err, json.Unmarshal(fields["id"], &answer.ID), json.Unmarshal(fields["status"], &answer.Status))
	return answer, err
}

// parseAnswer takes all that the worker has printed during the task with id. It returns the failure that the worker has
// reported, or the one of a first line that is no answer.
func parseAnswer(printed []byte, id string) (reported, violation *sandboxpb.Failure) {
	// These are the two forms in which libraries print a success.
	if string(printed) == `{"id": "`+id+`", "status": 0}`+"\n" || string(printed) == `{"id":"`+id+`","status":0}`+"\n" {
		return nil, nil
	}
	line, rest, isComplete := bytes.Cut(printed, []byte("\n"))
	answer, err := decodeAnswer(line)
	if isValid := err == nil && answer.ID.String() == id && answer.Status != nil; !isValid || !isComplete {
		return nil, newProtocolFailure(`the worker has printed %.200q on stdout, which is only for the line `+
			`{"id": ID, "status": NUMBER} with its task's ID; write the output to output_file, and messages to stderr`, line)
	}
	if bytes.HasPrefix(rest, []byte("{")) && bytes.Contains(rest, []byte(id)) {
		return nil, newProtocolFailure("the worker has printed two answers for one task")
	}
	if *answer.Status == 0 {
		return nil, nil
	}
	reported = newFailure(api.NonZeroExit, "the worker has answered with status %d", *answer.Status)
	reported.ExitCode = int32(min(max(*answer.Status, math.MinInt32), math.MaxInt32))
	var message string
	if json.Unmarshal(answer.Message, &message) != nil {
		message = string(answer.Message)
	}
	if message = strings.TrimSpace(message); message != "" {
		reported.Message = append(append(reported.Message, ": "...), message[:min(len(message), maxMessageBytes)]...)
	}
	return reported, nil
}

// workerPipes are the runner's ends of a worker's stdin and stdout.
type workerPipes struct {
	// stdin holds one page, so it becomes writable when the worker has read its line. It is -1 after closeStdin.
	stdin, stdout int
	// order is an edge-triggered epoll instance of both, which lists them in the order of their events. Nothing waits on
	// it. It tells whether the worker has printed before it had read its task, however late the runner wakes up.
	order int
	// unsent is the rest of the task's line, and printed all of stdout since its start.
	unsent, printed []byte
}

// openStdin returns the worker's end.
func (p *workerPipes) openStdin() (readEnd int, err error) {
	pipe, err := newPipe()
	if err != nil {
		return -1, err
	}
	p.stdin, p.stdout, p.printed = pipe[1], -1, make([]byte, 0, pageBytes)
	if p.order, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return -1, err
	}
	_, err = unix.FcntlInt(uintptr(p.stdin), unix.F_SETPIPE_SZ, int(pageBytes))
	return pipe[0], errors.Join(err, unix.SetNonblock(p.stdin, true), p.watch(p.stdin, unix.EPOLLOUT))
}

func (p *workerPipes) watch(descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)}
	return unix.EpollCtl(p.order, unix.EPOLL_CTL_ADD, descriptor, &event)
}

// takeEvents reports what the worker has done since the last call.
func (p *workerPipes) takeEvents() (hasRead, hasPrinted, hasPrintedFirst bool) {
	var events [2]unix.EpollEvent
	count, _ := unix.EpollWait(p.order, events[:], 0)
	for _, event := range events[:max(0, count)] {
		if int(event.Fd) == p.stdin {
			hasRead = true
		} else {
			hasPrinted, hasPrintedFirst = true, !hasRead
		}
	}
	return hasRead, hasPrinted, hasPrintedFirst
}

// send writes what fits of unsent. The runner holds the pipe's read end too, so the pipe never breaks.
func (p *workerPipes) send() error {
	count, err := unix.Write(p.stdin, p.unsent)
	if p.unsent = p.unsent[max(0, count):]; errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return err
}

// receive reads all that stdout holds, and reports whether the worker has printed a line, or too much for one.
func (p *workerPipes) receive() (isComplete bool) {
	for len(p.printed) < maxAnswerBytes {
		if p.printed = readPipe(p.stdout, p.printed); len(p.printed) < cap(p.printed) {
			return bytes.IndexByte(p.printed, '\n') >= 0
		}
		p.printed = append(p.printed, 0)[:len(p.printed)]
	}
	return true
}

func (p *workerPipes) hasUnreadStdout() bool {
	size, _ := unix.IoctlGetUint32(p.stdout, unix.TIOCINQ)
	return size > 0
}

func (p *workerPipes) closeStdin() {
	closeAll(p.stdin)
	p.stdin = -1
}

func (p *workerPipes) close() { closeAll(p.stdin, p.stdout, p.order) }
