package pki

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIssuedSecretDependsOnTheExpiryAndOnControlKey(t *testing.T) {
	issuer, now := &KeyIssuer{[]byte("first")}, time.Unix(1_800_000_000, 0)
	id, secret, err := issuer.IssueKey(now)
	require.NoError(t, err)
	expiry, isIssued := ParseIssuedKey(id)
	require.True(t, isIssued)
	require.Equal(t, now.Add(IssuedKeyLifetime), expiry)

	prolonged, err := issuer.DeriveSecret(strings.Replace(id, issuedKeyPrefix+"18", issuedKeyPrefix+"19", 1))
	require.NoError(t, err)
	foreign, err := (&KeyIssuer{[]byte("second")}).DeriveSecret(id)
	require.NoError(t, err)
	require.NotContains(t, []string{prolonged, foreign}, secret)
}
