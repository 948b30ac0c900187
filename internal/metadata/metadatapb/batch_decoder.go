package metadatapb

// BatchDecoder decodes mutations, and reuses its memory for the compressed batches of results.
type BatchDecoder struct {
	plain   []byte
	results [][]byte
}

// maxKeptBatchSize keeps one large batch from holding its memory for good.
const maxKeptBatchSize = 1 << 20

// DecodeMutation is the function of that name, except that a mutation with a ResultBatch is valid only until the next call.
func (d *BatchDecoder) DecodeMutation(encoded []byte) (*Mutation, error) {
	if len(encoded) < minCompressedBatchSize {
		return DecodeMutation(encoded)
	}
	var summary Mutation
	if summary.UnmarshalVTUnsafe(encoded) != nil || summary.GetCommitBatch() == nil || len(summary.Compressed) == 0 {
		return DecodeMutation(encoded)
	}
	batch := &ResultBatch{Results: d.results[:0]}
	mutation := &Mutation{Operation: &Mutation_CommitBatch{CommitBatch: batch}}
	plain, err := decompressMutation(d.plain, summary.Compressed)
	if err != nil || mutation.UnmarshalVTUnsafe(plain) != nil || mutation.GetCommitBatch() != batch || len(batch.Results) == 0 {
		return DecodeMutation(encoded)
	}
	if d.plain, d.results = plain, batch.Results; len(plain) > maxKeptBatchSize {
		*d = BatchDecoder{}
	}
	return mutation, nil
}
