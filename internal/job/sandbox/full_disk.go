package sandbox

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// minFreeBytes is the free space below which a disk counts as full. A file system may refuse a write while it reports a few free blocks.
const minFreeBytes = 1 << 20

// errDiskFull discards an attempt whatever its status, because a program may have ignored a failed write.
var errDiskFull = fmt.Errorf("the node's disk was full during the task: %w", unix.ENOSPC)

// checkFreeSpace returns the failure that the node turns into errDiskFull, or nil.
func (e *execution) checkFreeSpace() *sandboxpb.Failure {
	var stat unix.Statfs_t
	if e.request.Shell != nil || unix.Fstatfs(e.workspace.temporary.descriptor, &stat) != nil {
		return nil
	}
	// A total of zero means that the file system has no such limit.
	if stat.Blocks > 0 && stat.Bavail < minFreeBytes/uint64(max(stat.Bsize, 1)) || stat.Files > 0 && stat.Ffree == 0 {
		return &sandboxpb.Failure{Code: string(api.OutOfSpace)}
	}
	return nil
}
