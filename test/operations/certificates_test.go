package operations

import (
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/test/harness"
)

func TestRunningNodesUseRenewedCertificates(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1, TLS: true})
	directory := filepath.Dir(c.Status.CABundle)
	oldTrust, err := c.LoadClientTLS()
	require.NoError(t, err)
	const expirySeries = "mobula_certificate_expiry_timestamp_seconds{"
	oldExpirySum := sumSeries(scrapeCluster(c), expirySeries)

	renewCertificates := func() (sum float64) {
		c.RunCommand(devcluster.East, harness.Binary, "admin", "cert", "renew", "--dir", directory)
		certificates, err := pki.ReadCertificates(directory)
		require.NoError(t, err)
		for _, node := range c.Status.Nodes {
			for name, certificate := range certificates {
				if name == pki.Authority || name == pki.Gateway && node.HasRole("gateway") ||
					name == pki.GetOwnName(node.Name) && node.HasRole("storage") || name == pki.Control && !node.HasRole("storage") {
					sum += float64(certificate.NotAfter.Unix())
				}
			}
		}
		return sum
	}
	// Expiry has a resolution of one second.
	expectedSum := renewCertificates()
	for expectedSum == oldExpirySum {
		expectedSum = renewCertificates()
	}
	harness.WaitUntil(t, func(t *assert.CollectT) { assert.Equal(t, expectedSum, sumSeries(scrapeCluster(c), expirySeries)) })

	certificates, err := pki.ReadCertificates(directory)
	require.NoError(t, err)
	connection, err := tls.Dial("tcp", strings.TrimPrefix(c.Status.Endpoints[devcluster.West][0], "https://"), oldTrust)
	require.NoError(t, err)
	defer connection.Close()
	require.Equal(t, certificates[pki.Gateway].Raw, connection.ConnectionState().PeerCertificates[0].Raw)

	// A restarted node makes new connections to all of its peers.
	require.NoError(t, c.Stop(t.Context(), "west-storage-1"))
	c.Restart(devcluster.Options{})
	c.RunCommand(devcluster.East, harness.Binary, "mb", "s3://runs")
	c.RunCommand(devcluster.East, harness.Binary, "cp", c.Status.CABundle, "s3://runs/ca")
	require.Equal(t, readFile(t, c.Status.CABundle), c.RunCommand(devcluster.West, harness.Binary, "cat", "s3://runs/ca"))
}
