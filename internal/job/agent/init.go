package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/job/image"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A job's init command is a task of its own. Its files are stored as an image, the scheduler records one attempt's, and
// every node unpacks those. See journal/init-once.md.

// initTaskKey differs from the key of every task that has a row.
const initTaskKey = "init"

// produceInitOutcome runs the job's init command, and stores its files.
func (a *Agent) produceInitOutcome(t *attempt) (*jobpb.Outcome, error) {
	archive := a.newSpool()
	defer archive.remove()
	result, err := a.packInitFiles(t, archive)
	if errors.Is(err, shuffle.ErrUnavailable) {
		result, err = &jobpb.InitResult{Failure: jobplan.NewFailure(api.InputUnavailable, "%v", err)}, nil
	}
	if err = cmp.Or(err, t.raiseMemory(result.GetFailure())); err != nil {
		return nil, err
	}
	if t.markFinished(); result.Failure != nil {
		t.job.trees.reportFailure()
	} else if result.Archive, result.Failure, err = a.stageInitArchive(t, archive); err != nil {
		return nil, err
	}
	return &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED, Init: result}, nil
}

// packInitFiles runs the command, and writes what it has left to archive.
func (a *Agent) packInitFiles(t *attempt, archive *spool) (*jobpb.InitResult, error) {
	if a.config.Sandboxes == nil {
		return &jobpb.InitResult{}, nil
	}
	key := t.getSandboxKey(jobplan.InitPhase)
	spec, err := a.newSandboxSpec(t.job, key)
	if err != nil {
		return nil, err
	}
	spec.Init, spec.JobFiles = t.job.plan.Init, a.config.Sandboxes.NewJobFiles()
	defer spec.JobFiles.Release()
	box, err := a.createSandbox(t.ctx, t.job, spec)
	if err != nil {
		return nil, err
	}
	a.collectHostPrograms(t.job, box)
	box.Close()
	directory, failure := spec.JobFiles.GetInitResult()
	if failure != nil {
		return &jobpb.InitResult{Failure: convertTaskError(failure, key)}, nil
	}
	packed, err := image.PackDirectory(t.ctx, directory, archive)
	if errors.Is(err, imagefile.ErrInvalid) {
		return &jobpb.InitResult{Failure: jobplan.NewFailure(api.InvalidOutput, "init command: its files cannot be stored: %v", err)}, nil
	}
	return &jobpb.InitResult{Digest: packed.Digest, ContentDigest: packed.ContentDigest}, errors.Join(err, archive.finish(0o400))
}

func (a *Agent) stageInitArchive(t *attempt, archive *spool) (staged *jobpb.OutputFile, failure *jobpb.Failure, err error) {
	err = readFile(archive.getFile(""), func(content *io.SectionReader) error {
		if failure = t.job.intermediateQuota.check(content.Size(), true); failure != nil {
			failure.Message = "init command: " + failure.Message
			return nil
		}
		return a.retryStore(t.ctx, t.job, func() (err error) {
			staged, err = publish.StageInitArchive(t.ctx, a.config.Objects, t.job.plan, io.NewSectionReader(content, 0, content.Size()))
			return err
		})
	})
	if err == nil && failure == nil && staged.Checksum != archive.checksum {
		err = errors.New("the archive of the init command's files fails its checksum")
	}
	return staged, failure, err
}

// getInitDirectory returns the files of the job's init command, and fetches them if the node lacks them.
func (a *Agent) getInitDirectory(j *jobState) (string, error) {
	result := j.initResult.Load()
	if result.GetArchive() == nil {
		return "", rpc.Errorf(rpc.NotReady, "the node does not know the result of the init command of job %s", j.plan.Id)
	}
	location := publish.GetInitLocation(j.plan, result.Archive)
	locate := a.newHiddenArchiveLocator(location.Bucket, location.Key)
	lease, err := a.acquireTree(j, treeKey{digest: result.Digest, isTemporary: true}, locate)
	if err != nil {
		return "", fmt.Errorf("files of the init command: %w", err)
	}
	return lease.Directory, nil
}

// acceptInitResult takes what a scheduler's request has, and reports false if the job has run with another result, which
// only a restore of the metadata can cause.
func (j *jobState) acceptInitResult(result *jobpb.InitResult) bool {
	return result == nil || j.initResult.CompareAndSwap(nil, result) || j.initResult.Load().Digest == result.Digest
}
