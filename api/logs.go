package api

// FailureLog is what a failed task keeps of its streams. Stderr is that of all its phases, and Stdout that of the
// one that has failed. For a split input, both are those of the failed piece.
type FailureLog struct {
	Stderr StreamExcerpt `json:"stderr"`
	Stdout StreamExcerpt `json:"stdout"`
}

// StreamExcerpt has the first and the last 512 KiB of a stream of Size bytes. They do not overlap.
type StreamExcerpt struct {
	Head []byte `json:"head,omitempty"`
	Tail []byte `json:"tail,omitempty"`
	Size int64  `json:"size"`
}
