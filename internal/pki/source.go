package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

// reloadInterval is the minimum time between two reads of a Source's files.
const reloadInterval = time.Second

// Source is a TLS configuration that follows its files. It is safe for concurrent use.
type Source struct {
	load    func() (*credentials, error)
	logger  *slog.Logger
	current atomic.Pointer[credentials]
	// loadedAt is the time of the last read, and nil during a read.
	loadedAt atomic.Pointer[time.Time]
	// lastError belongs to the goroutine that set loadedAt to nil.
	lastError string
}

type credentials struct {
	config *tls.Config
	expiry map[Name]time.Time
}

func openSource(logger *slog.Logger, load func() (*credentials, error)) (*Source, error) {
	loaded, err := load()
	if err != nil {
		return nil, err
	}
	source := &Source{load: load, logger: logger}
	source.current.Store(loaded)
	source.loadedAt.Store(new(time.Now()))
	return source, nil
}

// OpenNodeSource returns the configuration for mutual TLS between nodes, with the certificate Node or Control. It does not need the CA's key.
func OpenNodeSource(directory string, name Name, logger *slog.Logger) (*Source, error) {
	return openNodeSource(directory, name, func() Name { return name }, logger)
}

// OpenStorageSource is OpenNodeSource with the certificate of SelectStorageName, so a running node can be given its
// own.
func OpenStorageSource(directory, node string, logger *slog.Logger) (*Source, error) {
	return openNodeSource(directory, Node, func() Name { return SelectStorageName(directory, node) }, logger)
}

// openNodeSource reports the expiry of the selected certificate under kind.
func openNodeSource(directory string, kind Name, selectName func() Name, logger *slog.Logger) (*Source, error) {
	return openSource(logger, func() (*credentials, error) {
		name := selectName()
		pair, err := name.loadPair(directory)
		if err != nil {
			return nil, err
		}
		authority, err := readCertificate(Authority.GetCertificatePath(directory))
		if err != nil {
			return nil, fmt.Errorf("load the CA certificate: %w", err)
		}
		authorities := x509.NewCertPool()
		authorities.AddCert(authority)
		if err := checkIssued(pair.Leaf, authority); err != nil {
			return nil, fmt.Errorf("%s.crt in %s: %w", name, directory, err)
		}
		if node := GetNodeName(pair.Leaf); node != "" && name != GetOwnName(node) {
			return nil, fmt.Errorf("%s.crt in %s is the certificate of node %q", name, directory, node)
		}
		return &credentials{
			expiry: map[Name]time.Time{Authority: authority.NotAfter, kind: pair.Leaf.NotAfter},
			config: &tls.Config{
				Certificates: []tls.Certificate{*pair}, RootCAs: authorities, ClientCAs: authorities,
				ClientAuth: tls.RequireAndVerifyClientCert, ServerName: nodeServerName, MinVersion: tls.VersionTLS13,
				SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true, VerifyConnection: newRevocationCheck(authority),
			},
		}, nil
	})
}

// OpenGatewaySource returns the configuration of an HTTPS server with any issuer's certificate.
func OpenGatewaySource(certificatePath, keyPath string, logger *slog.Logger) (*Source, error) {
	return openSource(logger, func() (*credentials, error) {
		pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
		if err != nil {
			return nil, fmt.Errorf("load the HTTPS certificate %s: %w", certificatePath, err)
		}
		return &credentials{
			expiry: map[Name]time.Time{Gateway: pair.Leaf.NotAfter},
			// HTTP/2 is not offered: it lower-cases the ETag header, which older htslib versions then ignore.
			config: &tls.Config{Certificates: []tls.Certificate{pair}, NextProtos: []string{"http/1.1"}},
		}, nil
	})
}

// GetConfig returns the configuration for a new connection.
func (s *Source) GetConfig() *tls.Config { return s.getCredentials().config }

// GetExpiry returns the end of the validity of each certificate in use. The result is read-only.
func (s *Source) GetExpiry() map[Name]time.Time { return s.getCredentials().expiry }

// getCredentials keeps the previous files' content while the present ones are incomplete or inconsistent.
func (s *Source) getCredentials() *credentials {
	if last := s.loadedAt.Load(); last != nil && time.Since(*last) >= reloadInterval && s.loadedAt.CompareAndSwap(last, nil) {
		if loaded, err := s.load(); err == nil {
			s.current.Store(loaded)
			s.lastError = ""
		} else if err.Error() != s.lastError {
			s.lastError = err.Error()
			s.logger.Warn("certificate files are not usable; the previous certificate stays in use", "error", err)
		}
		s.loadedAt.Store(new(time.Now()))
	}
	return s.current.Load()
}
