package imagefile

import (
	"archive/tar"
	"encoding/json"
	"io"
	"strings"
)

// maxPaddingBytes bounds what follows the archive's end.
const maxPaddingBytes = 1 << 20

// Reader streams an image's entries. The image has its digest only once Next has returned io.EOF.
// An error of the source is returned unchanged, and any other wraps ErrInvalid.
type Reader struct {
	// Config is valid, but like the entries it is unverified until the end.
	Config Config

	digest    string
	stream    *decoder
	archive   *tar.Reader
	validator *validator
}

// NewReader reads the configuration of the image that is expected to have digest. The caller must close the Reader.
func NewReader(source io.Reader, digest string) (*Reader, error) {
	stream := startDecoder(source)
	r := &Reader{digest: digest, stream: stream, archive: tar.NewReader(stream)}
	if err := r.readConfig(); err != nil {
		r.Close()
		return nil, err
	}
	r.validator = newValidator(&r.Config)
	return r, nil
}

func (r *Reader) readConfig() error {
	header, err := r.archive.Next()
	if err != nil {
		return r.stream.classifyError(err)
	}
	if header.Name != configMemberName || header.Size > maxConfigBytes {
		return newInvalidError("its first member is not a %s of at most %d bytes", configMemberName, maxConfigBytes)
	}
	parser := json.NewDecoder(r.archive)
	parser.DisallowUnknownFields()
	if err := parser.Decode(&r.Config); err != nil {
		return r.stream.classifyError(err)
	}
	return r.Config.validate()
}

// Next returns the next entry, or io.EOF after the last one of an image that has the expected digest.
func (r *Reader) Next() (*Entry, error) {
	header, err := r.archive.Next()
	if err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated source, not its end.
		return nil, r.verifyEnd()
	}
	if err != nil {
		return nil, r.stream.classifyError(err)
	}
	name, isBelowRoot := strings.CutPrefix(header.Name, rootMemberPrefix)
	if !isBelowRoot {
		return nil, newInvalidError("member %.200q is not below %s", header.Name, rootMemberPrefix)
	}
	entry := &Entry{
		Path: name, Type: EntryType(header.Typeflag), Size: header.Size, Target: header.Linkname,
		Mode: header.FileInfo().Mode().Perm(), ModifiedUnix: header.ModTime.Unix(),
	}
	if entry.Type == HardLink {
		entry.Target = strings.TrimPrefix(entry.Target, rootMemberPrefix)
	}
	if err := r.validator.checkEntry(entry); err != nil {
		return nil, err
	}
	return entry, nil
}

// Read reads the content of the current entry.
func (r *Reader) Read(data []byte) (int, error) {
	count, err := r.archive.Read(data)
	if err != nil && err != io.EOF { //nolint:errorlint // As in Next.
		err = r.stream.classifyError(err)
	}
	return count, err
}

func (r *Reader) verifyEnd() error {
	switch _, err := io.CopyN(io.Discard, r.stream, maxPaddingBytes); {
	case err == nil:
		return newInvalidError("data follows the end of its archive")
	case err != io.EOF: //nolint:errorlint // As in Next.
		return r.stream.classifyError(err)
	}
	if actual := formatDigest(r.stream.hash); actual != r.digest {
		return newInvalidError("its digest is %s, expected %s", actual, r.digest)
	}
	if err := r.validator.checkEnd(); err != nil {
		return err
	}
	return io.EOF
}

// Close waits for a read of the source that is in progress, so a caller first cancels a source that may block.
func (r *Reader) Close() { r.stream.close() }

// Verify reads source to its end, and returns the configuration if it is a valid image with digest.
func Verify(source io.Reader, digest string) (Config, error) {
	reader, err := NewReader(source, digest)
	if err != nil {
		return Config{}, err
	}
	defer reader.Close()
	for err == nil {
		_, err = reader.Next()
	}
	if err != io.EOF { //nolint:errorlint // As in Next.
		return Config{}, err
	}
	return reader.Config, nil
}
