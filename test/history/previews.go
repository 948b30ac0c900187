package history

// Shells and dry runs pin their inputs as a job does, but store nothing, so they work while a data site is unreachable.

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

const shellCommand = `cat "$MOBULA_INPUT_FILE"`

// readInShell prints an object in a shell. The checker treats a shell that succeeds as a read.
func (s session) readInShell(key string) *Operation {
	return s.recordRequest(Operation{Kind: Shell, Key: key}, func(ctx context.Context, c *client.Client, o *Operation) error {
		shell, err := c.OpenShell(ctx, &api.ShellSpec{Input: client.FormatURL(s.history.Bucket, key), Command: shellCommand})
		if err != nil {
			return err
		}
		defer shell.Close(ctx) //nolint:errcheck // A shell without a client ends by itself.
		digest := md5.New()
		failure, err := shell.CopyOutput(ctx, digest, io.Discard)
		if err != nil || failure != nil {
			//nolint:errorlint // A shell ends with its node, and that reply says nothing about the key.
			return fmt.Errorf("the shell ended with failure %+v and error %v", failure, err)
		}
		o.Value, err = s.values.identifyDigest(fmt.Sprintf("%x", digest.Sum(nil)))
		return err
	})
}

func (w *Workload) runShell(random *rand.Rand) bool {
	return w.newSession(random.Int()).readInShell(w.groups[random.IntN(len(w.groups))].chooseKey(random)).isAnswered()
}

// PutProbeKey writes a key that never changes.
func (w *Workload) PutProbeKey(ctx context.Context, size int64) (key string, err error) {
	s := session{Recorder: w.recorder, ctx: ctx}
	key = w.newUniqueKey(dataPrefix+"probe/", "object")
	return key, s.requireAnswer(s.putObject(key, size))
}

// ProbePreviews waits for a dry run of key through each of gateways, and for a shell if the tasks are real.
// A wrong answer is not repeated.
func (w *Workload) ProbePreviews(ctx context.Context, key string, size int64, gateways []int) error {
	url, missingURL := client.FormatURL(w.recorder.history.Bucket, key), client.FormatURL(w.recorder.history.Bucket, missingKey)
	spec := w.newJob(jobShapes[0]).Spec
	spec.Inputs, spec.LiteralInputs = []string{url}, []string{missingURL}
	for _, gateway := range gateways {
		s := session{Recorder: w.recorder, ctx: ctx, gateway: gateway}
		var dryRun *api.DryRun
		err := RetryUntilSuccess(ctx, func() (err error) {
			if dryRun, err = s.GetClient(gateway).DryRunJob(ctx, &spec); w.config.WithImages {
				err = errors.Join(err, s.requireAnswer(s.readInShell(key)))
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("no dry run or shell through gateway %d: %w", gateway, err)
		}
		if dryRun.InputBytes != size || len(dryRun.Missing) != 1 || dryRun.Missing[0] != missingURL {
			return fmt.Errorf("the dry run is %+v, expected %d bytes and %s as missing", dryRun, size, missingURL)
		}
	}
	return nil
}
