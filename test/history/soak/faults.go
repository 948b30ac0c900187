package soak

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/test/history"
)

const (
	// refusalWindow is how long a site stays isolated, so that requests fall between its 5 s to refuse and the end.
	refusalWindow = 7 * time.Second
	// resumeLead is how long before a node resumes, and after, reads are sent without waiting for replies.
	resumeLead = 200 * time.Millisecond
	// A burst of a paced workload starts up to maxBurstLead before a fault, and ends burstTail after it.
	maxBurstLead, burstTail = 150 * time.Millisecond, 50 * time.Millisecond
	// routeDetectionTime covers a node's detection of a lost route, and its handover.
	routeDetectionTime = 10 * time.Second
	// rateDetectionTime lets the nodes notice the busy writers, and begin to batch.
	rateDetectionTime = 400 * time.Millisecond
)

// faults inject a fault, hold it and undo it.
var faults = map[string]func(*run) error{
	"kill-metadata":  func(r *run) error { return r.interruptNode(r.chooseNode("metadata"), r.killNodes) },
	"kill-storage":   func(r *run) error { return r.interruptNode(r.chooseNode("storage"), r.killNodes) },
	"kill-scheduler": func(r *run) error { return r.interruptNode(r.chooseNode("scheduler"), r.killNodes) },
	"stop-node":      func(r *run) error { return r.interruptNode(r.chooseNode(""), r.stopNodes) },
	"pause-node":     func(r *run) error { return r.interruptNode(r.chooseNode(""), r.cluster.Pause) },
	"pause-storage":  func(r *run) error { return r.interruptNode(r.chooseNode("storage"), r.cluster.Pause) },
	"pause-metadata": func(r *run) error { return r.pauseMetadata(false) },
	"resume-alone":   func(r *run) error { return r.pauseMetadata(true) },
	"slow-node":      (*run).slowNode,
	"flap-node":      (*run).flapNode,
	"metadata-burst": (*run).pauseMetadataBriefly,
	"gateway-burst":  (*run).interruptGateways,
	"job-burst":      (*run).interruptJobs,
	"cut-metadata":   (*run).cutMetadataNodes,
	"cut-route":      (*run).cutRoute,
	"narrow-link":    (*run).narrowLinks,
	"cut-witness":    (*run).cutWitness,
	"cut-data-sites": (*run).cutDataSites,
	"isolate-site":   (*run).isolateSite,
	"one-way-cut":    (*run).cutOneWay,
	"flap-links":     (*run).flapLinks,
	"kill-site":      func(r *run) error { return r.interruptSite(r.killNodes) },
	"pause-site":     func(r *run) error { return r.interruptSite(r.cluster.Pause) },
	"kill-all":       (*run).killAll,
	"overlap":        func(r *run) error { return r.overlapFaults(func() error { return nil }) },

	"empty-metadata":     func(r *run) error { return r.damageDisk(r.chooseNode("metadata"), r.emptyDisk) },
	"empty-storage":      func(r *run) error { return r.damageDisk(r.chooseNode("storage"), r.emptyDisk) },
	"empty-any":          func(r *run) error { return r.damageDisk(r.chooseNode(""), r.emptyDisk) },
	"roll-back-metadata": func(r *run) error { return r.rollBackDisk(r.chooseNode("metadata")) },
	"roll-back-storage":  func(r *run) error { return r.rollBackDisk(r.chooseNode("storage")) },
	"flip-metadata":      func(r *run) error { return r.damageDisk(r.chooseNode("metadata"), r.flipBits) },
	"flip-storage":       func(r *run) error { return r.damageDisk(r.chooseNode("storage"), r.flipBits) },
	"bad-sectors":        (*run).damageLastCopies,
	"empty-groups":       func(r *run) error { return r.loseGroups(true) },
	"roll-back-groups":   func(r *run) error { return r.loseGroups(false) },
	"empty-witness-cut":  (*run).emptyWitnessDuringCut,
	"overlap-metadata":   func(r *run) error { return r.overlapDiskFault(r.chooseNode("metadata")) },
	"overlap-storage":    func(r *run) error { return r.overlapDiskFault(r.chooseNode("storage")) },

	"lose-metadata":           (*run).loseMetadataNode,
	"drain-metadata":          func(r *run) error { return r.drainNode("metadata") },
	"drain-storage":           func(r *run) error { return r.drainNode("storage") },
	"remove-site":             func(r *run) error { return r.removeSite(api.ChangeRequest{}) },
	"force-remove-site":       func(r *run) error { return r.removeSite(api.ChangeRequest{Force: true}) },
	"temporarily-remove-site": func(r *run) error { return r.removeSite(api.ChangeRequest{Temporary: true}) },
	"preview-without-site":    (*run).previewWithoutSite,
	"ok-to-stop":              func(r *run) error { return r.killAcceptedNodes(r.checkStop) },
	"maintenance":             (*run).killNodesInMaintenance,
	"expire-maintenance":      (*run).expireMaintenance,
	"change-settings":         (*run).throttleRepair,
	"reboot-rack":             (*run).rebootRack,
	"lose-storage":            (*run).loseStorageNode,
	"add-storage":             func(r *run) error { _, err := r.growCluster(); return err },
}

