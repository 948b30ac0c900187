package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

const succeeded = string(api.JobSucceeded)

// mapLine is a line that mapCommand prints.
type mapLine struct {
	partitionKey, input, digest, nonce string
	number                             int
}

func parseMapLine(text string) (line mapLine, err error) {
	if _, err := fmt.Sscanf(text, "%s\t%s %s %s %d\n", &line.partitionKey, &line.input, &line.digest, &line.nonce, &line.number); err != nil || !strings.HasSuffix(text, "\n") {
		return line, fmt.Errorf("line %q was not printed by the map command", text)
	}
	return line, nil
}

// checkJob checks one result for each input, and returns the value in the job's snapshot of every key that it selects.
func (c *checker) checkJob(job *Job, values *valueTable) (snapshot []Entry) {
	if job.Error != "" {
		c.reportViolation(CheckExactlyOnce, "job %s, submitted at %.1f s: %s", job.ID, job.Call.Seconds(), job.Error)
		return nil
	}
	if job.Spec.Tasks != "" {
		return c.checkTableJob(job)
	}
	if job.Text != "" {
		c.reportJobErrors(job, checkResults(job), checkSplit(job), checkSightings(job))
		return nil
	}
	var selected []string
	for _, url := range job.Spec.Inputs {
		selected = append(selected, selectKeys(c.keys, c.parseKey(url))...)
	}
	for _, url := range job.Spec.LiteralInputs {
		selected = append(selected, c.parseKey(url))
	}
	digests := map[string]string{}
	for _, result := range job.Results {
		if result.InputETag == "" {
			continue
		}
		value, isKnown := values.byETag[result.InputETag]
		if key := c.parseKey(result.Input); !isKnown || !slices.Contains(selected, key) {
			c.reportViolation(CheckSnapshot, "job %s has input %s with ETag %s, which it did not select or no client wrote", job.ID, result.Input, result.InputETag)
		} else {
			snapshot, digests[result.Input] = append(snapshot, Entry{key, value}), values.getValue(value).Digest
		}
	}
	c.reportJobErrors(job, checkResults(job), checkOutputs(job, digests), checkFiles(job), c.checkReuse(job), checkSightings(job), checkImage(job))
	return completeEntries(selected, snapshot)
}

func (c *checker) reportJobErrors(job *Job, errs ...error) {
	for _, err := range errs {
		if err != nil {
			c.reportViolation(CheckExactlyOnce, "job %s, from %.1f to %.1f s: %v", job.ID, job.Call.Seconds(), job.Ended.Seconds(), err)
		}
	}
}

func (c *checker) parseKey(url string) string {
	return strings.TrimPrefix(url, client.FormatURL(c.Bucket, ""))
}

// compareInputs orders two URLs by the first of the job's prefixes and named inputs that selects them, and then bytewise.
func (job *Job) compareInputs(first, second string) int {
	findPosition := func(url string) int {
		if index := slices.IndexFunc(job.Spec.Inputs, func(prefix string) bool { return strings.HasPrefix(url, prefix) }); index >= 0 {
			return index
		}
		return len(job.Spec.Inputs) + slices.Index(job.Spec.LiteralInputs, url)
	}
	return cmp.Or(cmp.Compare(findPosition(first), findPosition(second)), strings.Compare(first, second))
}

