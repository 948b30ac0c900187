package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	publicapi "github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/gateway/api"
	"github.com/mobula-store/mobula/internal/gateway/audit"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/gateway/console"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
	"github.com/mobula-store/mobula/internal/gateway/s3"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// The unauthenticated endpoints of a gateway and of every metrics listener.
const (
	HealthPath = "/_mobula/health"
	ReadyPath  = "/_mobula/ready"
)

const (
	readinessTimeout = 2 * time.Second
	// firstClockReadingTimeout exceeds the time that one reading can take.
	firstClockReadingTimeout = 3 * time.Second
	// readHeaderTimeout also ends a connection that a client has opened and not used yet, so it exceeds the client's idle timeout.
	readHeaderTimeout = time.Minute
	idleTimeout       = 5 * time.Minute
)

// DefaultDrainTimeout is the default of Config.DrainTimeout.
const DefaultDrainTimeout = 30 * time.Second

// Readiness is the body of a response from ReadyPath.
type Readiness struct {
	// Ready means that the node can serve reads.
	Ready    bool `json:"ready"`
	Writable bool `json:"writable"`
	// Reason says why the node is not ready, or why writes are refused.
	Reason string `json:"reason,omitempty"`
	// LiveNodes holds the names of the live nodes, sorted.
	LiveNodes []string `json:"live_nodes"`
}

func (n *Node) startGateway() error {
	if !n.config.hasRole(clusterpb.Role_ROLE_GATEWAY) {
		return nil
	}
	n.Jobs = service.NewService(n.Objects, n.logger)
	issuer, err := pki.LoadKeyIssuer(n.config.ConfigDirectory)
	if err != nil {
		return err
	}
	authenticator := auth.NewAuthenticator(n.Objects, issuer)
	authenticator.WaitForClock = n.waitForClock
	limits := admission.NewController()
	limits.SetCPUSignal(n.budget.LacksCPU)
	apiHandler, s3Handler := api.NewHandler(authenticator, n.Objects, n.Jobs, limits, n.logger), s3.NewHandler(authenticator, n.Objects, limits)
	s3Handler.SetDomains(n.config.HTTPDomains)
	requestMonitor, err := n.startMonitor()
	if err != nil {
		return err
	}
	monitoredAPI, monitoredS3 := requestMonitor.Wrap(monitor.JSON, apiHandler), requestMonitor.Wrap(monitor.S3, s3Handler)
	consoleHandler := console.NewHandler()
	// http.ServeMux would redirect the paths of keys that contain "//" or "..".
	n.serveHTTP("HTTP", n.config.HTTPListener, n.config.getDrainTimeout(), http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if n.isStopping.Load() {
			// Closing an idle connection instead would race with the client's next request.
			response.Header().Set("Connection", "close")
		}
		if now := wallclock.Now(); time.Since(now).Abs() > time.Second {
			// SDKs sign by this header, for which net/http would use the local clock.
			response.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		}
		if n.shedsClients() {
			response.Header().Set(publicapi.SlowGatewayHeader, "true")
		}
		switch path := request.URL.Path; {
		case s3Handler.IsAPICall(request):
			monitoredAPI.ServeHTTP(response, request)
		case path == HealthPath && s3Handler.IsAnonymousRead(request):
			serveHealth(response, request)
		case path == ReadyPath && s3Handler.IsAnonymousRead(request):
			// A gateway reads from other nodes' replicas while its own are out of service.
			n.writeReadiness(response, request, false)
		case console.HasPath(path) && s3Handler.IsAnonymousRead(request):
			consoleHandler.ServeHTTP(response, request)
		default:
			monitoredS3.ServeHTTP(response, request)
		}
	}))
	n.addCloser(func() { time.Sleep(n.config.DrainDelay) })
	return nil
}

// waitForClock keeps a gateway that has just started from checking signatures and dating writes by an unchecked clock.
func (n *Node) waitForClock(ctx context.Context) error {
	if !wallclock.IsExpectingBounds() {
		return nil
	}
	// The first reading needs the map, and so does the request.
	if _, err := n.Objects.RefreshMap(ctx); err != nil {
		return fmt.Errorf("read the cluster map: %w", err)
	}
	if err := wallclock.WaitForBounds(ctx); err != nil {
		return rpc.Errorf(rpc.NotReady, "the gateway has not checked its clock yet: %w", err)
	}
	return nil
}

// loadAuditStartTime returns 0 unless the node is a gateway.
func (n *Node) loadAuditStartTime() (unixMs int64) {
	if !n.config.hasRole(clusterpb.Role_ROLE_GATEWAY) {
		return 0
	}
	unixMs, err := audit.LoadStartTime(n.getDataPath(auditDirectoryName))
	if err != nil {
		n.logger.Error("the start of the audit log is not saved, so the next start reports a replaced log", "error", err)
	}
	return unixMs
}

func (n *Node) startMonitor() (*monitor.Monitor, error) {
	traffic := new(monitor.Traffic)
	ctx, cancel := context.WithCancel(context.Background())
	n.addCloser(cancel)
	go traffic.Run(ctx, n.transport)
	auditLog, err := audit.Open(n.getDataPath(auditDirectoryName), cmp.Or(int64(n.config.AuditCapacityBytes), audit.DefaultCapacityBytes), n.logger)
	if err != nil {
		return nil, err
	}
	n.closers = append(n.closers, auditLog.Close)
	auditLog.Serve(n.transport)
	requestMonitor := monitor.New(n.registry, traffic, n.logger, n.config.AccessLog)
	requestMonitor.SetAuditLog(auditLog)
	return requestMonitor, nil
}

