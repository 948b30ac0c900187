package metadatapb

import (
	"strconv"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// FormatFileID returns StagedFile.Id for a file whose reservation writes its staged object. No node may write that key.
func FormatFileID(ticket *blobpb.WriteID) string {
	id := append(strconv.AppendUint(make([]byte, 0, 32), uint64(ticket.Shard), 36), '-')
	id = append(strconv.AppendUint(id, ticket.Writer, 36), '-')
	return string(strconv.AppendUint(id, ticket.Sequence, 36))
}
