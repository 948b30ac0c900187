package shell

import (
	"bytes"
	_ "embed"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// DamagePath is the file in which decompressors record a truncated or corrupt input, at any depth. See FindDamage.
const DamagePath = "/dev/shm/.mobula-damaged-input"

// CheckMarkerPath exists once bgzip has been called only to check a file, or a tested program has run and failed that is neither a predicate nor a plain utility.
const CheckMarkerPath = DamagePath + "-check"

// MonitorVariable holds the process ID of the monitor in the environment of a decompressor that runs as its child.
const MonitorVariable = "MOBULA_MONITOR_PID"

// MonitorName is the process name of such a monitor.
const MonitorName = "mobula-monitor"

// Decompressors are the names of the programs whose damaged input fails a task.
var Decompressors = strings.Fields(`gzip gunzip zcat pigz unpigz bgzip bzip2 bunzip2 bzcat xz unxz xzcat lzma unlzma lzcat
	zstd unzstd zstdcat zstdmt lz4 unlz4 lz4cat lz4c`)

// IsDecompressor reports whether program, a name or a path, is one of Decompressors, with or without a version as in pigz-2.8.
func IsDecompressor(program string) bool {
	name, version, hasVersion := strings.Cut(path.Base(program), "-")
	return slices.Contains(Decompressors, name) && (!hasVersion || strings.IndexAny(version, "0123456789") == 0)
}

//go:embed monitor.bash
var monitorSource string

// FormatMonitor returns a script that runs the decompressor at programPath, and records damage in DamagePath.
func FormatMonitor(bashPath, programPath string) string {
	return strings.NewReplacer("@BASH_PATH@", bashPath, "@PROGRAM@", quoteWord(programPath), "@DAMAGE_PATH@", DamagePath,
		"@CHECK_MARKER_PATH@", CheckMarkerPath, "@MONITOR_VARIABLE@", MonitorVariable, "@MONITOR_NAME@", MonitorName).Replace(monitorSource)
}

// FindDamage returns the first decompressor that found damage which the command did not test, or nil. records is the content of DamagePath:
//
//	damaged TIME STATUS PROGRAM PID...   from a decompressor, with its own process ID and those of its ancestors, and "grep" if one is a grep
//	ignored TIME PID JOB...              after set +e, for the damage that PID or its descendants have found since TIME, except in other JOBs
//	tested TIME PID JOB...               the same for a tested status, which excuses no grep
func FindDamage(records string) *StageFailure {
	type damage struct {
		time    int64
		failure StageFailure
		pids    []string
	}
	var untested []damage
	for record := range strings.SplitSeq(records, "\x00") {
		fields := strings.Fields(record)
		if len(fields) < 3 {
			continue
		}
		time, _ := strconv.ParseInt(fields[1], 10, 64)
		if fields[0] != "damaged" {
			isExcluded := func(pid string) bool {
				return pid != fields[2] && slices.Contains(fields[3:], pid) || pid == "grep" && fields[0] == "tested"
			}
			untested = slices.DeleteFunc(untested, func(found damage) bool {
				return found.time >= time && slices.Contains(found.pids, fields[2]) && !slices.ContainsFunc(found.pids, isExcluded)
			})
		} else if status, err := strconv.Atoi(fields[2]); err == nil && len(fields) > 3 {
			untested = append(untested, damage{time, StageFailure{Program: fields[3], StageCount: 1, Status: status, HasDamagedInput: true}, fields[4:]})
		}
	}
	if len(untested) == 0 {
		return nil
	}
	return &untested[0].failure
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

// fileUtilities neither decompress nor check a file.
var fileUtilities = strings.Fields("cat head tail cut wc cp mv ln rm rmdir chmod stat readlink realpath")

// isPlainUtility reports whether a failure of program says nothing about damage.
func isPlainUtility(program string) bool {
	return slices.Contains(fileUtilities, program) || slices.Contains(nonReaders, program)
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
// has printed it, so it counts only if the command has no set +e, and neither DamagePath nor CheckMarkerPath exists.
// inputName is empty for a reducer and for the init command, any of whose inputs may be compressed.
func (c *Command) FindLibraryDamage(inputName string, stderr []byte, newOffset int) *StageFailure {
	if c.testsDamage || inputName != "" && !HasCompressedSuffix(inputName) {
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

// currentTime is an arithmetic expression, in microseconds.
const currentTime = "10#0${EPOCHREALTIME//[^0-9]}"

// formatStartTime returns an assignment for the TIME of a record.
func formatStartTime(siteIndex int) string {
	return fmt.Sprintf("_mb_start[%d]=%s", siteIndex, currentTime)
}
