package history

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
)

const (
	westGateway   = 1
	keyA, keyB    = "data/a", "data/b"
	testBucketURL = "s3://test/"
)

// builder writes a history by hand. Times are in seconds.
type builder struct {
	History
	values *valueTable
}

func newBuilder() *builder {
	return &builder{History: History{Format: historyFormat, Bucket: "test", Gateways: []Gateway{{"east", "http://east"}, {"west", "http://west"}}}, values: newValueTable(nil)}
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// addOperation adds a success. The result is valid until the next call.
func (b *builder) addOperation(kind Kind, key string, value ValueID, call, end float64) *Operation {
	for ValueID(len(b.values.values)) < value {
		b.values.createValue(minValueSize, false)
	}
	b.Values = b.values.values
	b.Operations = append(b.Operations, Operation{Kind: kind, Key: key, Value: value, Call: convertSeconds(call), Return: convertSeconds(end), Outcome: Succeeded})
	o := &b.Operations[len(b.Operations)-1]
	if kind == Get && value == Absent {
		o.setRejection(http.StatusNotFound, "NoSuchKey")
	}
	return o
}

func (o *Operation) setRejection(status int, code string) {
	o.Outcome, o.Status, o.Code = Rejected, status, code
}

func (o *Operation) setUnavailable() {
	o.Outcome, o.Status, o.HasRetryAfter = Unknown, http.StatusServiceUnavailable, true
}

func (b *builder) formatMapOutput(entry Entry, nonce string) (lines []string) {
	for number := range linesPerInput {
		lines = append(lines, fmt.Sprintf("p%d\t%s %s %s %d\n", number, testBucketURL+entry.Key, b.values.getValue(entry.Value).Digest, nonce, number))
	}
	return lines
}

// addJob adds a correct job over the prefix "data/", whose attempts have the nonce "first".
func (b *builder) addJob(shape []api.Phase, call, end float64, snapshot ...Entry) *Job {
	job := &Job{
		ID: "job", Spec: api.JobSpec{Phases: shape, Inputs: []string{testBucketURL + dataPrefix}}, Outputs: map[string]string{}, Sightings: map[string][]string{},
		Call: convertSeconds(call), Return: convertSeconds(end), Ended: convertSeconds(end + 1),
		Status: &api.JobStatus{State: api.JobSucceeded, InputCount: int64(len(snapshot)), SucceededCount: int64(len(snapshot))},
	}
	addOutput := func(result *api.TaskResult, text string, isFinal bool) {
		result.Status, job.Results, job.Outputs[result.Output] = succeeded, append(job.Results, result), text
		if isFinal {
			job.Listing, job.Concatenation, job.Sightings[result.Output] = append(job.Listing, result.Output), job.Concatenation+text, []string{"etag"}
		}
	}
	partitions := slices.Repeat([]string{"nonce\n"}, shape[len(shape)-1].ReducerCount)
	for _, entry := range snapshot {
		lines := b.formatMapOutput(entry, "first")
		addOutput(&api.TaskResult{Input: testBucketURL + entry.Key, InputETag: b.values.getValue(entry.Value).ETag, Output: "map/" + entry.Key}, strings.Join(lines, ""), len(partitions) == 0)
		for number := 0; number < len(lines) && len(partitions) > 0; number++ {
			partitions[number%len(partitions)] += lines[number]
		}
	}
	for reducer, text := range partitions {
		addOutput(&api.TaskResult{Reducer: &reducer, Output: fmt.Sprint("reduce-", reducer)}, text, true)
	}
	b.Jobs = append(b.Jobs, job)
	return job
}

// editOutput changes an output as a faulty task would, so that "job cat" agrees with it.
func (job *Job) editOutput(url string, edit func(string) string) {
	job.Outputs[url], job.Concatenation = edit(job.Outputs[url]), ""
	for _, url := range job.Listing {
		job.Concatenation += job.Outputs[url]
	}
}

// listFailedChecks leaves out coverage, which no small history has.
func (b *builder) listFailedChecks() (checks []Check) {
	for _, violation := range b.FindViolations(Options{WithTiming: true}) {
		if violation.Check != CheckCoverage && !slices.Contains(checks, violation.Check) {
			checks = append(checks, violation.Check)
		}
	}
	return checks
}
