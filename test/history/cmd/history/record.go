package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/test/history"
)

const defaultSettleTimeout = 2 * time.Minute

// loadTarget reads the key and the certificate authority from the AWS environment variables.
func loadTarget() (history.Target, error) {
	target := history.Target{AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	if path := os.Getenv("AWS_CA_BUNDLE"); path != "" {
		text, err := os.ReadFile(path)
		if target.TLS = (&tls.Config{RootCAs: x509.NewCertPool()}); !target.TLS.RootCAs.AppendCertsFromPEM(text) {
			return target, errors.Join(fmt.Errorf("AWS_CA_BUNDLE %s holds no certificate", path), err)
		}
	}
	return target, nil
}

func newRecordCommand() *cobra.Command {
	var (
		siteFlags               []string
		duration, settleTimeout time.Duration
		groupCount              int
		seed                    uint64
		withJobs                bool
		path                    string
	)
	command := &cobra.Command{
		Use:   "record --site NAME=URL,URL --site NAME=URL,URL",
		Short: "Load a running cluster, read everything through each site, and check the history",
		Long:  "Faults come from outside. The key is in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. A first SIGINT or SIGTERM ends the load early.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			target, err := loadTarget()
			if err != nil {
				return err
			}
			var sites []string
			for _, text := range siteFlags {
				site, urls, _ := strings.Cut(text, "=")
				sites = append(sites, site)
				for url := range strings.SplitSeq(urls, ",") {
					target.Gateways = append(target.Gateways, history.Gateway{Site: site, URL: url})
				}
			}
			if len(sites) != 2 || groupCount < 1 {
				return fmt.Errorf("--site is given %d times and --groups is %d, expected 2 sites and at least 1 group", len(sites), groupCount)
			}
			recorder, err := history.NewRecorder(command.Context(), target, seed)
			if err != nil {
				return err
			}
			fmt.Printf("recording for %v from Unix time %d\n", duration, time.Now().Unix())
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			workload := recorder.StartWorkload(ctx, history.WorkloadConfig{GroupCount: groupCount, WithJobs: withJobs})
			wait.Pause(command.Context(), duration)
			time.AfterFunc(settleTimeout, cancel)
			workload.Stop()
			return finishRecording(context.Background(), recorder, sites, settleTimeout, path, withJobs)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&siteFlags, "site", nil, "a data site and its gateways")
	flags.DurationVar(&duration, "duration", time.Minute, "duration of the load")
	flags.DurationVar(&settleTimeout, "settle-timeout", defaultSettleTimeout, "how long jobs and final reads wait for the cluster")
	flags.IntVar(&groupCount, "groups", 16, "groups of 11 clients")
	flags.Uint64Var(&seed, "seed", uint64(time.Now().Unix()), "seed of the clients' choices")
	flags.BoolVar(&withJobs, "jobs", true, "run jobs")
	flags.StringVar(&path, "output", "history.json.gz", "file that receives the history")
	return command
}

func newRereadCommand() *cobra.Command {
	var settleTimeout time.Duration
	command := &cobra.Command{
		Use:   "reread FILE SITE...",
		Short: "Read every key of a saved history again through these sites, append the reads and check",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			target, err := loadTarget()
			if err != nil {
				return err
			}
			h, err := history.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			for _, site := range arguments[1:] {
				if !slices.ContainsFunc(h.Gateways, func(gateway history.Gateway) bool { return gateway.Site == site }) {
					return fmt.Errorf("%s has no gateway in site %q", arguments[0], site)
				}
			}
			recorder, err := history.ResumeRecorder(target, h)
			if err != nil {
				return err
			}
			return finishRecording(command.Context(), recorder, arguments[1:], settleTimeout, arguments[0], len(h.Jobs) > 0)
		},
	}
	command.Flags().DurationVar(&settleTimeout, "settle-timeout", defaultSettleTimeout, "how long the reads wait for the cluster")
	return command
}

func finishRecording(ctx context.Context, recorder *history.Recorder, sites []string, timeout time.Duration, path string, withJobs bool) error {
	for _, site := range sites {
		fmt.Printf("reading every key through %s\n", site)
		recorder.RunPass(ctx, "final", site, timeout)
	}
	h := recorder.Close()
	return errors.Join(h.WriteFile(path), checkHistory(h, history.Options{WithJobs: withJobs}))
}
