package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/imagestore"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A shell is a map task without a record, a row or a scheduler. Its state lives on its node, and
// its ID is that node's ID, a dash and a random job ID, so any gateway can forward a request.

const (
	// ShellStartTimeout bounds a shell's wait for admission, assets and remote sidecars.
	// It is below AbandonTimeout, after which the shell's snapshot counts as abandoned.
	ShellStartTimeout   = 5 * time.Minute
	maxTerminalTypeSize = 64
)

// OpenShell starts a shell on a node that holds the input. The user needs the rights of a job over it.
func (s *Service) OpenShell(ctx context.Context, user *clusterpb.User, spec *api.ShellSpec) (*api.ShellReference, error) {
	if len(spec.TerminalType) > maxTerminalTypeSize || strings.ContainsRune(spec.TerminalType, 0) {
		return nil, rpc.Errorf(rpc.Invalid, "the terminal type has a NUL or more than %d bytes", maxTerminalTypeSize)
	}
	id, err := computeJobID(user, "")
	if err != nil {
		return nil, err
	}
	pinContext, cancelPin := context.WithTimeout(ctx, job.RequestTimeout)
	defer cancelPin()
	jobSpec := &api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: cmp.Or(spec.Command, "bash")}}, LiteralInputs: []string{spec.Input},
		Sidecars: spec.Sidecars, Assets: spec.Assets, Init: spec.Init, Limits: spec.Limits, Environment: spec.Environment,
		Image: spec.Image,
	}
	var inherited []*jobpb.AssetSummary
	var imagePlan *jobpb.Plan
	if spec.Job != "" {
		record, err := s.getVisibleRecord(pinContext, user, spec.Job)
		if err != nil {
			return nil, err
		}
		if !hasStarted(record) {
			return nil, newNotStartedError(spec.Job)
		}
		if inherited = inheritJobSettings(record.Plan, jobSpec); spec.Image == "" {
			imagePlan = s.findRemovedImage(pinContext, user, record.Plan)
		}
	}
	if imagePlan != nil {
		// The shell's own snapshot pins no image.
		jobSpec.Image = api.HostImage
		if err := checkCommandRuns(jobSpec.Phases[0].Command, imagePlan.Images[0]); err != nil {
			return nil, err
		}
	}
	resolved, err := s.resolveSpec(pinContext, user, id, jobSpec, nil)
	if err != nil {
		return nil, err
	}
	resolved.snapshot.IsTransient = true
	if err := s.pinInputs(pinContext, resolved); err != nil {
		return nil, err
	}
	// A started shell holds its files open, and needs no pin.
	defer func() { go s.releaseSnapshot(ctx, resolved.snapshot.ID) }()
	for index, summary := range inherited {
		if summary.Digest != resolved.plan.AssetSummaries[index].Digest {
			return nil, rpc.Errorf(rpc.Conflict, "asset %s has changed since job %s; name it as an asset to use the current version", summary.Url, spec.Job)
		}
	}
	if imagePlan != nil {
		resolved.plan.ImagePlan, resolved.plan.Images = imagePlan, imagePlan.Images
	}
	request := &jobpb.OpenShellRequest{
		Plan: resolved.plan, Command: spec.Command, TerminalType: spec.TerminalType,
		RowCount: uint32(spec.Window.RowCount), ColumnCount: uint32(spec.Window.ColumnCount),
	}
	if request.Task, err = s.getShellTask(pinContext, resolved); err != nil {
		return nil, err
	}
	return s.startShell(ctx, request)
}

