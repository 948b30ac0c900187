package scheduler

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestRowIsPlacedWithMostOfItsBytes(t *testing.T) {
	newObject := func(size int64, first, second uint32) *metadatapb.PinnedObject {
		source := &blobpb.Blob{Size: size, Copies: []*blobpb.Copy{{Node: first}, {Node: second}}}
		return &metadatapb.PinnedObject{Object: &metadatapb.Object{Blob: source}}
	}
	listHolders := func(objects ...*metadatapb.PinnedObject) []rpc.NodeID {
		return newTaskSpec(&jobpb.Task{Row: &jobpb.Row{}, Input: objects[0], Sidecars: objects[1:]}).holders
	}
	require.Equal(t, []rpc.NodeID{2, 1}, listHolders(newObject(10, 1, 2), newObject(9, 2, 3)))
	require.Equal(t, []rpc.NodeID{3}, listHolders(newObject(10, 1, 2), newObject(9, 3, 4), newObject(9, 3, 5)))
	require.Equal(t, []rpc.NodeID{1, 2}, listHolders(newObject(10, 1, 2), newObject(9, 3, 4), newObject(9, 5, 6)))
}

func TestRegionsOfOneLargeFileSpreadOverItsSites(t *testing.T) {
	const regionCount, regionDuration = 300, 6 * time.Second
	s := newSimulation(t, 1, 20, 1)
	s.taskDuration = regionDuration
	for index := range uint32(regionCount) {
		s.holders = append(s.holders, []rpc.NodeID{1, 2})
		payload := binary.BigEndian.AppendUint32(nil, index)
		s.machine.addTask(taskSpec{payload: payload, holders: []rpc.NodeID{1, 2}, size: 4 << 30, sharedCopyID: 1})
	}
	s.runToEnd()
	require.Less(t, s.machine.now, regionCount*regionDuration/2/3, "the holders alone need three times as long")
}
