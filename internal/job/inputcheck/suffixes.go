package inputcheck

import (
	"path"
	"slices"
)

var compressedSuffixes = []string{".gz", ".bgz", ".tgz", ".bam", ".bcf", ".cram", ".bz2", ".xz", ".zst"}

// HasCompressedSuffix reports whether name promises a compressed format, in which no file is empty.
func HasCompressedSuffix(name string) bool {
	return slices.Contains(compressedSuffixes, path.Ext(name))
}
