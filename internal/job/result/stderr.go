package result

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

const (
	// MaxStderrSize bounds the stderr in a successful task's result.
	MaxStderrSize = 4 << 10
	// maxLastLineLength bounds a summarized line, in characters.
	maxLastLineLength = 200
	// A StderrCounter that holds more than maxCountedLineCount lines drops the rarer half.
	maxCountedLineCount = 2048
	summaryLineCount    = 5
)

// FormatStderr returns the end of stderr as valid UTF-8.
func FormatStderr(stderr []byte) string {
	return strings.ToValidUTF8(string(stderr[max(0, len(stderr)-MaxStderrSize):]), "?")
}

// getLastLine returns the start of the last line of stderr that is not blank. A carriage return ends a line too, as in progress meters.
func getLastLine(stderr string) string {
	stderr = strings.TrimSpace(stderr)
	return fmt.Sprintf("%.*s", maxLastLineLength, stderr[strings.LastIndexAny(stderr, "\r\n")+1:])
}

// StderrCounter counts the successful tasks that wrote to stderr by their last line, in bounded memory.
type StderrCounter struct {
	taskCount   int64
	countByLine map[string]int64
	hasDropped  bool
}

// Add counts the outcome of a committed row.
func (c *StderrCounter) Add(outcome *jobpb.Outcome) {
	if !outcome.HasStderr {
		return
	}
	if c.countByLine == nil {
		c.countByLine = map[string]int64{}
	}
	c.taskCount++
	c.countByLine[strings.Clone(outcome.StderrLastLine)]++ // The outcome may alias a network buffer.
	if len(c.countByLine) > maxCountedLineCount {
		c.hasDropped = true
		for _, line := range c.sortLines()[maxCountedLineCount/2:] {
			delete(c.countByLine, line)
		}
	}
}

func (c *StderrCounter) sortLines() []string {
	return slices.SortedFunc(maps.Keys(c.countByLine), func(first, second string) int {
		return cmp.Or(cmp.Compare(c.countByLine[second], c.countByLine[first]), cmp.Compare(first, second))
	})
}

// Summarize returns nil if no task wrote to stderr.
func (c *StderrCounter) Summarize() *jobpb.StderrSummary {
	if c.taskCount == 0 {
		return nil
	}
	summary := &jobpb.StderrSummary{TaskCount: c.taskCount, HasLowerBounds: c.hasDropped}
	for _, line := range c.sortLines()[:min(len(c.countByLine), summaryLineCount)] {
		summary.LastLines = append(summary.LastLines, &jobpb.StderrLine{Text: line, TaskCount: c.countByLine[line]})
	}
	return summary
}

func FormatStderrSummary(summary *jobpb.StderrSummary) *api.StderrSummary {
	if summary == nil {
		return nil
	}
	formatted := &api.StderrSummary{TaskCount: summary.TaskCount, HasLowerBounds: summary.HasLowerBounds}
	for _, line := range summary.LastLines {
		formatted.LastLines = append(formatted.LastLines, api.StderrLine{Text: line.Text, TaskCount: line.TaskCount})
	}
	return formatted
}
