package agent

import (
	"context"
	"io"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/compression"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
)

// compressedOutput keeps the input of a partitioner if it has a compressed format. Several reducers each get only
// some of its lines, so it can be checked only here. See journal/damaged-inputs.md.
type compressedOutput struct {
	header  []byte
	content *spool
	// isUncompressed is known once header is complete.
	isUncompressed bool
}

func (c *compressedOutput) Write(data []byte) (int, error) {
	if missingSize := compression.HeaderSize - len(c.header); missingSize > 0 {
		c.header = append(c.header, data[:min(missingSize, len(data))]...)
		c.isUncompressed = len(c.header) == compression.HeaderSize && compression.DetectFormat(c.header) == ""
	}
	if c.isUncompressed {
		return len(data), nil
	}
	return c.content.Write(data)
}

// findDamage follows the last write. It returns the failure of the task, or nil.
func (c *compressedOutput) findDamage(ctx context.Context) (failure *jobpb.Failure, _ error) {
	if compression.DetectFormat(c.header) == "" {
		return nil, nil
	}
	check := inputcheck.NewStream(ctx)
	defer check.Close()
	err := readFile(c.content.getFile(""), func(content *io.SectionReader) error {
		check.StartPart("", content.Size())
		if _, err := io.Copy(check, content); err != nil {
			return err
		}
		damage, _, err := check.FindDamage(ctx, content.Size())
		if damage != nil {
			failure = jobplan.NewFailure(api.NonZeroExit, "the task has read or printed the reducers' input, which %v", damage)
			failure.ExitCode = 1
		}
		return err
	})
	return failure, err
}
