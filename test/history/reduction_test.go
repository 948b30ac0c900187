package history

import (
	"math"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// isLinearizable searches the whole history of one key, with no reduction.
func isLinearizable(operations []Operation) bool {
	var searched []porcupine.Operation
	for _, o := range operations {
		end := int64(o.Return)
		if o.Outcome == Unknown {
			end = math.MaxInt64
		}
		searched = append(searched, porcupine.Operation{Input: o, Call: int64(o.Call), Return: end})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return Absent },
		Step: func(state, input, _ any) (bool, any) {
			switch o, current := input.(Operation), state.(ValueID); {
			case o.Kind == Get:
				return current == o.Value, current
			case o.Outcome == Rejected:
				return current != Absent && current != o.Expected, current
			case o.Kind == PutIf && current != o.Expected:
				return o.Outcome == Unknown, current
			default:
				return true, o.Value
			}
		},
	}, searched)
}

// The reductions must never reject a legal history. They may accept an illegal one only
// by spending an unknown write slightly early, so without unknown writes they are exact.
func TestReductionsAgreeWithFullSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	legalCount, illegalCount, missedCount := 0, 0, 0
	for range 10000 {
		// As in the workload, a condition names only a value that a reply has shown.
		b, hasUnknown, written, shown := newBuilder(), false, []ValueID{Absent}, Absent
		for index := range 3 + random.IntN(6) {
			call := float64(index) + random.Float64()
			end, recent := call+3*random.Float64(), written[max(len(written)-1-random.IntN(3), 0)]
			kind := []Kind{Get, Get, Get, Put, Put, PutIf, Delete}[random.IntN(7)]
			if kind == Get {
				shown = b.addOperation(Get, keyA, recent, call, end).Value
				continue
			}
			o := b.addOperation(kind, keyA, ValueID(index+1), call, end)
			switch kind {
			case Delete:
				o.Value = Absent
			case PutIf:
				o.Expected = shown
			}
			if choice := random.IntN(4); choice == 0 {
				o.setUnavailable()
				hasUnknown = true
			} else if choice == 1 && kind == PutIf {
				o.setRejection(http.StatusPreconditionFailed, "")
			}
			if written = append(written, o.Value); o.Outcome == Succeeded && random.IntN(2) == 0 {
				shown = o.Value
			}
		}
		switch isLegal, isAccepted := isLinearizable(b.Operations), len(b.listFailedChecks()) == 0; {
		case isLegal:
			require.True(t, isAccepted, "%+v", b.Operations)
			legalCount++
		case isAccepted:
			require.True(t, hasUnknown, "%+v", b.Operations)
			missedCount++
		default:
			illegalCount++
		}
	}
	t.Logf("%d legal, %d illegal and rejected, %d illegal and accepted", legalCount, illegalCount, missedCount)
	require.Greater(t, min(legalCount, illegalCount), 2500)
	require.Less(t, missedCount, illegalCount/20)
}
