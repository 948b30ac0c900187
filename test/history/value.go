package history

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/client"
)

const (
	// minValueSize makes every value unique, and is the range of offsets that every value has.
	minValueSize = 32
	partSize     = 5 << 20
)

// Value describes the bytes of one write. Digest is their MD5, which a multipart ETag is not.
type Value struct {
	Size         int64
	ETag, Digest string
}

// generateBytes returns a range of a value. Each 8 bytes are a bijective mix of the ID and their offset.
func generateBytes(id ValueID, offset, length int64) []byte {
	data := make([]byte, 0, length+16)
	for word := offset / 8; word*8 < offset+length; word++ {
		mixed := (uint64(id)<<24 + uint64(word)) * 0x9e3779b97f4a7c15
		data = binary.LittleEndian.AppendUint64(data, mixed^mixed>>29)
	}
	return data[offset%8:][:length]
}

func computeMultipartETag(data []byte) string {
	var digests []byte
	for part := range slices.Chunk(data, partSize) {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	return fmt.Sprintf("%x-%d", md5.Sum(digests), len(digests)/md5.Size)
}

// valueTable holds every value that a client has generated.
type valueTable struct {
	mutex  sync.RWMutex
	values []Value
	byETag map[string]ValueID
}

func newValueTable(values []Value) *valueTable {
	table := &valueTable{values: values, byETag: map[string]ValueID{}}
	for index, value := range values {
		table.byETag[value.ETag] = ValueID(index + 1)
	}
	return table
}

func (t *valueTable) createValue(size int64, isMultipart bool) (ValueID, []byte) {
	t.mutex.Lock()
	t.values = append(t.values, Value{})
	id := ValueID(len(t.values))
	t.mutex.Unlock()

	data := generateBytes(id, 0, size)
	digest := fmt.Sprintf("%x", md5.Sum(data))
	value := Value{Size: size, ETag: digest, Digest: digest}
	if isMultipart {
		value.ETag = computeMultipartETag(data)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.values[id-1], t.byETag[value.ETag] = value, id
	return id, data
}

func (t *valueTable) getValue(id ValueID) Value {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.values[id-1]
}

// corruptionError is a reply that matches nothing that a client wrote.
type corruptionError struct{ error }

// identifyValue returns the value that has info's ETag and size.
func (t *valueTable) identifyValue(info client.ObjectInfo) (ValueID, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	id, exists := t.byETag[info.ETag]
	if !exists {
		return unidentified, corruptionError{fmt.Errorf("%s has ETag %q, which no client wrote", info.Key, info.ETag)}
	}
	if expected := t.values[id-1].Size; info.Size != expected {
		return id, corruptionError{fmt.Errorf("%s has value %d with size %d, expected %d", info.Key, id, info.Size, expected)}
	}
	return id, nil
}

// identifyDigest returns the value whose bytes have the MD5 digest.
func (t *valueTable) identifyDigest(digest string) (ValueID, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	index := slices.IndexFunc(t.values, func(value Value) bool { return value.Digest == digest })
	if index < 0 {
		return unidentified, corruptionError{fmt.Errorf("no client wrote bytes with the MD5 %s", digest)}
	}
	return ValueID(index + 1), nil
}

func (t *valueTable) verifyETag(id ValueID, etag string, err error) error {
	if expected := t.getValue(id).ETag; err == nil && etag != expected {
		return corruptionError{fmt.Errorf("the reply has ETag %q, expected %q", etag, expected)}
	}
	return err
}

// verifyBody compares body with a range of a value. The bytes before a broken connection must match too.
func verifyBody(body io.Reader, id ValueID, offset, length int64) error {
	received := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
	byteCount, err := received.ReadFrom(body)
	switch {
	case !bytes.Equal(received.Bytes(), generateBytes(id, offset, byteCount)):
		return corruptionError{fmt.Errorf("the %d bytes at offset %d differ from those of value %d", byteCount, offset, id)}
	case errors.Is(err, client.ErrChecksum):
		return corruptionError{err}
	case err == nil && byteCount != length:
		return corruptionError{fmt.Errorf("the body ended after %d bytes, expected %d", byteCount, length)}
	}
	return err
}
