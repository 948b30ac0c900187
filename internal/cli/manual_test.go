package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// documentedCommand matches an example up to its end, which may be on a continuation line, or a code span.
	documentedCommand = regexp.MustCompile("(?:(?m:^ {4,}|^)(?:\\S.* )??(?:\\S*\\(|bin/)?|`)" +
		"mobula ((?:'[^']*'|\"[^\"\n]*\"|\\\\\n|[^\n`|;&#)'\"])+)" +
		"|`((?:admin|job|image|dev) [a-z][^`]*)`")
	commandWord = regexp.MustCompile(`(?:'[^']*'|"[^"]*"|\S)+`)
	commandName = regexp.MustCompile(`^[a-z][a-z-]*$`)
	longFlag    = regexp.MustCompile(`^\[?--([a-z][a-z0-9-]*)`)
)

// hasFlag also searches the subcommands, since the manual writes "admin grant add|rm --user".
func hasFlag(command *cobra.Command, name string) bool {
	return name == "help" || command.Flag(name) != nil ||
		slices.ContainsFunc(command.Commands(), func(child *cobra.Command) bool { return hasFlag(child, name) })
}

func TestManualNamesOnlyExistingCommandsAndFlags(t *testing.T) {
	pages, err := filepath.Glob("../../docs/*.md")
	require.NoError(t, err)
	root, commandCount := newRootCommand(), 0
	root.InitDefaultCompletionCmd()
	for _, page := range append(pages, "../../README.md") {
		content, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, match := range documentedCommand.FindAllStringSubmatch(string(content), -1) {
			line := match[1] + match[2]
			command, words, _ := root.Find(commandWord.FindAllString(line, -1))
			commandCount++
			if command.HasSubCommands() {
				isMisspelled := len(words) > 0 && commandName.MatchString(words[0])
				assert.False(t, isMisspelled, "%s: %q names no command", page, line)
			}
			for _, word := range words {
				if word == "--" {
					break
				}
				if flag := longFlag.FindStringSubmatch(word); flag != nil {
					assert.True(t, hasFlag(command, flag[1]), "%s: %q has the unknown flag %s", page, line, word)
				}
				if argument, found := strings.CutPrefix(word, "--node-arg=--"); found {
					node, _, _ := root.Find([]string{"node"})
					name, _, _ := strings.Cut(argument, "=")
					assert.True(t, hasFlag(node, name), "%s: a node has no flag --%s", page, name)
				}
			}
		}
	}
	require.Greater(t, commandCount, 200)
}
