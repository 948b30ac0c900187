package shell

import (
	"bytes"
	_ "embed"
	"path"
	"regexp"
	"slices"
	"strings"
)

// MonitorVariable holds the process ID of the monitor in the environment of a decompressor that runs as its child.
const MonitorVariable = "MOBULA_MONITOR_PID"

// MonitorName is the process name of such a monitor.
const MonitorName = "mobula-monitor"

//go:embed monitor.bash
var monitorSource string

// FormatMonitor returns a script that runs the decompressor at programPath, and records damage in ReportPath.
func FormatMonitor(bashPath, programPath string) string {
	return strings.NewReplacer("@BASH_PATH@", bashPath, "@PROGRAM@", quoteWord(programPath), "@REPORT_PATH@", ReportPath,
		"@MONITOR_VARIABLE@", MonitorVariable, "@MONITOR_NAME@", MonitorName).Replace(monitorSource)
}

// libraryMessages are what libraries print for a truncated or corrupt input, and for nothing else.
var libraryMessages = []struct{ library, message string }{
	{"htslib", "[E::bgzf_read"}, {"htslib", "[E::bgzf_uncompress]"}, {"htslib", "] No BGZF EOF marker"},
	{"htslib", "[W::bam_hdr_read] EOF marker is absent"}, {"htslib", "[W::bgzf_read_block] EOF marker is absent"},
	{"htslib", "[W::hts_close] EOF marker is absent"}, {"htslib", "] Block CRC32 failure"}, {"htslib", "] Container header CRC32 failure"},
	{"htslib", "Could not parse the header of a bgzf block"},
	{"bwa", "[gzclose] buffer error"}, {"bwa", "[gzread] "},
	{"Python", "LZMAError: Corrupt input data"},
	{"Python", "\nEOFError: Compressed file ended"}, {"Python", "BadGzipFile: CRC check failed"}, {"Python", "\nzlib.error: Error -3 while decompressing data: invalid"},
	{"Java", "EOFException: Unexpected end of ZLIB input stream"}, {"Java", "ZipException: Corrupt GZIP trailer"},
}

// shortBlockPattern matches what bcftools concat --naive prints for a file that ends inside a block.
var shortBlockPattern = regexp.MustCompile(`Could not read [0-9]+ bytes: `)

// cramReadMessages are all that samtools prints for a CRAM that ends inside a container. With any other cause, one of otherCauseMessages precedes them.
var cramReadMessages = []string{
	"samtools view: error reading file", "samtools flagstat: error reading from", "samtools mpileup: error reading from", "samtools bam2fq: Failed to read bam record",
	"samtools sort: truncated file", "Failure while decoding file", "samtools view: retrieval of region", `.cram" is truncated`,
	"samtools idxstats: failed to process", "samtools merge: failed to read first record", "error: truncated input file",
}

// otherCauseMessages report a cause other than truncation, such as a missing reference, invalid SAM or unsorted reads.
var otherCauseMessages = []string{"[E::", "[W::sam_read", "samtools idxstats: file is not position sorted"}

// maxLibraryMessageBytes bounds the length of a message that FindLibraryDamage finds.
const maxLibraryMessageBytes = 128

// compressedSuffixes end the names of the inputs for which libraryMessages count. Another input may be a log that quotes them.
var compressedSuffixes = strings.Fields(".gz .bgz .tgz .bam .bcf .cram .bz2 .xz")

// HasCompressedSuffix reports whether name ends in one of compressedSuffixes.
func HasCompressedSuffix(name string) bool {
	return slices.Contains(compressedSuffixes, path.Ext(name))
}

// IsLibraryDamage reports whether message is that of a result of FindLibraryDamage.
func IsLibraryDamage(message string) bool {
	for _, known := range libraryMessages {
		if message == newLibraryFailure(known.library).String() {
			return true
		}
	}
	return false
}

func newLibraryFailure(library string) *StageFailure {
	return &StageFailure{Program: library, StageCount: 1, Status: 1, HasDamagedInput: true}
}

// FindLibraryDamage returns the library that reports damage in the end of a task's stderr, which is new from newOffset on, or nil. The runner cannot tell which process
// has printed it, so it counts only without Checker.HasTestedFailure.
// inputName is empty for a reducer and for the init command, any of whose inputs may be compressed.
func (c *Command) FindLibraryDamage(inputName string, stderr []byte, newOffset int) *StageFailure {
	if inputName != "" && !HasCompressedSuffix(inputName) {
		return nil
	}
	newText := stderr[max(0, newOffset-maxLibraryMessageBytes):]
	isNew := func(message string) bool { return bytes.Contains(newText, []byte(message)) }
	for _, known := range libraryMessages {
		if isNew(known.message) {
			return newLibraryFailure(known.library)
		}
	}
	if shortBlockPattern.Match(newText) {
		return newLibraryFailure("htslib")
	}
	// Python's bz2 also prints this for an intact file of another format.
	if path.Ext(inputName) == ".bz2" && isNew("\nOSError: Invalid data stream") {
		return newLibraryFailure("Python")
	}
	mayBeCRAM := inputName == "" || path.Ext(inputName) == ".cram"
	isPresent := func(message string) bool { return bytes.Contains(stderr, []byte(message)) }
	if mayBeCRAM && slices.ContainsFunc(cramReadMessages, isNew) && !slices.ContainsFunc(otherCauseMessages, isPresent) {
		return newLibraryFailure("htslib")
	}
	return nil
}
