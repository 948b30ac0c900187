//go:build !amd64

package gunzip

var usesSteps = false

func inflateSteps(*inflater) bool { return true }