func serveHealth(response http.ResponseWriter, _ *http.Request) {
	writeJSON(response, http.StatusOK, map[string]bool{"healthy": true})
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
		Handler: admission.LimitIdleTime(batchRecords(handler)), ConnContext: describeConnection,
		ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelWarn), ConnState: admission.NewConnectionLimiter().RecordState,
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

// serveReadiness serves the metrics listener's probe, which covers all of the node's roles.
func (n *Node) serveReadiness(response http.ResponseWriter, request *http.Request) {
	n.writeReadiness(response, request, true)
}

func (n *Node) writeReadiness(response http.ResponseWriter, request *http.Request, withReplicas bool) {
	ctx, cancel := context.WithTimeout(request.Context(), readinessTimeout)
	defer cancel()
	readiness, status := Readiness{Ready: true, LiveNodes: []string{}}, http.StatusOK
	if err := n.checkReadable(ctx, withReplicas); err != nil {
		readiness.Ready, readiness.Reason, status = false, err.Error(), http.StatusServiceUnavailable
	} else if !withReplicas && n.shedsClients() {
		readiness.Ready, readiness.Reason, status = false, "the gateway is far slower than the others of its site", http.StatusServiceUnavailable
		if err := n.checkRoutes(); err != nil {
			readiness.Reason = err.Error()
		}
	} else if err := n.checkWritable(); err != nil {
		readiness.Reason = err.Error()
	} else {
		readiness.Writable = true
	}
	for _, node := range n.Member.GetMap().ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if n.Member.IsLive(rpc.NodeID(node.Id)) {
			readiness.LiveNodes = append(readiness.LiveNodes, node.Name)
		}
	}
	writeJSON(response, status, readiness)
}

// CheckReady returns nil if all of the node's roles are in service, and the cluster can take writes.
func (n *Node) CheckReady(ctx context.Context) error {
	return cmp.Or(n.checkReadable(ctx, true), n.checkWritable())
}

// checkReadable returns nil if the node has joined, its map is fresh and, with withReplicas, its Raft replicas
// have recovered. A gateway also requires a live storage node and that every shard answers a read.
func (n *Node) checkReadable(ctx context.Context, withReplicas bool) error {
	if n.isStopping.Load() {
		return errors.New("the node is stopping")
	}
	clusterMap, err := n.Member.RefreshMap(ctx)
	if err != nil {
		return fmt.Errorf("read the cluster map: %w", err)
	}
	if !n.Member.IsLive(n.transport.Self().ID) {
		return errors.New("the cluster has not acknowledged this node's heartbeats")
	}
	if n.config.hasRole(clusterpb.Role_ROLE_METADATA) && n.metadataRole.Load() == nil && withReplicas {
		return errors.New("the metadata role has not started")
	}
	for id, status := range n.getGroupStatuses() {
		if withReplicas && (status.Recovering || status.Leader == 0 || status.Failure != nil) {
			return fmt.Errorf("the replica of group %d is not in service (recovering: %t, failure: %v)", id, status.Recovering, status.Failure) //nolint:errorlint // Failure may be nil.
		}
	}
	if !n.config.hasRole(clusterpb.Role_ROLE_GATEWAY) {
		return nil
	}
	if !slices.ContainsFunc(clusterMap.GetDataSites(), func(site string) bool { return n.countLiveStorageNodes(site) > 0 }) {
		return errors.New("no data site has a live storage node")
	}
	// A listing reads every shard. The prefix keeps the range empty.
	bucket := &metadatapb.BucketRef{Id: cluster.IntermediateBucketID, Generation: clusterMap.GetBucketByID(cluster.IntermediateBucketID).Generation}
	if _, err := n.Objects.Metadata.ListObjects(ctx, bucket, metadata.ListOptions{Prefix: "\x00", Limit: 1}); err != nil {
		return fmt.Errorf("read the metadata shards: %w", err)
	}
	return nil
}

func (n *Node) checkRoutes() error {
	if site := n.Member.GetUnreachableSite(n.transport.Self().ID); site != "" {
		return fmt.Errorf("this node cannot reach site %q, although other nodes can", site)
	}
	return nil
}

// checkWritable returns nil if each data site has the live nodes that a write needs, and this node reaches them. It ignores free space, as deletes need none.
func (n *Node) checkWritable() error {
	clusterMap := n.Member.GetMap()
	for _, site := range clusterMap.GetDataSites() {
		if count, required := n.countLiveStorageNodes(site), clusterMap.CountCopiesPerSite(0); count == 0 {
			return fmt.Errorf("site %q has no live storage node", site)
		} else if count < required {
			return fmt.Errorf("site %q has %d live storage nodes, and a write needs %d", site, count, required)
		}
		for _, group := range clusterMap.ListGroups() {
			if !slices.ContainsFunc(clusterMap.GetReplicas(group), func(id rpc.NodeID) bool { return clusterMap.GetNode(id).GetSite() == site && n.Member.IsLive(id) }) {
				return fmt.Errorf("site %q has no live replica of group %d", site, group)
			}
		}
	}
	return n.checkRoutes()
}

func (n *Node) countLiveStorageNodes(site string) (count int) {
	for _, node := range n.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE) {
		if node.Site == site && n.Member.IsLive(rpc.NodeID(node.Id)) {
			count++
		}
	}
	return count
}
