package node

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/api"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/gateway/s3"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// The unauthenticated endpoints of a gateway.
const (
	HealthPath = "/_mobula/health"
	ReadyPath  = "/_mobula/ready"
)

const (
	apiPathPrefix     = "/_mobula/v1/"
	readinessTimeout  = 2 * time.Second
	readHeaderTimeout = 30 * time.Second
	idleTimeout       = 5 * time.Minute
	// drainTimeout is how long requests in progress may delay a shutdown.
	drainTimeout = 10 * time.Second
)

// Readiness is the body of a response from ReadyPath.
type Readiness struct {
	Ready bool `json:"ready"`
	// Reason says why the gateway is not ready.
	Reason string `json:"reason,omitempty"`
	// LiveNodes holds the names of the live nodes, sorted.
	LiveNodes []string `json:"live_nodes"`
}

func (n *Node) startGateway() error {
	if !n.config.hasRole(clusterpb.Role_ROLE_GATEWAY) {
		return nil
	}
	listener := n.config.HTTPListener
	if n.config.HTTPCertificateFile != "" || n.config.HTTPKeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(n.config.HTTPCertificateFile, n.config.HTTPKeyFile)
		if err != nil {
			return fmt.Errorf("load the HTTP certificate: %w", err)
		}
		// HTTP/2 is not offered: it lower-cases the ETag header, which older htslib versions then ignore.
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"http/1.1"}})
	}
	n.Jobs = job.NewService(n.Objects, n.logger)
	authenticator := auth.NewAuthenticator(n.Objects)
	apiHandler, s3Handler := api.NewHandler(authenticator, n.Objects, n.Jobs, n.logger), s3.NewHandler(authenticator, n.Objects, n.logger)
	s3Handler.SetDomains(n.config.HTTPDomains)
	// http.ServeMux would redirect the paths of keys that contain "//" or "..".
	n.serveHTTP("HTTP", listener, drainTimeout, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch path := request.URL.Path; {
		case strings.HasPrefix(path, apiPathPrefix):
			apiHandler.ServeHTTP(response, request)
		case path == HealthPath && isProbe(request):
			writeJSON(response, http.StatusOK, map[string]bool{"healthy": true})
		case path == ReadyPath && isProbe(request):
			n.serveReadiness(response, request)
		default:
			s3Handler.ServeHTTP(response, request)
		}
	}))
	return nil
}

// isProbe excludes signed requests: with virtual-hosted addressing, their path is an object's key.
func isProbe(request *http.Request) bool {
	return (request.Method == http.MethodGet || request.Method == http.MethodHead) &&
		request.Header.Get("Authorization") == "" && request.URL.RawQuery == ""
}

func (n *Node) startProfiler() error {
	if n.config.PprofListenAddress == "" {
		return nil
	}
	listener, err := n.openListener(nil, n.config.PprofListenAddress)
	if err != nil {
		return fmt.Errorf("pprof listener: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	n.serveHTTP("pprof", listener, 0, mux)
	return nil
}

// serveHTTP serves handler until the node closes. Requests in progress then have drain to finish.
func (n *Node) serveHTTP(name string, listener net.Listener, drain time.Duration, handler http.Handler) {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelWarn),
	}
	n.runListener(name, func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	n.addCloser(func() {
		ctx, cancel := context.WithTimeout(context.Background(), drain)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			_ = server.Close() // It only reports errors of the listener, which is closed.
		}
	})
}

func writeJSON(response http.ResponseWriter, status int, body any) {
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set("Cache-Control", "no-store")
	response.WriteHeader(status)
	_ = json.NewEncoder(response).Encode(body) // An error means that the client has disconnected.
}

func (n *Node) serveReadiness(response http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), readinessTimeout)
	defer cancel()
	readiness, status := Readiness{Ready: true, LiveNodes: []string{}}, http.StatusOK
	if err := n.CheckReady(ctx); err != nil {
		readiness.Ready, readiness.Reason, status = false, err.Error(), http.StatusServiceUnavailable
	}
	for _, node := range n.Member.GetMap().ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if n.Member.IsLive(rpc.NodeID(node.Id)) {
			readiness.LiveNodes = append(readiness.LiveNodes, node.Name)
		}
	}
	writeJSON(response, status, readiness)
}

// CheckReady returns nil if a gateway's map is fresh, each data site has a live storage node and every shard answers a read.
func (n *Node) CheckReady(ctx context.Context) error {
	clusterMap, err := n.Member.RefreshMap(ctx)
	if err != nil {
		return fmt.Errorf("read the cluster map: %w", err)
	}
	for _, site := range clusterMap.GetDataSites() {
		isLiveInSite := func(node *clusterpb.Node) bool { return node.Site == site && n.Member.IsLive(rpc.NodeID(node.Id)) }
		if !slices.ContainsFunc(clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE), isLiveInSite) {
			return fmt.Errorf("site %q has no live storage node", site)
		}
	}
	// A listing reads every shard. The prefix keeps the range empty.
	bucket := &metadatapb.BucketRef{Id: cluster.IntermediateBucketID, Generation: clusterMap.GetBucketByID(cluster.IntermediateBucketID).Generation}
	if _, err := n.Objects.Metadata.ListObjects(ctx, bucket, metadata.ListOptions{Prefix: "\x00", Limit: 1}); err != nil {
		return fmt.Errorf("read the metadata shards: %w", err)
	}
	return nil
}
