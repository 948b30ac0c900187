package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// A sequence that linked a second record would make the deletion of that one queue the copies of the first.
func TestSequenceServesOnlyItsNodeAndNeverReopens(t *testing.T) {
	const writer, owner, otherNode = 1, 10, 11
	r, index := newTestReplica(t), uint64(0)
	putObject := func(node uint32, sequence, mark uint64, key string) []*metadatapb.Outcome {
		index++
		mutation := &metadatapb.Mutation{
			Writer: writer, Sequence: sequence, Bucket: &metadatapb.BucketRef{Id: 2, Generation: 1},
			Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: newObject(writer, sequence, key)}},
		}
		return r.applyCommand(index, &metadatapb.Command{
			Version: FormatVersion, Writer: writer, Node: node, Mutations: [][]byte{encodeMessage(t, mutation)},
			Progress: &metadatapb.Progress{Revision: index, Mark: mark, OpenDistances: []uint64{mark - sequence}},
		})
	}
	require.Equal(t, metadatapb.Code_CODE_OK, getFirstCode(putObject(owner, 1, 2, "first")))
	require.Equal(t, metadatapb.Code_CODE_OK, getFirstCode(putObject(owner, 2, 3, "second")))
	require.Equal(t, metadatapb.Code_CODE_WRITER_EXPIRED, getFirstCode(putObject(otherNode, 2, 3, "foreign")))
	require.Equal(t, metadatapb.Code_CODE_WRITER_EXPIRED, getFirstCode(putObject(otherNode, 3, 4, "foreign")))
	require.Equal(t, metadatapb.Code_CODE_WRITER_EXPIRED, getFirstCode(putObject(owner, 1, 3, "reopened")))
	require.Equal(t, metadatapb.Code_CODE_WRITER_EXPIRED, getFirstCode(putObject(owner, 1, 2, "reopened")))
	require.Equal(t, metadatapb.Code_CODE_OK, getFirstCode(putObject(owner, 3, 4, "third")))
}

func getFirstCode(outcomes []*metadatapb.Outcome) metadatapb.Code {
	return append(outcomes, nil)[0].GetCode()
}
