// Package history records what clients send to a cluster and get back, and checks that record against the
// promises in docs/guarantees.md. It knows the cluster only through the public client.
//
// All times are durations since the start of the recording, on one monotonic clock. A call time is taken
// before the request is sent and a return time after the reply is read, so each interval contains the real one.
//
// Every written value is unique, and its bytes are a function of its ID. A saved history is
// gzip-compressed JSON: the History on the first line, then one Operation on each line.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
)

const historyFormat = 1

// ValueID identifies the bytes of one write.
type ValueID int64

const (
	// Absent is the value of a key that does not exist.
	Absent ValueID = 0
	// unidentified is a value that no client has seen, or that no client wrote.
	unidentified ValueID = -1
)

// Kind is the type of a request.
type Kind string

// Request types. UploadStep is a multipart request that must not change its key.
const (
	Put         Kind = "put"
	PutStreamed Kind = "put-streamed"
	PutIf       Kind = "put-if"
	Complete    Kind = "complete"
	Copy        Kind = "copy"
	Delete      Kind = "delete"
	DeleteMany  Kind = "delete-many"
	Get         Kind = "get"
	GetRange    Kind = "get-range"
	Head        Kind = "head"
	List        Kind = "list"
	UploadStep  Kind = "upload-step"
	Submit      Kind = "submit"
	Shell       Kind = "shell"
)

var (
	writeKinds = []Kind{Put, PutStreamed, PutIf, Complete, Copy, Delete, DeleteMany}
	readKinds  = []Kind{Get, GetRange, Head, List}
)

// Outcome is what a reply proves.
type Outcome string

const (
	// Succeeded is a 2xx reply that was read to its end.
	Succeeded Outcome = "succeeded"
	// Rejected is a 4xx reply: not applied, and never will be.
	Rejected Outcome = "rejected"
	// Unknown is a 5xx reply, a timeout or a lost connection: a write may be applied at any later time, at most once.
	Unknown Outcome = "unknown"
	// Unsent means that no connection was established.
	Unsent Outcome = "unsent"
)

// Gateway is an endpoint and its site.
type Gateway struct{ Site, URL string }

// Entry is a key and the value that a listing showed.
type Entry struct {
	Key   string
	Value ValueID
}

// Operation is one request and its reply.
type Operation struct {
	Kind Kind
	// Gateway indexes History.Gateways.
	Gateway      int
	Call, Return time.Duration
	// Key is the prefix of a List and the destination of a Copy.
	Key        string   `json:",omitempty"`
	Keys       []string `json:",omitempty"`
	Source     string   `json:",omitempty"`
	StartAfter string   `json:",omitempty"`
	// Value was written or read. It is Absent for a Copy whose source changes.
	Value ValueID `json:",omitempty"`
	// Expected is the condition of a PutIf.
	Expected ValueID `json:",omitempty"`
	Entries  []Entry `json:",omitempty"`

	Outcome Outcome
	// Status is 0 unless the gateway sent an error reply.
	Status        int    `json:",omitempty"`
	Code, Error   string `json:",omitempty"`
	HasRetryAfter bool   `json:",omitempty"`
	// IsAbandoned means that the client gave up before the gateway had to answer.
	IsAbandoned bool `json:",omitempty"`
	// IsResent means that the client retries, so the operation stands for all its attempts.
	IsResent bool `json:",omitempty"`
	// Corruption describes received bytes, sizes or ETags that no client wrote.
	Corruption string `json:",omitempty"`
	// Pass names the final pass that made this read.
	Pass string `json:",omitempty"`
}

// Fault is an injected fault. It was fully in effect from Start to End, and had no effect outside Begin to Recovered.
type Fault struct {
	Description                  string
	Begin, Start, End, Recovered time.Duration
	// StoppedGateways were killed or paused, and owe no reply.
	StoppedGateways []int `json:",omitempty"`
	// MinoritySite has no majority.
	MinoritySite string `json:",omitempty"`
	// SeparatesDataSites means that no write can be confirmed.
	SeparatesDataSites bool `json:",omitempty"`
	// ReadSites and WriteSites must keep serving.
	ReadSites, WriteSites []string `json:",omitempty"`
	// Stall is the error with which a wait for service, during the fault or after it, timed out.
	Stall string `json:",omitempty"`
}