// checkResults requires one result for each input and reducer, in order, and a status that agrees with them.
func checkResults(job *Job) error {
	var inputs []string
	var failedCount int64
	reducerCount := 0
	for _, result := range job.Results {
		isMissing := result.Error != nil && result.Error.Code == api.InputNotFound && result.InputETag == "" && slices.Contains(job.Spec.LiteralInputs, result.Input)
		switch {
		case result.Status != succeeded && !isMissing:
			return fmt.Errorf("the task of input %q failed: %+v", result.Input, result.Error)
		case result.Reducer != nil && *result.Reducer != reducerCount:
			return fmt.Errorf("result of reducer %d, expected reducer %d", *result.Reducer, reducerCount)
		case result.Reducer != nil:
			reducerCount++
		case len(inputs) > 0 && job.compareInputs(result.Input, inputs[len(inputs)-1]) <= 0:
			return fmt.Errorf("the result of %s follows that of %s", result.Input, inputs[len(inputs)-1])
		default:
			if inputs = append(inputs, result.Input); isMissing {
				failedCount++
			}
		}
	}
	for _, input := range job.Spec.LiteralInputs {
		if !slices.Contains(inputs, input) {
			return fmt.Errorf("the named input %s has no result", input)
		}
	}
	if expected := job.Spec.Phases[len(job.Spec.Phases)-1].ReducerCount; reducerCount != expected {
		return fmt.Errorf("%d reducers have results, expected %d", reducerCount, expected)
	}
	expectedState, status := api.JobSucceeded, job.Status
	if failedCount > 0 {
		expectedState = api.JobFailed
	}
	if status.State != expectedState || status.Error != "" || status.InputCount != int64(len(inputs)) || status.FailedCount != failedCount || status.SucceededCount != status.InputCount-failedCount {
		return fmt.Errorf("the results have %d inputs and %d failures, but the status is %s with %d inputs, %d successes, %d failures and error %q",
			len(inputs), failedCount, status.State, status.InputCount, status.SucceededCount, status.FailedCount, status.Error)
	}
	return nil
}

// checkOutputs requires that the final outputs hold each line of exactly one attempt for each input, made from
// the pinned bytes, and that this attempt is the committed one wherever the map output can still be read.
func checkOutputs(job *Job, digests map[string]string) error {
	hasReduce := len(job.Spec.Phases) > 1
	var finalURLs []string
	var concatenation string
	linesByInput, outputByPartitionKey := map[string][]mapLine{}, map[string]string{}
	for _, result := range job.Results {
		if result.Status != succeeded || hasReduce && result.Reducer == nil {
			continue
		}
		text := job.Outputs[result.Output]
		finalURLs, concatenation = append(finalURLs, result.Output), concatenation+text
		if hasReduce {
			_, text, _ = strings.Cut(text, "\n")
		}
		var previous mapLine
		for lineText := range strings.Lines(text) {
			line, err := parseMapLine(lineText)
			isInOrder := cmp.Or(job.compareInputs(line.input, previous.input), line.number-previous.number) > 0
			if other := outputByPartitionKey[line.partitionKey]; err == nil && hasReduce && other != "" && other != result.Output {
				err = fmt.Errorf("partition key %s is also in %s", line.partitionKey, other)
			} else if err == nil && (!hasReduce && line.input != result.Input || previous.input != "" && !isInOrder) {
				err = fmt.Errorf("line %v is misplaced after %v", line, previous)
			} else if err == nil && line.digest != digests[line.input] {
				err = fmt.Errorf("a task read bytes with MD5 %s from %s, expected %q", line.digest, line.input, digests[line.input])
			}
			if err != nil {
				return fmt.Errorf("output %s: %w", result.Output, err)
			}
			previous, outputByPartitionKey[line.partitionKey], linesByInput[line.input] = line, result.Output, append(linesByInput[line.input], line)
		}
	}
	for _, result := range job.Results {
		if result.Status != succeeded || result.Reducer != nil {
			continue
		}
		lines := linesByInput[result.Input]
		slices.SortFunc(lines, func(a, b mapLine) int { return a.number - b.number })
		isOneAttempt := len(lines) > 0 && len(lines) == CountMapLines(lines[0].nonce)
		for index, line := range lines {
			isOneAttempt = isOneAttempt && line.number == index && line.nonce == lines[0].nonce
		}
		if !isOneAttempt {
			return fmt.Errorf("the outputs have these lines for %s, expected all of one attempt: %v", result.Input, lines)
		}
		if committed, isKept := job.Outputs[result.Output]; isKept && !strings.Contains(committed, lines[0].nonce) {
			return fmt.Errorf("the reduce read attempt %s of %s, but the committed output is %q", lines[0].nonce, result.Input, committed)
		}
	}
	if slices.Sort(finalURLs); !slices.Equal(finalURLs, job.Listing) {
		return fmt.Errorf("the output prefix holds %q, expected %q", job.Listing, finalURLs)
	}
	if concatenation != job.Concatenation {
		return fmt.Errorf("job cat printed %d bytes that differ from the %d of the outputs", len(job.Concatenation), len(concatenation))
	}
	return checkFollowedOutputs(job)
}

