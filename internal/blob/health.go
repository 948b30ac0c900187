package blob

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	healthFileName = "health"
	// healthCheckPasses separates the checks of a working disk. A failed check is repeated after one pass.
	healthCheckPasses = 5
	// A check that lasts hungDiskFactor times the stallTimeout has failed.
	hungDiskFactor = 10
)

// diskHealth holds the results of the periodic checkDisk.
type diskHealth struct {
	mutex sync.Mutex
	// checkTime is the start of the running check, or of the last one.
	checkTime  time.Time
	isChecking bool
	// failureTime is the start of the first of failureCount consecutive failed checks, and err the error of the last.
	failureTime  time.Time
	failureCount int
	err          error
}

// checkDisk writes, syncs and reads a block. It syncs no directory, which could consume an error that a write must see.
// The content is constant, so calls may be concurrent.
func (s *Store) checkDisk() error {
	for _, directory := range []string{s.segmentDirectory, s.largeDirectory, s.incomingDirectory} {
		if _, err := s.fs.Stat(directory); err != nil {
			return err
		}
	}
	if s.checkHealthFile(s.healthPath) == nil {
		return nil
	}
	// The damage may be limited to the first file's inode or block.
	return s.checkHealthFile(s.healthPath + ".2")
}

func (s *Store) checkHealthFile(path string) error {
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	written := bytes.Repeat([]byte{0xb7}, diskBlockSize)
	if _, err = file.WriteAt(written, 0); err == nil {
		err = file.Sync()
	}
	if err := cmp.Or(err, file.Close()); err != nil {
		return err
	}
	if file, err = s.uncachedFS.Open(path); err != nil {
		return err
	}
	defer file.Close()
	actual := make([]byte, len(written))
	if err := readFull(file, actual, 0); err != nil || bytes.Equal(actual, written) {
		return err
	}
	return fmt.Errorf("%s does not hold the bytes that were written", path)
}

// monitorDisk is one background pass. A lack of space, memory or descriptors is no failure of the disk.
func (s *Store) monitorDisk() bool {
	h := &s.health
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.failureCount == 0 && time.Since(h.checkTime) < healthCheckPasses*s.tuning.maintenanceInterval {
		return false
	}
	h.checkTime, h.isChecking = time.Now(), true
	h.mutex.Unlock()
	err := s.checkDisk()
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || isResourceError(err) {
		err = nil
	}
	h.mutex.Lock()
	h.isChecking = false
	switch {
	case err == nil && h.failureCount > 0:
		s.logger.Info("the store's disk works again")
		h.failureTime, h.failureCount, h.err = time.Time{}, 0, nil
	case err != nil:
		if h.failureCount == 0 {
			s.logger.Error("the store's disk failed a check", "error", err)
			h.failureTime = h.checkTime
		}
		h.failureCount, h.err = h.failureCount+1, err
	}
	return false
}

// GetDiskFailure returns the error of a disk that has failed two consecutive checks or hangs, and for how long it has. It does no I/O.
func (s *Store) GetDiskFailure() (time.Duration, error) {
	h := &s.health
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.failureCount >= 2 {
		return time.Since(h.failureTime), h.err
	}
	if timeout := hungDiskFactor * s.tuning.stallTimeout; h.isChecking && time.Since(h.checkTime) > timeout {
		return time.Since(h.checkTime), fmt.Errorf("a write has not completed in %v", timeout)
	}
	return 0, nil
}
