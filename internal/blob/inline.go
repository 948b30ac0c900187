package blob

import (
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ReadInline returns the verified bytes of an inline blob, or Corrupt.
func ReadInline(inline *blobpb.Blob) ([]byte, error) {
	if int64(len(inline.Data)) != inline.Size || checksum.Compute(inline.Data) != inline.Checksum {
		return nil, rpc.Errorf(rpc.Corrupt, "the %d bytes of inline blob %v do not match its size %d and checksum", len(inline.Data), makeKey(inline.Id), inline.Size)
	}
	return inline.Data, nil
}
