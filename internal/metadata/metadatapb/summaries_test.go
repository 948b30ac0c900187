package metadatapb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// FuzzSummariesAgreeWithTheDecoders requires that no bytes panic, and that an agent cannot hide a result's progress.
func FuzzSummariesAgreeWithTheDecoders(f *testing.F) {
	stored := &blobpb.Blob{Size: 300, Checksum: 7, Copies: []*blobpb.Copy{{Node: 1}, {Node: 2}}}
	for _, message := range []interface{ MarshalVT() ([]byte, error) }{
		&NewResult{Task: []byte("task"), Blob: stored, Progress: &Progress{}, Node: 3},
		&PinnedObject{BucketId: 300, Key: "key", Object: &Object{Blob: stored, FirstIndex: 9}},
	} {
		encoded, err := message.MarshalVT()
		require.NoError(f, err)
		for size := range len(encoded) + 1 {
			f.Add(encoded[:size])
		}
	}
	// The field number is that of the progress, plus 1<<32.
	f.Add([]byte{0xca, 0x80, 0x80, 0x80, 0x80, 0x01, 0})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		new(InputSummary).ParsePinned(encoded)
		if result := new(NewResult); !MayHaveProgress(encoded) && result.UnmarshalVT(encoded) == nil {
			require.Nil(t, result.Progress)
		}
	})
}
