package blob

import (
	"context"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

// runUnlessStalled runs a write whose duration has no bound. Meanwhile it checks the disk once in each
// stallTimeout, and fails with NotReady if that takes as long. write is then cancelled, but may still succeed.
func (s *Store) runUnlessStalled(ctx context.Context, write func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- write(ctx) }()
	var synced chan struct{}
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(s.tuning.stallTimeout):
		}
		if synced != nil {
			select {
			case <-synced:
			default:
				return rpc.Errorf(rpc.NotReady, "disk is stalled: a write of one block has not completed in %v", s.tuning.stallTimeout)
			}
		}
		synced = make(chan struct{})
		go func(done chan struct{}) {
			_ = s.checkDisk() // The write reports its own errors.
			close(done)
		}(synced)
	}
}
