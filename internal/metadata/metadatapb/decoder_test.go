package metadatapb

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

func TestReusedFileDecoderKeepsNothingOfThePreviousFile(t *testing.T) {
	id := &blobpb.WriteID{Shard: 1, Writer: 2, Sequence: 3}
	usual := &StagedFile{
		Key: strings.Repeat("k", 200), Id: FormatFileID(id), Condition: &Condition{MustNotExist: true}, ModifiedUnixMs: 4,
		Attributes: &Attributes{Provenance: &Provenance{JobId: "job", InputUrl: "url"}}, Md5: []byte{5}, PlacementEpoch: 6,
		Blob: &blobpb.Blob{Id: id, Size: 7, Copies: []*blobpb.Copy{{Node: 8, Id: id}, {Node: 9, Id: id}}},
	}
	files := []*StagedFile{
		usual, {Key: "link", Id: "id"}, usual, {Condition: &Condition{}, Attributes: &Attributes{}, Blob: &blobpb.Blob{}}, {},
		{Attributes: &Attributes{Tags: []*Pair{{Name: "tag"}}, Provenance: &Provenance{}}, Siblings: &Siblings{AttemptHash: 1}}, usual,
	}
	encoded, err := EncodeMessages(files)
	require.NoError(t, err)
	var decoder FileDecoder
	for index, expected := range files {
		actual, err := decoder.DecodeFile(encoded[index])
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
	}
	require.Zero(t, testing.AllocsPerRun(3, func() { _, _ = decoder.DecodeFile(encoded[0]) }))
	for size := range encoded[0] {
		_, err := decoder.DecodeFile(encoded[0][:size])
		require.Equal(t, new(StagedFile).UnmarshalVT(encoded[0][:size]) == nil, err == nil, "the first %d bytes", size)
	}
}

func TestReportIsDecodedWithoutItsSequences(t *testing.T) {
	var decoder ReportDecoder
	for _, expected := range []*WriterReport{
		{Writer: 1, Node: 2, Shard: 3, Progress: &Progress{Revision: 4, Mark: 5, OpenDistances: []uint64{1, 300}, Registered: true}},
		{Writer: 6},
	} {
		encoded, err := expected.MarshalVT()
		require.NoError(t, err)
		actual, err := decoder.DecodeWithoutSequences(encoded)
		require.NoError(t, err)
		if expected.Progress != nil {
			expected.Progress.OpenDistances = nil
		}
		require.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
	}
}
