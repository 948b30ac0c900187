package consensus

import (
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// The data of a normal entry is empty, or starts with a kind that also serves as its format version:
//
//	kindCommands | proposer's incarnation u64 | sequence u64 | fields
//	kindStateHash
//	kindNonce | nonce u64
//	kindHalt | reason
//
// A field is a length as a uvarint, and that many bytes.
const (
	kindCommands       = 1
	kindStateHash      = 2
	kindNonce          = 3
	kindHalt           = 4
	commandHeaderBytes = 17
)

var errTruncatedField = errors.New("length-prefixed field is truncated")

func encodeCommandHeader(data []byte, incarnation, sequence uint64) {
	data[0] = kindCommands
	binary.LittleEndian.PutUint64(data[1:], incarnation)
	binary.LittleEndian.PutUint64(data[9:], sequence)
}

func decodeCommandHeader(data []byte) (incarnation, sequence uint64, valid bool) {
	if len(data) < commandHeaderBytes || data[0] != kindCommands {
		return 0, 0, false
	}
	return binary.LittleEndian.Uint64(data[1:]), binary.LittleEndian.Uint64(data[9:]), true
}

func appendField(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

func cutField(data []byte) (field, rest []byte, err error) {
	length, prefixBytes := binary.Uvarint(data)
	if prefixBytes <= 0 || length > uint64(len(data)-prefixBytes) {
		return nil, nil, errTruncatedField
	}
	end := prefixBytes + int(length)
	return data[prefixBytes:end:end], data[end:], nil
}

func encodeEntries(entries []*raftpb.Entry) []*consensuspb.Entry {
	values, encoded := make([]consensuspb.Entry, len(entries)), make([]*consensuspb.Entry, len(entries))
	for i, entry := range entries {
		values[i].Term, values[i].Type, values[i].Data = entry.GetTerm(), int32(entry.GetType()), entry.Data
		encoded[i] = &values[i]
	}
	return encoded
}

func decodeEntries(previousIndex uint64, encoded []*consensuspb.Entry) []*raftpb.Entry {
	// One allocation holds the entries and the scalars that they point to.
	values := make([]struct {
		entry       raftpb.Entry
		term, index uint64
		entryType   raftpb.EntryType
	}, len(encoded))
	entries := make([]*raftpb.Entry, len(encoded))
	for i, source := range encoded {
		value := &values[i]
		value.term, value.index, value.entryType = source.Term, previousIndex+1+uint64(i), raftpb.EntryType(source.Type)
		value.entry.Term, value.entry.Index, value.entry.Type, value.entry.Data = &value.term, &value.index, &value.entryType, source.Data
		entries[i] = &value.entry
	}
	return entries
}

func encodeMessage(message *raftpb.Message, self rpc.NodeID) *consensuspb.Message {
	encoded := &consensuspb.Message{
		Type: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(),
		Commit: message.GetCommit(), Entries: encodeEntries(message.Entries),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
	}
	if metadata := message.GetSnapshot().GetMetadata(); metadata != nil {
		encoded.LogTerm, encoded.Index = metadata.GetTerm(), metadata.GetIndex()
	}
	if message.GetFrom() != uint64(self) {
		encoded.Origin = uint32(message.GetFrom())
	}
	return encoded
}

func decodeMessage(encoded *consensuspb.Message, from, to rpc.NodeID) *raftpb.Message {
	if encoded.Origin != 0 {
		from = rpc.NodeID(encoded.Origin)
	}
	value := &struct {
		message     raftpb.Message
		messageType raftpb.MessageType
		from, to    uint64
	}{messageType: raftpb.MessageType(encoded.Type), from: uint64(from), to: uint64(to)}
	message := &value.message
	message.Type, message.From, message.To = &value.messageType, &value.from, &value.to
	message.Term, message.LogTerm, message.Index, message.Commit = &encoded.Term, &encoded.LogTerm, &encoded.Index, &encoded.Commit
	message.Reject, message.RejectHint, message.Context = &encoded.Reject, &encoded.RejectHint, encoded.Context
	message.Entries = decodeEntries(encoded.Index, encoded.Entries)
	return message
}
