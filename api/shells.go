package api

// MaxShellInputBytes bounds the data of one ShellInput.
const MaxShellInputBytes = 256 << 10

// ShellSpec describes a shell that sees what a map task over Input would see.
type ShellSpec struct {
	// Input is an object URL in which no character is special.
	Input string `json:"input"`
	// Command runs as by bash -c. If it is empty, bash reads commands from stdin.
	Command     string   `json:"command,omitempty"`
	Image       string   `json:"image,omitempty"`
	Sidecars    []string `json:"sidecars,omitempty"`
	Assets      []Asset  `json:"assets,omitempty"`
	Init        string   `json:"init,omitempty"`
	Limits      Limits   `json:"limits"`
	Environment []string `json:"env,omitempty"`
	// Job is the ID of a job whose image, assets, sidecars, init, variables and limits apply, unless the fields above override them.
	Job string `json:"job,omitempty"`
	// TerminalType is $TERM. If it is empty, the shell has three pipes instead of a terminal.
	TerminalType string     `json:"terminal_type,omitempty"`
	Window       WindowSize `json:"window,omitzero"`
}

// WindowSize is the size of a terminal in characters.
type WindowSize struct {
	RowCount    uint16 `json:"row_count"`
	ColumnCount uint16 `json:"column_count"`
}

// ShellReference names a new shell and the node that runs it.
type ShellReference struct {
	ID   string `json:"id"`
	Node string `json:"node"`
}

// ShellInput is the bytes of stdin from Offset, a new window size, or both. Resending it has no further effect.
type ShellInput struct {
	Offset int64  `json:"offset"`
	Data   []byte `json:"data,omitempty"`
	// EndsInput closes a piped stdin after Data.
	EndsInput bool       `json:"ends_input,omitempty"`
	Window    WindowSize `json:"window,omitzero"`
}

// ShellOffset is the count of stdin's bytes that a shell has accepted.
type ShellOffset struct {
	Offset int64 `json:"offset"`
}

// ShellOutput is a part of one of a shell's output streams. A terminal has only Stdout.
type ShellOutput struct {
	// Offset is that of the next read. It counts the bytes of both streams.
	Offset int64  `json:"offset"`
	Stdout []byte `json:"stdout,omitempty"`
	Stderr []byte `json:"stderr,omitempty"`
	// HasEnded means that no output follows. Error is then nil exactly if the exit status was 0.
	HasEnded bool       `json:"has_ended,omitempty"`
	Error    *TaskError `json:"error,omitempty"`
}