// inheritJobSettings adds a job's settings to spec, except those that spec overrides. It returns the assets that it has put first.
func inheritJobSettings(plan *jobpb.Plan, spec *api.JobSpec) (inherited []*jobpb.AssetSummary) {
	spec.Init = cmp.Or(spec.Init, plan.Init)
	spec.Limits = jobplan.OverrideLimits(jobplan.FormatLimits(jobplan.GetPhaseLimits(plan, 0, 0)), spec.Limits)
	spec.Image = cmp.Or(spec.Image, imagestore.FormatReference(jobplan.GetPhaseImage(plan, 0)))
	if len(spec.Sidecars) == 0 {
		spec.Sidecars = listSidecars(plan)
	}
	for _, assignment := range plan.Environment {
		prefix := assignment[:strings.IndexByte(assignment, '=')+1]
		if !slices.ContainsFunc(spec.Environment, func(given string) bool { return strings.HasPrefix(given, prefix) }) {
			spec.Environment = append(spec.Environment, assignment)
		}
	}
	var assets []api.Asset
	for _, summary := range plan.AssetSummaries {
		if !slices.ContainsFunc(spec.Assets, func(given api.Asset) bool {
			return jobplan.GetFileName(strings.TrimSuffix(given.URL, "/")) == summary.Name
		}) {
			inherited, assets = append(inherited, summary), append(assets, api.Asset{URL: summary.Url})
		}
	}
	spec.Assets = append(assets, spec.Assets...)
	return inherited
}

// findRemovedImage returns the ImagePlan of a shell, if the user can no longer name the image of the job's first phase,
// and the job still pins it. Otherwise it returns nil, and the shell's own resolution of the name reports any error.
func (s *Service) findRemovedImage(ctx context.Context, user *clusterpb.User, plan *jobpb.Plan) *jobpb.Plan {
	image := jobplan.GetPhaseImage(plan, 0)
	if _, err := s.images.Resolve(ctx, user, imagestore.FormatReference(image)); rpc.GetCode(err) != rpc.Absent {
		return nil
	}
	imagePlan := newImagePlan(jobplan.GetImageOwner(plan, image), image)
	if _, err := jobplan.GetPinnedImage(ctx, s.objects.Metadata, imagePlan, image); err != nil {
		return nil
	}
	return imagePlan
}

func (s *Service) getShellTask(ctx context.Context, resolved *resolvedSpec) (*jobpb.Task, error) {
	plan := resolved.plan
	keys := resolved.snapshot.Keys
	input := keys[slices.IndexFunc(keys, func(key *metadatapb.NamedKey) bool { return !key.LookupOnly })]
	inputs, err := jobplan.GetPinnedObjects(ctx, s.objects.Metadata, plan, input)
	if err != nil {
		return nil, err
	}
	// With a second stage, the input's key is not checked against the limit of an output key.
	tasks, err := jobplan.BuildTasks(ctx, s.objects.Metadata, &jobpb.Plan{
		Stages: []*jobpb.Stage{{}, {}}, Sidecars: plan.Sidecars, Buckets: plan.Buckets, SnapshotId: plan.SnapshotId, SnapshotIndexes: plan.SnapshotIndexes,
	}, inputs, nil)
	if err != nil {
		return nil, err
	}
	if missing := listMissingObjects(plan, tasks[0]); len(missing) > 0 {
		return nil, rpc.Errorf(rpc.Absent, "%s does not exist", strings.Join(missing, ", "))
	}
	if failure := tasks[0].Failure; failure != nil {
		return nil, rpc.Errorf(rpc.Conflict, "%s", failure.Message)
	}
	return tasks[0], nil
}

// maxShellNodeCount bounds the nodes that one request tries.
const maxShellNodeCount = 3

// startShell tries the input's holders, the nearest first, and then another node.
func (s *Service) startShell(ctx context.Context, request *jobpb.OpenShellRequest) (*api.ShellReference, error) {
	member, distances := s.objects.Member, shuffle.NewNodeDistances(s.objects)
	nodes := slices.DeleteFunc(slices.Clone(member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)), func(node *clusterpb.Node) bool {
		return jobplan.CountSlots(node, request.Plan.Limits) == 0 || !member.IsLive(rpc.NodeID(node.Id))
	})
	getRank := func(node *clusterpb.Node) int {
		if slices.ContainsFunc(request.Task.Input.Object.Blob.GetCopies(), func(stored *blobpb.Copy) bool { return stored.Node == node.Id }) {
			return 0
		}
		return 1
	}
	slices.SortFunc(nodes, func(first, second *clusterpb.Node) int {
		return cmp.Or(getRank(first)-getRank(second), cmp.Compare(distances.GetDistance(first.Id), distances.GetDistance(second.Id)))
	})
	ctx, cancel := context.WithTimeout(ctx, ShellStartTimeout)
	defer cancel()
	err := rpc.Errorf(rpc.NotReady, "no live node can run a task with these limits")
	for _, node := range nodes[:min(len(nodes), maxShellNodeCount)] {
		if _, err = job.OpenShellMethod.Call(ctx, member.GetTransport(), rpc.NodeID(node.Id), request); err == nil {
			return &api.ShellReference{ID: fmt.Sprintf("%x-%s", node.Id, request.Plan.Id), Node: node.Name}, nil
		}
	}
	return nil, err
}

