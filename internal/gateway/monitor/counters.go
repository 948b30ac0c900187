package monitor

import (
	"context"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/gateway/monitor/monitorpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	countersTimeout = 5 * time.Second
)

var countersMethod = rpc.NewMethod[rpc.Empty, monitorpb.Counters]("monitor.Counters", rpc.Data)

// ServeCounters reports this process's and this machine's counters to FetchCounters. One that /proc lacks is omitted.
func ServeCounters(transport *rpc.Transport, getAppliedIndexes func() map[uint32]uint64) {
	countersMethod.Handle(transport, func(context.Context, rpc.NodeID, *rpc.Empty) (*monitorpb.Counters, error) {
		bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
		return &monitorpb.Counters{Process: readProcessCounters(), MachineId: string(bootID), Machine: readMachineCounters(), AppliedIndexes: getAppliedIndexes()}, nil
	})
}

func readProcessCounters() map[string]int64 {
	counts := counter.ReadAll()
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // It fails only for a bad pointer.
	counts["cpu_us"], counts["context_switches"] = (own.Utime.Nano()+own.Stime.Nano())/1000, own.Nvcsw+own.Nivcsw
	return counts
}

func readMachineCounters() map[string]int64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	counts := map[string]int64{"machine_cpu_us": int64(1e6 * (cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ))}
	if self, err := proc.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.OutSegs != nil {
			counts["machine_tcp_segments"] = int64(*snmp.OutSegs)
		}
	}
	return counts
}

// FetchCounters sums the counters of all live nodes by their roles.
func FetchCounters(ctx context.Context, member *cluster.Member) *api.Counters {
	ctx, cancel := context.WithTimeout(ctx, countersTimeout)
	defer cancel()
	nodes := member.GetMap().ListNodes(clusterpb.Role_ROLE_UNSPECIFIED)
	reports := make([]*monitorpb.Counters, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		if id := rpc.NodeID(node.Id); member.IsLive(id) {
			// NodeCount reports a failure.
			calls.Go(func() { reports[index], _ = countersMethod.Call(ctx, member.GetTransport(), id, &rpc.Empty{}) })
		}
	}
	calls.Wait()
	return sumCounters(nodes, reports)
}

func sumCounters(nodes []*clusterpb.Node, reports []*monitorpb.Counters) *api.Counters {
	sum := &api.Counters{Counts: map[string]int64{}}
	addCounts := func(prefix string, counts map[string]int64) {
		for name, count := range counts {
			sum.Counts[prefix+"."+name] += count
		}
	}
	machineRoles, machineCounts, appliedIndexes := map[string]string{}, map[string]map[string]int64{}, map[uint32]uint64{}
	for index, report := range reports {
		if report == nil {
			continue
		}
		var names []string
		for _, role := range nodes[index].Roles {
			names = append(names, clusterpb.FormatRole(role))
		}
		roles := strings.Join(names, "+")
		sum.NodeCount++
		addCounts(roles, report.Process)
		if other, isShared := machineRoles[report.MachineId]; isShared && other != roles {
			roles = "shared"
		}
		machineRoles[report.MachineId], machineCounts[report.MachineId] = roles, report.Machine
		for group, applied := range report.AppliedIndexes {
			appliedIndexes[group] = max(appliedIndexes[group], applied)
		}
	}
	for id, roles := range machineRoles {
		addCounts(roles, machineCounts[id])
	}
	for _, applied := range appliedIndexes {
		sum.Counts["log_entries"] += int64(applied)
	}
	return sum
}
