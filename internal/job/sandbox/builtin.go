package sandbox

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/gunzip"
)

// The runner itself plays a pipeline's first stage if that only copies or decompresses a small input. It computes the whole output
// before any stage starts. Unless that succeeds, as the program would without a message, the program runs. See journal/persistent-processes.md.

const (
	maxBuiltinCompressedBytes = 256 << 10
	maxBuiltinOutputBytes     = 1 << 20

	// gnuGzipMarker is in the help text of GNU gzip. Other implementations accept other formats.
	gnuGzipMarker = "bug-gzip@gnu.org"
)

// builtinKind is a program that the runner can play.
type builtinKind int

const (
	noBuiltin builtinKind = iota
	catBuiltin
	gzipBuiltin
)

// identifyBuiltin accepts only the programs that the system's packages install.
func identifyBuiltin(path string) builtinKind {
	resolved, _ := filepath.EvalSymlinks(path)
	switch resolved {
	case "/usr/bin/cat", "/bin/cat":
		return catBuiltin
	case "/usr/bin/gzip", "/bin/gzip":
		if content, _ := os.ReadFile(resolved); bytes.Contains(content, []byte(gnuGzipMarker)) {
			return gzipBuiltin
		}
	}
	return noBuiltin
}

var gzipLongOptions = map[string]string{
	"--stdout": "-c", "--to-stdout": "-c", "--decompress": "-d", "--uncompress": "-d", "--force": "-f", "--quiet": "-q",
}

// computeBuiltinOutput returns what the program would print, if it would succeed. input is the content of inputFile, which is the stage's stdin.
func (r *runner) computeBuiltinOutput(kind builtinKind, call program, inputFile string, input []byte) (output []byte, ok bool) {
	arguments := call.arguments[1:]
	hasOperand := len(arguments) > 0 && arguments[len(arguments)-1] == inputFile
	if hasOperand || len(arguments) > 0 && arguments[len(arguments)-1] == "-" {
		arguments = arguments[:len(arguments)-1]
	}
	if kind == catBuiltin {
		return input, len(arguments) == 0
	}
	var options string
	for _, argument := range arguments {
		if short, isLong := gzipLongOptions[argument]; isLong {
			argument = short
		}
		letters, isOption := strings.CutPrefix(argument, "-")
		if !isOption || letters == "" || strings.Trim(letters, "cdfq") != "" {
			return nil, false
		}
		options += letters
	}
	hasOption := func(letter rune) bool { return strings.ContainsRune(options, letter) }
	hasVariable := slices.ContainsFunc(call.environment, func(entry *byte) bool { return entry != nil && strings.HasPrefix(viewCString(entry), "GZIP=") })
	if !hasOption('d') || hasOperand && !hasOption('c') || hasVariable {
		return nil, false
	}
	// gzip's other formats start with 0x1f too, or with PK.
	if len(input) > 1 && input[0] != gunzip.Magic[0] && input[0] != 0 && !bytes.HasPrefix(input, []byte("PK")) {
		return input, hasOption('f') && hasOption('c')
	}
	if len(input) > maxBuiltinCompressedBytes {
		return nil, false
	}
	return r.decoder.Decompress(input, maxBuiltinOutputBytes)
}

// pipeFeeder writes the output of the runner's own stage. The pipe refers to the pages of data, so those must not change until the task ends.
type pipeFeeder struct {
	// pipe is -1 unless data is left.
	pipe int
	data []byte
	// keepsPipeSize makes a reader that stops early break the pipe whenever it would break the program's. isBroken says that it has.
	keepsPipeSize, isBroken bool
}

func (f *pipeFeeder) start(pipe int, data []byte) error {
	const defaultPipeBytes = 64 << 10
	if size := len(data) + int(pageBytes); size > defaultPipeBytes && !f.keepsPipeSize {
		_, _ = unix.FcntlInt(uintptr(pipe), unix.F_SETPIPE_SZ, min(size, streamBufferBytes))
	}
	f.pipe, f.data = pipe, data
	return f.feed()
}

// feed writes what fits. A reader that has gone ends the stage, which passes like one that SIGPIPE ended.
func (f *pipeFeeder) feed() (err error) {
	if len(f.data) > 0 {
		var count int
		count, err = unix.Vmsplice(f.pipe, []unix.Iovec{newIovec(f.data)}, unix.SPLICE_F_NONBLOCK)
		f.data = f.data[max(count, 0):]
	}
	if len(f.data) == 0 || errors.Is(err, unix.EPIPE) {
		f.close()
		return nil
	}
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return err
}

func (f *pipeFeeder) close() {
	closeAll(f.pipe)
	f.pipe, f.data, f.isBroken = -1, nil, f.isBroken || len(f.data) > 0
}
