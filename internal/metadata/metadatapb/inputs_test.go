package metadatapb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

func TestReusedInputDecoderKeepsNothingOfThePreviousInput(t *testing.T) {
	newInput := func(copyCount int) *PinnedObject {
		blob := &blobpb.Blob{Id: &blobpb.WriteID{Shard: uint32(copyCount), Writer: 7}, Size: int64(copyCount), Checksum: 9}
		for index := range copyCount {
			blob.Copies = append(blob.Copies, &blobpb.Copy{Node: uint32(index), Id: &blobpb.WriteID{Sequence: uint64(copyCount - index - 1)}})
		}
		return &PinnedObject{BucketId: 3, Key: "key", Object: &Object{Blob: blob, Md5: []byte{1}, PartCount: uint32(copyCount), Index: 5, VersionId: "v"}}
	}
	inline := &PinnedObject{Key: "inline", Object: &Object{Blob: &blobpb.Blob{Data: []byte("data")}}}
	var decoder InputDecoder
	for _, expected := range []*PinnedObject{newInput(4), newInput(1), {Key: "missing"}, inline, {Object: &Object{DeleteMarker: true}}, newInput(2)} {
		stored := proto.CloneOf(expected)
		if stored.Object != nil {
			stored.Object.Attributes, stored.Object.PartRuns = &Attributes{}, []*PartRun{{Size: 1}}
		}
		encoded, err := stored.MarshalVT()
		require.NoError(t, err)
		actual, err := decoder.DecodePinned(encoded)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
		if len(expected.Object.GetBlob().GetCopies()) <= len(decoder.copies) {
			require.Zero(t, testing.AllocsPerRun(3, func() { _, _ = decoder.DecodePinned(encoded) }))
		}
		_, err = decoder.DecodePinned(encoded[:len(encoded)-1])
		require.Error(t, err)
	}
}
