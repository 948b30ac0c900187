package audit

// A stream over its capacity loses the oldest records of the users who take at least an equal share of it. So no user
// displaces the records of one who takes less. A file that has records of both is rewritten, under its name and time.

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// A stream has a file for each bytesPerFile of its capacity, within these bounds. Past that, the oldest is removed.
	minFileCount, maxFileCount = 64, 4096
	bytesPerFile               = 64 << 10
	// rewriteFileName is the file in which a rewrite is built.
	rewriteFileName = "rewrite.new"
	userFieldNumber = 2
)

func (l *Log) runEvictions(ctx context.Context) {
	for hasFailed := false; ; {
		select {
		case <-l.hasNewFile:
		case <-ctx.Done():
			return
		}
		err := l.evictRecords(ctx)
		if err != nil && !hasFailed {
			l.logger.Error("the audit log exceeds its capacity", "error", err)
		}
		hasFailed = err != nil
	}
}

func (l *Log) evictRecords(ctx context.Context) error {
	l.evictionMutex.Lock()
	defer l.evictionMutex.Unlock()
	return errors.Join(l.evictFromStream(ctx, &l.changes), l.evictFromStream(ctx, &l.writes))
}

// listClosedFiles returns the oldest first.
func (l *Log) listClosedFiles(s *stream) ([]os.FileInfo, error) {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	files, err := l.listFiles(s)
	slices.Reverse(files)
	return slices.DeleteFunc(files, func(file os.FileInfo) bool {
		return s.file != nil && file.Name() == filepath.Base(s.file.Name())
	}), err
}

func (l *Log) evictFromStream(ctx context.Context, s *stream) error {
	for ctx.Err() == nil {
		files, err := l.listClosedFiles(s)
		if err == nil && int64(len(files)) > min(max(l.streamBytes/bytesPerFile, minFileCount), maxFileCount) {
			if err := l.evictFromFile(s, files[0], nil); err != nil {
				return err
			}
			continue
		}
		var totalBytes int64
		for _, file := range files {
			totalBytes += file.Size()
		}
		if err != nil || totalBytes <= l.streamBytes {
			return err
		}
		userBytes := l.sumUserBytes(ctx, s, files)
		if ctx.Err() != nil {
			break
		}
		// Rounding could put the equal share above every user.
		limit := min(float64(totalBytes)/float64(len(userBytes)), slices.Max(slices.Collect(maps.Values(userBytes))))
		isEvicted := func(user string) bool { return userBytes[user] >= limit }
		for _, file := range files {
			users := slices.Collect(maps.Keys(s.userShares[file.Name()]))
			if keptUsers := slices.DeleteFunc(slices.Clone(users), isEvicted); len(keptUsers) < len(users) {
				if err := l.evictFromFile(s, file, keptUsers); err != nil {
					return err
				}
				break
			}
		}
	}
	return nil
}

// sumUserBytes makes s.userShares hold exactly files, unless ctx ends. It reads only those that it lacked.
func (l *Log) sumUserBytes(ctx context.Context, s *stream, files []os.FileInfo) map[string]float64 {
	cached, userBytes := s.userShares, map[string]float64{}
	s.userShares = map[string]map[string]float64{}
	for _, file := range files {
		shares := cached[file.Name()]
		if shares == nil && ctx.Err() == nil {
			shares = measureUserShares(filepath.Join(l.directory, file.Name()))
		}
		s.userShares[file.Name()] = shares
		for user, share := range shares {
			userBytes[user] += share * float64(file.Size())
		}
	}
	return userBytes
}

// readUser returns the user of an encoded record, several times as fast as decoding it. Only a loss has none.
func readUser(encoded []byte) []byte {
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 || number > userFieldNumber {
			break
		}
		if number == userFieldNumber {
			user, _ := protowire.ConsumeBytes(encoded[protowire.SizeTag(number):])
			return user
		}
		encoded = encoded[size:]
	}
	return nil
}

// visitUserRecords passes each record's user and encoding to visit, and adds the records of losses to lost.
// It ends at the first damage.
func visitUserRecords(path string, lost *losses, visit func(user, encoded []byte)) {
	_ = readRecords(path, func(encoded []byte) error {
		user := readUser(encoded)
		if user == nil {
			var record auditpb.Record
			if err := record.UnmarshalVT(encoded); err != nil || lost.addRecord(&record) {
				return err
			}
		}
		visit(user, encoded)
		return nil
	})
}

// measureUserShares returns each user's fraction of a file's records, by size. A file without any belongs to the user "".
func measureUserShares(path string) map[string]float64 {
	shares, totalBytes := map[string]float64{}, 0
	visitUserRecords(path, &losses{}, func(user, encoded []byte) {
		shares[string(user)] += float64(len(encoded) + 1)
		totalBytes += len(encoded) + 1
	})
	if totalBytes == 0 {
		return map[string]float64{"": 1}
	}
	for user := range shares {
		shares[user] /= float64(totalBytes)
	}
	return shares
}

// evictFromFile removes the whole file if it cannot be rewritten, since that frees a full disk.
func (l *Log) evictFromFile(s *stream, file os.FileInfo, keptUsers []string) error {
	path, rewritePath := filepath.Join(l.directory, file.Name()), filepath.Join(l.directory, rewriteFileName)
	defer os.Remove(rewritePath)
	isRewritten := len(keptUsers) > 0 && copyUserRecords(path, rewritePath, keptUsers) == nil &&
		os.Chtimes(rewritePath, time.Time{}, file.ModTime()) == nil
	delete(s.userShares, file.Name())
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	s.unwrittenLosses.evictedUnixMs = max(s.unwrittenLosses.evictedUnixMs, file.ModTime().UnixMilli())
	wait.Notify(l.isDirty)
	if isRewritten {
		return os.Rename(rewritePath, path)
	}
	return s.removeFile(path)
}

// copyUserRecords writes and syncs the records of users, and those of losses.
func copyUserRecords(sourcePath, destinationPath string, users []string) error {
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer destination.Close()
	encoder, err := newEncoder(destination)
	if err != nil {
		return err
	}
	var lost losses
	var prefix []byte
	write := func(data []byte) {
		if err == nil {
			_, err = encoder.Write(data)
		}
	}
	isKept := map[string]bool{}
	for _, user := range users {
		isKept[user] = true
	}
	visitUserRecords(sourcePath, &lost, func(user, encoded []byte) {
		if isKept[string(user)] {
			prefix = binary.AppendUvarint(prefix[:0], uint64(len(encoded)))
			write(prefix)
			write(encoded)
		}
	})
	write(lost.appendRecords(nil))
	return errors.Join(err, encoder.Close(), destination.Sync())
}
