package devcluster

import (
	"context"
	"errors"
	"os"
)

// WithTemporaryCluster runs use against a new cluster in a temporary directory, and then removes the cluster.
func WithTemporaryCluster(ctx context.Context, options Options, use func(*Status) error) (err error) {
	if options.Directory, err = os.MkdirTemp("", "mobula-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
	options.Attached = true
	c, err := Up(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Down(context.WithoutCancel(ctx))) }()
	status, err := c.GetStatus()
	if err != nil {
		return err
	}
	return use(status)
}
