// Package client is the Go client of Mobula: objects through the S3 API, and jobs and
// administration through the JSON API.
//
// A Client is safe for concurrent use. It resends a request that fails transiently, to the next
// endpoint if there is one, and resumes a reply that is cut short. A reader returns io.EOF only
// after the whole reply has arrived and, unless it is a range, has matched its checksum.
//
// The attempts of a write share an invocation ID, so none takes effect after the call has returned
// success or a 4xx. Set Config.DisableRetries to make each call one request.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	defaultRetryTimeout = 20 * time.Second
	dialTimeout         = 5 * time.Second
	// maxIdleConnections is for each endpoint. It exceeds any useful request concurrency,
	// so that connections are reused instead of redialed.
	maxIdleConnections = 8192
	// idleConnectionTimeout is shorter than the gateways' own, also than their wait for the first request of a connection.
	idleConnectionTimeout = 50 * time.Second
	connectionBufferBytes = 16 << 10
)

// Config configures a Client.
type Config struct {
	// Endpoints are the gateways' URLs, in order of preference.
	Endpoints            []string
	AccessKey, SecretKey string
	// RoundRobin spreads requests over all working endpoints instead of using the first. One that has stopped replying loses its turns.
	RoundRobin bool
	// RetryTimeout is the time from a request's first failure until its last attempt. The default is 20 s.
	RetryTimeout time.Duration
	// DisableRetries sends each request once. Later requests still avoid a failed endpoint.
	DisableRetries bool
	// TLS configures https endpoints. The default trusts the system's authorities.
	TLS *tls.Config
	// Dial, if set, opens the connections.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// WrapTransport, if set, returns the transport through which the attempts of all calls pass.
	WrapTransport func(http.RoundTripper) http.RoundTripper
}

// Client calls the gateways of one cluster.
type Client struct {
	config      Config
	credentials aws.Credentials
	signer      *v4.Signer
	transport   *http.Transport
	// attempts is transport, or its wrapper.
	attempts  http.RoundTripper
	endpoints []*endpoint
	// bufferedBytes is the sum of the attempts' bufferedBytes.
	bufferedBytes atomic.Int64
	rotation      atomic.Uint64
}

// New returns a client. It performs no I/O.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("Config.Endpoints is empty")
	}
	if config.AccessKey == "" || config.SecretKey == "" {
		return nil, errors.New("Config.AccessKey and Config.SecretKey are required")
	}
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	if config.Dial == nil {
		config.Dial = (&net.Dialer{Timeout: dialTimeout}).DialContext
	}
	c := &Client{
		config:      config,
		credentials: aws.Credentials{AccessKeyID: config.AccessKey, SecretAccessKey: config.SecretKey},
		signer:      v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }),
		transport: &http.Transport{
			Proxy:          http.ProxyFromEnvironment,
			DialContext:    config.Dial,
			DialTLSContext: (&tlsDialer{config: &config}).dial,
			// These two apply to a tunnel through a proxy.
			TLSClientConfig:     config.TLS,
			TLSHandshakeTimeout: progressTimeout,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     idleConnectionTimeout,
			WriteBufferSize:     connectionBufferBytes,
			ReadBufferSize:      connectionBufferBytes,
			// Transparent decompression would alter objects stored with a Content-Encoding.
			DisableCompression: true,
		},
	}
	if c.attempts = c.transport; config.WrapTransport != nil {
		c.attempts = config.WrapTransport(c.transport)
	}
	for _, text := range config.Endpoints {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" {
			return nil, fmt.Errorf("endpoint %q is not of the form http://HOST:PORT or https://HOST:PORT", text)
		}
		c.endpoints = append(c.endpoints, &endpoint{scheme: parsed.Scheme, host: parsed.Host, isAddress: net.ParseIP(parsed.Hostname()) != nil})
	}
	return c, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// ParseURL splits s3://BUCKET/KEY, which is never percent-encoded. The key may be empty.
func ParseURL(text string) (bucket, key string, err error) {
	path, ok := strings.CutPrefix(text, "s3://")
	bucket, key, _ = strings.Cut(path, "/")
	if !ok || bucket == "" {
		return "", "", fmt.Errorf("%q is not of the form s3://BUCKET/KEY", text)
	}
	return bucket, key, nil
}

// FormatURL is the inverse of ParseURL.
func FormatURL(bucket, key string) string { return "s3://" + bucket + "/" + key }
