package simulation

// The scenario stdout of TestLargeJob reads a job's outputs over a network like that of hundreds of virtual machines.
// See journal/reading-outputs.md.

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	readingGateway   = "east-gateway-1"
	paddedOutputSize = 4096
	// gatewayByteRate is the rate of the gateway's link.
	gatewayByteRate = 178e6
	// A node stalls for 50 to 500 ms, once in meanStallInterval.
	meanStallInterval, minStall, maxStall = 10 * time.Second, 50 * time.Millisecond, 500 * time.Millisecond
	// The first packet on a path that has been silent is late by up to maxRouteDelay.
	maxRouteDelay = 2 * time.Second
)

// padOutput returns a line of paddedOutputSize bytes, without its newline.
func padOutput(line string) string { return line + strings.Repeat(".", paddedOutputSize-1-len(line)) }

type networkConditions struct {
	hasStalls, hasRouteDelays bool
	// isHalfDuplex makes both directions share gatewayByteRate, as one thread that carries all packets does.
	isHalfDuplex bool
}

// outputNetwork delays the traffic of readingGateway while it has conditions.
type outputNetwork struct {
	mutex      sync.Mutex
	conditions *networkConditions
	// receiveEnd and sendEnd are when the link has carried the bytes so far.
	receiveEnd, sendEnd time.Time
	peers               map[string]*peerPath
}

type peerPath struct{ routeReady, stallStart, stallEnd time.Time }

func (n *outputNetwork) setConditions(conditions *networkConditions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.conditions = conditions
}

// reserveLink returns the time until size further bytes have been carried.
func reserveLink(end *time.Time, size int) time.Duration {
	delay := max(0, time.Until(*end)) + time.Duration(float64(size)/gatewayByteRate*float64(time.Second))
	*end = time.Now().Add(delay)
	return delay
}

func (n *outputNetwork) computeDelay(from, to *host, size int) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if to.Node == readingGateway && !from.isControlPlane && n.conditions != nil {
		return reserveLink(&n.receiveEnd, size)
	} else if from.Node != readingGateway || to.isControlPlane {
		return 0
	}
	now, path := time.Now(), n.peers[to.Node]
	if path == nil {
		if path = (&peerPath{stallEnd: now}); n.peers == nil {
			n.peers = map[string]*peerPath{}
		}
		n.peers[to.Node] = path
	}
	for !path.stallEnd.After(now) {
		path.stallStart = path.stallEnd.Add(time.Duration(rand.ExpFloat64() * float64(meanStallInterval)))
		path.stallEnd = path.stallStart.Add(minStall + rand.N(maxStall-minStall))
	}
	if path.routeReady.IsZero() && n.conditions != nil {
		path.routeReady = now.Add(rand.N(maxRouteDelay))
	}
	var delay time.Duration
	if n.conditions != nil && n.conditions.hasRouteDelays {
		delay = max(0, path.routeReady.Sub(now))
	}
	if n.conditions != nil && n.conditions.hasStalls && path.stallStart.Before(now) {
		delay = max(delay, path.stallEnd.Sub(now))
	}
	return delay
}

// Write is the gateway's connection to the client.
func (n *outputNetwork) Write(data []byte) (int, error) {
	n.mutex.Lock()
	delay := reserveLink(&n.sendEnd, len(data))
	if n.conditions.isHalfDuplex {
		delay = reserveLink(&n.receiveEnd, len(data))
	}
	n.mutex.Unlock()
	time.Sleep(delay)
	return len(data), nil
}

// streamLogHandler passes on the summaries of streams.
type streamLogHandler struct{ slog.Handler }

func newStreamLogHandler(t *testing.T) slog.Handler {
	return streamLogHandler{slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})}
}

func (h streamLogHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h streamLogHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Message != "stream of outputs ended" {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

// timeOutputStreams verifies the outputs of the scenario stdout under each of several conditions.
func (c *largeCluster) timeOutputStreams(jobID string) {
	expected := md5.New()
	for number := range *jobInputCount {
		fmt.Fprintln(expected, padOutput(fmt.Sprintf("%09d", number)))
	}
	for _, conditions := range []networkConditions{{hasStalls: true, hasRouteDelays: true}, {hasStalls: true}, {}, {isHalfDuplex: true}} {
		c.outputNetwork.setConditions(&conditions)
		start, actual := time.Now(), md5.New()
		require.NoError(c.t, c.gateway.Jobs.WriteOutputs(c.t.Context(), c.user, jobID, "", 0, io.MultiWriter(actual, &c.outputNetwork)))
		require.Equal(c.t, expected.Sum(nil), actual.Sum(nil))
		c.t.Logf("outputs with %+v: %d ms", conditions, time.Since(start).Milliseconds())
	}
	c.outputNetwork.setConditions(nil)
}