// Job is a submitted job and all that its client saw.
type Job struct {
	ID   string
	Spec api.JobSpec
	// Call and Return enclose all attempts of the submission. Ended is when the client saw the final status.
	Call, Return, Ended time.Duration
	// Error is set if the job's end or its results could not be read.
	Error   string `json:",omitempty"`
	Status  *api.JobStatus
	Results []*api.TaskResult
	// Outputs holds the content of each URL in Results, Concatenation the reply to "job cat",
	// and Listing the URLs under the job's output prefix.
	Outputs       map[string]string
	Concatenation string
	// Followed is what a client has received while the job ran. It is a prefix of Concatenation if FollowError is set.
	Followed    *string `json:",omitempty"`
	FollowError string  `json:",omitempty"`
	Listing     []string
	// Published holds the URLs under the job's publish prefix, and Text the input of a job that splits or decompresses it.
	Published []string `json:",omitempty"`
	Text      string   `json:",omitempty"`
	// Image is set if the job names one.
	Image *JobImage `json:",omitempty"`
	// Sightings holds each distinct ETag that an output URL has shown, from the submission to the last pass.
	Sightings map[string][]string
}

// History is the record of one run.
type History struct {
	Format    int
	Seed      uint64
	Bucket    string
	StartedAt time.Time
	Gateways  []Gateway
	// Values is indexed by ValueID - 1.
	Values     []Value
	Faults     []Fault
	Jobs       []*Job
	QueuedJobs []*QueuedJob `json:",omitempty"`
	LargeJobs  []*LargeJob
	// IsVersioned means that the bucket keeps every version. Versions then lists them at the end, each key's newest first.
	IsVersioned bool
	Versions    []Entry
	// HasLocks means that a second bucket has Object Lock.
	HasLocks  bool        `json:",omitempty"`
	LockRaces []*LockRace `json:",omitempty"`
	// Passes names the final passes, each of which must read every key.
	Passes     []string
	Operations []Operation `json:"-"`
}

func (h *History) formatOperation(o *Operation) string {
	text := fmt.Sprintf("[%.4f, %.4f] %s gateway %d: %s %s%s", o.Call.Seconds(), o.Return.Seconds(), h.Gateways[o.Gateway].Site, o.Gateway, o.Kind, o.Key, strings.Join(o.Keys, " "))
	if o.Source != "" {
		text += " from " + o.Source
	}
	if o.Kind == PutIf {
		text += fmt.Sprintf(" if %d", o.Expected)
	}
	if o.Value != Absent {
		text += fmt.Sprintf(" value %d", o.Value)
	}
	return strings.TrimSpace(fmt.Sprintf("%s: %s %s %s", text, o.Outcome, o.Error, o.Pass))
}

// WriteFile saves the history.
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	encoder := json.NewEncoder(compressor)
	err = encoder.Encode(h)
	for index := 0; index < len(h.Operations) && err == nil; index++ {
		err = encoder.Encode(&h.Operations[index])
	}
	return errors.Join(err, compressor.Close(), file.Close())
}

// ReadFile loads a saved history.
func ReadFile(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	h, decoder := &History{}, json.NewDecoder(decompressor)
	err = decoder.Decode(h)
	for err == nil && decoder.More() {
		h.Operations = append(h.Operations, Operation{})
		err = decoder.Decode(&h.Operations[len(h.Operations)-1])
	}
	if err = errors.Join(err, decompressor.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if h.Format != historyFormat {
		return nil, fmt.Errorf("%s has format %d, expected %d", path, h.Format, historyFormat)
	}
	return h, nil
}
