package pki

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugClockBeforeTheCertificatesRefusesConnections(t *testing.T) {
	_, source := createCluster(t)
	connect := func(clockLag time.Duration) error {
		server := source.GetConfig().Clone()
		if server.Time == nil {
			server.Time = func() time.Time { return time.Now().Add(-clockLag) }
		}
		return performHandshake(t, source.GetConfig(), server)
	}
	require.NoError(t, connect(backdating-time.Hour))
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](connect(backdating + time.Hour))
	testenv.ExpectBugIf(t, "N1206", isInvalid && invalid.Reason == x509.Expired, "the node refuses a valid peer: %v", invalid)
}
