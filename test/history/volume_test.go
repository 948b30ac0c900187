package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEchoesMustHoldEachInputOnceAndInOrder(t *testing.T) {
	inputs := map[string][]byte{"a": []byte("first\n"), "b": []byte("second\n")}
	const first, second = "1\ts3://bucket/a first\n", "2\ts3://bucket/b second\n"
	pieces, err := splitEchoes([]byte("nonce\n"+second+"nonce\n"+first), true, inputs, "s3://bucket/")
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("nonce\n" + second), []byte("nonce\n" + first)}, pieces)
	for name, text := range map[string]string{
		"missing":   "nonce\n" + first,
		"duplicate": "nonce\n" + first + second + "nonce\n" + first,
		"unordered": "nonce\n" + second + first,
		"altered":   "nonce\n" + first + "2\ts3://bucket/b first\n",
	} {
		_, err := splitEchoes([]byte(text), true, inputs, "s3://bucket/")
		require.Error(t, err, name)
	}
}