func (s *Service) callShell(ctx context.Context, user *clusterpb.User, id string,
	method *rpc.Method[jobpb.ShellRequest, jobpb.ShellResponse], request *jobpb.ShellRequest,
) (*jobpb.ShellResponse, error) {
	nodeText, shellID, _ := strings.Cut(id, "-")
	node, err := strconv.ParseUint(nodeText, 16, 32)
	if err != nil || s.objects.Member.GetMap().GetNode(rpc.NodeID(node)).GetTaskMillicores() == 0 {
		return nil, rpc.Errorf(rpc.Absent, "shell %.100q does not exist", id)
	}
	ctx, cancel := context.WithTimeout(ctx, job.RequestTimeout)
	defer cancel()
	request.ShellId, request.OwnerId = shellID, user.Id
	return method.Call(ctx, s.objects.Member.GetTransport(), rpc.NodeID(node), request)
}

// enforceShellRights closes the shell and fails with Denied if its owner has lost one of rights.
func (s *Service) enforceShellRights(ctx context.Context, user *clusterpb.User, id string, rights *jobpb.Plan) error {
	err := CheckOwnerRights(ctx, s.objects, rights)
	if rpc.GetCode(err) == rpc.Denied {
		_ = s.CloseShell(ctx, user, id) // A shell without requests also ends by itself.
	}
	return err
}

// ReadShell returns the output after offset, and lets the shell's node discard the output before it.
func (s *Service) ReadShell(ctx context.Context, user *clusterpb.User, id string, offset int64) (*api.ShellOutput, error) {
	response, err := s.callShell(ctx, user, id, job.ReadShellMethod, &jobpb.ShellRequest{Offset: offset})
	if err != nil {
		return nil, err
	}
	if err := s.enforceShellRights(ctx, user, id, response.Rights); err != nil {
		return nil, err
	}
	return &api.ShellOutput{
		Offset: response.Offset, Stdout: response.Stdout, Stderr: response.Stderr, HasEnded: response.HasEnded, Error: formatFailure(response.Failure),
	}, nil
}

// WriteShell passes input to the shell. It accepts only a part of the data if the shell does not read.
func (s *Service) WriteShell(ctx context.Context, user *clusterpb.User, id string, input *api.ShellInput) (*api.ShellOffset, error) {
	// An empty write only returns the rights. A node of version 2 returns none.
	response, err := s.callShell(ctx, user, id, job.WriteShellMethod, &jobpb.ShellRequest{})
	if response.GetRights() != nil {
		err = s.enforceShellRights(ctx, user, id, response.Rights)
	}
	if err != nil {
		return nil, err
	}
	response, err = s.callShell(ctx, user, id, job.WriteShellMethod, &jobpb.ShellRequest{
		Offset: input.Offset, Data: input.Data, EndsInput: input.EndsInput,
		RowCount: uint32(input.Window.RowCount), ColumnCount: uint32(input.Window.ColumnCount),
	})
	return &api.ShellOffset{Offset: response.GetOffset()}, err
}

// CloseShell kills the shell's processes and discards its output.
func (s *Service) CloseShell(ctx context.Context, user *clusterpb.User, id string) error {
	_, err := s.callShell(ctx, user, id, job.CloseShellMethod, &jobpb.ShellRequest{})
	return err
}
