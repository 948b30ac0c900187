package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// newGroupedJob returns a job whose rows all read the keys a and b, and whose groups are the copies.
func newGroupedJob() *Job {
	job := &Job{Spec: api.JobSpec{Phases: tableShapes[2], Tasks: sheetHeader}, Outputs: map[string]string{}}
	job.Status = &api.JobStatus{State: api.JobSucceeded, InputCount: 2 * sheetRowCount, SucceededCount: 2 * sheetRowCount}
	for row := range sheetRowCount {
		job.Spec.Tasks += fmt.Sprintf("\nr%d,s,s3://bucket/a,s3://bucket/b", row)
		for _, value := range copies.Values {
			variables := map[string]string{
				"name": fmt.Sprint("r", row), "set": "s", "first": "s3://bucket/a", "second": "s3://bucket/b", "copy": value,
			}
			name := fmt.Sprintf("task-%05d", len(job.Results))
			job.Results = append(job.Results, &api.TaskResult{Task: name, Status: succeeded, Variables: variables})
			job.Outputs[value] += fmt.Sprintf("r%d %s n /input/first/a A\nr%[1]d %s n /input/second/b B\n", row, value)
		}
	}
	for _, value := range copies.Values {
		job.Outputs[value], job.Listing = "n "+value+"\n"+job.Outputs[value], append(job.Listing, value)
		job.Results = append(job.Results, &api.TaskResult{Group: &value, Status: succeeded, Output: value})
	}
	return job
}

func TestTableChecksCanFail(t *testing.T) {
	countViolations := func(change func(*Job)) int {
		job := newGroupedJob()
		change(job)
		job.Concatenation = job.Outputs["b"] + job.Outputs["a"]
		c := &checker{History: &History{Bucket: "bucket", Values: []Value{{Digest: "A"}, {Digest: "B"}}}}
		c.checkTableJob(job)
		return len(c.violations)
	}
	replace := func(old, replacement string) func(*Job) {
		return func(job *Job) { job.Outputs["a"] = strings.Replace(job.Outputs["a"], old, replacement, 1) }
	}
	const line = "r3 a n /input/first/a A\n"
	require.Zero(t, countViolations(func(*Job) {}))
	for name, change := range map[string]func(*Job){
		"a line is lost":         replace(line, ""),
		"a line is repeated":     replace(line, line+line),
		"two attempts are mixed": replace("r3 a n", "r3 a m"),
		"two versions are read":  replace(line, "r3 a n /input/first/a B\n"),
		"another group's task":   replace(line, "r3 b n /input/first/a A\n"),
		"tasks are swapped":      func(job *Job) { job.Results[0], job.Results[2] = job.Results[2], job.Results[0] },
		"a group is lost":        func(job *Job) { job.Results = job.Results[:len(job.Results)-1] },
		"the status is wrong":    func(job *Job) { job.Status.SucceededCount-- },
	} {
		require.Positive(t, countViolations(change), name)
	}
}
