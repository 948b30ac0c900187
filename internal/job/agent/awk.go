package agent

import (
	"bytes"
	"os"
	"strings"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

const awkWarning = "mobula: awk on this task's node is not gawk, and may print integers above 2147483647 wrongly; ask an administrator to install gawk\n"

// getAwkWarning returns a line for the task's stderr if the node lacks gawk, and a command or a small asset names awk.
// The line is added after the task has ended, so no redirection hides it or mixes it into the output.
func (e *execution) getAwkWarning() string {
	commands := e.plan.Stages[e.attempt.task.Stage].Commands
	if manager := e.agent.config.Sandboxes; manager == nil || manager.HasGawk() || len(commands) == 0 || e.piece != nil {
		return ""
	}
	if !namesAwk([]byte(e.plan.Init+"\n"+strings.Join(commands, "\n"))) && !e.attempt.job.hasAwkAsset.Load() {
		return ""
	}
	return awkWarning
}

// isAwkAsset reports whether asset is small enough to be a script, and names awk.
func isAwkAsset(asset sandbox.File) bool {
	if info, err := os.Stat(asset.Path); err == nil && info.Size() <= blob.MaxSmallSize {
		asset.Data, _ = os.ReadFile(asset.Path) // An unreadable asset fails the task anyway.
	}
	return namesAwk(asset.Data)
}

// namesAwk reports whether text contains awk as a word.
func namesAwk(text []byte) bool {
	isWordByte := func(index int) bool {
		return index >= 0 && index < len(text) && (text[index] == '_' || 'a' <= text[index]|0x20 && text[index]|0x20 <= 'z')
	}
	for start := 0; ; start++ {
		offset := bytes.Index(text[start:], []byte("awk"))
		if offset < 0 {
			return false
		}
		if start += offset; !isWordByte(start-1) && !isWordByte(start+len("awk")) {
			return true
		}
	}
}
