package harness

import (
	"math/rand/v2"
)

// GenerateBytes returns pseudorandom bytes.
func GenerateBytes(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data)
	return data
}
