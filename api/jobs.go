// Package api defines the JSON messages of the gateways' API under /_mobula/v1/.
package api

import "time"

// PhaseType is "map", "worker", "reduce" or "reduce-files".
type PhaseType string

// Phase types.
const (
	Map PhaseType = "map"
	// Worker is a map phase whose process serves task after task.
	Worker PhaseType = "worker"
	Reduce PhaseType = "reduce"
	// ReduceFiles has one task, which sees files below $MOBULA_INPUT_DIR.
	ReduceFiles PhaseType = "reduce-files"
)

// IsMap reports whether a phase of this type runs once for each output of the previous phase, or for each input.
func (t PhaseType) IsMap() bool { return t == Map || t == Worker }

// Phase is one step of a job.
type Phase struct {
	Type    PhaseType `json:"type"`
	Command string    `json:"command"`
	// ReducerCount is the task count of a reduce phase. Zero means 1.
	ReducerCount int `json:"reducer_count,omitempty"`
	// GroupBy runs a reduce or reduce-files phase once for each value of this variable, and GroupByKey once for each
	// value of this regular expression's first capture in the input's key.
	GroupBy    string `json:"group_by,omitempty"`
	GroupByKey string `json:"group_by_key,omitempty"`
	// The nonzero Limits, and Image unless it is empty, replace the job's in this phase.
	Limits Limits `json:"limits,omitzero"`
	Image  string `json:"image,omitempty"`
}

// JoinMode says how a single reducer's pieces, the outputs of a split input's, and several final outputs are concatenated.
type JoinMode string

// Join modes.
const (
	// JoinText adds a newline to each non-empty piece of text that lacks its last one.
	JoinText JoinMode = "text"
	// JoinBytes concatenates all pieces exactly.
	JoinBytes JoinMode = "bytes"
)

// SplitFormat declares the records and the header of the inputs that a job splits.
type SplitFormat string

// Split formats.
const (
	SplitFASTQ SplitFormat = "fastq"
	SplitFASTA SplitFormat = "fasta"
	SplitCSV   SplitFormat = "csv"
	SplitTSV   SplitFormat = "tsv"
	SplitVCF   SplitFormat = "vcf"
	SplitSAM   SplitFormat = "sam"
)

// Limits apply to each task. A nonzero limit is reserved on the task's node;
// a zero one takes the default, which is only a cap.
type Limits struct {
	CPU            float64 `json:"cpu,omitempty"`
	MemoryBytes    int64   `json:"memory_bytes,omitempty"`
	DiskBytes      int64   `json:"disk_bytes,omitempty"`
	TimeoutSeconds float64 `json:"timeout_seconds,omitempty"`
}

