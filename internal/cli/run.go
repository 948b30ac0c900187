package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

const inputHelp = `An INPUT is an object, a prefix that ends in "/", or a quoted glob such as 's3://runs/**/*.vcf'.
With --tasks, each row of a table is a task, its columns are variables, and its URLs are paths.
Inputs are read as they stood at submission. A map task gets one input on stdin and as the file
$MOBULA_INPUT_FILE, and its stdout is its output. Commands run as in plain bash. A program of
the command that fails, also in a pipeline or substitution, fails the task unless the command tests it;
grep without a match and SIGPIPE pass. A script, eval or bash -c is checked by its final status, but a
decompressor that finds its input truncated or corrupt fails the task at any depth.`

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run [flags] INPUT...",
		Short: "Run a job, wait for it and print its final outputs",
		Long: "Run a job, wait for it and print its final outputs in input order.\n\n" + inputHelp +
			"\n\nThe exit status is 3 if the job does not succeed. An interrupt leaves the job running.",
		Example: `  mobula run --map 'zcat | grep -c GATTACA' --reduce 'awk "{n+=\$1} END {print n}"' s3://runs/2027/
  mobula run --sidecar .bai --map 'samtools view -c "$MOBULA_INPUT_FILE" chr1' 's3://runs/**/*.bam'
  mobula run --asset filter.py --map 'python3 filter.py' --inputs-from samples.txt`,
	}
	flags := addJobFlags(command)
	command.RunE = runWithClient(func(in *invocation) error {
		return submitJob(in, flags, func(id string) error {
			fmt.Fprintln(in.stderr, "job", id)
			return printOutputs(in, id, flags.spec.Join)
		})
	})
	return command
}
