package node

// A download over HTTPS would cost a system call, and a wake-up of the client, for each TLS record.
// See journal/bulk-cpu.md.

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"

	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/rawtcp"
)

// recordBatchSize is the plaintext of one system call. Its records stay in the CPU's cache.
const recordBatchSize = 256 << 10

type recordConnKey struct{}

// describeConnection is an http.Server's ConnContext.
func describeConnection(ctx context.Context, connection net.Conn) context.Context {
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		ctx = context.WithValue(ctx, recordConnKey{}, secure.NetConn())
	}
	return invocation.RecordConnection(ctx, connection)
}

// batchRecords makes the large writes of handler's responses over HTTPS share system calls.
func batchRecords(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.TLS != nil && request.Method == http.MethodGet {
			if connection, ok := request.Context().Value(recordConnKey{}).(*rawtcp.RecordConn); ok {
				response = batchedResponse{response, connection}
			}
		}
		handler.ServeHTTP(response, request)
	})
}

type batchedResponse struct {
	http.ResponseWriter
	connection *rawtcp.RecordConn
}

func (r batchedResponse) Write(data []byte) (total int, _ error) {
	if len(data) < chunkpool.ChunkSize/2 {
		return r.ResponseWriter.Write(data)
	}
	buffer := chunkpool.Allocate()
	defer buffer.Release()
	for piece := range slices.Chunk(data, recordBatchSize) {
		r.connection.SwapRecords(buffer.Memory[:0])
		count, err := r.ResponseWriter.Write(piece)
		if err = cmp.Or(r.connection.FlushRecords(), err); err != nil {
			return total, err
		}
		total += count
	}
	return total, nil
}

// Unwrap is for http.ResponseController.
func (r batchedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
