// Package mutation builds mobula with a safeguard removed, to show that the history checker notices.
// The changes exist only in a "go build -overlay", so the product has no switches for them.
package mutation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/test/harness"
	"github.com/mobula-store/mobula/test/history"
)

const modulePath = "github.com/mobula-store/mobula"

// Edit replaces the only occurrence of Old in a source file, whose path is relative to the module.
type Edit struct{ Path, Old, New string }

func (e Edit) apply(source string) (string, error) {
	if count := strings.Count(source, e.Old); count != 1 {
		return "", fmt.Errorf("%s contains %q %d times, expected once; update the edit in test/history/mutation", e.Path, e.Old, count)
	}
	return strings.Replace(source, e.Old, e.New, 1), nil
}

// Mutant is a deliberate bug, the faults that expose it, and the checks of which one must fail.
type Mutant struct {
	Name  string
	Edits []Edit
	// Faults work on processes and in simulation. EventFaults replace them in simulation. One of the two may be empty.
	Faults, EventFaults []string
	Checks              []history.Check
	// NeedsProcesses is set if the simulation is too slow with the mutant.
	NeedsProcesses bool
	// Tests, if set, must fail in place of a history.
	Tests PackageTests
}

// PackageTests are the tests in the directory Path that match Pattern.
type PackageTests struct{ Path, Pattern string }

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\S+)`)

// FindFailingTest returns the name of one of tests that fails with edits.
func FindFailingTest(ctx context.Context, tests PackageTests, edits ...Edit) (name string, err error) {
	err = buildWithOverlay(edits, func(overlayPath string) error {
		command := exec.CommandContext(ctx, "go", "test", "-vet=off", "-trimpath", "-overlay", overlayPath, "-failfast", "-run", tests.Pattern, modulePath+"/"+tests.Path)
		output, err := command.CombinedOutput()
		if match := failedTestPattern.FindSubmatch(output); match != nil {
			name = string(match[1])
			return nil
		}
		return errors.Join(fmt.Errorf("no test has failed: %s", bytes.TrimSpace(output)), err)
	})
	return name, err
}

// volatileEdits make a killed node lose its unsynced writes.
var volatileEdits = []Edit{
	{"internal/node/timed_fs.go", "import (", "import (\n\"" + modulePath + "/test/history/mutation/volatile\""},
	{"internal/node/timed_fs.go", "vfs.Default", "vfs.FS(volatile.FS{FS: vfs.Default})"},
}

// BuildBinary builds the mobula command with edits, on a file system that loses unsynced writes.
func BuildBinary(path string, edits ...Edit) error {
	return buildWithOverlay(slices.Concat(volatileEdits, edits), func(overlayPath string) error { return harness.BuildBinary(path, "-overlay", overlayPath) })
}

// BuildSimulation builds the test binary of package simulation with edits.
func BuildSimulation(path string, edits ...Edit) error {
	return buildWithOverlay(edits, func(overlayPath string) error {
		build := exec.Command("go", "test", "-c", "-vet=off", "-trimpath", "-overlay", overlayPath, "-o", path, modulePath+"/test/history/simulation")
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("go test -c: %w\n%s", err, output)
		}
		return nil
	})
}

func buildWithOverlay(edits []Edit, build func(overlayPath string) error) error {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", modulePath).Output()
	if err != nil {
		return fmt.Errorf("find the source of %s from the working directory: %w", modulePath, err)
	}
	directory, err := os.MkdirTemp("", "mobula-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	replacements := map[string]string{}
	for index, edit := range edits {
		original := filepath.Join(strings.TrimSpace(string(root)), edit.Path)
		source := original
		if edited, exists := replacements[original]; exists {
			source = edited
		}
		text, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		edited, err := edit.apply(string(text))
		if err != nil {
			return err
		}
		replacements[original] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		if err := os.WriteFile(replacements[original], []byte(edited), 0o644); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	if err := os.WriteFile(overlayPath, overlay, 0o644); err != nil {
		return err
	}
	return build(overlayPath)
}
