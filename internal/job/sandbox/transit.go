package sandbox

import "golang.org/x/sys/unix"

// transitMeter bounds a task's disk use while descriptors are in transit on a Unix socket. Nothing shows the size of a deleted
// file among them, so until they have all been received, everything that the task writes counts and nothing that it deletes.
type transitMeter struct {
	isActive bool
	// These are from the check that first saw such a descriptor.
	scratchBytes, writtenBytes int64
}

// boundScratch is called at each check, with the use that it has measured.
func (m *transitMeter) boundScratch(usage *processUsage, scratchBytes int64) int64 {
	if !usage.hasDescriptorsInTransit {
		*m = transitMeter{scratchBytes: scratchBytes}
		return scratchBytes
	}
	var reaped unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_CHILDREN, &reaped)
	writtenBytes := reaped.Oublock*statBlockBytes + usage.sumKilobytes("/io", "\nwrite_bytes:")>>10 // That field is in bytes.
	if !m.isActive {
		*m = transitMeter{true, max(m.scratchBytes, scratchBytes), writtenBytes}
	}
	return max(scratchBytes, m.scratchBytes+writtenBytes-m.writtenBytes)
}
