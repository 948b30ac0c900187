package cli

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/client"
)

// producerWaitDelay bounds the wait for the streams of a command that has ended or been killed.
const producerWaitDelay = time.Second

func newPutCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "put URL -- COMMAND...",
		Short: "Store the stdout of a local command, if it succeeds",
		Long: `Store the stdout of a local command, if it succeeds.

The object is created or replaced only if COMMAND exits with 0. COMMAND runs without a shell.`,
		Example: `  mobula put s3://runs/sorted.bam -- samtools sort in.bam
  mobula put s3://runs/chr1.vcf.gz -- bash -o pipefail -c 'grep ^chr1 all.vcf | bgzip'`,
		ValidArgsFunction: completeURL,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return usageErrorf("expected one URL, then -- and a command")
			}
			to, err := parseURL(arguments[0])
			if err == nil && to.isPrefix() {
				err = usageErrorf("%s is a prefix; put needs a whole key", to)
			}
			return err
		},
		RunE: runWithClient(func(in *invocation) error { return prefixError(in.arguments[0], putCommandOutput(in)) }),
	}
}

func putCommandOutput(in *invocation) error {
	to, _ := parseURL(in.arguments[0])
	ctx, cancel := context.WithCancel(in.ctx)
	defer cancel()
	producer := exec.CommandContext(ctx, in.arguments[1], in.arguments[2:]...)
	producer.Stdin, producer.Stderr, producer.WaitDelay = in.stdin, in.stderr, producerWaitDelay
	stdout, err := producer.StdoutPipe()
	if err != nil {
		return err
	}
	if err := producer.Start(); err != nil {
		return err
	}
	// The command's children may keep the pipe open after an interrupt.
	defer context.AfterFunc(ctx, func() { stdout.Close() })()
	waitForProducer := sync.OnceValue(func() error {
		if err := producer.Wait(); err != nil {
			return fmt.Errorf("nothing was stored, because %s failed: %w", in.arguments[1], err)
		}
		return nil
	})
	_, err = in.client.UploadStream(ctx, to.bucket, to.key, stdout, client.UploadOptions{BeforeCommit: waitForProducer})
	cancel()
	_ = waitForProducer()
	return err
}
