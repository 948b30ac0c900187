package audit

// An operator may move or delete the directory or some of its files while the gateway runs. The log then continues in
// a new file, which starts with a record of the loss.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// detectAllRemovals ignores an unreadable directory, on which a lookup fails.
func (l *Log) detectAllRemovals() {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	_, _ = l.detectRemovals(&l.writes), l.detectRemovals(&l.changes)
}

// detectRemovals records a loss for each known file that the directory lacks. The caller holds fileMutex.
func (l *Log) detectRemovals(s *stream) error {
	files, err := l.listFiles(s)
	if err != nil {
		return err
	}
	previous := s.knownFiles
	s.knownFiles = map[string]time.Time{}
	for _, file := range files {
		s.knownFiles[file.Name()] = file.ModTime()
	}
	for name, writeTime := range previous {
		if _, exists := s.knownFiles[name]; !exists {
			s.unwrittenLosses.removedUnixMs = max(s.unwrittenLosses.removedUnixMs, writeTime.UnixMilli())
		}
	}
	return nil
}

// closeRemovedFile closes the open file if its path names no file or another one, such as an earlier copy.
func (s *stream) closeRemovedFile() {
	if s.file == nil {
		return
	}
	opened, openedErr := s.file.Stat()
	named, namedErr := os.Stat(s.file.Name())
	if errors.Is(namedErr, fs.ErrNotExist) || openedErr == nil && namedErr == nil && !os.SameFile(opened, named) {
		s.unwrittenLosses.removedUnixMs = time.Now().UnixMilli()
		_ = s.closeFile() // Each frame has been synced.
	}
}

// removeFile is a removal that detectRemovals does not report.
func (s *stream) removeFile(path string) error {
	err := os.Remove(path)
	if err == nil {
		delete(s.knownFiles, filepath.Base(path))
	}
	return err
}
