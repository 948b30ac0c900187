package shell

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/compression"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// A decompressor's status does not tell damage from a missing file or from another format, which scripts often ignore.
// So when one fails, the Checker keeps the files that it was given, and decodes them after the task.

// maxSourceFiles bounds those files. Any further one counts as damaged.
const maxSourceFiles = 4096

// codec describes the programs of one compressed format.
type codec struct {
	programs, suffixes []string
	// formats are those that package compression knows. Without any, magic starts a file.
	formats []compression.Format
	magic   string
}

var codecs = []codec{
	{
		programs: strings.Fields("gzip gunzip zcat pigz unpigz bgzip"), suffixes: []string{".gz", ".bgz", ".tgz"},
		formats: []compression.Format{compression.Gzip, compression.BGZF},
	},
	{programs: strings.Fields("bzip2 bunzip2 bzcat"), suffixes: []string{".bz2"}, formats: []compression.Format{compression.Bzip2}},
	{programs: strings.Fields("xz unxz xzcat lzma unlzma lzcat"), suffixes: []string{".xz", ".lzma"}, formats: []compression.Format{compression.XZ}},
	{programs: strings.Fields("zstd unzstd zstdcat zstdmt"), suffixes: []string{".zst"}, formats: []compression.Format{compression.Zstd}},
	{programs: strings.Fields("lz4 unlz4 lz4cat lz4c"), suffixes: []string{".lz4"}, magic: "\x04\x22\x4d\x18"},
}

var (
	stdoutOptionPattern    = regexp.MustCompile(`^(-[a-z]*c[a-z]*|--stdout|--to-stdout)$`)
	decodeOptionPattern    = regexp.MustCompile(`^(-[a-zA-Z]*d.*|--dec.*|--unc.*)$`)
	forceOptionPattern     = regexp.MustCompile(`^(-[a-z]*f[a-z]*|--force)$`)
	recursiveOptionPattern = regexp.MustCompile(`^(-[a-z]*r[a-z]*|--recursive)$`)
	// nonOperandPattern matches an option, and a number, which is the value of one such as -p.
	nonOperandPattern = regexp.MustCompile(`^(-.|[0-9]+$)`)
)

// findCodec returns that of program, a name or a path with or without a suffix as in pigz-2.8, or nil.
func findCodec(program string) *codec {
	name, _, _ := strings.Cut(path.Base(program), "-")
	for index := range codecs {
		if slices.Contains(codecs[index].programs, name) {
			return &codecs[index]
		}
	}
	return nil
}

// IsDecompressor takes the argument of findCodec.
func IsDecompressor(program string) bool { return findCodec(program) != nil }

// decompressorCall is a running decompressor.
type decompressorCall struct {
	*codec
	name      string
	arguments []string
	// These are noted at the start, since a program may close its descriptors before it exits. stdin is nil unless it is a regular file.
	stdin                     *os.File
	stdinName                 string
	readsPipe, discardsStdout bool

	// After a failure, files may be damaged. isDamaged is set if a source is, or if it cannot be read again, as a pipe.
	files     []sourceFile
	isDamaged bool
}

// sourceFile is an open file, and its state when a decompressor failed on it.
type sourceFile struct {
	file *os.File
	info fs.FileInfo
}

// newDecompressorCall returns nil for any other program, and for a call that compresses.
func newDecompressorCall(name string, starting trace.Process) *decompressorCall {
	call := &decompressorCall{name: name}
	if call.codec = cmp.Or(findCodec(call.name), findCodec(starting.ReadExecutableName())); call.codec == nil {
		return nil
	}
	if call.arguments = starting.ReadArguments(); !call.decodes() {
		return nil
	}
	stdinType, stdinPath := starting.GetDescriptorType(0), starting.GetDescriptorPath(0)
	if call.readsPipe, call.discardsStdout = isPipe(stdinType), starting.DiscardsStdout(); stdinType.IsRegular() {
		call.stdin, _ = os.Open(stdinPath)
		call.stdinName, _ = os.Readlink(stdinPath)
	}
	return call
}

func isPipe(mode fs.FileMode) bool { return mode&(fs.ModeNamedPipe|fs.ModeSocket) != 0 }

// close accepts nil. It leaves files open.
func (d *decompressorCall) close() {
	if d != nil {
		d.stdin.Close()
	}
}

// inspectReader takes a process that exits with a non-zero status.
func (c *Checker) inspectReader(process *Process, exiting trace.Process) {
	if process.name == "samtools" && slices.Contains(exiting.ReadArguments(), "quickcheck") {
		process.hasFailedCheck, c.hasTestedFailure = true, true
	}
	call := process.decompressor
	// A program that ignores SIGPIPE fails when its output has lost its reader.
	if call == nil || !call.discardsStdout && exiting.OpenOutput().Close() {
		return
	}
	if call.addSources(exiting, maxSourceFiles-c.countSourceFiles()); !call.isDamaged && len(call.files) == 0 {
		return
	}
	process.mayHaveFoundDamage, process.hasFailedCheck = true, call.onlyChecks()
	c.hasTestedFailure = c.hasTestedFailure || process.hasFailedCheck
	damage := finding{
		kind: damageFinding, process: process, files: call.files,
		failure: &StageFailure{Program: process.name, StageCount: 1, Status: process.status, HasDamagedInput: true},
	}
	isIgnored := process.hasFailedCheck || c.AllowsDamagedInputs
	if isIgnored || call.isDamaged {
		damage.close()
		damage.files = nil
	}
	if !isIgnored {
		c.addFinding(damage)
	}
}

