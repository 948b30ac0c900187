package history

import (
	"bytes"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// newCorrectHistory leaves keyA with value 3 and keyB with value 4 from second 8 on.
func newCorrectHistory() *builder {
	b := newBuilder()
	b.addOperation(Put, keyA, 1, 1, 2)
	b.addOperation(Put, keyB, 2, 3, 4)
	b.addOperation(Put, keyA, 3, 5, 6)
	b.addOperation(Put, keyB, 4, 7, 8)
	return b
}

func (b *builder) addIsolation() {
	b.Faults = []Fault{{Begin: 10 * time.Second, Start: 10 * time.Second, End: 40 * time.Second, MinoritySite: "east", SeparatesDataSites: true, ReadSites: []string{"west"}}}
}

func (b *builder) addPass(valueA, valueB ValueID) {
	b.Passes = []string{"final"}
	b.addOperation(Get, keyA, valueA, 50, 51).Pass = "final"
	b.addOperation(Get, keyB, valueB, 50, 51).Pass = "final"
}

func (b *builder) addListing(entries ...Entry) *Operation {
	o := b.addOperation(List, dataPrefix, Absent, 10, 11)
	o.Entries = entries
	return o
}

func (b *builder) addCurrentJob(shapeIndex int) *Job {
	return b.addJob(jobShapes[shapeIndex], 10, 11, Entry{keyA, 3}, Entry{keyB, 4})
}

func TestCorrectHistoriesPass(t *testing.T) {
	for name, extend := range map[string]func(*builder){
		"reads during a write see either value": func(b *builder) {
			b.addOperation(Get, keyA, 1, 5.1, 5.9)
			b.addOperation(Get, keyA, 3, 5.2, 5.3)
		},
		"an unknown put is applied late": func(b *builder) {
			b.addOperation(Put, keyA, 5, 10, 11).setUnavailable()
			b.addOperation(Put, keyA, 6, 12, 13)
			b.addOperation(Get, keyA, 5, 14, 15)
		},
		"an unknown delete is applied late": func(b *builder) {
			b.addOperation(Delete, keyA, Absent, 10, 11).setUnavailable()
			b.addOperation(Put, keyA, 5, 12, 13)
			b.addOperation(Get, keyA, Absent, 14, 15)
		},
		"an unseen unknown put fails a condition": func(b *builder) {
			b.addOperation(Put, keyA, 5, 10, 11).setUnavailable()
			o := b.addOperation(PutIf, keyA, 6, 12, 13)
			o.Expected = 3
			o.setRejection(http.StatusPreconditionFailed, "")
		},
		"a copy of a changing key": func(b *builder) {
			b.addOperation(Copy, "data/copy", Absent, 5, 6).Source = keyA
			b.addOperation(Get, "data/copy", 1, 10, 11)
		},
		"listings": func(b *builder) {
			b.addListing(Entry{keyA, 3}, Entry{keyB, 4})
			b.addListing(Entry{keyB, 4}).StartAfter = keyA
		},
		"a minority answers at first and then refuses": func(b *builder) {
			b.addIsolation()
			b.addOperation(Get, keyA, 3, 14, 16)
			b.addOperation(Get, keyA, 3, 16, 20).setUnavailable()
		},
		"a final pass":        func(b *builder) { b.addPass(3, 4) },
		"jobs of every shape": func(b *builder) { b.addCurrentJob(0); b.addCurrentJob(1); b.addCurrentJob(2) },
		"a snapshot between two writes": func(b *builder) {
			b.addJob(jobShapes[0], 0, 9, Entry{keyA, 3}, Entry{keyB, 2})
			b.addJob(jobShapes[0], 0, 9, Entry{keyA, 1})
		},
	} {
		b := newCorrectHistory()
		extend(b)
		require.Empty(t, b.listFailedChecks(), name)
	}
}

func TestDoctoredHistoriesFail(t *testing.T) {
	replaceText := func(old, replacement string) func(string) string {
		return func(text string) string { return strings.Replace(text, old, replacement, 1) }
	}
	for check, cases := range map[Check]map[string]func(*builder){
		CheckLinearizability: {
			"stale read":      func(b *builder) { b.addOperation(Get, keyA, 1, 10, 11) },
			"stale shell":     func(b *builder) { b.addOperation(Shell, keyA, 1, 10, 11) },
			"lost key":        func(b *builder) { b.addOperation(Get, keyA, Absent, 10, 11) },
			"another's value": func(b *builder) { b.addOperation(Head, keyA, 4, 10, 11) },
			"future value":    func(b *builder) { b.addOperation(Get, keyA, 3, 3, 4) },
			"new value and then old": func(b *builder) {
				b.addOperation(Get, keyA, 3, 5.1, 5.2)
				b.addOperation(Get, keyA, 1, 5.3, 5.4)
			},
			"rejected put applied": func(b *builder) {
				b.addOperation(PutIf, keyA, 5, 10, 11).setRejection(http.StatusPreconditionFailed, "")
				b.addOperation(Get, keyA, 5, 12, 13)
			},
			"unknown put applied twice": func(b *builder) {
				b.addOperation(Put, keyA, 5, 10, 11).setUnavailable()
				b.addOperation(Get, keyA, 5, 12, 13)
				b.addOperation(Put, keyA, 6, 14, 15)
				b.addOperation(Get, keyA, 5, 16, 17)
			},
			"unknown delete applied twice": func(b *builder) {
				b.addOperation(Delete, keyA, Absent, 10, 11).setUnavailable()
				b.addOperation(Get, keyA, Absent, 12, 13)
				b.addOperation(Put, keyA, 5, 14, 15)
				b.addOperation(Get, keyA, Absent, 16, 17)
			},
			"unknown delete applied early": func(b *builder) {
				b.addOperation(Get, keyA, Absent, 10, 11)
				b.addOperation(Delete, keyA, Absent, 12, 13).setUnavailable()
			},
			"two winners of a condition": func(b *builder) {
				b.addOperation(PutIf, keyA, 5, 10, 11).Expected = 3
				b.addOperation(PutIf, keyA, 6, 10, 11).Expected = 3
			},
			"true condition refused": func(b *builder) {
				b.addOperation(PutIf, "data/c", 5, 10, 11).setRejection(http.StatusPreconditionFailed, "")
			},
			"deleted key listed": func(b *builder) {
				b.addOperation(DeleteMany, "", Absent, 8, 9).Keys = []string{keyA}
				b.addListing(Entry{keyA, 3}, Entry{keyB, 4})
			},
			"short listing": func(b *builder) { b.addListing(Entry{keyA, 3}) },
			"stale listing": func(b *builder) { b.addListing(Entry{keyA, 1}, Entry{keyB, 4}) },
			"stale copy": func(b *builder) {
				b.addOperation(Copy, "data/copy", Absent, 10, 11).Source = keyA
				b.addOperation(Get, "data/copy", 1, 12, 13)
			},
			"lost copy": func(b *builder) {
				b.addOperation(Copy, "data/copy", Absent, 10, 11).Source = keyA
				b.addOperation(Get, "data/copy", Absent, 12, 13)
			},
		},
		CheckIntegrity: {"corrupt body": func(b *builder) { b.addOperation(Get, keyA, 3, 10, 11).setError(corruptionError{io.EOF}) }},
		CheckListing: {
			"unsorted":    func(b *builder) { b.addListing(Entry{keyB, 4}, Entry{keyA, 3}) },
			"repeated":    func(b *builder) { b.addListing(Entry{keyA, 3}, Entry{keyA, 3}, Entry{keyB, 4}) },
			"foreign key": func(b *builder) { b.addListing(Entry{keyA, 3}, Entry{keyB, 4}, Entry{"data/c", 1}) },
			"marker":      func(b *builder) { b.addListing(Entry{keyA, 3}, Entry{keyB, 4}).StartAfter = keyA },
		},
		CheckDurability: {
			"rolled back": func(b *builder) { b.addPass(1, 4) },
			"lost":        func(b *builder) { b.addPass(3, Absent) },
			"unreadable":  func(b *builder) { b.addPass(3, 4); b.Operations[len(b.Operations)-1].setUnavailable() },
			"empty pass":  func(b *builder) { b.Passes = []string{"final"} },
		},
		CheckReplies: {
			"404 out of doubt": func(b *builder) {
				b.addOperation(Get, keyA, 3, 10, 11).setRejection(http.StatusNotFound, "NoSuchBucket")
			},
			"500": func(b *builder) {
				b.addOperation(Get, keyA, 3, 10, 11).setError(&client.Error{Status: http.StatusInternalServerError})
			},
			"no Retry-After": func(b *builder) {
				b.addOperation(Copy, keyA, 5, 10, 11).setError(&client.Error{Status: http.StatusServiceUnavailable})
			},
		},
		CheckMinority: {"a correct read": func(b *builder) { b.addIsolation(); b.addOperation(Get, keyA, 3, 16, 17) }},
		CheckTwoSites: {
			"confirmed delete": func(b *builder) { b.addIsolation(); b.addOperation(Delete, keyA, Absent, 11, 12).Gateway = westGateway },
			"committed output": func(b *builder) { b.addIsolation(); b.addCurrentJob(0) },
		},
		CheckAvailability: {"stall": func(b *builder) { b.Faults = []Fault{{Stall: "no service"}} }},
		CheckTiming: {
			"late 503": func(b *builder) { b.addOperation(Get, keyA, 3, 10, 20.5).setUnavailable() },
			"the majority fails a read": func(b *builder) {
				b.addIsolation()
				o := b.addOperation(Get, keyA, 3, 16, 17)
				o.Gateway = westGateway
				o.setUnavailable()
			},
		},
		CheckSnapshot: {
			"stale input":   func(b *builder) { b.addJob(jobShapes[0], 10, 11, Entry{keyA, 1}, Entry{keyB, 4}) },
			"later input":   func(b *builder) { b.addJob(jobShapes[0], 4.1, 4.2, Entry{keyA, 3}, Entry{keyB, 2}) },
			"skipped input": func(b *builder) { b.addJob(jobShapes[0], 10, 11, Entry{keyA, 3}) },
			// Each key alone held its value at some time of the submission.
			"two instants":             func(b *builder) { b.addJob(jobShapes[0], 0, 9, Entry{keyA, 1}, Entry{keyB, 4}) },
			"two instants, one absent": func(b *builder) { b.addJob(jobShapes[0], 0, 9, Entry{keyA, 3}) },
		},
		CheckExactlyOnce: {
			"no end":                 func(b *builder) { b.addCurrentJob(0).Error = "timeout" },
			"two results":            func(b *builder) { job := b.addCurrentJob(0); job.Results = append(job.Results, job.Results[1]) },
			"no result":              func(b *builder) { b.addCurrentJob(0).Spec.LiteralInputs = []string{testBucketURL + missingKey} },
			"no reducer":             func(b *builder) { job := b.addCurrentJob(2); job.Results = job.Results[:len(job.Results)-1] },
			"wrong count":            func(b *builder) { b.addCurrentJob(0).Status.InputCount++ },
			"wrong state":            func(b *builder) { b.addCurrentJob(0).Status.State = api.JobFailed },
			"system failure":         func(b *builder) { b.addCurrentJob(0).Results[0].Status = "failed" },
			"extra object":           func(b *builder) { job := b.addCurrentJob(0); job.Listing = append(job.Listing, "map/extra") },
			"replaced output":        func(b *builder) { b.addCurrentJob(0).addSighting("map/"+keyA, "other") },
			"wrong job cat":          func(b *builder) { b.addCurrentJob(1).Concatenation += "\n" },
			"short followed outputs": func(b *builder) { b.addCurrentJob(1).Followed = new("") },
			"wrong bytes": func(b *builder) {
				b.addCurrentJob(0).editOutput("map/"+keyA, replaceText(b.Values[2].Digest, b.Values[0].Digest))
			},
			"truncated":       func(b *builder) { b.addCurrentJob(0).editOutput("map/"+keyA, strings.TrimSpace) },
			"mixed attempts":  func(b *builder) { b.addCurrentJob(2).editOutput("reduce-1", replaceText("first", "second")) },
			"losing attempt":  func(b *builder) { b.addCurrentJob(1).editOutput("map/"+keyA, strings.ToUpper) },
			"split partition": func(b *builder) { b.addCurrentJob(2).editOutput("reduce-1", replaceText("p1\t", "p0\t")) },
			"lost partition":  func(b *builder) { b.addCurrentJob(2).editOutput("reduce-1", func(string) string { return "nonce\n" }) },
			"reordered inputs": func(b *builder) {
				lines := slices.Concat(b.formatMapOutput(Entry{keyB, 4}, "first"), b.formatMapOutput(Entry{keyA, 3}, "first"))
				b.addCurrentJob(1).editOutput("reduce-0", func(string) string { return "nonce\n" + strings.Join(lines, "") })
			},
		},
	} {
		for name, doctor := range cases {
			b := newCorrectHistory()
			doctor(b)
			require.Equal(t, []Check{check}, b.listFailedChecks(), name)
		}
	}
}

func TestThinTrafficFails(t *testing.T) {
	b := newCorrectHistory()
	b.addIsolation()
	var report strings.Builder
	for _, violation := range b.FindViolations(Options{WithJobs: true}) {
		require.Equal(t, CheckCoverage, violation.Check)
		report.WriteString(violation.Detail)
	}
	for _, subject := range []string{"successes of list", "through http://west", "other site's writes", "jobs with 3 reducers", "a reused result", "of the minority", "no final pass"} {
		require.Contains(t, report.String(), subject)
	}
}

func TestForeignAndPartialBytesAreCorruption(t *testing.T) {
	values := newValueTable(nil)
	id, data := values.createValue(100, false)
	_, foreign := values.createValue(100, false)
	require.NoError(t, verifyBody(bytes.NewReader(data[13:50]), id, 13, 37))
	broken := iotest.ErrReader(io.ErrUnexpectedEOF)
	require.Equal(t, io.ErrUnexpectedEOF, verifyBody(io.MultiReader(bytes.NewReader(data[:50]), broken), id, 0, 100))
	for _, body := range []io.Reader{
		bytes.NewReader(data[:99]), bytes.NewReader(foreign), bytes.NewReader(slices.Concat(data[:96], foreign[96:])),
		io.MultiReader(bytes.NewReader(data[8:50]), broken), iotest.ErrReader(client.ErrChecksum),
	} {
		require.IsType(t, corruptionError{}, verifyBody(body, id, 0, 100))
	}
	for _, info := range []client.ObjectInfo{{ETag: "foreign", Size: 100}, {ETag: values.getValue(id).ETag, Size: 99}} {
		_, err := values.identifyValue(info)
		require.IsType(t, corruptionError{}, err)
	}
}

func TestSavedHistoryIsUnchanged(t *testing.T) {
	b := newCorrectHistory()
	b.addIsolation()
	b.addListing(Entry{keyA, 3})
	b.addCurrentJob(2)
	path := filepath.Join(t.TempDir(), "history.json.gz")
	require.NoError(t, b.WriteFile(path))
	loaded, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, &b.History, loaded)
}
