package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/client"
)

const streamBufferBytes = 256 << 10

func newCatCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "cat s3://BUCKET/KEY...",
		Short:             "Write objects to stdout",
		Example:           "  mobula cat s3://runs/2027/a.fq.gz | zcat | head",
		Args:              validateURLs(cobra.MinimumNArgs(1), parseObjectURL),
		ValidArgsFunction: completeURL,
		RunE: runWithClient(func(in *invocation) error {
			for _, name := range in.getNames() {
				if err := streamObject(in, name, in.stdout); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
			return nil
		}),
	}
}

func streamObject(in *invocation, name objectName, output io.Writer) error {
	reader, err := in.client.OpenObject(in.ctx, name.bucket, name.key, client.GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	return copyObjectBytes(output, reader)
}

func copyObjectBytes(output io.Writer, reader *client.ObjectReader) error {
	// The anonymous struct hides os.File's ReadFrom, which would ignore the buffer.
	_, err := io.CopyBuffer(struct{ io.Writer }{output}, reader, make([]byte, min(reader.Info.Size+1, streamBufferBytes)))
	return err
}
