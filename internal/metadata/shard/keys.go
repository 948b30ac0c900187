package shard

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// The first byte of a key names its table. The package comment gives the layouts.
const (
	tableHeader           = 'h'
	tableWriter           = 'w'
	tableExpiredWriter    = 'x'
	tableOutcome          = 'y'
	tableBucket           = 'b'
	tableObject           = 'o'
	tablePart             = 'p'
	tableVersionIndex     = 'q'
	tableHistory          = 'n'
	tableRetained         = 'z'
	tableUpload           = 'u'
	tableCompletion       = 'e'
	tableCompletionExpiry = 'f'
	tableCopy             = 'c'
	tableGarbage          = 'g'
	tableGarbageLog       = 'Q'
	tablePin              = 's'
	tablePinKey           = 'k'
	tablePinRetained      = 'l'
	tableSuperseded       = 'm'
	tableRemovedUpload    = 'i'
	tableDeferred         = 'd'
	tablePending          = 'v'
	tableJob              = 'j'
	tableRemovedJob       = 'J'
	tableActiveJob        = 'a'
	tableJobIndex         = 'I'
	tableJobState         = 't'
	tableReservation      = 'R'
	tableResult           = 'r'
	tablePackedBatch      = 'P'
	tablePeriodFence      = 'E'
	tableFence            = 'F'
	tableFenceExpiry      = 'G'
	tableBackupBlob       = 'B'
	tableRecovery         = 'H'
)

const (
	// numberKeySize is the size of a table byte and one 64-bit number.
	numberKeySize = 1 + 8
	// nodeKeySize is the size of a table byte and a node ID.
	nodeKeySize = 1 + 4

	stringTerminator = "\x00\x01"
	escapedZero      = "\x00\xff"
)

// makeKey encodes table, number and suffix.
func makeKey(table byte, number uint64, suffix string) []byte {
	key := append(make([]byte, 0, numberKeySize+len(suffix)), table)
	return append(binary.BigEndian.AppendUint64(key, number), suffix...)
}

// parseNumber returns the number that follows the table byte of key.
func parseNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func makeNameKey(table byte, name string) []byte {
	return append(append(make([]byte, 0, 1+len(name)), table), name...)
}

func makeSequenceKey(table byte, writer, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(makeKey(table, writer, ""), sequence)
}

func makeRetainedKey(blobID *blobpb.WriteID) []byte {
	return makeSequenceKey(tableRetained, blobID.GetWriter(), blobID.GetSequence())
}

// makePinRowKey returns the key of a pin's row for one object key. After its first numberKeySize
// bytes it equals the object's key after the table byte, so the tables can be merged.
func makePinRowKey(table byte, pinNumber, bucketID uint64, key string) []byte {
	return append(makeSequenceKey(table, pinNumber, bucketID), key...)
}

func makeNodeKey(table byte, node uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, nodeKeySize+16), table), node)
}

func makeCopyKey(table byte, blobCopy *blobpb.Copy) []byte {
	key := binary.BigEndian.AppendUint64(makeNodeKey(table, blobCopy.GetNode()), blobCopy.GetId().GetWriter())
	return binary.BigEndian.AppendUint64(key, blobCopy.GetId().GetSequence())
}

func parseCopyKey(shard uint32, key []byte) *blobpb.Copy {
	return &blobpb.Copy{Node: binary.BigEndian.Uint32(key[1:]), Id: &blobpb.WriteID{
		Shard:    shard,
		Writer:   binary.BigEndian.Uint64(key[nodeKeySize:]),
		Sequence: binary.BigEndian.Uint64(key[nodeKeySize+8:]),
	}}
}

// escapeString encodes text so that it keeps its order and never contains stringTerminator.
func escapeString(text string) string { return strings.ReplaceAll(text, "\x00", escapedZero) }

func makeUploadKey(table byte, bucketID uint64, key, uploadID string) []byte {
	return makeKey(table, bucketID, escapeString(key)+stringTerminator+escapeString(uploadID)+stringTerminator)
}

func makePartKey(bucketID uint64, key, uploadID string, number uint32) []byte {
	return binary.BigEndian.AppendUint32(makeUploadKey(tablePart, bucketID, key, uploadID), number)
}

// parseUploadKey returns the object key and upload ID in the key of an upload or a part.
func parseUploadKey(rowKey []byte) (key, uploadID string) {
	key, rest, _ := strings.Cut(string(rowKey[numberKeySize:]), stringTerminator)
	uploadID, _, _ = strings.Cut(rest, stringTerminator)
	return strings.ReplaceAll(key, escapedZero, "\x00"), strings.ReplaceAll(uploadID, escapedZero, "\x00")
}

func makeResultPrefix(jobID string) []byte {
	return makeNameKey(tableResult, escapeString(jobID)+stringTerminator)
}

func makeResultKey(jobID string, phase uint32, task []byte) []byte {
	return append(binary.BigEndian.AppendUint32(makeResultPrefix(jobID), phase), task...)
}

// computePrefixEnd returns the smallest key above all keys that start with prefix,
// which starts with a table byte and therefore has such a bound.
func computePrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return end
}

func selectLaterKey(first, second []byte) []byte {
	if bytes.Compare(first, second) < 0 {
		return second
	}
	return first
}
