package job

import "context"

// MemoryReserver raises the reservation of a request to size bytes, or fails with Overloaded. It never lowers it.
// An optional reservation only makes the request faster: it does not wait, and fails early enough to leave room for other requests.
type MemoryReserver func(size int64, isOptional bool) error

type memoryReserverKey struct{}

// WithMemoryReserver makes ReserveMemory call reserve, from one goroutine at a time.
func WithMemoryReserver(ctx context.Context, reserve MemoryReserver) context.Context {
	return context.WithValue(ctx, memoryReserverKey{}, reserve)
}

// ReserveMemory calls the MemoryReserver of ctx. Without one it succeeds, as for a reducer, whose node bounds its tasks.
func ReserveMemory(ctx context.Context, size int64, isOptional bool) error {
	if reserve, found := ctx.Value(memoryReserverKey{}).(MemoryReserver); found {
		return reserve(size, isOptional)
	}
	return nil
}
