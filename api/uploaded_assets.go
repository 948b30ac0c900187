package api

import (
	"fmt"
	"regexp"
	"strconv"
)

var uploadedDirectoryPattern = regexp.MustCompile(`^` + UploadedAssetPrefix + `[0-9a-f]{64}/(\d{1,9})-files/[^/]+/$`)

// FormatUploadedDirectoryRoot returns the prefix below which a client stores a local directory, under its name. The key
// states the number of files, so that every job that names it, also a queued or repeated one, rejects a part of the directory.
func FormatUploadedDirectoryRoot(digest []byte, fileCount int) string {
	return fmt.Sprintf("%s%x/%d-files/", UploadedAssetPrefix, digest, fileCount)
}

// CheckUploadedDirectory fails if key is that of an uploaded directory, and states another number than fileCount.
func CheckUploadedDirectory(key string, fileCount int) error {
	if match := uploadedDirectoryPattern.FindStringSubmatch(key); match != nil && match[1] != strconv.Itoa(fileCount) {
		return fmt.Errorf("it has %d files and was uploaded with %s, so it has expired or was changed; submit the job with the local directory again", fileCount, match[1])
	}
	return nil
}
