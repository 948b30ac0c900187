package shard

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// row is a stored protobuf message.
type row interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// rowReader reads rows and keeps the first error. After an error, rows appear absent;
// the caller must check err and discard whatever it has computed.
type rowReader struct {
	reader pebble.Reader
	err    error
	// beforeRead, if set, precedes each read of [lower, upper), or of lower alone if upper is nil. See packed_results.go.
	beforeRead func(lower, upper []byte) error
	// The remaining fields are set for a Machine only. While buffer has rows, reader is batch.
	filters *keyFilters
	objects *objectCache
	buffer  *rowBuffer
	batch   *pebble.Batch
}

func (r *rowReader) recordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

// prepareRead reports whether the reader has every row of [lower, upper), or that of lower if upper is nil.
func (r *rowReader) prepareRead(lower, upper []byte) bool {
	if r.beforeRead == nil {
		return true
	}
	err := r.beforeRead(lower, upper)
	r.recordError(err)
	return err == nil
}

func (r *rowReader) flushBuffer() { r.recordError(r.buffer.flushRows(r.batch)) }

// getValue returns a copy of key's value.
func (r *rowReader) getValue(key []byte) (value []byte, found bool) {
	found = r.visitValue(key, func(stored []byte) { value = bytes.Clone(stored) })
	return value, found
}

func (r *rowReader) hasRow(key []byte) bool { return r.visitValue(key, func([]byte) {}) }

func (r *rowReader) visitValue(key []byte, visit func(value []byte)) bool {
	if !r.prepareRead(key, nil) || r.filters.isAbsent(key) {
		return false
	}
	if row, found := r.buffer.findRow(key); found {
		if !row.isDeleted {
			visit(r.buffer.getValue(row))
		}
		return !row.isDeleted && r.err == nil
	}
	if value, isHit := r.objects.getValue(key); isHit {
		visit(value)
		return r.err == nil
	}
	value, closer, err := r.reader.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.recordError(err)
		}
		return false
	}
	r.objects.storeRow(key, value)
	visit(value)
	r.recordError(closer.Close())
	return r.err == nil
}

// rowPointer constrains the pointer type of a row.
type rowPointer[Row any] interface {
	*Row
	row
}

func decodeRow[Row any, Pointer rowPointer[Row]](r *rowReader, key, value []byte) *Row {
	decoded := new(Row)
	r.recordDecodeError(key, Pointer(decoded).UnmarshalVT(value))
	if object, isObject := any(decoded).(*metadatapb.Object); isObject && object.Key == "" && key[0] == tableObject {
		object.Key = string(key[numberKeySize:])
	}
	return decoded
}

func (r *rowReader) recordDecodeError(key []byte, err error) {
	if err != nil {
		r.recordError(rpc.Errorf(rpc.Corrupt, "decode row %q: %w", key, err))
	}
}

// getRow returns nil if key is absent.
func getRow[Row any, Pointer rowPointer[Row]](r *rowReader, key []byte) *Row {
	var decoded *Row
	if !r.visitValue(key, func(value []byte) { decoded = decodeRow[Row, Pointer](r, key, value) }) {
		return nil
	}
	return decoded
}

// getReferencedRow reads a row that another row references. Its absence is corruption.
func getReferencedRow[Row any, Pointer rowPointer[Row]](r *rowReader, key []byte) *Row {
	decoded := getRow[Row, Pointer](r, key)
	if decoded == nil {
		r.recordError(rpc.Errorf(rpc.Corrupt, "referenced row %q is absent", key))
		return new(Row)
	}
	return decoded
}

// withIterator calls use with an unpositioned iterator over [lower, upper), unless the range is empty.
func (r *rowReader) withIterator(lower, upper []byte, use func(*pebble.Iterator)) {
	if bytes.Compare(lower, upper) < 0 && r.prepareRead(lower, upper) {
		r.withUnpreparedIterator(lower, upper, use)
	}
}

// withUnpreparedIterator takes a range that is not empty. The caller calls prepareRead for the parts that it reads.
func (r *rowReader) withUnpreparedIterator(lower, upper []byte, use func(*pebble.Iterator)) {
	if r.buffer.mayHaveRows(lower, upper) {
		r.flushBuffer()
	}
	iterator, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		r.recordError(err)
		return
	}
	use(iterator)
	r.recordError(iterator.Close())
}

// scanRange visits the rows in [lower, upper) until visit returns false, and then returns
// the key of that last row. key and value are valid during the visit only.
func (r *rowReader) scanRange(lower, upper []byte, visit func(key, value []byte) bool) (stopKey []byte) {
	r.withIterator(lower, upper, func(iterator *pebble.Iterator) { stopKey = r.visitRows(iterator, visit) })
	return stopKey
}

// visitRows is scanRange for the bounds of iterator.
func (r *rowReader) visitRows(iterator *pebble.Iterator, visit func(key, value []byte) bool) (stopKey []byte) {
	// Next would step through every version of a row that each command rewrites; NextPrefix seeks past them.
	for valid := iterator.First(); valid && r.err == nil; valid = iterator.NextPrefix() {
		if !visit(iterator.Key(), r.getIteratorValue(iterator)) {
			return bytes.Clone(iterator.Key())
		}
	}
	return nil
}

func (r *rowReader) getIteratorValue(iterator *pebble.Iterator) []byte {
	value, err := iterator.ValueAndErr()
	r.recordError(err)
	return value
}

// scanPrefix visits every row whose key starts with prefix.
func (r *rowReader) scanPrefix(prefix []byte, visit func(key, value []byte)) {
	r.scanRange(prefix, computePrefixEnd(prefix), func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}
