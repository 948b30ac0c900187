package node

// A write touches hundreds of cache lines all over the heap, and in a VM each TLB miss walks two page tables. Where Linux
// gives huge pages only on request, which the Go runtime does not make, that is a tenth of its CPU time. See journal/write-cpu.md.

import (
	"cmp"
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

const (
	// hugePageHeapBytes holds the heap of a busy node. A metadata node adds its cache.
	hugePageHeapBytes   = 256 << 20
	hugePageSettingPath = "/sys/kernel/mm/transparent_hugepage/enabled"
)

// requestHugePages marks the next addresses of the heap, without making them resident. The runtime
// keeps the mapping of a freed allocation, and prefers its lowest free addresses.
func requestHugePages(config Config) {
	setting, _ := os.ReadFile(hugePageSettingPath) // A kernel without the file has no huge pages.
	if !strings.Contains(string(setting), "[madvise]") || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	size := uint64(hugePageHeapBytes)
	if config.hasRole(clusterpb.Role_ROLE_METADATA) {
		// A configured cache may exceed the machine's memory, and the kernel refuses such a mapping.
		defaultCacheBytes := computeMetadataCacheBytes()
		size += min(cmp.Or(config.MetadataCacheBytes, defaultCacheBytes), defaultCacheBytes)
	}
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // After an error the heap has small pages.
	debug.FreeOSMemory()
}
