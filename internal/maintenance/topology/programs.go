package topology

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxComparedSetCount bounds the distinct sets of programs that one status fetches.
const maxComparedSetCount = 8

// describeTools names the live nodes that lack gawk, and those whose programs differ from the commonest set.
// Either makes a task's result depend on its node. Nodes with equal programs cost no call.
func (a *Administrator) describeTools(ctx context.Context, v View) (warnings []string) {
	namesByDigest := map[uint64][]string{}
	var withoutGawk []string
	for _, node := range v.ListNodes(clusterpb.Role_ROLE_STORAGE) {
		id := rpc.NodeID(node.Id)
		if heartbeat := a.member.GetNodeStatus(id); heartbeat.GetProgramsDigest() != 0 && a.member.IsLive(id) {
			namesByDigest[heartbeat.ProgramsDigest] = append(namesByDigest[heartbeat.ProgramsDigest], node.Name)
			if heartbeat.LacksGawk {
				withoutGawk = append(withoutGawk, node.Name)
			}
		}
	}
	if slices.Sort(withoutGawk); len(withoutGawk) > 0 {
		AppendFormatted(&warnings, "awk is not gawk, which tasks without an image need, on %s", FormatNames(withoutGawk))
	}
	if len(namesByDigest) <= 1 {
		return warnings
	}
	for _, names := range namesByDigest {
		slices.Sort(names)
	}
	sets := slices.SortedFunc(maps.Values(namesByDigest), func(first, second []string) int {
		return cmp.Or(len(second)-len(first), cmp.Compare(first[0], second[0]))
	})
	programs := a.fetchPrograms(ctx, sets[:min(len(sets), maxComparedSetCount)])
	for index := 1; index < len(programs); index++ {
		AppendFormatted(&warnings, "tools on %s differ from those on %s%s", FormatNames(sets[index]), FormatNames(sets[0]), comparePrograms(programs[0], programs[index]))
	}
	if len(sets) > len(programs) {
		AppendFormatted(&warnings, "tools also differ on %s", FormatNames(slices.Concat(sets[len(programs):]...)))
	}
	return warnings
}

// fetchPrograms asks the first node of each set. The map of a node that does not answer is nil.
func (a *Administrator) fetchPrograms(ctx context.Context, sets [][]string) []map[string]int64 {
	ctx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	programs := make([]map[string]int64, len(sets))
	var calls sync.WaitGroup
	for index, names := range sets {
		calls.Go(func() {
			if list, err := cluster.ListProgramsMethod.Call(ctx, a.member.GetTransport(), rpc.ComputeNodeID(names[0]), &rpc.Empty{}); err == nil {
				programs[index] = list.Sizes
			}
		})
	}
	calls.Wait()
	return programs
}

// comparePrograms returns a parenthesized list of the differences, or "" if none is known.
func comparePrograms(expected, actual map[string]int64) string {
	if expected == nil || actual == nil {
		return ""
	}
	var differences findings
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if size, exists := actual[name]; !exists {
			differences.add("missing", name)
		} else if size != expected[name] {
			differences.add("another build", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(actual)) {
		if _, exists := expected[name]; !exists {
			differences.add("additional", name)
		}
	}
	var parts []string
	for _, description := range differences.descriptions {
		parts = append(parts, description+": "+FormatNames(differences.names[description]))
	}
	if len(parts) == 0 {
		return ""
	}
	return fmt.Sprintf(" (%s)", strings.Join(parts, "; "))
}