// JobSpec describes a job. URLs are never percent-encoded.
type JobSpec struct {
	Phases []Phase `json:"phases"`
	// Image is [OWNER/]NAME[@DIGEST] or HostImage. The default is the cluster's setting.
	Image string `json:"image,omitempty"`
	// Inputs are object URLs, prefixes that end in "/", or globs. Input order is theirs, and then that of LiteralInputs.
	Inputs []string `json:"inputs,omitempty"`
	// LiteralInputs are object URLs in which no character is special.
	LiteralInputs []string `json:"literal_inputs,omitempty"`
	// Tasks replaces Inputs and LiteralInputs with the text of a CSV or TSV table. Each row is a task, and each column
	// of the header a variable. A cell that starts with "s3://" is pinned, and its variable is a path.
	Tasks string `json:"tasks,omitempty"`
	// Each multiplies the inputs or rows. The last element varies fastest.
	Each []Each `json:"each,omitempty"`
	// KeepPaths presents the inputs of a reduce-files phase under their keys below their pattern's literal directory.
	KeepPaths bool `json:"keep_paths,omitempty"`
	// Output is s3://BUCKET/PREFIX/. The default is a bucket of the user's own.
	Output       string   `json:"output,omitempty"`
	OutputSuffix string   `json:"output_suffix,omitempty"`
	Assets       []Asset  `json:"assets,omitempty"`
	Init         string   `json:"init,omitempty"`
	Sidecars     []string `json:"sidecars,omitempty"`
	Limits       Limits   `json:"limits"`
	AllowPartial bool     `json:"allow_partial,omitempty"`
	// AllowDamagedInputs lets a task succeed that has read a truncated or corrupt compressed file.
	AllowDamagedInputs bool `json:"allow_damaged_inputs,omitempty"`
	// The default Join is JoinText, but fails a task whose pieces could also be binary.
	Join JoinMode `json:"join,omitempty"`
	// Environment holds NAME=VALUE pairs.
	Environment []string `json:"env,omitempty"`
	// Publish is the s3://BUCKET/PREFIX/ that receives the files of $MOBULA_OUTPUT_DIR. With Overwrite they may replace other objects.
	Publish   string `json:"publish,omitempty"`
	Overwrite bool   `json:"overwrite,omitempty"`
	// Reuse is the ID of a job whose results are taken for unchanged inputs.
	Reuse string `json:"reuse,omitempty"`
	// SplitBytes makes the leading maps run over pieces of about this size. It requires RecordLines or SplitFormat.
	SplitBytes  int64 `json:"split_bytes,omitempty"`
	RecordLines int   `json:"record_lines,omitempty"`
	// SplitFormat keeps records whole and repeats the header in every piece.
	SplitFormat SplitFormat `json:"split_format,omitempty"`
	// The header of a CSV or TSV is its first record. NoHeader declares that it has none, and HeaderLines that it is
	// that many leading lines. Without either, an input fails if its first record may not be its header.
	NoHeader    bool `json:"no_header,omitempty"`
	HeaderLines int  `json:"header_lines,omitempty"`
	// Name is a label, which need not be unique.
	Name string `json:"name,omitempty"`
	// MaxTasks, unless zero, bounds the job's running tasks.
	MaxTasks int `json:"max_tasks,omitempty"`
	// A task that exceeds its memory limit runs again with twice as much, up to MaxMemoryBytes.
	MaxMemoryBytes int64 `json:"max_memory_bytes,omitempty"`
	// After lists jobs that must succeed first. Until then the job is queued, and has pinned no input.
	After []string `json:"after,omitempty"`
}

// MaxAssetFileCount bounds the files of all assets of a job.
const MaxAssetFileCount = 10_000

// Asset is a stored object, or a prefix that ends in "/", that tasks see read-only and executable under its last name.
type Asset struct {
	URL string `json:"url"`
}

// The parts of a SubmitRequest as multipart/form-data: its JSON without Spec.Tasks, and then that text as it is.
const (
	RequestPartName = "request"
	TasksPartName   = "tasks"
)

// SubmitRequest starts a job. Requests of one user with the same token start one job.
type SubmitRequest struct {
	Token string  `json:"token"`
	Spec  JobSpec `json:"spec"`
}

// RetryRequest starts a job over the pinned inputs of an ended one. Zero limits keep their values.
type RetryRequest struct {
	Token  string `json:"token"`
	Limits Limits `json:"limits"`
	// AllowPartial sets JobSpec.AllowPartial. False keeps its value.
	AllowPartial bool `json:"allow_partial,omitempty"`
	// AllowDamagedInputs sets JobSpec.AllowDamagedInputs. False keeps its value.
	AllowDamagedInputs bool `json:"allow_damaged_inputs,omitempty"`
	// MaxTasks and MaxMemoryBytes are as in JobSpec. Zero keeps their values.
	MaxTasks       int   `json:"max_tasks,omitempty"`
	MaxMemoryBytes int64 `json:"max_memory_bytes,omitempty"`
}

// DryRun describes the inputs that a job would have.
type DryRun struct {
	InputCount int64    `json:"input_count"`
	InputBytes int64    `json:"input_bytes"`
	Missing    []string `json:"missing"`
	// Image is as in JobStatus, but empty for the host.
	Image string `json:"image,omitempty"`
	// HiddenCount is as in JobStatus.
	HiddenCount int64 `json:"hidden_count"`
}

// JobState is the state of a job.
type JobState string

// Job states.
const (
	JobQueued    JobState = "queued"
	JobRunning   JobState = "running"
	JobSucceeded JobState = "succeeded"
	JobFailed    JobState = "failed"
	JobCancelled JobState = "cancelled"
)

