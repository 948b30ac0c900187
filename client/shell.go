package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/mobula-store/mobula/api"
)

// shellKeepaliveInterval keeps a shell open while a write of its output blocks.
const shellKeepaliveInterval = 10 * time.Second

// Shell is a running shell in a task sandbox. It survives the failure of a gateway, but not of its node.
// CopyInput, CopyOutput and Resize may run concurrently with each other. Without CopyOutput the shell ends after 30 s.
type Shell struct {
	api.ShellReference
	client *Client
}

// OpenShell starts a shell beside an object.
func (c *Client) OpenShell(ctx context.Context, spec *api.ShellSpec) (*Shell, error) {
	texts := &api.JobSpec{Inputs: []string{spec.Input}, Phases: []api.Phase{{Command: spec.Command}},
		Sidecars: spec.Sidecars, Assets: spec.Assets, Init: spec.Init, Environment: spec.Environment}
	if err := checkEncoding(texts); err != nil {
		return nil, err
	}
	reference, err := callAPI[api.ShellReference](ctx, c, request{method: http.MethodPost, path: "shells", holdTime: longHoldTime}, spec)
	if err != nil {
		return nil, err
	}
	return &Shell{ShellReference: *reference, client: c}, nil
}

func (s *Shell) sendInput(ctx context.Context, input *api.ShellInput) (*api.ShellOffset, error) {
	return callAPI[api.ShellOffset](ctx, s.client, request{method: http.MethodPost, path: "shells/" + s.ID + "/input"}, input)
}

// Resize sets the size of the shell's terminal.
func (s *Shell) Resize(ctx context.Context, window api.WindowSize) error {
	_, err := s.sendInput(ctx, &api.ShellInput{Window: window})
	return err
}

// CopyInput sends all of stdin and then its end. It returns nil also if the shell closes its stdin first. Call it once.
func (s *Shell) CopyInput(ctx context.Context, stdin io.Reader) error {
	buffer := make([]byte, api.MaxShellInputBytes)
	for input := (&api.ShellInput{}); !input.EndsInput; {
		count, err := stdin.Read(buffer)
		if input.Data, input.EndsInput = buffer[:count], errors.Is(err, io.EOF); err != nil && !input.EndsInput {
			return err
		}
		for isFirst := true; isFirst || len(input.Data) > 0; isFirst = false {
			accepted, err := s.sendInput(ctx, input)
			if GetErrorCode(err) == api.CodeConflict {
				return nil
			} else if err != nil {
				return err
			}
			input.Data, input.Offset = input.Data[accepted.Offset-input.Offset:], accepted.Offset
		}
	}
	return nil
}

// CopyOutput writes the shell's output until it ends. failure is nil if its exit status is 0. Call it once.
func (s *Shell) CopyOutput(ctx context.Context, stdout, stderr io.Writer) (failure *api.TaskError, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep(ctx, shellKeepaliveInterval) == nil {
			_, _ = s.sendInput(ctx, &api.ShellInput{}) // The next read reports a failure.
		}
	}()
	output := &api.ShellOutput{}
	for !output.HasEnded {
		query := url.Values{"offset": {strconv.FormatInt(output.Offset, 10)}}
		if output, err = callAPI[api.ShellOutput](ctx, s.client, request{method: http.MethodGet, path: "shells/" + s.ID + "/output", query: query}, nil); err != nil {
			return nil, err
		}
		if err := errors.Join(writeUnlessEmpty(stdout, output.Stdout), writeUnlessEmpty(stderr, output.Stderr)); err != nil {
			return nil, err
		}
	}
	return output.Error, nil
}

func writeUnlessEmpty(output io.Writer, data []byte) (err error) {
	if len(data) > 0 {
		_, err = output.Write(data)
	}
	return err
}

// Close ends the shell, if it still runs, and releases its state.
func (s *Shell) Close(ctx context.Context) error {
	_, err := callAPI[struct{}](ctx, s.client, request{method: http.MethodDelete, path: "shells/" + s.ID}, nil)
	return err
}
