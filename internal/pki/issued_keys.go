package pki

// Whoever holds control.key can make any change, so it also issues an administrator's access key. Such a key is in no
// map: its ID holds its expiry, and its secret is a MAC of the ID. So it works while the cluster has lost its
// metadata or its secrets.key.

import (
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

const (
	// IssuedKeyLifetime ends an issued key.
	IssuedKeyLifetime = 24 * time.Hour

	// An ID is issuedKeyPrefix, the expiry in Unix seconds, issuedKeySeparator and random text.
	issuedKeyPrefix    = "ISSUED0"
	issuedKeySeparator = "X"
	issuedRandomLength = 8
	issuedSecretSize   = 20
	issuedKeySalt      = "mobula issued access key"
)

var issuedKeyPattern = regexp.MustCompile(
	fmt.Sprintf(`^%s([0-9]{1,10})%s[A-Z2-7]{%d}$`, issuedKeyPrefix, issuedKeySeparator, issuedRandomLength))

// KeyIssuer issues and recognizes access keys. It is safe for concurrent use.
type KeyIssuer struct{ scalar []byte }

// LoadKeyIssuer reads control.crt and control.key.
func LoadKeyIssuer(directory string) (*KeyIssuer, error) {
	pair, err := Control.loadPair(directory)
	if err != nil {
		return nil, err
	}
	key, isECDSA := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, fmt.Errorf("%s holds a %T, expected an ECDSA key", Control.GetKeyPath(directory), pair.PrivateKey)
	}
	scalar, err := key.Bytes()
	return &KeyIssuer{scalar}, err
}

// IssueKey returns a key that expires IssuedKeyLifetime after now.
func (i *KeyIssuer) IssueKey(now time.Time) (id, secret string, err error) {
	id = fmt.Sprint(issuedKeyPrefix, now.Add(IssuedKeyLifetime).Unix(), issuedKeySeparator,
		rand.Text()[:issuedRandomLength])
	secret, err = i.DeriveSecret(id)
	return id, secret, err
}

// DeriveSecret returns the secret of an issued key.
func (i *KeyIssuer) DeriveSecret(id string) (string, error) {
	secret, err := hkdf.Key(sha256.New, i.scalar, []byte(issuedKeySalt), id, issuedSecretSize)
	return hex.EncodeToString(secret), err
}

// ParseIssuedKey returns the expiry in id, if that has the form of an issued key. Only its secret shows that it was
// issued.
func ParseIssuedKey(id string) (expiry time.Time, isIssued bool) {
	match := issuedKeyPattern.FindStringSubmatch(id)
	if match == nil {
		return time.Time{}, false
	}
	unixSeconds, err := strconv.ParseInt(match[1], 10, 64)
	return time.Unix(unixSeconds, 0), err == nil
}
