// Package pki issues, renews and loads a cluster's certificates.
//
// A configuration directory holds NAME.crt and NAME.key for the CA, for storage nodes, for the control plane and, optionally,
// for the gateways' HTTPS endpoint. Renewal keeps every key and subject, so it replaces one file
// for each certificate, and old and new certificates verify against both the old and the new CA.
//
// A gateway certificate cannot authenticate a node: it has neither the nodes' name nor client usage.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// Name is the base name of a certificate's two files.
type Name string

// The certificates of a cluster.
const (
	Authority Name = "ca"
	Node      Name = "node"
	Control   Name = "control"
	Gateway   Name = "gateway"
)

const (
	// nodeServerName is the name in every node certificate. The CA, which belongs to
	// one cluster, proves membership; the RPC greeting, or a storage node's own certificate, says which member answered.
	nodeServerName = "node.mobula.internal"
	// backdating lets a machine with a slow clock accept a new certificate.
	backdating = 30 * 24 * time.Hour
)

var dnsNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

// GetCertificatePath returns the path of the certificate in directory.
func (n Name) GetCertificatePath(directory string) string {
	return filepath.Join(directory, string(n)+".crt")
}

// GetKeyPath returns the path of the private key in directory.
func (n Name) GetKeyPath(directory string) string { return filepath.Join(directory, string(n)+".key") }

func (n Name) getValidity() time.Duration {
	const year = 365 * 24 * time.Hour
	if n == Gateway {
		return 2 * year // Some clients reject a server certificate that is valid for more than 825 days.
	}
	return 10 * year
}

func (n Name) loadPair(directory string) (*tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(n.GetCertificatePath(directory), n.GetKeyPath(directory))
	if err != nil {
		return nil, fmt.Errorf("load %s.crt and %s.key: %w", n, n, err)
	}
	return &pair, nil
}

// WriteCertificates creates a cluster's CA, its control certificate and its secrets key in directory.
// Each storage node needs a certificate of IssueNodes.
func WriteCertificates(directory string) error {
	err := issueCertificate(directory, Authority, nil, &x509.Certificate{
		Subject: pkix.Name{CommonName: "Mobula CA " + rand.Text()},
		IsCA:    true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	if err != nil {
		return err
	}
	return IssueControl(directory)
}

func newNodeTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: nodeServerName}, DNSNames: []string{nodeServerName}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

// ValidateHosts checks the argument of IssueGateway.
func ValidateHosts(hosts []string) error {
	for _, host := range hosts {
		name := strings.ToLower(host)
		if net.ParseIP(host) == nil && !dnsNamePattern.MatchString(name) {
			return fmt.Errorf("host %q is neither a DNS name nor an IP address; omit any scheme, port and wildcard", host)
		}
		if name == nodeServerName || name == strings.TrimPrefix(nodeServerName, "node.") {
			return fmt.Errorf("host %q is reserved for the connections between nodes", host)
		}
	}
	return nil
}

// IssueGateway writes the gateways' certificate for the given DNS names and IP
// addresses. A DNS name also covers BUCKET.NAME. An existing key is kept.
func IssueGateway(directory string, hosts []string) error {
	if err := ValidateHosts(hosts); err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Mobula gateway"},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, strings.ToLower(host), "*."+strings.ToLower(host))
		}
	}
	return issueFromAuthority(directory, Gateway, template)
}

// Renew restarts the validity of the CA and of each certificate in directory that the CA has issued.
func Renew(directory string) error {
	authority, err := Authority.loadPair(directory)
	if err != nil {
		return err
	}
	certificates, err := ReadCertificates(directory)
	if err != nil {
		return err
	}
	for name, certificate := range certificates {
		if certificate.CheckSignatureFrom(authority.Leaf) != nil {
			continue
		}
		template := *certificate
		template.SerialNumber = nil // CreateCertificate draws a new one.
		if err := writeCertificate(directory, name, authority, &template, certificate.PublicKey); err != nil {
			return err
		}
	}
	return nil
}

// ReadCertificates returns the certificates that directory holds. Only the CA's must be present.
func ReadCertificates(directory string) (map[Name]*x509.Certificate, error) {
	ownNames, err := listOwnNames(directory)
	if err != nil {
		return nil, err
	}
	certificates := map[Name]*x509.Certificate{}
	for _, name := range append([]Name{Authority, Node, Control, Gateway}, ownNames...) {
		certificate, err := readCertificate(name.GetCertificatePath(directory))
		if err == nil {
			certificates[name] = certificate
		} else if name == Authority || !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return certificates, nil
}

func readCertificate(path string) (*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificate, nil
}

func issueFromAuthority(directory string, name Name, template *x509.Certificate) error {
	authority, err := Authority.loadPair(directory)
	if err != nil {
		return err
	}
	return issueCertificate(directory, name, authority, template)
}

// issueCertificate creates the key unless the pair exists. With a nil issuer the certificate is self-signed.
func issueCertificate(directory string, name Name, issuer *tls.Certificate, template *x509.Certificate) error {
	existing, err := name.loadPair(directory)
	if err == nil {
		return writeCertificate(directory, name, issuer, template, existing.Leaf.PublicKey)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if name == Control {
		key, err = deriveControlKey(directory)
	}
	if err != nil {
		return err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := replacePEMFile(name.GetKeyPath(directory), "PRIVATE KEY", encoded, 0o600); err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	return writeCertificate(directory, name, issuer, template, key.Public())
}

func writeCertificate(directory string, name Name, issuer *tls.Certificate, template *x509.Certificate, key crypto.PublicKey) error {
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(name.getValidity())
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key, issuer.PrivateKey)
	if err != nil {
		return fmt.Errorf("sign %s.crt: %w", name, err)
	}
	return replacePEMFile(name.GetCertificatePath(directory), "CERTIFICATE", encoded, 0o644)
}

// replacePEMFile is atomic, because a running node may read path at any time.
func replacePEMFile(path, blockType string, content []byte, mode os.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: content}), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