// IsFinal reports whether a job in this state has ended.
func (s JobState) IsFinal() bool { return s != JobQueued && s != JobRunning }

// JobStatus is a job's progress. The first three counts are of inputs.
type JobStatus struct {
	ID               string   `json:"id"`
	State            JobState `json:"state"`
	InputCount       int64    `json:"input_count"`
	SucceededCount   int64    `json:"succeeded_count"`
	FailedCount      int64    `json:"failed_count"`
	RunningCount     int64    `json:"running_count"`
	RetryCount       int64    `json:"retry_count"`
	RemoteInputCount int64    `json:"remote_input_count"`
	// InputCountIsLowerBound is set while the inputs of a large job are being counted, and if the job was
	// aborted before that had ended, as by a restore. FailedCount of such an ended job is a lower bound too.
	InputCountIsLowerBound bool `json:"input_count_is_lower_bound,omitempty"`
	// These four are as in JobSpec.
	Name           string   `json:"name,omitempty"`
	After          []string `json:"after,omitempty"`
	MaxTasks       int      `json:"max_tasks,omitempty"`
	MaxMemoryBytes int64    `json:"max_memory_bytes,omitempty"`
	// HiddenCount counts the objects that the globs leave out only because a wildcard does not match a leading dot.
	HiddenCount int64 `json:"hidden_count"`
	// ReusedCount counts the inputs whose results come from a reused or retried job.
	ReusedCount int64 `json:"reused_count"`
	// EndedReducerCount counts the tasks of all reduce phases that have a result. While the job runs, FailedReducerCount covers the current phase only.
	EndedReducerCount  int64 `json:"ended_reducer_count,omitempty"`
	FailedReducerCount int64 `json:"failed_reducer_count,omitempty"`
	// GroupCount counts the groups of the phases that have begun.
	GroupCount int64 `json:"group_count,omitempty"`
	// CPUSeconds is the CPU time of the commands that have ended, in all attempts.
	CPUSeconds float64 `json:"cpu_seconds,omitempty"`
	// Inputs are the first inputs as they were submitted, and OmittedInputCount counts the others.
	Inputs            []string `json:"inputs,omitempty"`
	OmittedInputCount int64    `json:"omitted_input_count,omitempty"`
	// Waiting says why a queued or running job makes no progress.
	Waiting string `json:"waiting,omitempty"`
	// Stderr is unset if no successful task wrote to stderr.
	Stderr *StderrSummary `json:"stderr,omitempty"`
	// Error says why the job failed, if no task's result does.
	Error string `json:"error,omitempty"`
	// RetryOf is the ID of the job that this one retries.
	RetryOf string  `json:"retry_of,omitempty"`
	Owner   string  `json:"owner"`
	Phases  []Phase `json:"phases"`
	// AccessKey has signed the submission. It is empty for a job of a version before 5.
	AccessKey string `json:"access_key,omitempty"`
	// Image is the pinned [OWNER/]NAME@DIGEST, or HostImage.
	Image string `json:"image"`
	// CurrentPhase indexes Phases.
	CurrentPhase int `json:"current_phase"`
	// Output is the URL of the prefix that holds the final outputs.
	Output      string    `json:"output"`
	Publish     string    `json:"publish,omitempty"`
	Scheduler   string    `json:"scheduler,omitempty"`
	SubmittedAt time.Time `json:"submitted_at"`
	EndedAt     time.Time `json:"ended_at,omitzero"`
}

// StderrSummary describes the successful tasks, of all phases, that wrote to stderr.
type StderrSummary struct {
	TaskCount int64 `json:"task_count"`
	// LastLines are the commonest last lines, in that order.
	LastLines []StderrLine `json:"last_lines"`
	// HasLowerBounds is set if there were too many distinct lines to count each exactly.
	HasLowerBounds bool `json:"has_lower_bounds,omitempty"`
}

// StderrLine counts the tasks whose stderr ended in Text.
type StderrLine struct {
	Text      string `json:"text"`
	TaskCount int64  `json:"task_count"`
}

// TaskErrorCode classifies a failed task.
type TaskErrorCode string

