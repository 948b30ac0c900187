// Package contextio makes a long copy end with its context. It does not interrupt a blocked call.
package contextio

import (
	"context"
	"io"
)

// NewReader returns a reader of source that fails once ctx has ended.
func NewReader(ctx context.Context, source io.Reader) io.Reader { return reader{ctx, source} }

// NewWriter returns a writer to output that fails once ctx has ended.
func NewWriter(ctx context.Context, output io.Writer) io.Writer { return writer{ctx, output} }

type reader struct {
	ctx    context.Context
	source io.Reader
}

func (r reader) Read(data []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.source.Read(data)
}

type writer struct {
	ctx    context.Context
	output io.Writer
}

func (w writer) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}
