package soak

// A random time rarely falls into the few milliseconds in which a protocol step is half done. These faults wait for a request
// of that step instead, and interrupt its sender, its receiver or their sites. They need a cluster that is an Interceptor.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/test/history"
)

const (
	// eventTimeout bounds the wait for a request. It exceeds the time that a scheduler takes to replace a silent one.
	eventTimeout = 5 * time.Second
	// eventBurstInterval separates the workload's bursts until the request has come.
	eventBurstInterval = time.Second
	// maxStepDuration spans a commit in both sites and its reply.
	maxStepDuration = 40 * time.Millisecond
)

// Interceptor is an optional part of a Cluster.
type Interceptor interface {
	// InterceptRequest holds the next request between two nodes that isMatch accepts, and the later ones of its connection.
	InterceptRequest(ctx context.Context, isMatch func(request any) bool) (*InterceptedRequest, error)
}

// InterceptedRequest has arrived at the node Receiver, whose handler runs after Release. Release is idempotent.
type InterceptedRequest struct {
	Sender, Receiver string
	Request          any
	Release          func()
}

// event is a kind of request. scope has the clients that cause it.
type event struct {
	isMatch func(request any) bool
	scope   history.BurstScope
}

var (
	resultBatch = event{matchMutation(func(m *metadatapb.Mutation) bool { return len(m.GetCommitBatch().GetResults()) > 0 }), history.JobClients}
	fileBatch   = event{matchMutation(hasFiles), history.JobClients}
	jobFence    = event{matchMutation(func(m *metadatapb.Mutation) bool {
		return m.GetCommitBatch() != nil && len(m.GetCommitBatch().Results) == 0
	}), history.RequestClients}
	reservation = event{matchMutation(func(m *metadatapb.Mutation) bool { return m.GetReserveFiles() != nil }), history.JobClients}
	publication = event{matchMutation(func(m *metadatapb.Mutation) bool { return m.GetLinkFiles() != nil }), history.JobClients}
	holdBegin   = event{matchMutation(func(m *metadatapb.Mutation) bool { return m.GetBeginHold() != nil }), history.JobClients}
	holdEnd     = event{matchMutation(func(m *metadatapb.Mutation) bool { return m.GetEndHold() != nil }), history.JobClients}

	events = map[string]event{
		"result-batch": resultBatch,
		"file-batch":   fileBatch,
		"reservation":  reservation,
		"publication":  publication,
		"hold-end":     holdEnd,
		"hold-begin":   holdBegin,
		"job-record":   {matchMutation(func(m *metadatapb.Mutation) bool { return m.GetPutJob() != nil }), history.JobClients},
		"task":         {matchType[*jobpb.ExchangeRequest], history.JobClients},
		"piece":        {matchType[*jobpb.PieceRequest], history.JobClients},
		"file-link":    {matchType[*blobpb.ComposeRequest], history.JobClients},
		"copy":         {matchType[*blobpb.PutRequest], history.RequestClients},
		"garbage":      {matchType[*maintenancepb.GarbageRequest], history.RequestClients},
		"staged-put":   {matchMutation(func(m *metadatapb.Mutation) bool { return len(m.GetPutObject().GetIncarnations()) > 0 }), history.RequestClients},
		"retry":        {matchMutation(func(m *metadatapb.Mutation) bool { return m.Attempt.GetNumber() > 1 }), history.RequestClients},
		"finalization": {func(request any) bool { return len(getProposal(request).GetCommand().GetResolutions()) > 0 }, history.RequestClients},
	}
	eventFaults = buildEventFaults()
)

func buildEventFaults() map[string]func(*run) error {
	built := map[string]func(*run) error{
		"late-batch":        func(r *run) error { return r.deliverAfterTakeover(resultBatch) },
		"late-file-batch":   func(r *run) error { return r.deliverAfterTakeover(fileBatch) },
		"unconfirmed-batch": (*run).withholdConfirmation,
		"late-publication":  func(r *run) error { return r.deliverAfterTakeover(publication) },
		"late-reservation":  func(r *run) error { return r.deliverAfterTakeover(reservation) },
		"at-snapshot":       (*run).interruptSnapshot,
		"late-hold":         (*run).delayHold,
		"batch-under-hold":  (*run).deliverBatchUnderHold,
	}
	for name, e := range events {
		built["at-"+name] = func(r *run) error { return r.interruptAt(r.interceptEvent(e)) }
	}
	return built
}

