package history

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

const (
	sheetHeader   = "name,set,first,second"
	sheetRowCount = 12
	// rowCommand prints "NAME COPY NONCE PATH MD5" for each file of its row, in the order of the paths.
	rowCommand = `read -r nonce < /proc/sys/kernel/random/uuid; sleep 0.0$((RANDOM % 10))
find "$first" "$second" -type f | sort | xargs md5sum |
while read -r digest path; do echo $name $copy $nonce $path $digest; done`
	// groupCommand prints a nonce and its group, and then its input.
	groupCommand = `echo $(cat /proc/sys/kernel/random/uuid) $MOBULA_GROUP; cat`
)

var (
	copies = api.Each{Name: "copy", Values: []string{"b", "a"}}
	// tableShapes are a map, and a map with groups of distant rows or of alternating tasks.
	tableShapes = [][]api.Phase{
		{{Type: api.Map, Command: rowCommand}},
		{{Type: api.Map, Command: rowCommand}, {Type: api.Reduce, Command: groupCommand, GroupBy: "set"}},
		{{Type: api.Map, Command: rowCommand}, {Type: api.Reduce, Command: groupCommand, GroupBy: copies.Name}},
	}
	missingURLPattern = regexp.MustCompile(`s3://\S+`)
)

// startTableClient starts a client whose rows name keys and directories that are being written. Each job keeps half of
// the previous one's rows in other positions, and may reuse its results.
func (w *Workload) startTableClient() {
	var rows []string
	var previous *Job
	jobCount := 0
	w.startClient(jobInterval, func(random *rand.Rand) bool {
		chooseURL := func(mayBePrefix bool) string {
			g := w.groups[random.IntN(len(w.groups))]
			if mayBePrefix && random.IntN(4) == 0 {
				return client.FormatURL(w.recorder.history.Bucket, g.getDirectory())
			}
			return client.FormatURL(w.recorder.history.Bucket, g.chooseKey(random))
		}
		for rows = rows[:len(rows)/2]; len(rows) < sheetRowCount; {
			name := fmt.Sprintf("r%d.%d", jobCount, len(rows))
			rows = append(rows, fmt.Sprintf("%s,s%d,%s,%s", name, random.IntN(4), chooseURL(false), chooseURL(true)))
		}
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		job := w.newJob(tableShapes[(jobCount+1)%len(tableShapes)])
		job.Spec.Tasks, job.Spec.Each = sheetHeader+"\n"+strings.Join(rows, "\n"), []api.Each{copies}
		if job.Spec.AllowPartial = jobCount == 0 || random.IntN(4) > 0; previous != nil && random.IntN(2) == 0 {
			job.Spec.Reuse = previous.ID
		}
		isAccepted := w.completeJob(job, random)
		if previous, jobCount = nil, jobCount+1; isAccepted && job.Error == "" {
			previous = job
		}
		return isAccepted
	})
}

func (job *Job) hasGroupOutput() bool {
	return slices.ContainsFunc(job.Results, func(result *api.TaskResult) bool {
		return result.Group != nil && result.Output != ""
	})
}

// tableChecker checks one job with a table.
type tableChecker struct {
	*checker
	job *Job
	// digestByKey has the MD5 of each key that a task has read, and "" for one that a task has found absent.
	digestByKey map[string]string
}

// checkTableJob is checkJob for a job with a table.
func (c *checker) checkTableJob(job *Job) (snapshot []Entry) {
	t := tableChecker{checker: c, job: job, digestByKey: map[string]string{}}
	err := t.checkTaskResults()
	if err == nil {
		err = t.checkFinalOutputs()
	}
	c.reportJobErrors(job, err, checkSightings(job))
	for key, digest := range t.digestByKey {
		index := slices.IndexFunc(c.Values, func(value Value) bool { return value.Digest == digest })
		if digest == "" {
			snapshot = append(snapshot, Entry{key, Absent})
		} else if index < 0 {
			c.reportViolation(CheckSnapshot, "a row of job %s read bytes with MD5 %s from %s, which no client wrote",
				job.ID, digest, key)
		} else {
			snapshot = append(snapshot, Entry{key, ValueID(index + 1)})
		}
	}
	return snapshot
}

// recordDigest requires that all rows see one version of a key.
func (t *tableChecker) recordDigest(key, digest string) {
	if other, isKnown := t.digestByKey[key]; isKnown && other != digest {
		t.reportViolation(CheckSnapshot, "the rows of job %s saw %s with the MD5s %q and %q", t.job.ID, key, other, digest)
	}
	t.digestByKey[key] = digest
}

func (t *tableChecker) getTaskCount() int { return sheetRowCount * len(copies.Values) }

// checkTaskResults requires one result for each row and value, in order, and a status that agrees with them.
func (t *tableChecker) checkTaskResults() error {
	job, rows := t.job, strings.Split(t.job.Spec.Tasks, "\n")[1:]
	if len(job.Results) < t.getTaskCount() {
		return fmt.Errorf("the job has %d results for %d tasks", len(job.Results), t.getTaskCount())
	}
	var failedCount int64
	for number, result := range job.Results[:t.getTaskCount()] {
		variables := result.Variables
		actual := fmt.Sprint(result.Task, " ", variables["name"], ",", variables["set"], ",",
			variables["first"], ",", variables["second"], " ", variables["copy"])
		expected := fmt.Sprintf("task-%05d %s %s",
			number, rows[number/len(copies.Values)], copies.Values[number%len(copies.Values)])
		if actual != expected {
			return fmt.Errorf("result %d is that of %s, expected %s", number, actual, expected)
		}
		if result.Status == succeeded {
			continue
		}
		url := missingURLPattern.FindString(result.Error.Message)
		if failedCount++; result.Error.Code != api.InputNotFound || url != variables["first"] && url != variables["second"] {
			return fmt.Errorf("%s failed: %+v", result.Task, result.Error)
		}
		t.recordAbsentKeys(t.parseKey(url), nil)
	}
	status := job.Status
	actual := fmt.Sprint(status.InputCount, status.SucceededCount, status.FailedCount,
		status.State == api.JobSucceeded, status.Error)
	expected := fmt.Sprint(t.getTaskCount(), int64(t.getTaskCount())-failedCount, failedCount, failedCount == 0, "")
	if actual != expected {
		return fmt.Errorf("the status has the counts and the success %s, expected %s", actual, expected)
	}
	return nil
}