func getOtherSite(site string) string { return dataSites[1-slices.Index(dataSites, site)] }

func listLinks(site string) []string {
	return []string{site + ":" + getOtherSite(site), site + ":" + devcluster.Witness}
}

func chooseItem[Item any](r *run, items []Item) Item { return items[r.random.IntN(len(items))] }

// chooseNode takes any role if role is empty.
func (r *run) chooseNode(role string) devcluster.NodeStatus {
	if role == "" {
		role = chooseItem(r, []string{"metadata", "storage", "gateway", "scheduler"})
	}
	return chooseItem(r, slices.DeleteFunc(slices.Clone(r.nodes), func(node devcluster.NodeStatus) bool { return !node.HasRole(role) }))
}

// sleepBetween ends in a burst of the workload, because a fault begins or ends next.
func (r *run) sleepBetween(minimum, maximum time.Duration) {
	duration := minimum + time.Duration(r.random.Int64N(int64(maximum-minimum)))
	lead := time.Duration(r.random.Int64N(int64(maxBurstLead)))
	if r.BusyWriterCount > 0 {
		lead += rateDetectionTime
	}
	lead = min(lead, duration)
	wait.Pause(r.ctx, duration-lead)
	r.workload.StartBurst(lead+burstTail, history.RequestClients)
	wait.Pause(r.ctx, lead)
}

func (r *run) killNodes(targets ...string) error { return r.cluster.Kill(r.ctx, targets...) }

func (r *run) stopNodes(targets ...string) error { return r.cluster.Stop(r.ctx, targets...) }

func (r *run) restoreNodes(targets ...string) error {
	return errors.Join(r.cluster.Resume(targets...), r.cluster.Start(r.ctx, targets...))
}

// noteTargets adds nodes, sites or links to the fault's description, and exempts their gateways from the checks.
func (r *run) noteTargets(targets ...string) {
	r.fault.Description += fmt.Sprint(" ", targets)
	for _, node := range r.nodes {
		if node.HasRole("gateway") && (slices.Contains(targets, node.Name) || slices.Contains(targets, node.Site)) {
			index := slices.Index(r.gateways, history.Gateway{Site: node.Site, URL: "http://" + node.HTTPAddress})
			r.fault.StoppedGateways = append(r.fault.StoppedGateways, index)
		}
	}
}

// holdFault keeps an injected fault for at least minimum, and until the sites that must serve have done so.
func (r *run) holdFault(minimum time.Duration, readSites, writeSites []string) error {
	r.fault.Start, r.fault.ReadSites, r.fault.WriteSites = r.recorder.ReadClock(), readSites, writeSites
	defer func() { r.fault.End = r.recorder.ReadClock() }()
	r.sleepBetween(minimum, minimum+2*time.Second)
	isStopped := func(gateway int) bool { return slices.Contains(r.fault.StoppedGateways, gateway) }
	err := r.waitForService(slices.DeleteFunc(r.recorder.ListGateways(readSites...), isStopped), slices.DeleteFunc(r.recorder.ListGateways(writeSites...), isStopped))
	if err == nil && r.fault.MinoritySite != "" {
		r.workload.ReadOnce(r.recorder.ListGateways(r.fault.MinoritySite))
	}
	return err
}

func (r *run) interruptNode(node devcluster.NodeStatus, interrupt func(...string) error) error {
	r.noteTargets(node.Name)
	return errors.Join(interrupt(node.Name), r.holdFault(1500*time.Millisecond, dataSites, dataSites), r.restoreNodes(node.Name))
}

