package admission

import (
	"context"
	"io"
)

// DocumentReader reads an XML or JSON document, and reserves the memory for decoding it as its bytes arrive.
type DocumentReader struct {
	Context context.Context
	Ticket  *Ticket
	Source  io.Reader
	// EstimateMemory returns the memory that the next bytes will need, or an error if the document exceeds a limit.
	EstimateMemory func(data []byte) (int64, error)

	size int64
}

func (r *DocumentReader) Read(buffer []byte) (int, error) {
	count, readErr := r.Source.Read(buffer)
	size, err := r.EstimateMemory(buffer[:count])
	if r.size += size; err == nil {
		err = r.Ticket.ReserveMemory(r.Context, Documents, r.size)
	}
	if err != nil {
		return 0, err
	}
	return count, readErr
}
