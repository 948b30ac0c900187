package service

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shell"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func newValidSpec() *api.JobSpec {
	return &api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: "cat"}}, Inputs: []string{"s3://runs/"}}
}

func TestInvalidSpecNamesItsCause(t *testing.T) {
	for expected, change := range map[string]func(*api.JobSpec){
		"1 to 32 map or reduce phases":               func(spec *api.JobSpec) { spec.Phases = nil },
		"the command is empty":                       func(spec *api.JobSpec) { spec.Phases[0].Command = " \n" },
		"phase 0: ":                                  func(spec *api.JobSpec) { spec.Phases[0].Command = "echo 'unterminated" },
		"limit is 65536":                             func(spec *api.JobSpec) { spec.Phases[0].Command = strings.Repeat("x", shell.MaxCommandBytes+1) },
		"is not map, worker, reduce or reduce-files": func(spec *api.JobSpec) { spec.Phases[0].Type = "filter" },
		"no reducer count":                           func(spec *api.JobSpec) { spec.Phases[0].ReducerCount = 2 },
		"outside 1 to 1024":                          func(spec *api.JobSpec) { spec.Phases[0].Type, spec.Phases[0].ReducerCount = api.Reduce, 1025 },
		"init: ":                                     func(spec *api.JobSpec) { spec.Init = "if" },
		"no inputs":                                  func(spec *api.JobSpec) { spec.Inputs = nil },
		"not an s3://BUCKET/KEY URL":                 func(spec *api.JobSpec) { spec.Inputs = []string{"/data/a.vcf"} },
		"is a prefix":                                func(spec *api.JobSpec) { spec.LiteralInputs = []string{"s3://runs/a/"} },
		"key of 1025 bytes":                          func(spec *api.JobSpec) { spec.Inputs = []string{"s3://runs/" + strings.Repeat("k", 1025)} },
		"NUL byte":                                   func(spec *api.JobSpec) { spec.LiteralInputs = []string{"s3://runs/a\x00b"} },
		"names a bucket":                             func(spec *api.JobSpec) { spec.LiteralInputs = []string{"s3://runs"} },
		"same base name":                             func(spec *api.JobSpec) { spec.Assets = []api.Asset{{URL: "s3://a/x/ref.fa"}, {URL: "s3://b/ref.fa"}} },
		"not a valid file name":                      func(spec *api.JobSpec) { spec.Assets = []api.Asset{{URL: "s3://a/.."}} },
		"names the input itself":                     func(spec *api.JobSpec) { spec.Sidecars = []string{".bam=.bam"} },
		"is given twice":                             func(spec *api.JobSpec) { spec.Sidecars = []string{".bai", ".bai"} },
		"first phase is a map":                       func(spec *api.JobSpec) { spec.Sidecars, spec.Phases[0].Type = []string{".bai"}, api.Reduce },
		"output suffix":                              func(spec *api.JobSpec) { spec.OutputSuffix = "/x" },
		"cpu limit NaN":                              func(spec *api.JobSpec) { spec.Limits.CPU = math.NaN() },
		"memory limit of -1":                         func(spec *api.JobSpec) { spec.Limits.MemoryBytes = -1 },
		"timeout of -2":                              func(spec *api.JobSpec) { spec.Limits.TimeoutSeconds = -2 },
	} {
		spec := newValidSpec()
		change(spec)
		_, err := parseSpec(spec)
		require.ErrorContains(t, err, expected)
		require.Equal(t, rpc.Invalid, rpc.GetCode(err), expected)
	}
}

func TestInputsAreClassified(t *testing.T) {
	spec := newValidSpec()
	spec.Inputs = []string{"s3://runs", "s3://runs/2027/", "s3://runs/a/**/*.vcf", "s3://runs/lane?/", `s3://runs/a%20b\c`}
	spec.LiteralInputs = []string{"s3://runs/a[1]*.vcf"}
	parsed, err := parseSpec(spec)
	require.NoError(t, err)
	locate := func(key string) jobplan.Location { return jobplan.Location{Bucket: "runs", Key: key} }
	require.Equal(t, []input{
		{Location: locate(""), selection: &glob.Selection{}},
		{Location: locate("2027/"), selection: &glob.Selection{Prefix: "2027/", Text: "2027/"}},
		{Location: locate("a/**/*.vcf"), isPattern: true},
		{Location: locate("lane?/"), isPattern: true},
		{Location: locate(`a%20b\c`)},
		{Location: locate("a[1]*.vcf")},
	}, parsed.inputs)
}

func TestPhasesGroupIntoStages(t *testing.T) {
	phases := []api.Phase{
		{Type: api.Reduce, Command: "a", ReducerCount: 3}, {Type: api.Map, Command: "b"}, {Type: api.Map, Command: "c"}, {Type: api.Reduce, Command: "d", ReducerCount: 1},
	}
	stages, err := parsePhases(phases)
	require.NoError(t, err)
	require.Len(t, stages, 3)
	require.Empty(t, stages[0].Commands)
	require.Equal(t, []string{"a", "b", "c"}, stages[1].Commands)
	require.EqualValues(t, 3, stages[2].FirstPhase)
	require.Equal(t, phases, listPhases(stages))
}

func TestLimitsMustFitOneNode(t *testing.T) {
	nodes := []*clusterpb.Node{{TaskMillicores: 8000, TaskMemoryBytes: 1 << 28}, {TaskMillicores: 1000, TaskMemoryBytes: 1 << 34}, {}}
	require.NoError(t, jobplan.CheckLimitsFit(nodes[:1], &jobpb.Limits{}), "default limits reserve nothing")
	require.NoError(t, jobplan.CheckLimitsFit(nodes, &jobpb.Limits{MemoryBytes: 1 << 33}))
	require.ErrorContains(t, jobplan.CheckLimitsFit(nodes, &jobpb.Limits{Millicores: 2000, MemoryBytes: 1 << 33}), "fit on no node")
	require.ErrorContains(t, jobplan.CheckLimitsFit(nodes[2:], &jobpb.Limits{}), "no storage node can run tasks")
	require.Equal(t, 2, jobplan.CountSlots(nodes[0], &jobpb.Limits{Millicores: 100, MemoryBytes: 1 << 27}))
}

func TestRowKeysSortByPositionBucketAndKey(t *testing.T) {
	plan := &jobpb.Plan{Buckets: []*clusterpb.Bucket{{Id: 9, Name: "run"}, {Id: 2, Name: "run-2"}}}
	var rowKeys [][]byte
	for _, input := range []*metadatapb.PinnedObject{
		{BucketId: 9, Key: "a"}, {BucketId: 9, Key: "z"}, {BucketId: 2, Key: "a"},
		{BucketId: 2, Key: "c", Position: 1}, {BucketId: 9, Key: "b", Position: 255}, {BucketId: 9, Key: "a0", Position: 256},
	} {
		rowKeys = append(rowKeys, jobplan.GetRowKey(plan, &jobpb.Task{Input: input}))
	}
	require.True(t, slices.IsSortedFunc(rowKeys, bytes.Compare))
	require.Equal(t, "s3://run-2/a", jobplan.ParseInputRowKey(rowKeys[2]).String())
	require.Equal(t, "s3://run/a0", jobplan.ParseInputRowKey(rowKeys[5]).String())
	require.Equal(t, "run\x00a", string(rowKeys[0]), "the row key of formats 1 to 3")
}
