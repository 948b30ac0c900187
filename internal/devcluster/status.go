package devcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/pki"
)

// Status is the output of "mobula dev status --json".
type Status struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	// CABundle is the file that clients of HTTPS endpoints trust.
	CABundle string `json:"ca_bundle,omitempty"`
	// Endpoints holds each data site's gateway URLs.
	Endpoints map[string][]string `json:"endpoints"`
	Nodes     []NodeStatus        `json:"nodes"`
}

// NodeStatus is a node and its process. PID is 0 for a stopped node.
type NodeStatus struct {
	Node
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	Log           string `json:"log"`
}

// GetStatus returns the administrator's key, the endpoints and the processes.
func (c *Cluster) GetStatus() (*Status, error) {
	config, err := cluster.LoadConfig(c.getConfigDirectory())
	if err != nil {
		return nil, err
	}
	if config.Administrator == nil {
		return nil, fmt.Errorf("%s has no %s", c.getConfigDirectory(), cluster.AdministratorFileName)
	}
	status := &Status{AccessKey: config.Administrator.AccessKey, SecretKey: config.Administrator.SecretKey, Endpoints: map[string][]string{}}
	if c.layout.TLS {
		status.CABundle = pki.Authority.GetCertificatePath(c.getConfigDirectory())
	}
	for _, node := range c.layout.Nodes {
		status.Nodes = append(status.Nodes, NodeStatus{node, c.getPID(node.Name), c.GetDataDirectory(node.Name), c.GetLogPath(node.Name)})
		if node.HTTPAddress != "" {
			status.Endpoints[node.Site] = append(status.Endpoints[node.Site], c.getEndpoint(node))
		}
	}
	return status, nil
}

func (c *Cluster) waitForListener(ctx context.Context, name, address string) error {
	return waitUntil(ctx, func() error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			err = connection.Close()
		}
		if exited := c.checkRunning(name); exited != nil {
			if c.isRemoved(name) {
				return nil
			}
			return exited
		}
		return err
	})
}

// WaitUntilReady waits until every node has started, and every gateway can serve reads and writes and sees every node.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return waitUntil(ctx, func() error {
		for _, node := range c.layout.Nodes {
			if err := c.checkRunning(node.Name); err != nil && !c.isRemoved(node.Name) {
				return err
			}
		}
		for _, node := range c.layout.Nodes {
			if c.isRemoved(node.Name) {
				continue
			}
			if err := c.checkNode(ctx, node); err != nil {
				return fmt.Errorf("%s is not ready: %w", node.Name, err)
			}
		}
		return nil
	})
}

// checkNode asks the node itself, because gateways count a restarting node as live by its previous process's heartbeats.
// A node serves its metrics listener once all its roles have started.
func (c *Cluster) checkNode(ctx context.Context, node Node) error {
	_, err := sendRequest(ctx, nil, http.MethodGet, "http://"+node.MetricsAddress+"/_mobula/health", nil)
	if err != nil || node.HTTPAddress == "" {
		return err
	}
	return c.checkGateway(ctx, node)
}

func (c *Cluster) checkGateway(ctx context.Context, gateway Node) error {
	tlsConfig, err := c.LoadClientTLS()
	if err != nil {
		return err
	}
	liveNodes, err := sendRequest(ctx, tlsConfig, http.MethodGet, c.getEndpoint(gateway)+"/_mobula/ready", nil)
	if err != nil {
		return err
	}
	if !bytes.Contains(liveNodes, []byte(`"writable":true`)) {
		return fmt.Errorf("it refuses writes: %s", bytes.TrimSpace(liveNodes))
	}
	for _, node := range c.layout.Nodes {
		if !bytes.Contains(liveNodes, []byte(strconv.Quote(node.Name))) && !c.isRemoved(node.Name) {
			return fmt.Errorf("it has not heard from %s", node.Name)
		}
	}
	return nil
}

func (c *Cluster) getEndpoint(gateway Node) string {
	if c.layout.TLS {
		return "https://" + gateway.HTTPAddress
	}
	return "http://" + gateway.HTTPAddress
}

// LoadClientTLS returns a configuration that trusts the cluster's CA.
func (c *Cluster) LoadClientTLS() (*tls.Config, error) {
	return client.LoadCABundle(pki.Authority.GetCertificatePath(c.getConfigDirectory()))
}

// sendRequest returns the body of a 200 response. It ignores the environment's proxy settings.
func sendRequest(ctx context.Context, tlsConfig *tls.Config, method, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: tlsConfig}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(text))
	}
	return text, err
}
