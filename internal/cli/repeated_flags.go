package cli

import (
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const repeatableAnnotation = "repeatable"

// markRepeatable exempts function flags that accumulate their values from rejectRepeatedFlags. Slice flags need no mark.
func markRepeatable(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flags.Lookup(name).Annotations = map[string][]string{repeatableAnnotation: nil}
	}
}

// rejectRepeatedFlags fails if arguments give two different values to a flag that keeps only one.
func rejectRepeatedFlags(root *cobra.Command, arguments []string) (command *cobra.Command, err error) {
	// Cobra reports an unknown command and a malformed flag itself.
	command, arguments, _ = root.Find(arguments)
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(command.LocalFlags())
	flags.AddFlagSet(command.InheritedFlags())
	firstValues := map[string]string{}
	_ = flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isSlice := flag.Value.(pflag.SliceValue)
		_, isMarked := flag.Annotations[repeatableAnnotation]
		if first, isRepeated := firstValues[flag.Name]; isRepeated && first != value && !isSlice && !isMarked {
			err = usageErrorf("--%s is given twice, as %q and as %q; it takes one value", flag.Name, first, value)
		}
		firstValues[flag.Name] = value
		return err
	})
	return command, err
}
