package cluster

import (
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ListProgramsMethod returns the programs behind NodeStatus.ProgramsDigest.
var ListProgramsMethod = rpc.NewMethod[rpc.Empty, clusterpb.ProgramList]("cluster.ListPrograms", rpc.Data)
