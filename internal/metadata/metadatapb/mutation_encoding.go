package metadatapb

// The transport compresses a large log entry for each follower, and each replica's log compresses it again.
// So a job's committer compresses its batches once, and they stay so until they are applied. See journal/result-cost.md.

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const (
	// MaxMutationSize bounds one encoded mutation, such as a job record or a completion with its parts.
	MaxMutationSize = 16 << 20
	// minCompressedBatchSize is that of a few results.
	minCompressedBatchSize = 1 << 10
)

var encodingBuffers = sync.Pool{New: func() any { return new([]byte) }}

// summarizeBatch returns what decides the credit and the written spans of a job's batch, or nil for another mutation.
func (m *Mutation) summarizeBatch() *Mutation {
	switch operation := m.Operation.(type) {
	case *Mutation_CommitBatch:
		batch := &ResultBatch{JobId: operation.CommitBatch.JobId, Naming: operation.CommitBatch.Naming}
		return &Mutation{Bucket: m.Bucket, Operation: &Mutation_CommitBatch{CommitBatch: batch}}
	case *Mutation_ReserveFiles:
		return &Mutation{Bucket: m.Bucket, Operation: &Mutation_ReserveFiles{ReserveFiles: &FileBatch{}}}
	case *Mutation_LinkFiles:
		link := operation.LinkFiles
		batch := &FileBatch{StagingBucketId: link.StagingBucketId, StagingPrefix: link.StagingPrefix, KeyPrefix: FindKeyPrefix(link.Files)}
		return &Mutation{Bucket: m.Bucket, Operation: &Mutation_LinkFiles{LinkFiles: batch}}
	}
	return nil
}

// EncodeMutation returns an element of Command.Mutations.
func EncodeMutation(mutation *Mutation) ([]byte, error) {
	size := mutation.SizeVT()
	if size > MaxMutationSize {
		return nil, fmt.Errorf("metadata record has %d bytes, the limit is %d", size, MaxMutationSize)
	}
	summary := mutation.summarizeBatch()
	if summary == nil || size < minCompressedBatchSize {
		encoded := make([]byte, size)
		_, err := mutation.MarshalToSizedBufferVT(encoded)
		return encoded, err
	}
	buffer, totalSize := encodingBuffers.Get().(*[]byte), size+s2.MaxEncodedLen(size)
	defer encodingBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], totalSize)[:totalSize]
	plain, block := (*buffer)[:size], (*buffer)[size:]
	if _, err := mutation.MarshalToSizedBufferVT(plain); err != nil {
		return nil, err
	}
	summary.Compressed = s2.Encode(block, plain)
	return summary.MarshalVT()
}

// DecodeMutation is the inverse of EncodeMutation. One copy serves all strings of the result, which therefore
// does not keep a whole log entry in memory.
func DecodeMutation(encoded []byte) (*Mutation, error) {
	mutation := new(Mutation)
	if err := mutation.UnmarshalVTUnsafe(bytes.Clone(encoded)); err != nil || len(mutation.Compressed) == 0 {
		return mutation, err
	}
	plain, err := decompressMutation(nil, mutation.Compressed)
	if err != nil {
		return mutation, err
	}
	*mutation = Mutation{}
	return mutation, mutation.UnmarshalVTUnsafe(plain)
}

// decompressMutation uses buffer if its capacity suffices.
func decompressMutation(buffer, compressed []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(compressed); err == nil && size > MaxMutationSize {
		return nil, fmt.Errorf("compressed mutation has %d bytes, the limit is %d", size, MaxMutationSize)
	}
	plain, err := s2.Decode(buffer, compressed)
	if err != nil {
		return nil, fmt.Errorf("decompress a mutation: %w", err)
	}
	return plain, nil
}