// recordAbsentKeys takes a cell, and those of its keys that the task has read.
func (t *tableChecker) recordAbsentKeys(cell string, readKeys []string) {
	keys := []string{cell}
	if strings.HasSuffix(cell, "/") {
		keys = selectKeys(t.keys, cell)
	}
	for _, key := range keys {
		if !slices.Contains(readKeys, key) {
			t.recordDigest(key, "")
		}
	}
}

// cutTaskLines consumes the lines of one attempt of result's task from the start of text.
func (t *tableChecker) cutTaskLines(result *api.TaskResult, text string) (remainder string, err error) {
	variables, keysByColumn := result.Variables, map[string][]string{}
	var firstNonce, previousPath string
	for strings.HasPrefix(text, variables["name"]+" "+variables["copy"]+" ") {
		var line string
		line, text, _ = strings.Cut(text, "\n")
		fields := strings.Fields(line)
		if len(fields) != 5 || fields[3] <= previousPath || previousPath != "" && fields[2] != firstNonce {
			return "", fmt.Errorf("line %q does not continue the attempt %s of %s", line, firstNonce, result.Task)
		}
		firstNonce, previousPath = fields[2], fields[3]
		column, name, _ := strings.Cut(strings.TrimPrefix(previousPath, "/input/"), "/")
		cell := t.parseKey(variables[column])
		key := cell[:strings.LastIndexByte(cell, '/')+1] + name
		if !strings.HasPrefix(key, cell) {
			return "", fmt.Errorf("%s has read %s, which its cell %s does not select", result.Task, key, cell)
		}
		keysByColumn[column] = append(keysByColumn[column], key)
		t.recordDigest(key, fields[4])
	}
	for _, column := range []string{"first", "second"} {
		if len(keysByColumn[column]) == 0 {
			return "", fmt.Errorf("the outputs lack the line of %s for its column %s", result.Task, column)
		}
		t.recordAbsentKeys(t.parseKey(variables[column]), keysByColumn[column])
	}
	return text, nil
}

// listFinalTasks returns the tasks that each final result must cover, in order.
func (t *tableChecker) listFinalTasks() (members [][]*api.TaskResult, values []string) {
	variable := t.job.Spec.Phases[len(t.job.Spec.Phases)-1].GroupBy
	for _, result := range t.job.Results[:t.getTaskCount()] {
		index := slices.Index(values, result.Variables[variable])
		if variable == "" || index < 0 {
			index, members, values = len(members), append(members, nil), append(values, result.Variables[variable])
		}
		members[index] = append(members[index], result)
	}
	return members, values
}

// checkFinalOutputs requires that each holds one attempt of each of its successful tasks, in order, and nothing else.
func (t *tableChecker) checkFinalOutputs() (err error) {
	job, hasGroups := t.job, len(t.job.Spec.Phases) > 1
	members, values := t.listFinalTasks()
	finals := job.Results
	if hasGroups {
		finals = finals[t.getTaskCount():]
	}
	if len(finals) != len(members) {
		return fmt.Errorf("the last phase has %d results, expected %d", len(finals), len(members))
	}
	var urls []string
	var concatenation string
	for index, final := range finals {
		successes := slices.DeleteFunc(slices.Clone(members[index]), func(result *api.TaskResult) bool {
			return result.Status != succeeded
		})
		mustRun := len(successes) == len(members[index]) || len(successes) > 0 && job.Spec.AllowPartial
		hasValue := final.Group != nil && *final.Group == values[index]
		hasOtherError := final.Error != nil && final.Error.Code != api.UpstreamFailed
		if hasGroups && (!hasValue || hasOtherError) {
			return fmt.Errorf("the result of group %s is %+v", values[index], final)
		}
		if mustRun != (final.Status == succeeded) {
			return fmt.Errorf("%d of the %d tasks of final result %d succeeded, but it has the error %+v",
				len(successes), len(members[index]), index, final.Error)
		}
		if !mustRun {
			continue
		}
		text := job.Outputs[final.Output]
		if urls, concatenation = append(urls, final.Output), concatenation+text; hasGroups {
			_, text, _ = strings.Cut(text, " "+values[index]+"\n")
		}
		for _, result := range successes {
			if text, err = t.cutTaskLines(result, text); err != nil {
				return fmt.Errorf("output %s: %w", final.Output, err)
			}
		}
		if text != "" {
			return fmt.Errorf("output %s ends in the lines of no task of its own: %q", final.Output, text)
		}
	}
	if !slices.Equal(urls, job.Listing) || concatenation != job.Concatenation {
		return fmt.Errorf("the output prefix holds %q and job cat printed %d bytes, expected %q and %d",
			job.Listing, len(job.Concatenation), urls, len(concatenation))
	}
	return nil
}
