package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// timeNamedFiles times stdoutSpec with each task's stdout redirected into a file that is published, and reads all files back.
func (t *Target) timeNamedFiles(ctx context.Context, stdoutSpec *api.JobSpec, inputs *inputSet, run jobRun) error {
	prefix := fmt.Sprintf("published/%s/", rand.Text())
	spec := *stdoutSpec
	spec.Phases, spec.Publish = slices.Clone(spec.Phases), client.FormatURL(t.bucket, prefix)
	spec.Phases[0].Command += ` > "$MOBULA_OUTPUT_DIR/${MOBULA_INPUT##*/}.head"`
	status, err := t.timeJobBesideWrites(ctx, &spec, run)
	if err != nil || t.isFollower() {
		return err
	}
	if err := t.verifyResults(ctx, status, inputs); err != nil {
		return err
	}
	if err := t.verifyObjectCount(ctx, spec.Publish, inputs.Count); err != nil {
		return err
	}
	return forEachIndex(ctx, inputs.Count, setupConcurrency, func(ctx context.Context, number int) error {
		key := prefix + path.Base(inputs.getKey(number)) + ".head"
		data, _, err := t.getClient(number).GetObject(ctx, t.bucket, key)
		if err == nil && !bytes.Equal(data, inputs.generateHead(number)) {
			return fmt.Errorf("%s has %d bytes that differ from the start of its input", key, len(data))
		}
		return err
	})
}

// generateHead returns the first namedFileSize bytes of an input's text.
func (s *inputSet) generateHead(number int) []byte {
	text, _ := s.generator.generateFASTQ(getFirstPieceID(number), namedFileSize)
	return text[:namedFileSize]
}

// formatExpectedHeads returns what "job cat" prints for a HeadInFile command on stdout.
func (s *inputSet) formatExpectedHeads() []byte {
	expected := make([]byte, 0, s.Count*(namedFileSize+1))
	for number := range s.Count {
		if expected = append(expected, s.generateHead(number)...); s.Count > 1 && !bytes.HasSuffix(expected, []byte("\n")) {
			expected = append(expected, '\n')
		}
	}
	return expected
}
