package shard

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// unidentifiedStep is a deletion that follows another client's PUT.
type unidentifiedStep struct {
	signedS, arrivalMs int64
	isRefused          bool
}

func TestOvertakenRequestIsRefusedUnlessItIsARetry(t *testing.T) {
	for name, steps := range map[string][]unidentifiedStep{
		"new requests":                    {{100, 1000, false}, {100, 2500, false}, {101, 60_000, false}},
		"delayed within the second":       {{100, 1000, false}, {100, 3500, true}},
		"same second after a refusal":     {{100, 1000, false}, {90, 5000, true}, {110, 21_000, false}, {110, 25_000, true}},
		"released together":               {{100, 1000, false}, {90, 5000, true}, {91, 5100, true}, {95, 5200, true}},
		"different delays":                {{100, 1000, false}, {90, 5000, true}, {95, 30_000, true}},
		"duplicated by a proxy":           {{100, 1000, false}, {90, 5000, true}, {90, 6100, true}},
		"fast retries of a slow clock":    {{100, 1000, false}, {10, 5000, true}, {10, 5100, true}, {11, 5600, true}, {11, 6200, false}},
		"one write for each slow refusal": {{100, 1000, false}, {10, 5000, true}, {14, 9000, false}, {20, 15_000, true}},
	} {
		f := newAttemptFixture(t)
		for index, step := range steps {
			f.setClock(time.Duration(step.arrivalMs)*time.Millisecond, startUnixS)
			require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
			request := &metadatapb.UnidentifiedRequest{HeaderHash: 1, SignedUnixS: startUnixS + step.signedS, BegunMs: step.arrivalMs}
			code := f.sendDeletion(&metadatapb.Attempt{DeadlineMs: math.MaxInt64, Unidentified: request})
			require.Equal(t, step.isRefused, code == metadatapb.Code_CODE_OVERTAKEN, "%s: step %d", name, index)
			require.Equal(t, step.isRefused, f.getCurrentSequence() != 0, "%s: step %d", name, index)
		}
		f.setClock(2*FenceLifetime, startUnixS)
		require.Empty(t, f.dumpRows(tablePeriodFence, tableFenceExpiry), name)
	}
}

func TestAlternatingRetriesOfSlowClocksSucceed(t *testing.T) {
	for _, test := range []struct{ machineCount, intervalMs, maxRoundCount int64 }{{2, 1000, 3}, {2, 200, 12}, {2, 20_000, 5}, {2, 300_000, 7}, {20, 2000, 4}} {
		f := newAttemptFixture(t)
		sendDeletion := func(arrivalMs, lagS int64) metadatapb.Code {
			f.setClock(time.Duration(arrivalMs)*time.Millisecond, startUnixS)
			request := &metadatapb.UnidentifiedRequest{HeaderHash: 1, SignedUnixS: startUnixS + arrivalMs/1000 - lagS, BegunMs: arrivalMs}
			return f.sendDeletion(&metadatapb.Attempt{DeadlineMs: math.MaxInt64, Unidentified: request})
		}
		require.Equal(t, metadatapb.Code_CODE_OK, sendDeletion(1000, -3600))
		require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil))
		var refusalCount int64
		for sendDeletion(5000+refusalCount*test.intervalMs/test.machineCount, 10*(refusalCount%test.machineCount)) == metadatapb.Code_CODE_OVERTAKEN {
			refusalCount++
			require.Less(t, refusalCount, test.machineCount*test.maxRoundCount, "%+v", test)
		}
		require.GreaterOrEqual(t, refusalCount, test.machineCount, "a first request has executed: %+v", test)
		require.Zero(t, f.getCurrentSequence())
	}
}
