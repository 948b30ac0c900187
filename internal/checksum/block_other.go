//go:build !amd64

package checksum

func foldPrefix(sum uint32, data []byte) (_ uint32, rest []byte) { return sum, data }
