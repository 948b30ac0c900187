//go:build unix

package tree

import (
	"io/fs"
	"syscall"
)

type fileID struct{ device, inode uint64 }

func getFileID(info fs.FileInfo) (id fileID, hasLinks bool) {
	status := info.Sys().(*syscall.Stat_t)
	return fileID{uint64(status.Dev), status.Ino}, status.Nlink > 1 //nolint:unconvert // Dev is narrower on macOS.
}
