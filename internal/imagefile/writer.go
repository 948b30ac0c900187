package imagefile

import (
	"archive/tar"
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/klauspost/compress/s2"
)

// chunkSize is also the largest S2 block. See journal/image-store.md for the choice of S2.
const chunkSize = 1 << 20

// Writer writes an image. Equal configurations and entries give equal digests.
type Writer struct {
	encoder   *s2.Writer
	hash      hash.Hash
	buffered  *bufio.Writer
	archive   *tar.Writer
	validator *validator
}

// NewWriter starts an image, whose sizes config must state exactly.
func NewWriter(output io.Writer, config Config) (*Writer, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	if len(encoded) > maxConfigBytes {
		return nil, newInvalidError("its configuration has %d bytes and the limit is %d", len(encoded), maxConfigBytes)
	}
	w := &Writer{hash: sha256.New(), validator: newValidator(&config)}
	// Without concurrency the encoder starts no goroutine, so a Writer that fails needs no cleanup.
	w.encoder = s2.NewWriter(output, s2.WriterBlockSize(chunkSize), s2.WriterConcurrency(1))
	w.buffered = bufio.NewWriterSize(io.MultiWriter(w.hash, w.encoder), chunkSize)
	w.archive = tar.NewWriter(w.buffered)
	header := &tar.Header{Name: configMemberName, Size: int64(len(encoded)), Mode: 0o644, Format: tar.FormatGNU}
	if err := w.archive.WriteHeader(header); err != nil {
		return nil, err
	}
	_, err = w.archive.Write(encoded)
	return w, err
}

// WriteEntry appends entry. For a regular file it copies entry.Size bytes of content, which is otherwise unused.
func (w *Writer) WriteEntry(entry *Entry, content io.Reader) error {
	if err := w.validator.checkEntry(entry); err != nil {
		return err
	}
	// The GNU format takes names of any length and encoding.
	header := &tar.Header{
		Name: rootMemberPrefix + entry.Path, Typeflag: byte(entry.Type), Size: entry.Size, Linkname: entry.Target,
		Mode: int64(entry.Mode.Perm()), ModTime: time.Unix(entry.ModifiedUnix, 0), Format: tar.FormatGNU,
	}
	if entry.Type == HardLink {
		header.Linkname = rootMemberPrefix + entry.Target
	}
	err := w.archive.WriteHeader(header)
	if err == nil && entry.Size > 0 {
		_, err = io.CopyN(w.archive, content, entry.Size)
	}
	if err != nil {
		return fmt.Errorf("write /%s into the image: %w", entry.Path, err)
	}
	return nil
}

// Finish ends the image and returns its digest.
func (w *Writer) Finish() (digest string, err error) {
	for _, step := range []func() error{w.validator.checkEnd, w.archive.Close, w.buffered.Flush, w.encoder.Close} {
		if err := step(); err != nil {
			return "", err
		}
	}
	return formatDigest(w.hash), nil
}

func formatDigest(sum hash.Hash) string { return digestPrefix + hex.EncodeToString(sum.Sum(nil)) }
