package blobpb

// MaxInlineSize bounds an inline blob. Up to this size its bytes take less space than the rows that would locate its copies.
const MaxInlineSize = 256

// IsInline reports whether the blob's bytes are in Data instead of in copies.
func (b *Blob) IsInline() bool {
	return b != nil && len(b.Copies) == 0 && (b.Size == 0 || len(b.Data) > 0)
}