// pauseMetadata pauses a node for about the duration of a lease or an election, and reads while it resumes. With
// resumeAlone it then can reach no other replica, and is the only one that its site's gateways can reach.
func (r *run) pauseMetadata(resumeAlone bool) error {
	node := r.chooseNode("metadata")
	if resumeAlone {
		node = r.chooseMovableNode("metadata")
	}
	r.noteTargets(node.Name)
	err := r.cluster.Pause(node.Name)
	r.fault.Start, r.fault.ReadSites, r.fault.WriteSites = r.recorder.ReadClock(), dataSites, dataSites
	r.sleepBetween(500*time.Millisecond-resumeLead, 5*time.Second)
	r.workload.StartReadBurst(r.recorder.ListGateways(dataSites...), 3*resumeLead)
	wait.Pause(r.ctx, resumeLead)
	r.fault.End = r.recorder.ReadClock()
	if !resumeAlone {
		return errors.Join(err, r.cluster.Resume(node.Name))
	}
	for _, other := range r.nodes {
		if other.HasRole("metadata") && other.Site == node.Site {
			err = errors.Join(err, r.cluster.Pause(other.Name))
		}
	}
	err = errors.Join(err, r.cluster.Partition(r.ctx, listLinks(node.Site)...))
	wait.Pause(r.ctx, resumeLead) // The gateways hedge their reads to every replica.
	err = errors.Join(err, r.cluster.Resume(node.Name))
	r.sleepBetween(time.Second, 2*time.Second)
	return errors.Join(err, r.cluster.Resume(node.Site), r.cluster.Heal(r.ctx))
}

// pauseMetadataBriefly resumes nodes just before and just after their leases expire, with reads waiting in their sockets.
func (r *run) pauseMetadataBriefly() (err error) {
	for range 6 {
		node := r.chooseMovableNode("metadata")
		r.noteTargets(node.Name)
		duration := 100*time.Millisecond + time.Duration(r.random.Int64N(int64(1400*time.Millisecond)))
		err = errors.Join(err, r.cluster.Pause(node.Name))
		r.workload.StartReadBurst(r.recorder.ListGateways(node.Site), duration+resumeLead)
		wait.Pause(r.ctx, duration)
		err = errors.Join(err, r.cluster.Resume(node.Name))
		r.sleepBetween(200*time.Millisecond, time.Second)
	}
	return err
}

// interruptGateways kills and pauses gateways in the middle of their writes.
func (r *run) interruptGateways() (err error) {
	for range 5 {
		node, interrupt := r.chooseNode("gateway"), chooseItem(r, []func(...string) error{r.killNodes, r.cluster.Pause})
		r.noteTargets(node.Name)
		err = errors.Join(err, interrupt(node.Name))
		r.sleepBetween(20*time.Millisecond, 1500*time.Millisecond)
		err = errors.Join(err, r.restoreNodes(node.Name))
		r.sleepBetween(100*time.Millisecond, 400*time.Millisecond)
	}
	return err
}

func (r *run) cutLinks(links []string, minimum time.Duration, readSites, writeSites []string) error {
	r.noteTargets(links...)
	return errors.Join(r.cluster.Partition(r.ctx, links...), r.holdFault(minimum, readSites, writeSites), r.cluster.Heal(r.ctx))
}

func (r *run) cutWitness() error {
	links := chooseItem(r, [][]string{{"east:witness"}, {"west:witness"}, {"east:witness", "west:witness"}})
	return r.cutLinks(links, 3*time.Second, dataSites, dataSites)
}

// cutMetadataNodes keeps the other sites' messages from one node at a time. Writes continue, and
// the node's own gateways still read from it, so only its lease keeps it from answering stale.
func (r *run) cutMetadataNodes() (err error) {
	for range 3 {
		node := r.chooseMovableNode("metadata")
		r.noteTargets(node.Name)
		err = errors.Join(err, r.cluster.Partition(r.ctx, getOtherSite(node.Site)+":"+node.Name, devcluster.Witness+":"+node.Name))
		r.sleepBetween(300*time.Millisecond, 3*time.Second)
		err = errors.Join(err, r.cluster.Heal(r.ctx))
		r.sleepBetween(200*time.Millisecond, time.Second)
	}
	return err
}

// cutRoute cuts one node from the other data site only, so that it stays live. Once it has noticed, all other gateways must serve.
func (r *run) cutRoute() error {
	node := r.chooseNode(chooseItem(r, []string{"metadata", ""}))
	if node.Site == devcluster.Witness {
		node = r.chooseMovableNode("metadata")
	}
	r.noteTargets(node.Name)
	err := r.cluster.Partition(r.ctx, getOtherSite(node.Site)+":"+node.Name)
	r.sleepBetween(routeDetectionTime, routeDetectionTime+time.Second)
	return errors.Join(err, r.holdFault(2*time.Second, dataSites, dataSites), r.cluster.Heal(r.ctx))
}

