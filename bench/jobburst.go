package bench

import (
	"context"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	burstSetupConcurrency = 32
	// One object is read every burstReadInterval, during the burst and for burstIdleDuration before it.
	burstReadInterval = 5 * time.Millisecond
	burstIdleDuration = 2 * time.Second
)

// JobBurstOptions configure the workload of simultaneous submissions.
type JobBurstOptions struct{ UserCount, InputCount int }

// burstUser has a bucket of its own.
type burstUser struct {
	*Target
	inputs *inputSet
	status *api.JobStatus
}

// RunJobBurst lets each of many users run one small job, all at the same instant and half from each site.
func (t *Target) RunJobBurst(ctx context.Context, options JobBurstOptions) (*Report, error) {
	users := make([]burstUser, options.UserCount)
	dataset := Dataset{Count: options.InputCount, MinSize: baseSize, MaxSize: 64 << 10, Encoding: TextAndGzip}
	defer func() {
		for _, user := range users {
			if user.Target != nil {
				user.Close()
			}
		}
	}()
	t.logStep("creating %d users and their inputs", len(users))
	err := forEachIndex(ctx, len(users), burstSetupConcurrency, func(ctx context.Context, index int) (err error) {
		if users[index].Target, err = t.connectNewUser(ctx, index); err == nil {
			users[index].inputs, err = users[index].storeInputs(ctx, dataset, false)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	const readKey = "read"
	if _, err := t.getClient(0).PutObject(ctx, t.bucket, readKey, make([]byte, baseSize), client.PutOptions{}); err != nil {
		return nil, err
	}
	report := t.newReport("job-burst")
	t.logStep("timing reads, and then the jobs")
	t.readDuring(ctx, report, "get before", readKey, func() { wait.Pause(ctx, burstIdleDuration) })
	t.readDuring(ctx, report, "get", readKey, func() {
		start := time.Now()
		err = forEachIndex(ctx, len(users), len(users), func(ctx context.Context, index int) error {
			user := &users[index]
			submitter := user.getClient(index)
			id, err := submitter.SubmitJob(ctx, user.newJobSpec(MapCommand, client.FormatURL(user.bucket, inputPrefix)))
			if report.recordRequest(start, err, "submit"); err == nil {
				user.status, err = waitForSuccess(ctx, submitter, id, client.WaitOptions{})
			}
			report.recordRequest(start, err, "job")
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	err = forEachIndex(ctx, len(users), burstSetupConcurrency, func(ctx context.Context, index int) error {
		user := &users[index]
		return user.verifyOutputs(ctx, user.status, user.inputs.formatExpectedOutput(user.inputs.Count, false, 0))
	})
	if err != nil {
		return nil, err
	}
	return report.computeSummaries()
}

// readDuring times open-loop reads of key while work runs.
func (t *Target) readDuring(ctx context.Context, report *Report, name, key string, work func()) {
	pacing, stop := context.WithCancel(ctx)
	var reads sync.WaitGroup
	reads.Go(func() {
		for index, start := 0, time.Now(); ; index++ {
			scheduled := start.Add(time.Duration(index) * burstReadInterval)
			if wait.Sleep(pacing, time.Until(scheduled)) != nil || pacing.Err() != nil {
				return
			}
			reads.Go(func() {
				_, _, err := t.getClient(index).GetObject(ctx, t.bucket, key)
				report.recordRequest(scheduled, err, name)
			})
		}
	})
	work()
	stop()
	reads.Wait()
}
