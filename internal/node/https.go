package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"

	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rawtcp"
)

// secureHTTPListener adds TLS to the gateway's listener if a certificate is
// given, or if the address is not a loopback one and HTTPPlaintext is unset.
func (n *Node) secureHTTPListener() error {
	config := &n.config
	isDefault := config.HTTPCertificateFile == "" && config.HTTPKeyFile == ""
	if isDefault {
		if address, ok := config.HTTPListener.Addr().(*net.TCPAddr); config.HTTPPlaintext || ok && address.IP.IsLoopback() {
			return nil
		}
		config.HTTPCertificateFile, config.HTTPKeyFile = pki.Gateway.GetCertificatePath(config.ConfigDirectory), pki.Gateway.GetKeyPath(config.ConfigDirectory)
	}
	source, err := pki.OpenGatewaySource(config.HTTPCertificateFile, config.HTTPKeyFile, n.logger)
	if isDefault && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("a gateway on the non-loopback address %s requires TLS: create gateway.crt and gateway.key with "+
			"'mobula admin cert issue-gateway', or pass --http-cert and --http-key, or --http-plaintext (%w)", config.HTTPListener.Addr(), err)
	} else if err != nil {
		return err
	}
	n.certificates = append(n.certificates, source)
	config.HTTPListener = tls.NewListener(rawtcp.NewRecordListener(config.HTTPListener), &tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return source.GetConfig(), nil },
	})
	return nil
}