// narrowLinks limits the links between the sites to less than the clients write at full rate.
func (r *run) narrowLinks() error {
	const duration = 6 * time.Second
	bytesPerSecond := 100_000 << r.random.IntN(5)
	r.noteTargets(fmt.Sprint(bytesPerSecond, " B/s"))
	err := r.cluster.LimitBandwidth(r.ctx, bytesPerSecond)
	r.workload.StartBurst(duration, history.RequestClients)
	r.sleepBetween(duration, duration+2*time.Second)
	return errors.Join(err, r.cluster.Heal(r.ctx))
}

func (r *run) cutDataSites() error {
	r.fault.SeparatesDataSites = true
	return r.cutLinks([]string{"east:west"}, 5*time.Second, dataSites, nil)
}

func (r *run) isolateSite() error {
	site := chooseItem(r, dataSites)
	r.fault.SeparatesDataSites, r.fault.MinoritySite = true, site
	return r.cutLinks(listLinks(site), refusalWindow, []string{getOtherSite(site)}, nil)
}

// cutOneWay expects what a cut of both directions leaves, but no refusal.
func (r *run) cutOneWay() error {
	order := r.random.Perm(len(allSites))
	from, to, writeSites := allSites[order[0]], allSites[order[1]], dataSites
	if allSites[order[2]] == devcluster.Witness {
		writeSites = nil
	}
	r.noteTargets(from + ">" + to)
	err := errors.Join(r.cluster.Partition(r.ctx, from+">"+to), r.holdFault(3*time.Second, dataSites, writeSites), r.cluster.Heal(r.ctx))
	if writeSites == nil {
		r.fault.ReadSites = nil // As after a cut of both directions, reads may fail for the first seconds.
	}
	return err
}

func (r *run) cutRandomLinks() error {
	var links []string
	for _, from := range allSites {
		for _, to := range allSites {
			if from != to && r.random.IntN(3) == 0 {
				links = append(links, from+">"+to)
			}
		}
	}
	return r.cluster.Partition(r.ctx, links...)
}

func (r *run) flapLinks() (err error) {
	for range 6 {
		err = errors.Join(err, r.cutRandomLinks())
		r.sleepBetween(50*time.Millisecond, 2*time.Second)
		err = errors.Join(err, r.cluster.Heal(r.ctx))
		r.sleepBetween(10*time.Millisecond, 500*time.Millisecond)
	}
	return err
}

func (r *run) interruptSite(interrupt func(...string) error) error {
	site := chooseItem(r, dataSites)
	r.noteTargets(site)
	r.fault.SeparatesDataSites = true
	return errors.Join(interrupt(site), r.holdFault(5*time.Second, []string{getOtherSite(site)}, nil), r.restoreNodes(site))
}

// killAll starts the sites again in a random order.
func (r *run) killAll() error {
	r.noteTargets(allSites...)
	err := r.killNodes(allSites...)
	for _, index := range r.random.Perm(len(allSites)) {
		r.sleepBetween(0, time.Second)
		err = errors.Join(err, r.restoreNodes(allSites[index]))
	}
	return err
}

// overlapFaults kills, pauses and cuts without waiting for recovery, and now and then calls damage.
func (r *run) overlapFaults(damage func() error) (err error) {
	r.noteTargets(allSites...)
	for range 20 {
		switch name := r.chooseNode(chooseItem(r, []string{"metadata", "metadata", "storage", ""})).Name; r.random.IntN(8) {
		case 0:
			err = errors.Join(err, r.killNodes(name))
		case 1:
			err = errors.Join(err, r.killNodes(name), r.restoreNodes(name))
		case 2:
			err = errors.Join(err, r.cluster.Pause(name))
		case 3:
			err = errors.Join(err, r.cutRandomLinks())
		case 4, 5:
			err = errors.Join(err, damage())
		default:
			err = errors.Join(err, r.cluster.Heal(r.ctx), r.restoreNodes(chooseItem(r, allSites)))
		}
		r.sleepBetween(50*time.Millisecond, 1200*time.Millisecond)
	}
	return errors.Join(err, r.cluster.Heal(r.ctx), r.restoreNodes(allSites...))
}