func (c *Checker) countSourceFiles() (count int) {
	for _, found := range c.findings {
		count += len(found.files)
	}
	return count
}

func (d *decompressorCall) hasOption(pattern *regexp.Regexp) bool {
	return slices.ContainsFunc(d.arguments, pattern.MatchString)
}

func (d *decompressorCall) decodes() bool {
	isLZ4File := func(argument string) bool { return d.magic != "" && d.isPromisedBy(argument) }
	return strings.Contains(d.name, "cat") || strings.Contains(d.name, "un") ||
		d.hasOption(decodeOptionPattern) || slices.ContainsFunc(d.arguments, isTestOption) || slices.ContainsFunc(d.arguments, isLZ4File)
}

func (d *decompressorCall) writesStdout() bool {
	return strings.Contains(d.name, "cat") || d.hasOption(stdoutOptionPattern)
}

func (d *decompressorCall) onlyChecks() bool {
	return slices.ContainsFunc(d.arguments, isTestOption) || d.writesStdout() && d.discardsStdout
}

func (c *codec) isPromisedBy(name string) bool { return slices.Contains(c.suffixes, path.Ext(name)) }

// addSources adds the operands, or else stdin, and keeps at most maxFileCount of them open.
func (d *decompressorCall) addSources(exiting trace.Process, maxFileCount int) {
	operands := slices.DeleteFunc(slices.Clone(d.arguments), nonOperandPattern.MatchString)
	// The argument of -o names the output.
	if index := slices.Index(d.arguments, "-o"); index >= 0 && index+1 < len(d.arguments) {
		operands = slices.DeleteFunc(operands, func(operand string) bool { return operand == d.arguments[index+1] })
	}
	if len(operands) == 0 {
		operands = []string{"-"}
	}
	for _, operand := range operands {
		switch sourcePath := exiting.ResolvePath(operand); {
		case operand != "-" && operand != "/dev/stdin":
			// gzip also finds a file by its name without the suffix.
			if !d.addSource(sourcePath) {
				d.addSource(sourcePath + d.suffixes[0])
			}
		case d.stdin != nil:
			d.addFile(d.stdin, d.stdinName)
			d.stdin = nil
		default:
			d.isDamaged = d.readsPipe
		}
		if d.isDamaged = d.isDamaged || len(d.files) > maxFileCount; d.isDamaged {
			return
		}
	}
}

// addSource reports whether sourcePath exists.
func (d *decompressorCall) addSource(sourcePath string) bool {
	info, err := os.Stat(sourcePath)
	switch {
	case err != nil:
		return false
	case info.IsDir():
		d.isDamaged = d.hasOption(recursiveOptionPattern)
	case isPipe(info.Mode()):
		d.isDamaged = true
	case info.Mode().IsRegular():
		if file, err := os.OpenFile(sourcePath, os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
			target, _ := os.Readlink(sourcePath)
			d.addFile(file, sourcePath, target)
		}
	}
	return true
}

// addFile keeps a file with these names if package inputcheck can decode it, and otherwise closes it.
func (d *decompressorCall) addFile(file *os.File, names ...string) {
	header := make([]byte, compression.HeaderSize)
	size, _ := file.ReadAt(header, 0)
	info, err := file.Stat()
	format := compression.DetectFormat(header[:size])
	// With -f, the programs copy any other format.
	isMisnamed := slices.ContainsFunc(names, d.isPromisedBy) && !slices.Contains(d.formats, format) && !d.hasOption(forceOptionPattern)
	if d.isDamaged = isMisnamed || d.magic != "" && bytes.HasPrefix(header, []byte(d.magic)); format == "" || err != nil {
		file.Close()
		return
	}
	d.files = append(d.files, sourceFile{file, info})
}

// mayBeDamaged is false only for a file that has not changed since the failure, and is intact.
func (s sourceFile) mayBeDamaged(deadline time.Time) bool {
	info, err := s.file.Stat()
	if err != nil || info.Size() != s.info.Size() || !info.ModTime().Equal(s.info.ModTime()) {
		return true
	}
	damage, err := inputcheck.Check(context.Background(), &deadlineReader{s.file, deadline})
	return damage != nil || err != nil
}

// deadlineReader needs no timer, which would not fire in a runner.
type deadlineReader struct {
	reader   io.Reader
	deadline time.Time
}

func (r *deadlineReader) Read(buffer []byte) (int, error) {
	if time.Now().After(r.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return r.reader.Read(buffer)
}
