package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// newPublishedJob returns a correct job with one input, whose attempt printed output.
func newPublishedJob(id, output string) *Job {
	return &Job{
		ID: id, Spec: api.JobSpec{Publish: "published/"}, Status: &api.JobStatus{}, Published: []string{"a", "b"}, Listing: []string{"stdout"},
		Results: []*api.TaskResult{{Input: "input", Status: succeeded, Output: "stdout", Files: []string{"a", "b"}}},
		Outputs: map[string]string{"stdout": output, "a": output, "b": output}, Text: output, Concatenation: output,
	}
}

func TestPipelineChecksCanFail(t *testing.T) {
	c := &checker{History: &History{Jobs: []*Job{newPublishedJob("earlier", "first")}}}
	for name, test := range map[string]struct {
		check  func(*Job) error
		damage func(*Job)
	}{
		"file of another attempt": {checkFiles, func(job *Job) { job.Outputs["b"] = "second" }},
		"unpublished file":        {checkFiles, func(job *Job) { job.Published = job.Published[:1] }},
		"stray file":              {checkFiles, func(job *Job) { job.Published = append(job.Published, "c") }},
		"unlisted file":           {checkFiles, func(job *Job) { job.Results[0].Files, job.Published = nil, nil }},
		"other reused output":     {c.checkReuse, func(job *Job) { job.Outputs["stdout"] = "second" }},
		"wrong reused count":      {c.checkReuse, func(job *Job) { job.Status.ReusedCount = 0 }},
		"repeated piece":          {checkSplit, func(job *Job) { job.Outputs["stdout"] += "first" }},
		"two outputs":             {checkSplit, func(job *Job) { job.Listing = append(job.Listing, "other") }},
	} {
		job := newPublishedJob("later", "first")
		job.Spec.Reuse, job.Results[0].Reused, job.Status.ReusedCount = "earlier", true, 1
		require.NoError(t, test.check(job), name)
		test.damage(job)
		require.Error(t, test.check(job), name)
	}
}
