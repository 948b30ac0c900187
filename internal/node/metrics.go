package node

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/version"
)

// MetricsPath is served on Config.MetricsListenAddress.
const MetricsPath = "/metrics"

const (
	backlogTimeout = 2 * time.Second
	// A scan of the deletion queues serves the scrapes of backlogReuseFactor times its duration, since its cost grows with the queues.
	backlogReuseFactor = 30
)

// backlogCache holds the outcome of the last scan of the deletion queues.
type backlogCache struct {
	mutex  sync.Mutex
	count  int64
	err    error
	expiry time.Time
}

func (c *backlogCache) getCount(scan func() (int64, error)) (int64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if start := time.Now(); !start.Before(c.expiry) {
		c.count, c.err = scan()
		c.expiry = time.Now().Add(backlogReuseFactor * time.Since(start))
	}
	return c.count, c.err
}

func (n *Node) startMetrics() error {
	if n.config.MetricsListenAddress == "" {
		return nil
	}
	listener, err := n.openListener(nil, n.config.MetricsListenAddress)
	if err != nil {
		return fmt.Errorf("metrics listener: %w", err)
	}
	n.registry.MustRegister(statusCollector{n}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET "+MetricsPath, promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET "+HealthPath, serveHealth)
	mux.HandleFunc("GET "+ReadyPath, n.serveReadiness)
	n.serveHTTP("metrics", listener, 0, mux)
	return nil
}

// statusCollector reads the components' status at each scrape, so that their hot paths count nothing for it.
type statusCollector struct{ node *Node }

// Describe sends nothing, because the metrics depend on the roles and groups of the moment.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	c.node.collectProcess(metrics)
	c.node.collectCluster(metrics)
	c.node.collectGroups(metrics)
	c.node.collectStorage(metrics)
	c.node.collectGarbageBacklog(metrics)
	c.node.collectJobs(metrics)
}

// metricWriter's methods take labels as alternating names and values.
type metricWriter chan<- prometheus.Metric

func (w metricWriter) writeMetric(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	pairs := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		pairs[labels[index]] = labels[index+1]
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, pairs), valueType, value)
}

func (w metricWriter) writeGauge(name, help string, value float64, labels ...string) {
	w.writeMetric(prometheus.GaugeValue, name, help, value, labels)
}

func (w metricWriter) writeCounter(name, help string, value float64, labels ...string) {
	w.writeMetric(prometheus.CounterValue, name, help, value, labels)
}

func (w metricWriter) writeFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value, labels...)
}

func (n *Node) collectProcess(w metricWriter) {
	w.writeGauge("mobula_node_info", "The node's identity.", 1, "node", n.config.Name, "site", n.config.Site, "version", version.GetBuild().Version)
	w.writeCounter("mobula_repair_copied_bytes_total", "Bytes that this node has had copied for repairs and moves.",
		float64(maintenance.CopiedBytes.Load()))
	for _, source := range n.certificates {
		for name, expiry := range source.GetExpiry() {
			w.writeGauge("mobula_certificate_expiry_timestamp_seconds", "End of the validity of a certificate in use.", float64(expiry.Unix()), "certificate", string(name))
		}
	}
}

// collectCluster reports sums by site. A series for each peer would grow with the square of the cluster.
func (n *Node) collectCluster(w metricWriter) {
	clusterMap := n.Member.GetMap()
	w.writeGauge("mobula_cluster_map_version", "Version of this node's cluster map.", float64(clusterMap.GetVersion()))
	w.writeFlag("mobula_node_slow", "1 if this node is avoided because it is slow or flaps.",
		n.Member.IsSlow(n.transport.Self().ID), "node", n.config.Name)
	if !n.config.hasRole(clusterpb.Role_ROLE_GATEWAY) {
		return
	}
	liveCounts, downCounts := map[string]int{}, map[string]int{}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if n.Member.IsLive(rpc.NodeID(node.Id)) {
			liveCounts[node.Site]++
		} else if node.State != clusterpb.NodeState_NODE_STATE_REMOVED {
			downCounts[node.Site]++
		}
	}
	for _, site := range append([]string{clusterMap.GetWitnessSite()}, clusterMap.GetDataSites()...) {
		w.writeFlag("mobula_site_reachable", "1 if this gateway hears from the site.", n.Member.IsSiteReachable(site), "site", site)
		w.writeGauge("mobula_site_live_nodes", "Nodes of the site that send heartbeats.", float64(liveCounts[site]), "site", site)
		w.writeGauge("mobula_site_down_nodes", "Nodes of the site that are silent and not removed.", float64(downCounts[site]), "site", site)
	}
}

