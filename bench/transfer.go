package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/client"
)

// virtualFile is a large file that is never stored: a seeded pool, repeated with
// a period that no chunk or part size divides. Reads generate it and writes check it.
type virtualFile struct {
	pool       []byte
	checkCount atomic.Int64
}

func (f *virtualFile) forEachPiece(buffer []byte, offset int64, visit func(piece, expected []byte) bool) bool {
	for len(buffer) > 0 {
		expected := f.pool[offset%int64(len(f.pool)):]
		count := min(len(buffer), len(expected))
		if !visit(buffer[:count], expected[:count]) {
			return false
		}
		buffer, offset = buffer[count:], offset+int64(count)
	}
	return true
}

func (f *virtualFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.forEachPiece(buffer, offset, func(piece, expected []byte) bool { return copy(piece, expected) > 0 })
	return len(buffer), nil
}

func (f *virtualFile) WriteAt(buffer []byte, offset int64) (int, error) {
	if !f.forEachPiece(buffer, offset, bytes.Equal) {
		return 0, fmt.Errorf("the %d bytes at offset %d differ from the upload", len(buffer), offset)
	}
	f.checkCount.Add(int64(len(buffer)))
	return len(buffer), nil
}

// RunTransfer uploads one object of size bytes in one site and downloads it in the next.
func (t *Target) RunTransfer(ctx context.Context, size int64) (*Report, error) {
	file := &virtualFile{pool: newGenerator(t.config.Seed).bytes[:poolSize-3]}
	key := fmt.Sprintf("transfer/%d", t.config.ClientIndex)
	report := t.newReport("transfer")
	if err := t.waitForStart(ctx, "start", 0); err != nil {
		return nil, err
	}
	t.logStep("uploading %d bytes", size)
	start := time.Now()
	if _, err := t.getClient(0).Upload(ctx, t.bucket, key, io.NewSectionReader(file, 0, size), size, client.UploadOptions{}); err != nil {
		return nil, err
	}
	report.Figures["upload_mb_per_second"] = float64(size) / 1e6 / time.Since(start).Seconds()

	t.logStep("downloading")
	start = time.Now()
	status, err := t.getClient(1).StatRecord(ctx, t.bucket, key)
	if err != nil {
		return nil, err
	}
	if err := t.getClient(1).Download(ctx, t.bucket, key, status, file, client.DownloadOptions{}); err != nil {
		return nil, err
	}
	report.Figures["download_mb_per_second"] = float64(size) / 1e6 / time.Since(start).Seconds()
	if count := file.checkCount.Load(); count < size {
		return nil, fmt.Errorf("downloaded %d bytes, expected %d", count, size)
	}
	return report, t.getClient(0).DeleteObject(ctx, t.bucket, key)
}
