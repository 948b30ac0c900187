//go:build !amd64

package md5lanes

func listKernels() []kernel { return nil }
