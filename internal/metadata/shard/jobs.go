package shard

import (
	"slices"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// publicationPhase lies between a job's phases and their complements, so its rows are deleted with the results and never scanned with them.
const publicationPhase = 1 << 31

// findJob returns nil if the job has neither a record nor a tombstone.
func (r *rowReader) findJob(id string) *metadatapb.Job {
	if job := getRow[metadatapb.Job](r, makeNameKey(tableJob, id)); job != nil {
		return job
	}
	return getRow[metadatapb.Job](r, makeNameKey(tableRemovedJob, id))
}

func makeJobKey(job *metadatapb.Job) []byte {
	if job.Removed {
		return makeNameKey(tableRemovedJob, job.Id)
	}
	return makeNameKey(tableJob, job.Id)
}

func (m *Machine) putJob(job *metadatapb.Job) *metadatapb.Outcome {
	current := m.findJob(job.Id)
	if current.GetRevision() != job.Revision || job.RequiredNonce != 0 && job.RequiredNonce != m.nonce {
		return newOutcome(metadatapb.Code_CODE_JOB_REVISION)
	}
	job.Revision, job.RequiredNonce = job.Revision+1, 0
	m.updateJobIndex(current, job)
	if current != nil && current.Removed != job.Removed {
		m.deleteRow(makeJobKey(current))
	}
	m.putRow(makeJobKey(job), job)
	if job.Active {
		m.putValue(makeNameKey(tableActiveJob, job.Id), nil)
	} else {
		m.deleteRow(makeNameKey(tableActiveJob, job.Id))
	}
	return nil
}

func (m *Machine) deleteJob(id string) {
	if job := m.findJob(id); job != nil {
		m.updateJobIndex(job, nil)
	}
	m.deleteRow(makeNameKey(tableJob, id))
	m.deleteRow(makeNameKey(tableActiveJob, id))
}

func (m *Machine) getJobState(id string, forUpdate bool) *metadatapb.JobState {
	return getCachedRow[metadatapb.JobState](m, makeNameKey(tableJobState, id), forUpdate)
}

func (m *Machine) openJob(id string) {
	state := m.getJobState(id, true)
	if !state.Open && !state.Closed {
		state.Open, state.RestoreCount = true, m.getRecovery(false).RestoreCount
	}
}

// isJobEndedByRestore reports whether the job has not been opened since the last restore, which may have undone its
// state. Its scheduler may still run, and rely on reservations and outputs that the restore has dropped.
func (m *Machine) isJobEndedByRestore(id string) bool {
	return m.getJobState(id, false).RestoreCount < m.getRecovery(false).RestoreCount
}

// isJobIDRestored reports whether the shard has known id since before its last restore, so that no submission may open it.
// The job's record may be lost, and a new job would take the remaining results for its own.
func (m *Machine) isJobIDRestored(id string) bool {
	if id == "" || !m.HasVersion(format.Version5) {
		return false
	}
	state := m.getJobState(id, false)
	return (state.Open || state.Closed) && m.isJobEndedByRestore(id)
}

func (m *Machine) closeJob(id string) *metadatapb.JobState {
	state := m.getJobState(id, true)
	state.Open, state.Closed = false, true
	m.releaseJobReservations(id)
	return state
}

// deleteResults keeps the closed state, so that a late scheduler cannot reopen the job.
func (m *Machine) deleteResults(id string) {
	if state := m.closeJob(id); len(state.Counts) > 0 || m.HasVersion(format.Version3) {
		state.Counts, state.PublicationSum = nil, 0
		m.deleteRows(makeResultPrefix(id))
	}
}

func makePublicationKey(jobID, publicationID string) []byte {
	return makeResultKey(jobID, publicationPhase, []byte(publicationID))
}

// checkPublication rejects a publication that has been applied, or whose row may have been deleted with a closed job's results.
func (m *Machine) checkPublication(condition *metadatapb.Condition) (rejection *metadatapb.Outcome) {
	if condition.GetPublicationId() == "" {
		return nil
	}
	if m.getJobState(condition.JobId, false).Closed {
		rejection = newOutcome(metadatapb.Code_CODE_JOB_CLOSED)
	}
	m.visitValue(makePublicationKey(condition.JobId, condition.PublicationId), func([]byte) { rejection = newOutcome(metadatapb.Code_CODE_RESULT_EXISTS) })
	return rejection
}

// commitResult applies the mutation of format version 1. One that a hold has deferred may execute after the upgrade,
// but not after a committer's first batch, because that committer knows only the results that preceded it.
func (m *Machine) commitResult(bucket *metadatapb.BucketRef, request *metadatapb.CommitResult) *metadatapb.Outcome {
	result := request.Result
	key := makeResultKey(result.JobId, result.Phase, result.Task)
	if getRow[metadatapb.TaskResult](&m.rowReader, key) != nil {
		return newOutcome(metadatapb.Code_CODE_RESULT_EXISTS)
	}
	if state := m.getJobState(result.JobId, false); !state.Open || state.Epoch > 0 {
		return newOutcome(metadatapb.Code_CODE_JOB_CLOSED)
	}
	result.Output, result.OutputBlobId = nil, request.Output.GetBlob().GetId()
	if request.Output != nil {
		m.putObject(bucket, request.Output, nil)
	}
	m.putRow(key, result)
	countResult(m.getJobState(result.JobId, true), result.Phase, result.Failed)
	return nil
}

func countResult(state *metadatapb.JobState, phase uint32, isFailed bool) {
	position := slices.IndexFunc(state.Counts, func(count *metadatapb.PhaseCount) bool { return count.Phase == phase })
	if position < 0 {
		position = len(state.Counts)
		state.Counts = append(state.Counts, &metadatapb.PhaseCount{Phase: phase})
	}
	if isFailed {
		state.Counts[position].Failed++
	} else {
		state.Counts[position].Succeeded++
	}
}