func (n *Node) collectGroups(w metricWriter) {
	for id, status := range n.getGroupStatuses() {
		group := []string{"group", strconv.Itoa(int(id))}
		w.writeFlag("mobula_raft_is_leader", "1 if this replica leads its group.", status.Leader == n.transport.Self().ID, group...)
		w.writeFlag("mobula_raft_recovering", "1 while this replica neither votes nor answers.", status.Recovering, group...)
		w.writeFlag("mobula_raft_failed", "1 if this replica's log has failed.", status.Failure != nil, group...)
		w.writeFlag("mobula_raft_site_silent", "1 if a data site does not acknowledge this leader.", status.SilentSite != "", group...)
		w.writeGauge("mobula_raft_term", "Raft term.", float64(status.Term), group...)
		w.writeGauge("mobula_raft_applied_index", "Index of the last applied entry.", float64(status.AppliedIndex), group...)
		w.writeGauge("mobula_raft_voters", "Voters of the group.", float64(len(status.Voters)), group...)
		w.writeCounter("mobula_raft_snapshots_installed_total", "Snapshots that this replica has installed.", float64(status.SnapshotCount), group...)
		w.writeCounter("mobula_raft_state_discards_total", "Times that this replica's database was found damaged or divergent.", float64(status.DiscardCount), group...)
	}
}

func (n *Node) getAppliedIndexes() map[uint32]uint64 {
	indexes := map[uint32]uint64{}
	for id, status := range n.getGroupStatuses() {
		indexes[uint32(id)] = status.AppliedIndex
	}
	return indexes
}

func (n *Node) collectStorage(w metricWriter) {
	if n.Store == nil {
		return
	}
	usage := n.Store.GetUsage()
	w.writeGauge("mobula_storage_capacity_bytes", "Capacity of the blob store.", float64(usage.CapacityBytes))
	w.writeGauge("mobula_storage_free_bytes", "Space for new copies, without the reserve.", float64(usage.FreeBytes))
	w.writeGauge("mobula_storage_copies", "Stored copies.", float64(usage.CopyCount))
	if status := n.Member.GetNodeStatus(n.transport.Self().ID); status != nil {
		w.writeGauge("mobula_repair_pending_copies", "Copies that this node lacks and is restoring.", float64(status.PendingRepairCount))
		w.writeFlag("mobula_repair_reconciling", "1 while this node compares its disk with the shards.", status.Reconciling)
	}
}

// collectGarbageBacklog reads every shard, so only the leader of the control group does it.
func (n *Node) collectGarbageBacklog(w metricWriter) {
	if n.getGroupStatuses()[cluster.ControlGroup].Leader != n.transport.Self().ID {
		return
	}
	count, err := n.garbageBacklog.getCount(func() (count int64, err error) {
		ctx, cancel := context.WithTimeout(context.Background(), backlogTimeout)
		defer cancel()
		backlogs, err := maintenance.GetBacklog(ctx, n.Objects)
		for _, backlog := range backlogs {
			count += backlog.GarbageCount
		}
		return count, err
	})
	if err != nil {
		return // The series is absent while a shard is unavailable, and the Raft metrics say why.
	}
	w.writeGauge("mobula_garbage_pending_copies", "Copies in the shards' deletion queues.", float64(count))
}

func (n *Node) collectJobs(w metricWriter) {
	if n.Store != nil && !n.config.DisableTasks {
		w.writeFlag("mobula_sandbox_available", "1 if this node can build task sandboxes.", n.taskAgent.Load() != nil)
	}
	if taskAgent := n.taskAgent.Load(); taskAgent != nil {
		var status clusterpb.NodeStatus
		taskAgent.FillStatus(&status)
		w.writeGauge("mobula_tasks_running", "Tasks that run on this node.", float64(status.RunningTaskCount))
		w.writeGauge("mobula_tasks_queued", "Tasks that wait on this node.", float64(status.QueuedTaskCount))
	}
	if n.jobScheduler != nil {
		w.writeGauge("mobula_jobs_running", "Jobs that this scheduler drives.", float64(n.jobScheduler.GetJobCount()))
	}
}
