package pki

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var discardLogger = slog.New(slog.DiscardHandler)

func createCluster(t *testing.T) (string, *Source) {
	directory := t.TempDir()
	require.NoError(t, WriteCertificates(directory))
	require.NoError(t, issueFromAuthority(directory, Node, newNodeTemplate())) // As version 4 did.
	require.NoError(t, IssueGateway(directory, []string{"S3.example.org", "127.0.0.1"}))
	source, err := OpenNodeSource(directory, Node, discardLogger)
	require.NoError(t, err)
	return directory, source
}

func performHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	clientResult := make(chan error, 1)
	go func() { clientResult <- tls.Client(connection, clientConfig).Handshake() }()
	return errors.Join(accepted.(*tls.Conn).Handshake(), <-clientResult)
}

func reloadConfig(source *Source) *tls.Config {
	source.loadedAt.Store(new(time.Now().Add(-reloadInterval)))
	return source.GetConfig()
}

func TestRenewedAndOldCertificatesInteroperate(t *testing.T) {
	directory, source := createCluster(t)
	oldConfig := source.GetConfig()
	before, err := ReadCertificates(directory)
	require.NoError(t, err)
	require.NoError(t, Renew(directory))
	after, err := ReadCertificates(directory)
	require.NoError(t, err)
	require.Len(t, after, 4)
	require.True(t, IsControlPlane(after[Control]))
	require.False(t, IsControlPlane(after[Node]))
	for name, certificate := range after {
		require.NotEqual(t, before[name].SerialNumber, certificate.SerialNumber, name)
		require.Equal(t, before[name].DNSNames, certificate.DNSNames, name)
	}
	newConfig := reloadConfig(source)
	require.Equal(t, after[Node].Raw, newConfig.Certificates[0].Leaf.Raw)
	require.NoError(t, performHandshake(t, oldConfig, newConfig))
	require.NoError(t, performHandshake(t, newConfig, oldConfig))
}

func TestSourceKeepsItsCertificateWhileFilesAreInconsistent(t *testing.T) {
	directory, source := createCluster(t)
	otherDirectory, _ := createCluster(t)
	expected := source.GetConfig()
	require.NoError(t, os.Rename(Authority.GetCertificatePath(otherDirectory), Authority.GetCertificatePath(directory)))
	require.Same(t, expected, reloadConfig(source))
	require.NoError(t, os.WriteFile(Node.GetCertificatePath(directory), []byte("-----BEGIN"), 0o644))
	require.Same(t, expected, reloadConfig(source))
}

func TestGatewayCertificateServesItsHostsAndIsNoNode(t *testing.T) {
	directory, nodes := createCluster(t)
	gateway, err := OpenGatewaySource(Gateway.GetCertificatePath(directory), Gateway.GetKeyPath(directory), discardLogger)
	require.NoError(t, err)
	for _, host := range []string{"s3.example.org", "runs.s3.example.org", "127.0.0.1"} {
		require.NoError(t, performHandshake(t, &tls.Config{RootCAs: nodes.GetConfig().RootCAs, ServerName: host}, gateway.GetConfig()))
	}
	asNode := nodes.GetConfig().Clone()
	asNode.Certificates = gateway.GetConfig().Certificates
	require.ErrorContains(t, performHandshake(t, asNode, nodes.GetConfig()), "incompatible key usage")
	require.ErrorContains(t, performHandshake(t, nodes.GetConfig(), asNode), "not "+nodeServerName)
	for _, host := range []string{nodeServerName, "Mobula.internal", "https://s3.example.org", "s3.example.org:9000", "*.example.org", ""} {
		require.Error(t, IssueGateway(directory, []string{host}), host)
	}
}

func TestSecretsOpenOnlyWithTheirKeyAndID(t *testing.T) {
	directory, _ := createCluster(t)
	sealer, err := LoadKeyring(directory, false)
	require.NoError(t, err)
	sealed, err := sealer.SealSecret("id", "secret")
	require.NoError(t, err)
	require.NotContains(t, string(sealed), "secret")
	_, err = sealer.OpenSecret("id", sealed)
	require.Error(t, err)
	requireOpens := func(directory string) {
		keyring, err := LoadKeyring(directory, true)
		require.NoError(t, err)
		secret, err := keyring.OpenSecret("id", sealed)
		require.NoError(t, err)
		require.Equal(t, "secret", secret)
		_, err = keyring.OpenSecret("other", sealed)
		require.Error(t, err)
	}

	// A lost key is derived again.
	require.NoError(t, os.Remove(Secrets.GetKeyPath(directory)))
	require.NoError(t, IssueControl(directory))
	requireOpens(directory)

	// After a change of the CA, the old key follows the new one in the file.
	replaced, _ := createCluster(t)
	oldKey, err := os.ReadFile(Secrets.GetKeyPath(directory))
	require.NoError(t, err)
	newKey, err := os.ReadFile(Secrets.GetKeyPath(replaced))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(Secrets.GetKeyPath(replaced), oldKey, 0o600))
	_, err = LoadKeyring(replaced, true)
	require.ErrorContains(t, err, "no key that belongs to control.crt")
	require.NoError(t, os.WriteFile(Secrets.GetKeyPath(replaced), append(newKey, oldKey...), 0o600))
	requireOpens(replaced)
}

func TestOnlyTheControlPlaneOfOneAuthoritySharesTags(t *testing.T) {
	computeTag := func(directory string, name Name) []byte {
		pair, err := name.loadPair(directory)
		require.NoError(t, err)
		return NewTagFunction(pair)([]byte("message"))
	}
	directory, _ := createCluster(t)
	tag := computeTag(directory, Control)
	require.NotEqual(t, tag, computeTag(directory, Node))
	other, _ := createCluster(t)
	require.NotEqual(t, tag, computeTag(other, Control))

	require.NoError(t, errors.Join(os.Remove(Control.GetKeyPath(directory)), os.Remove(Control.GetCertificatePath(directory)), IssueControl(directory)))
	require.Equal(t, tag, computeTag(directory, Control))
}