func checkFollowedOutputs(job *Job) error {
	if job.Followed == nil || *job.Followed == job.Concatenation {
		return nil
	}
	if job.FollowError == "" || !strings.HasPrefix(job.Concatenation, *job.Followed) {
		return fmt.Errorf("a client that followed the job got %d bytes that differ from the %d of the outputs",
			len(*job.Followed), len(job.Concatenation))
	}
	return nil
}

// checkSightings requires that no output ever changed or disappeared.
func checkSightings(job *Job) error {
	for url, etags := range job.Sightings {
		if _, isOutput := job.Outputs[url]; len(etags) > 1 || !isOutput {
			return fmt.Errorf("%s was seen as %q, expected one version of a result's output", url, etags)
		}
	}
	return nil
}

// valueBounds bounds the interval in which a key held a value: it began between
// earliestStart and latestStart, and lasted at least until earliestEnd.
type valueBounds struct{ earliestStart, latestStart, earliestEnd time.Duration }

// computeBounds omits Absent if the key was ever deleted, since it may then have had several intervals.
func (r *register) computeBounds() map[ValueID]valueBounds {
	bounds := map[ValueID]valueBounds{Absent: {-1, -1, -1}}
	isDeleted := slices.ContainsFunc(r.unknownWrites, func(a access) bool { return a.value == Absent })
	for _, a := range r.reduceAccesses() {
		if a.accessType == mismatchAccess {
			continue
		}
		current, exists := bounds[a.value]
		if !exists {
			current.latestStart = never
		}
		if a.accessType != readAccess {
			current.earliestStart, isDeleted = a.call, isDeleted || a.value == Absent
		}
		bounds[a.value] = valueBounds{current.earliestStart, min(current.latestStart, a.end), max(current.earliestEnd, a.call)}
	}
	if isDeleted {
		delete(bounds, Absent)
	}
	return bounds
}

// checkInstant requires one instant of the submission at which every key can have held its value in the snapshot.
func (c *checker) checkInstant(job *Job, snapshot []Entry, registers registerSet) {
	earliest, latest := job.Call, job.Return
	earliestCause, latestCause := "the submission was called", "the submission had returned"
	for _, entry := range snapshot {
		bounds := registers[entry.Key].computeBounds()
		pinned, exists := bounds[entry.Value]
		if !exists {
			continue
		}
		if pinned.earliestStart > earliest {
			earliest, earliestCause = pinned.earliestStart, fmt.Sprintf("value %d of %s was sent", entry.Value, entry.Key)
		}
		for value, other := range bounds {
			if value != entry.Value && other.latestStart < pinned.earliestEnd && other.earliestEnd > earliest {
				earliest, earliestCause = other.earliestEnd, fmt.Sprintf("%s had yet to go from value %d to %d", entry.Key, value, entry.Value)
			}
			if value != entry.Value && pinned.latestStart < other.earliestEnd && other.latestStart < latest {
				latest, latestCause = other.latestStart, fmt.Sprintf("%s had gone from value %d to %d", entry.Key, entry.Value, value)
			}
		}
	}
	if earliest > latest {
		c.reportViolation(CheckSnapshot, "the snapshot of job %s is not one instant: at %.4f s %s, but by %.4f s %s", job.ID, earliest.Seconds(), earliestCause, latest.Seconds(), latestCause)
	}
}
