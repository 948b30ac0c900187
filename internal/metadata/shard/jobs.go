package shard

import (
	"slices"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func (m *Machine) putJob(job *metadatapb.Job) *metadatapb.Outcome {
	key := makeNameKey(tableJob, job.Id)
	if getRow[metadatapb.Job](&m.rowReader, key).GetRevision() != job.Revision {
		return newOutcome(metadatapb.Code_CODE_JOB_REVISION)
	}
	job.Revision++
	m.putRow(key, job)
	if job.Active {
		m.putValue(makeNameKey(tableActiveJob, job.Id), nil)
	} else {
		m.deleteRow(makeNameKey(tableActiveJob, job.Id))
	}
	return nil
}

func (m *Machine) deleteJob(id string) {
	m.deleteRow(makeNameKey(tableJob, id))
	m.deleteRow(makeNameKey(tableActiveJob, id))
}

func (m *Machine) getJobState(id string, forUpdate bool) *metadatapb.JobState {
	return getCachedRow[metadatapb.JobState](m, makeNameKey(tableJobState, id), forUpdate)
}

func (m *Machine) openJob(id string) {
	state := m.getJobState(id, true)
	state.Open = !state.Closed
}

func (m *Machine) closeJob(id string) *metadatapb.JobState {
	state := m.getJobState(id, true)
	state.Open, state.Closed = false, true
	return state
}

// deleteResults keeps the closed state, so that a late scheduler cannot reopen the job.
func (m *Machine) deleteResults(id string) {
	if state := m.closeJob(id); len(state.Counts) > 0 {
		state.Counts = nil
		m.deleteRows(makeResultPrefix(id))
	}
}

func (m *Machine) commitResult(bucket *metadatapb.BucketRef, request *metadatapb.CommitResult) *metadatapb.Outcome {
	result := request.Result
	key := makeResultKey(result.JobId, result.Phase, result.Task)
	if winner := getRow[metadatapb.TaskResult](&m.rowReader, key); winner != nil {
		return &metadatapb.Outcome{Code: metadatapb.Code_CODE_RESULT_EXISTS, Winner: winner}
	}
	if !m.getJobState(result.JobId, false).Open {
		return newOutcome(metadatapb.Code_CODE_JOB_CLOSED)
	}
	result.Output, result.OutputBlobId = nil, request.Output.GetBlob().GetId()
	if request.Output != nil {
		m.putObject(bucket, request.Output, nil)
	}
	m.putRow(key, result)

	state := m.getJobState(result.JobId, true)
	position := slices.IndexFunc(state.Counts, func(count *metadatapb.PhaseCount) bool { return count.Phase == result.Phase })
	if position < 0 {
		position = len(state.Counts)
		state.Counts = append(state.Counts, &metadatapb.PhaseCount{Phase: result.Phase})
	}
	if result.Failed {
		state.Counts[position].Failed++
	} else {
		state.Counts[position].Succeeded++
	}
	return nil
}
