package shell

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// Decompressors are the names of the programs whose damaged input fails a task.
var Decompressors = strings.Fields(`gzip gunzip zcat pigz unpigz bgzip bzip2 bunzip2 bzcat xz unxz xzcat lzma unlzma lzcat
	zstd unzstd zstdcat zstdmt lz4 unlz4 lz4cat lz4c`)

var stdoutOptionPattern = regexp.MustCompile(`^(-[a-z]*c[a-z]*|--stdout|--to-stdout)$`)

// IsDecompressor reports whether program, a name or a path, is one of Decompressors, with or without a suffix as in pigz-2.8.
func IsDecompressor(program string) bool {
	name, _, _ := strings.Cut(path.Base(program), "-")
	return slices.Contains(Decompressors, name)
}

// inspectReader takes a process that exits with a non-zero status.
func (c *Checker) inspectReader(process *Process, exiting trace.Process) {
	if !IsDecompressor(process.name) && process.name != "samtools" {
		return
	}
	arguments := exiting.ReadArguments()
	writesStdout := strings.HasSuffix(process.name, "cat") || slices.ContainsFunc(arguments, stdoutOptionPattern.MatchString)
	onlyChecks := slices.ContainsFunc(arguments, isTestOption) || writesStdout && exiting.DiscardsStdout()
	if process.name == "samtools" {
		onlyChecks = slices.Contains(arguments, "quickcheck")
	}
	if onlyChecks {
		process.hasFailedCheck, c.hasTestedFailure = true, true
	}
}
