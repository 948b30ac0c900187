package metadatapb

import (
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestMutationIsDecodedAsItWasEncoded(t *testing.T) {
	for _, itemCount := range []int{0, 1, 1000} {
		items := slices.Repeat([][]byte{[]byte("an item of a batch")}, itemCount)
		files := &FileBatch{JobId: "job", Epoch: 4, Files: items}
		for _, operation := range []isMutation_Operation{
			&Mutation_CommitBatch{CommitBatch: &ResultBatch{JobId: "job", Naming: &OutputNaming{KeyPrefix: "out/"}, Results: items}},
			&Mutation_ReserveFiles{ReserveFiles: files}, &Mutation_LinkFiles{LinkFiles: files}, &Mutation_OpenJob{OpenJob: "job"},
		} {
			expected := &Mutation{Writer: 1, Sequence: 2, Bucket: &BucketRef{Id: 3}, PlacementEpoch: 5, Operation: operation}
			encoded, err := EncodeMutation(expected)
			require.NoError(t, err)
			require.Less(t, len(encoded), minCompressedBatchSize)
			var summary Mutation
			require.NoError(t, summary.UnmarshalVT(encoded))
			require.IsType(t, operation, summary.Operation)
			actual, err := DecodeMutation(encoded)
			require.NoError(t, err)
			clear(encoded)
			require.True(t, proto.Equal(expected, actual), "%T with %d items", operation, itemCount)
		}
	}
}

func TestOversizedOrDamagedMutationIsRefused(t *testing.T) {
	oversized := make([]byte, MaxMutationSize+1)
	_, err := EncodeMutation(&Mutation{Operation: &Mutation_CommitBatch{CommitBatch: &ResultBatch{Results: [][]byte{oversized}}}})
	require.ErrorContains(t, err, "the limit is")
	for expected, block := range map[string][]byte{"the limit is": s2.Encode(nil, oversized), "decompress": {10, 0}} {
		encoded, err := (&Mutation{Compressed: block}).MarshalVT()
		require.NoError(t, err)
		_, err = DecodeMutation(encoded)
		require.ErrorContains(t, err, expected)
	}
}
