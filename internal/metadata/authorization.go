package metadata

// What a storage node may propose: the progress of its own writer, its tasks' staged files, the move of its own
// copy, and the expiry of a writer that never registered. The shard checks that the writer is the node's.

import (
	"errors"
	"fmt"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// authorizeStorageProposal compares the size of each message with that of a copy of its permitted fields,
// so a field that is added later is refused.
func authorizeStorageProposal(from rpc.NodeID, request *metadatapb.ProposeRequest) error {
	command := request.Command
	if command.GetWriter() == 0 || command.Node != uint32(from) {
		return errors.New("the command is not of a writer of the calling node")
	}
	permitted := &metadatapb.Command{
		Version: command.Version, Writer: command.Writer, Node: command.Node, UnixMs: command.UnixMs,
		Progress: command.Progress, Mutations: command.Mutations,
	}
	if command.SizeVT() != permitted.SizeVT() {
		return errors.New("the command has more than progress and mutations")
	}
	for _, encoded := range command.Mutations {
		var mutation metadatapb.Mutation
		if err := mutation.UnmarshalVTUnsafe(encoded); err != nil {
			return err
		}
		if err := authorizeStorageMutation(from, &mutation); err != nil {
			return err
		}
	}
	return nil
}

func authorizeStorageMutation(from rpc.NodeID, mutation *metadatapb.Mutation) error {
	permitted := &metadatapb.Mutation{
		Writer: mutation.Writer, Sequence: mutation.Sequence, PlacementEpoch: mutation.PlacementEpoch,
	}
	permitStagedFile := func(key string) error {
		bucketID := mutation.Bucket.GetId()
		if !cluster.IsStagedFile(bucketID, key) {
			return fmt.Errorf("key %q of bucket %d is not a task's staged file", key, bucketID)
		}
		permitted.Bucket = &metadatapb.BucketRef{Id: bucketID, Generation: mutation.Bucket.Generation}
		return nil
	}
	var err error
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		object := operation.PutObject.GetObject()
		permitted.Operation = &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object}}
		err = permitStagedFile(object.GetKey())
	case *metadatapb.Mutation_DeleteObject:
		key := operation.DeleteObject.GetKey()
		permitted.Operation = &metadatapb.Mutation_DeleteObject{DeleteObject: &metadatapb.DeleteObject{Key: key}}
		err = permitStagedFile(key)
	case *metadatapb.Mutation_ChangeCopy:
		permitted.Operation = operation
		if operation.ChangeCopy.GetRemove().GetNode() != uint32(from) || operation.ChangeCopy.AddNode == 0 {
			err = errors.New("a node can only replace its own copy")
		}
	case *metadatapb.Mutation_ExpireUnregisteredWriter:
		permitted.Operation = operation
	}
	if err == nil && mutation.SizeVT() != permitted.SizeVT() {
		return fmt.Errorf("operation %T, or one of its options, is for the control plane", mutation.Operation)
	}
	return err
}
