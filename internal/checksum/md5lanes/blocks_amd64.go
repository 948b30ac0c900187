package md5lanes

import "github.com/klauspost/cpuid/v2"

// listKernels returns those that this CPU can run, the fastest first.
func listKernels() (kernels []kernel) {
	if cpuid.CPU.Supports(cpuid.AVX2, cpuid.AVX512F, cpuid.AVX512VL) {
		kernels = append(kernels, hashBlocksAVX512)
	}
	if cpuid.CPU.Supports(cpuid.AVX2) {
		kernels = append(kernels, hashBlocksAVX2)
	}
	return kernels
}

func hashBlocksAVX2(state *laneState, pointers *[vectorWidth]*byte, length int, sines *[64]uint32)

func hashBlocksAVX512(state *laneState, pointers *[vectorWidth]*byte, length int, sines *[64]uint32)
