// Package bench runs Mobula's reference workloads through the public interfaces.
// Every workload verifies its answers; a run with a wrong answer returns an error and no figure.
package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/client"
)

// Config names the cluster and the run.
type Config struct {
	// Endpoints holds each site's gateway URLs. Requests alternate between the sites.
	Endpoints            map[string][]string
	AccessKey, SecretKey string
	// CABundle, if set, is the file with the authorities of HTTPS endpoints.
	CABundle string
	// Seed determines the bucket and all keys and bytes. The client machines of one run share it.
	Seed uint64
	// ClientIndex of ClientCount selects this machine's share of a data set, and its own keys for writes.
	ClientIndex, ClientCount int
	// Group, if set, names a run whose client machines wait for each other, through objects in the bucket.
	Group string
	// Interval, if set, adds a line to the report for each such period of a load.
	Interval time.Duration
	// StartTime, if set, delays the measured part, so that several machines begin together.
	StartTime time.Time
	// DisableRetries makes each failed attempt of a timed write an error, so that the report counts 503 replies.
	DisableRetries bool
	// ReportsCosts adds the cluster's CPU time, calls and syncs for each write or task. It needs an administrator's key.
	ReportsCosts bool
	// Progress receives a line for each step.
	Progress io.Writer
}

// Target is a cluster under test.
type Target struct {
	config  Config
	bucket  string
	sites   []string
	clients []*client.Client
	// loadClients send the write mix. They equal clients unless Config.DisableRetries is set.
	loadClients []*client.Client
}

// Connect creates the run's bucket.
func Connect(ctx context.Context, config Config) (*Target, error) {
	t := &Target{config: config, bucket: fmt.Sprintf("bench-%x", config.Seed), sites: slices.Sorted(maps.Keys(config.Endpoints))}
	tlsConfig, err := client.LoadCABundle(config.CABundle)
	if err != nil {
		return nil, err
	}
	for _, site := range t.sites {
		clientConfig := client.Config{
			Endpoints: config.Endpoints[site], AccessKey: config.AccessKey, SecretKey: config.SecretKey, RoundRobin: true, TLS: tlsConfig,
		}
		siteClient, err := client.New(clientConfig)
		if err != nil {
			return nil, err
		}
		t.clients = append(t.clients, siteClient)
		if clientConfig.DisableRetries = config.DisableRetries; config.DisableRetries {
			if siteClient, err = client.New(clientConfig); err != nil {
				return nil, err
			}
		}
		t.loadClients = append(t.loadClients, siteClient)
	}
	if err := t.clients[0].CreateBucket(ctx, t.bucket); err != nil && client.GetErrorCode(err) != "BucketAlreadyOwnedByYou" {
		return nil, err
	}
	return t, nil
}

// Close closes the connections.
func (t *Target) Close() {
	for _, siteClient := range slices.Concat(t.clients, t.loadClients) {
		siteClient.Close()
	}
}

func (t *Target) getClient(index int) *client.Client { return t.clients[index%len(t.clients)] }

func (t *Target) getSite(index int) string { return t.sites[index%len(t.sites)] }

func (t *Target) logStep(format string, arguments ...any) {
	fmt.Fprintf(t.config.Progress, time.Now().Format("15:04:05.000 ")+format+"\n", arguments...)
}

// setupConcurrency is the number of requests in flight while data is loaded or verified.
const setupConcurrency = 512

// forEachIndex calls visit for 0 to count-1 on concurrency goroutines, and stops at the first error.
func forEachIndex(ctx context.Context, count, concurrency int, visit func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(concurrency, count) {
		group.Go(func() error {
			for index := int(next.Add(1)) - 1; index < count && ctx.Err() == nil; index = int(next.Add(1)) - 1 {
				if err := visit(ctx, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
