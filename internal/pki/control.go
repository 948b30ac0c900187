package pki

// Storage nodes are many and run users' code, so their certificates (node.go) permit few calls. Every other role
// uses control.crt. That certificate also carries the public key with which metadata nodes seal the users' secret keys.
// Only gateways have secrets.key, which opens them.

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// Secrets names the key that opens sealed secrets. It has no certificate.
	Secrets Name = "secrets"

	// controlScheme is the scheme of the URI in a control certificate. The rest is the sealing key in hexadecimal.
	controlScheme    = "mobula-control"
	secretsBlockType = "MOBULA SECRETS KEY"
	tagSize          = 16
)

var (
	sealingKEM  = hpke.DHKEM(ecdh.X25519())
	sealingKDF  = hpke.HKDFSHA256()
	sealingAEAD = hpke.AES256GCM()
)

func findControlURI(certificate *x509.Certificate) *url.URL {
	if index := slices.IndexFunc(certificate.URIs, func(uri *url.URL) bool { return uri.Scheme == controlScheme }); index >= 0 {
		return certificate.URIs[index]
	}
	return nil
}

// IsControlPlane reports whether a verified certificate is that of the metadata, gateway and scheduler roles.
func IsControlPlane(certificate *x509.Certificate) bool { return findControlURI(certificate) != nil }

// IssueControl writes control.crt, control.key and secrets.key, unless they exist. Several processes may call it at once.
// Both keys derive from the CA's, so every copy of the directory gets the same, and a lost one can be written again.
func IssueControl(directory string) error {
	paths := []string{Control.GetCertificatePath(directory), Control.GetKeyPath(directory), Secrets.GetKeyPath(directory)}
	isAbsent := func(path string) bool {
		_, err := os.Stat(path)
		return errors.Is(err, fs.ErrNotExist)
	}
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil || !slices.ContainsFunc(paths, isAbsent) {
		return err
	}
	key, err := deriveSecretsKey(directory)
	if err != nil {
		return err
	}
	encoded, err := key.Bytes()
	if err == nil && isAbsent(Secrets.GetKeyPath(directory)) {
		err = replacePEMFile(Secrets.GetKeyPath(directory), secretsBlockType, encoded, 0o600)
	}
	if err != nil {
		return err
	}
	template := newNodeTemplate()
	template.URIs = []*url.URL{{Scheme: controlScheme, Opaque: hex.EncodeToString(key.PublicKey().Bytes())}}
	return issueFromAuthority(directory, Control, template)
}

// readAuthorityScalar returns the CA's private key.
func readAuthorityScalar(directory string) ([]byte, error) {
	authority, err := Authority.loadPair(directory)
	if err != nil {
		return nil, err
	}
	key, isECDSA := authority.PrivateKey.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, fmt.Errorf("ca.key holds a %T, expected an ECDSA key", authority.PrivateKey)
	}
	return key.Bytes()
}

func deriveSecretsKey(directory string) (hpke.PrivateKey, error) {
	scalar, err := readAuthorityScalar(directory)
	if err != nil {
		return nil, err
	}
	return sealingKEM.DeriveKeyPair(append([]byte(secretsBlockType), scalar...))
}

// deriveControlKey returns the same key in every copy of directory, so that all its holders compute the same tags.
func deriveControlKey(directory string) (*ecdsa.PrivateKey, error) {
	scalar, err := readAuthorityScalar(directory)
	if err != nil {
		return nil, err
	}
	derived, err := hpke.DHKEM(ecdh.P256()).DeriveKeyPair(append([]byte(controlScheme), scalar...))
	if err != nil {
		return nil, err
	}
	if scalar, err = derived.Bytes(); err != nil {
		return nil, err
	}
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
}

// NewTagFunction returns a MAC under the private key of pair, which this package has issued.
func NewTagFunction(pair *tls.Certificate) func(message []byte) []byte {
	scalar, _ := pair.PrivateKey.(*ecdsa.PrivateKey).Bytes() // It fails only for a key that does not load.
	return func(message []byte) []byte {
		mac := hmac.New(sha256.New, scalar)
		mac.Write(message)
		return mac.Sum(nil)[:tagSize]
	}
}

// Keyring seals secrets with HPKE (RFC 9180), and opens them if it has the private keys. It is safe for concurrent use.
type Keyring struct {
	publicKey   hpke.PublicKey
	privateKeys []hpke.PrivateKey
	// opened maps an openedKey to its secret, since opening costs as much as a small request.
	opened sync.Map
}

type openedKey struct{ id, sealed string }

// LoadKeyring reads the sealing key from control.crt and, if canOpen is set, every key in secrets.key.
func LoadKeyring(directory string, canOpen bool) (*Keyring, error) {
	certificate, err := readCertificate(Control.GetCertificatePath(directory))
	if err != nil {
		return nil, err
	}
	uri := findControlURI(certificate)
	if uri == nil {
		return nil, fmt.Errorf("%s is not a control certificate", Control.GetCertificatePath(directory))
	}
	k := &Keyring{}
	encoded, _ := hex.DecodeString(uri.Opaque) // NewPublicKey refuses a short key.
	if k.publicKey, err = sealingKEM.NewPublicKey(encoded); err != nil || !canOpen {
		return k, err
	}
	path := Secrets.GetKeyPath(directory)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		key, err := sealingKEM.NewPrivateKey(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		k.privateKeys = append(k.privateKeys, key)
	}
	if !slices.ContainsFunc(k.privateKeys, func(key hpke.PrivateKey) bool { return slices.Equal(key.PublicKey().Bytes(), encoded) }) {
		return nil, fmt.Errorf("%s has no key that belongs to control.crt", path)
	}
	return k, nil
}

// SealSecret encrypts the secret of access key id. The result opens only under that ID.
func (k *Keyring) SealSecret(id, secret string) ([]byte, error) {
	return hpke.Seal(k.publicKey, sealingKDF, sealingAEAD, []byte(id), []byte(secret))
}

// OpenSecret is the inverse of SealSecret.
func (k *Keyring) OpenSecret(id string, sealed []byte) (string, error) {
	cacheKey := openedKey{id, string(sealed)}
	if secret, found := k.opened.Load(cacheKey); found {
		return secret.(string), nil
	}
	for _, key := range k.privateKeys {
		if secret, err := hpke.Open(key, sealingKDF, sealingAEAD, []byte(id), sealed); err == nil {
			k.opened.Store(cacheKey, string(secret))
			return string(secret), nil
		}
	}
	return "", fmt.Errorf("no key in this node's secrets.key opens the secret of access key %q", id)
}
