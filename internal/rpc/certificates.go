package rpc

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const (
	authorityName = "ca"
	nodeName      = "node"
	// serverName is the name in every node certificate. The CA, which belongs to
	// one cluster, proves membership; the greeting says which member answered.
	serverName          = "node.mobula.internal"
	certificateValidity = 10 * 365 * 24 * time.Hour
	// certificateBackdating lets a node with a slow clock accept a new certificate.
	certificateBackdating = 30 * 24 * time.Hour
)

// WriteCertificates creates a cluster's CA (ca.crt, ca.key) and node certificate (node.crt, node.key) in directory.
func WriteCertificates(directory string) error {
	authority, err := issueCertificate(directory, authorityName, nil, &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Mobula CA " + rand.Text()},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	})
	if err != nil {
		return err
	}
	_, err = issueCertificate(directory, nodeName, authority, &x509.Certificate{
		Subject:     pkix.Name{CommonName: serverName},
		DNSNames:    []string{serverName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
	return err
}

// issueCertificate writes name.crt and name.key. With a nil issuer the certificate is self-signed.
func issueCertificate(directory, name string, issuer *tls.Certificate, template *x509.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotBefore = time.Now().Add(-certificateBackdating)
	template.NotAfter = time.Now().Add(certificateValidity)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, &key.PublicKey, issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	if err := os.WriteFile(filepath.Join(directory, name+".key"), keyPEM, 0o600); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(directory, name+".crt"), certificatePEM, 0o644); err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	return &pair, err
}

// LoadTLS reads the files of WriteCertificates; it does not need the CA's key.
func LoadTLS(directory string) (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, nodeName+".crt"), filepath.Join(directory, nodeName+".key"))
	if err != nil {
		return nil, fmt.Errorf("load node certificate: %w", err)
	}
	authorityPath := filepath.Join(directory, authorityName+".crt")
	authorityPEM, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("load CA certificate: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	return &tls.Config{
		Certificates:                []tls.Certificate{pair},
		RootCAs:                     authorities,
		ClientCAs:                   authorities,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ServerName:                  serverName,
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}
