package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// invocation is one run of a command that calls the cluster.
type invocation struct {
	ctx            context.Context
	client         *client.Client
	arguments      []string
	stdin          io.Reader
	stdout, stderr io.Writer
}

// runWithClient returns a RunE function that builds a client from the environment and calls run.
func runWithClient(run func(*invocation) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		connection, err := client.NewFromEnvironment()
		if err != nil {
			return err
		}
		defer connection.Close()
		return addAdvice(run(&invocation{
			ctx: command.Context(), client: connection, arguments: arguments,
			stdin: command.InOrStdin(), stdout: command.OutOrStdout(), stderr: command.ErrOrStderr(),
		}))
	}
}

// addAdvice appends the usual remedy to a client's error.
func addAdvice(err error) error {
	var advice string
	switch client.GetErrorCode(err) {
	case "InvalidAccessKeyId", "SignatureDoesNotMatch":
		advice = "Check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE."
	case "RequestTimeTooSkewed":
		advice = "Correct this machine's clock."
	case api.CodeNoSuchBucket:
		advice = "'mobula ls' lists your buckets, and 'mobula mb' creates one."
	case api.CodeNoSuchKey:
		advice = "'mobula ls' lists a prefix. A key is literal: it has no wildcards or percent-encoding."
		if strings.Contains(err.Error(), "is a delete marker") {
			advice = "The key was deleted in a versioned bucket. 'mobula restore' undoes that."
		}
	case "QuotaExceeded":
		advice = "'mobula usage' shows what counts against your own quota."
	case "BucketNotEmpty":
		advice = "Delete its objects first with 'mobula rm -r'."
	case "":
		if client.IsTransient(err) {
			advice = "Check MOBULA_ENDPOINTS or AWS_ENDPOINT_URL, and that a gateway is running."
		}
	case api.CodeServiceUnavailable, api.CodeSlowDown:
		advice = "Try again later. 'mobula admin status' shows the state of the sites."
		if strings.Contains(err.Error(), api.NoIntactCopy) {
			advice = "Waiting will not help. If you have the original, upload it again.\n" +
				"Tell an administrator: 'mobula admin fsck' lists such objects, and an old disk may still hold them."
		}
	}
	if advice == "" {
		return err
	}
	return fmt.Errorf("%w\n%s", err, advice)
}

// openStdin returns stdin as a reader that fails when the command is interrupted. The
// end of a pipe whose writer received the same signal is then not taken for the end of the data.
func (in *invocation) openStdin() io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(in.ctx, func() { writer.CloseWithError(context.Cause(in.ctx)) })
	go func() {
		_, err := io.Copy(writer, in.stdin)
		writer.CloseWithError(cmp.Or(err, context.Cause(in.ctx)))
	}()
	return reader
}

// objectName is a parsed s3:// URL.
type objectName struct{ bucket, key string }

func (n objectName) String() string { return client.FormatURL(n.bucket, n.key) }

// isPrefix reports whether the name is a bucket or ends in "/".
func (n objectName) isPrefix() bool { return n.key == "" || strings.HasSuffix(n.key, "/") }

// asPrefix appends "/" unless the name is a prefix, so that s3://b/run1 does not include s3://b/run10/.
func (n objectName) asPrefix() objectName {
	if !n.isPrefix() {
		n.key += "/"
	}
	return n
}

func (n objectName) join(suffix string) objectName { return objectName{n.bucket, n.key + suffix} }

func (n objectName) getBaseName() string { return n.key[strings.LastIndexByte(n.key, '/')+1:] }

// parseURL returns a usage error unless text is s3://BUCKET, with or without a key.
func parseURL(text string) (objectName, error) {
	bucket, key, err := client.ParseURL(text)
	if err != nil {
		return objectName{}, usageErrorf("%w", err)
	}
	return objectName{bucket, key}, nil
}

// parseObjectURL is parseURL for an argument that needs a key.
func parseObjectURL(text string) (objectName, error) {
	name, err := parseURL(text)
	if err == nil && name.key == "" {
		err = usageErrorf("%q names a bucket; expected s3://BUCKET/KEY", text)
	}
	return name, err
}

// validateURLs returns a validator that applies validateCount and then parse to each argument.
func validateURLs(validateCount cobra.PositionalArgs, parse func(string) (objectName, error)) cobra.PositionalArgs {
	return cobra.MatchAll(validateCount, func(_ *cobra.Command, arguments []string) error {
		for _, argument := range arguments {
			if _, err := parse(argument); err != nil {
				return err
			}
		}
		return nil
	})
}

// getNames returns the arguments that validateURLs has accepted.
func (in *invocation) getNames() []objectName {
	names := make([]objectName, len(in.arguments))
	for index, argument := range in.arguments {
		names[index], _ = parseURL(argument)
	}
	return names
}
