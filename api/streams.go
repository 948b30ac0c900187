package api

// MaxWaitMilliseconds bounds the long poll for a job's status.
const MaxWaitMilliseconds = 60_000

// JobReference names a new job.
type JobReference struct {
	ID string `json:"id"`
}

// JobList lists jobs.
type JobList struct {
	Jobs []*JobStatus `json:"jobs"`
	// NextCursor is set if more jobs follow.
	NextCursor string `json:"next_cursor,omitempty"`
}

// ResultLine is one line of a job's result stream, with one field set.
// A stream whose last line has neither End nor Error is truncated.
type ResultLine struct {
	Result *TaskResult `json:"result,omitempty"`
	End    bool        `json:"end,omitempty"`
	Error  *Error      `json:"error,omitempty"`
}

// HTTP trailers of a job's output stream. A stream with neither is truncated.
const (
	// ChecksumTrailer ends a complete stream. It is FormatChecksum of the reply's body.
	ChecksumTrailer = "Mobula-Checksum"
	// ErrorTrailer ends a failed stream. It is an Error as JSON.
	ErrorTrailer = "Mobula-Error"
)
