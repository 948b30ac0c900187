package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/client"
)

// changePlan collects what a command would do. It is nil without --dry-run.
type changePlan struct {
	mutex sync.Mutex
	lines []string
}

// addDryRunFlag returns the constructor of the command's plan.
func addDryRunFlag(command *cobra.Command) func() *changePlan {
	isDryRun := command.Flags().Bool("dry-run", false, "print what would change, and change nothing")
	return func() *changePlan {
		if *isDryRun {
			return &changePlan{}
		}
		return nil
	}
}

// record reports whether the caller must skip the change, which it then adds to the plan.
func (p *changePlan) record(action string, names ...string) (isSkipped bool) {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lines = append(p.lines, action+" "+escapeText(strings.Join(names, " -> "))+"\n")
	return true
}

func (p *changePlan) deleteObjects(ctx context.Context, connection *client.Client, bucket string, keys []string) error {
	if p == nil {
		return connection.DeleteObjects(ctx, bucket, keys)
	}
	for _, key := range keys {
		p.record("delete", client.FormatURL(bucket, key))
	}
	return nil
}

func (p *changePlan) print(output io.Writer) error {
	if p == nil {
		return nil
	}
	slices.Sort(p.lines)
	_, err := fmt.Fprint(output, strings.Join(slices.Compact(p.lines), ""))
	return err
}
