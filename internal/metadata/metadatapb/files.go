package metadatapb

import (
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// FormatFileID returns StagedFile.Id for a file that its node has not staged. No node may write its staged key.
func FormatFileID(ticket *blobpb.WriteID) string {
	id := append(strconv.AppendUint(make([]byte, 0, 32), uint64(ticket.Shard), 36), '-')
	id = append(strconv.AppendUint(id, ticket.Writer, 36), '-')
	return string(strconv.AppendUint(id, ticket.Sequence, 36))
}

// IsTicketFileID reports whether id is a result of FormatFileID.
func IsTicketFileID(id string) bool { return strings.Contains(id, "-") }
