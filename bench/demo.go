package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// demoReduceCommand is ReduceCommand for a machine without gawk.
const demoReduceCommand = "sum=0; while read -r count; do ((sum += count)); done; echo $sum"

// RunDemo stores sample sequencing data, counts the reads that contain Motif, and prints the verified result.
func (t *Target) RunDemo(ctx context.Context, inputCount int, output io.Writer) error {
	inputs, err := t.storeInputs(ctx, Dataset{Count: inputCount, MinSize: baseSize, MaxSize: 64 << 10, Encoding: TextAndGzip}, false)
	if err != nil {
		return err
	}
	spec := t.newJobSpec(MapCommand, client.FormatURL(t.bucket, inputPrefix))
	spec.Phases = append(spec.Phases, api.Phase{Type: api.Reduce, Command: demoReduceCommand})
	t.logStep("mobula run --map %q --reduce %q %s", MapCommand, demoReduceCommand, spec.Inputs[0])
	start := time.Now()
	status, err := runJob(ctx, t.getClient(1), spec)
	if err != nil {
		return err
	}
	t.logStep("%d map tasks and 1 reduce task took %.2f s", status.SucceededCount, time.Since(start).Seconds())
	expected := inputs.formatExpectedOutput(inputCount, true, 0)
	if err := t.verifyOutputs(ctx, status, expected); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "Reads that contain %s in %d FASTQ files: %s", Motif, inputCount, expected)
	return err
}
