package agent

import (
	"bytes"
	"os"
	"regexp"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

const awkWarning = "mobula: awk on this task's node is not gawk, and may print integers above 2147483647 wrongly; ask an administrator to install gawk\n"

// mangledIntegerPattern matches what an old mawk prints for an integer from 2^31 to 2^53: by default, and with %d.
var mangledIntegerPattern = regexp.MustCompile(`\b([0-9](\.[0-9]{1,5})?e\+(09|1[0-5])|2147483647)\b`)

// embeddedIntegerPattern matches such a number inside a word, as in 2147483647bp. It requires a fraction before an exponent, because 3e+10 occurs in base64.
var embeddedIntegerPattern = regexp.MustCompile(`[^0-9]([0-9]\.[0-9]{1,5}e\+(09|1[0-5])|2147483647)[^0-9]`)

// maxMangledIntegerSize exceeds the length of any match of either pattern.
const maxMangledIntegerSize = 16

// mangledIntegerFinder searches the bytes that are written to it for either pattern.
type mangledIntegerFinder struct {
	// tail is the end of the bytes so far, from their last separator. The next write may continue a number in it.
	tail  []byte
	match string
}

func (f *mangledIntegerFinder) Write(data []byte) (int, error) {
	if f.match != "" {
		return len(data), nil
	}
	if f.tail == nil {
		f.tail = []byte("\n")
	}
	text := append(f.tail, data...)
	end := bytes.LastIndexFunc(text, func(character rune) bool { return isWordSeparator(character) || character == '/' }) + 1
	if bytes.Contains(text, []byte("e+09")) || bytes.Contains(text, []byte("e+1")) || bytes.Contains(text, []byte("2147483647")) {
		if match := mangledIntegerPattern.Find(text[:end]); match != nil {
			f.match = string(match)
		} else if groups := embeddedIntegerPattern.FindSubmatch(text); groups != nil {
			f.match = string(groups[1])
		}
	}
	f.tail = append(text[:0], text[max(0, end-1, len(text)-maxMangledIntegerSize):]...)
	return len(data), nil
}

// checkAwkOutput fails a task that has printed a large integer as its node's awk mangles it.
func (e *execution) checkAwkOutput(finder *mangledIntegerFinder) *jobpb.Failure {
	if _, _ = finder.Write([]byte("\n")); finder.match == "" || e.getAwkWarning() == "" {
		return nil
	}
	return jobplan.NewFailure(api.InvalidOutput, "the output has %s, which the node's awk prints for larger or more exact integers; "+
		"install gawk, or call mawk by that name if the number is right", finder.match)
}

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