// ListEventFaults returns the names of the faults that need an Interceptor.
func ListEventFaults() []string { return slices.Sorted(maps.Keys(eventFaults)) }

func matchType[Request any](request any) bool {
	_, isMatch := request.(Request)
	return isMatch
}

func getProposal(request any) *metadatapb.ProposeRequest {
	proposal, _ := request.(*metadatapb.ProposeRequest)
	return proposal
}

func matchMutation(isMatch func(*metadatapb.Mutation) bool) func(any) bool {
	return func(request any) bool {
		return slices.ContainsFunc(getProposal(request).GetCommand().GetMutations(), func(encoded []byte) bool {
			mutation, err := metadatapb.DecodeMutation(encoded)
			return err == nil && isMatch(mutation)
		})
	}
}

// hasFiles reports whether mutation is a batch with a result that has named files.
func hasFiles(mutation *metadatapb.Mutation) bool {
	return slices.ContainsFunc(mutation.GetCommitBatch().GetResults(), func(encoded []byte) bool {
		var result metadatapb.NewResult
		if result.UnmarshalVTUnsafe(encoded) != nil {
			return false
		}
		decoded, err := jobresult.DecodeResult(&metadatapb.TaskResult{Body: result.Body})
		return err == nil && len(decoded.Files) > 0
	})
}

// interceptEvent starts the clients that cause e. It returns nil if no request of e comes.
func (r *run) interceptEvent(e event) *InterceptedRequest {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; wait.Pause(ctx, eventBurstInterval) {
			r.workload.StartBurst(maxBurstLead, e.scope)
		}
	}()
	// Without skipped requests it would always be a job's first batch or record.
	skipCount := r.random.IntN(4)
	return r.interceptRequest(func(request any) bool {
		if !e.isMatch(request) {
			return false
		}
		skipCount--
		return skipCount < 0
	})
}

func (r *run) interceptRequest(isMatch func(any) bool) *InterceptedRequest {
	ctx, cancel := context.WithTimeout(r.ctx, eventTimeout)
	defer cancel()
	request, err := r.cluster.(Interceptor).InterceptRequest(ctx, isMatch)
	if err != nil {
		r.fault.Description += " (no such request)"
	}
	return request
}

func (r *run) getSite(name string) string {
	return r.nodes[slices.IndexFunc(r.nodes, func(node devcluster.NodeStatus) bool { return node.Name == name })].Site
}

// interruptAt kills, pauses or cuts off one end of request, its site or every node. That happens
// just before the request is handled, while it is being handled, or long before it arrives.
func (r *run) interruptAt(request *InterceptedRequest) error {
	if request == nil {
		return nil
	}
	defer request.Release()
	name := chooseItem(r, []string{request.Sender, request.Receiver})
	site := r.getSite(name)
	targets, interrupt := []string{name}, chooseItem(r, []func(...string) error{r.killNodes, r.killNodes, r.cluster.Pause})
	switch r.random.IntN(12) {
	case 0, 1:
		targets = []string{site}
	case 2:
		targets, interrupt = allSites, r.killNodes
	case 3, 4:
		interrupt = func(...string) error { return r.cutFromOtherSites(name, site) }
	case 5:
		targets, interrupt = []string{site}, func(...string) error { return r.cutFromOtherSites(site, site) }
	}
	r.noteTargets(targets...)
	order := r.random.IntN(5)
	if order < 3 {
		request.Release()
		r.pauseWithinStep()
	}
	err := interrupt(targets...)
	if order == 3 {
		request.Release()
	}
	r.sleepBetween(10*time.Millisecond, chooseItem(r, []time.Duration{300 * time.Millisecond, 3 * time.Second}))
	return errors.Join(err, r.cluster.Heal(r.ctx), r.restoreNodes(targets...))
}

// cutFromOtherSites cuts the links between endpoint, which is site or a node of it, and the other sites.
func (r *run) cutFromOtherSites(endpoint, site string) error {
	var links []string
	for _, other := range allSites {
		if other != site {
			links = append(links, endpoint+":"+other)
		}
	}
	return r.cluster.Partition(r.ctx, links...)
}

func (r *run) pauseWithinStep() {
	wait.Pause(r.ctx, time.Duration(r.random.Int64N(int64(maxStepDuration))))
}