// Task error codes.
const (
	NonZeroExit         TaskErrorCode = "NonZeroExit"
	MemoryLimitExceeded TaskErrorCode = "MemoryLimitExceeded"
	DiskLimitExceeded   TaskErrorCode = "DiskLimitExceeded"
	Timeout             TaskErrorCode = "Timeout"
	InputNotFound       TaskErrorCode = "InputNotFound"
	InputUnavailable    TaskErrorCode = "InputUnavailable"
	AccessDenied        TaskErrorCode = "AccessDenied"
	QuotaExceeded       TaskErrorCode = "QuotaExceeded"
	OutputKeyTooLong    TaskErrorCode = "OutputKeyTooLong"
	OutputConflict      TaskErrorCode = "OutputConflict"
	InvalidOutput       TaskErrorCode = "InvalidOutput"
	LineTooLong         TaskErrorCode = "LineTooLong"
	OutOfSpace          TaskErrorCode = "OutOfSpace"
	ToolMismatch        TaskErrorCode = "ToolMismatch"
	UpstreamFailed      TaskErrorCode = "UpstreamFailed"
	Cancelled           TaskErrorCode = "Cancelled"
	Internal            TaskErrorCode = "Internal"
)

// TaskError says why a task failed.
type TaskError struct {
	Code     TaskErrorCode `json:"code"`
	ExitCode int           `json:"exit_code,omitempty"`
	Message  string        `json:"message"`
	// Stderr is the last 4 KiB of the task's standard error.
	Stderr string `json:"stderr,omitempty"`
}

// TaskResult is the outcome of one input, or of one reduce task if Phase and Reducer are set.
type TaskResult struct {
	// Task is "task-" and the task's number in a job with Tasks or Each. For a row of Tasks, Input repeats it.
	Task string `json:"task,omitempty"`
	// Variables are the cells and values as written.
	Variables map[string]string `json:"variables,omitempty"`
	// Group is $MOBULA_GROUP, in a phase with groups.
	Group *string `json:"group,omitempty"`

	Input     string `json:"input,omitempty"`
	InputETag string `json:"input_etag,omitempty"`
	Phase     *int   `json:"phase,omitempty"`
	Reducer   *int   `json:"reducer,omitempty"`
	// Status is "succeeded" or "failed".
	Status string     `json:"status"`
	Output string     `json:"output,omitempty"`
	Node   string     `json:"node,omitempty"`
	Error  *TaskError `json:"error,omitempty"`
	// Stderr is the last 4 KiB of a successful task's standard error.
	Stderr string `json:"stderr,omitempty"`
	// StderrOffset counts the bytes of stderr before the part that is kept, here or in Error.
	StderrOffset int64 `json:"stderr_offset,omitempty"`
	// Files are the URLs of the files that the task left in $MOBULA_OUTPUT_DIR, unless only a reduce-files phase reads them.
	Files []string `json:"files,omitempty"`
	// Seconds and PeakMemoryBytes are those of the attempt that counts, and unset if no attempt ran.
	Seconds         float64 `json:"seconds,omitempty"`
	PeakMemoryBytes int64   `json:"peak_memory_bytes,omitempty"`
	Reused          bool    `json:"reused,omitempty"`
	// LogID names the FailureLog of a failed task. If it is empty, Stdout and Error.Stderr are all that is kept.
	LogID  string `json:"log_id,omitempty"`
	Stdout []byte `json:"stdout,omitempty"`
	// LogError says why a failed task has no FailureLog although it has written more than the result holds.
	LogError string `json:"log_error,omitempty"`
}

// JobLogs holds the recent stderr of a job's running tasks.
type JobLogs struct {
	Logs     []TaskLog `json:"logs"`
	HasEnded bool      `json:"has_ended,omitempty"`
}

// TaskLog is the stderr of one running attempt from Offset on. Its task is named as in TaskResult.
type TaskLog struct {
	Task    string `json:"task,omitempty"`
	Input   string `json:"input,omitempty"`
	Phase   *int   `json:"phase,omitempty"`
	Reducer *int   `json:"reducer,omitempty"`
	Node    string `json:"node"`
	// Attempt distinguishes the attempts and the pieces of a task.
	Attempt uint32 `json:"attempt"`
	Offset  int64  `json:"offset"`
	Data    []byte `json:"data"`
}
