package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

func TestOnePassFindsTheSameCopiesAsLookups(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	random := rand.New(rand.NewPCG(1, 2))
	drawCopy := func() *blobpb.Copy {
		id := &blobpb.WriteID{Writer: random.Uint64N(3), Sequence: random.Uint64N(40) << (8 * random.IntN(2))}
		return &blobpb.Copy{Node: random.Uint32N(2), Id: id}
	}
	for round := range 30 {
		var copies []*blobpb.Copy
		for range 10 * round {
			require.NoError(t, database.Set(makeCopyKey(tableCopy, drawCopy()), nil, nil))
			require.NoError(t, database.Delete(makeCopyKey(tableCopy, drawCopy()), nil))
			copies = append(copies, drawCopy())
		}
		if round%7 == 0 {
			require.NoError(t, database.Flush())
		}
		q := &queryRun{rowReader: rowReader{reader: database}}
		for index, isLinked := range q.findLinkedCopies(copies) {
			require.Equal(t, q.hasRow(makeCopyKey(tableCopy, copies[index])), isLinked, "copy {%v}", copies[index])
		}
		require.NoError(t, q.err)
	}
}
