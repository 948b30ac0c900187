package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFollowsLoad(t *testing.T) {
	controller := processorController{count: 32, maxCount: 32}
	applyDemand := func(coreCount float64, sampleCount int) int {
		for range sampleCount {
			controller.addSample(min(coreCount, float64(controller.count)))
		}
		return controller.count
	}
	require.Equal(t, 32, applyDemand(0, reductionSampleCount-1))
	require.Equal(t, minProcessorCount, applyDemand(0, 1))
	require.Equal(t, minProcessorCount, applyDemand(2.5, 10*reductionSampleCount))
	require.Equal(t, 32, applyDemand(100, 3))
	require.Equal(t, 32, applyDemand(100, 10*reductionSampleCount))
	require.Equal(t, 16, applyDemand(10, reductionSampleCount))
	require.Equal(t, 16, applyDemand(10, reductionSampleCount+1), "a steady load changes nothing")
}
