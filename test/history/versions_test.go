package history

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionsMatchWrites(t *testing.T) {
	const unknownValue, rejectedValue = 5, 6
	for name, test := range map[string]struct {
		valuesOfKeyA []ValueID
		expected     []Check
	}{
		"the confirmed writes":           {[]ValueID{3, 1}, nil},
		"an unknown write is applied":    {[]ValueID{unknownValue, 3, 1}, nil},
		"an overwritten write is lost":   {[]ValueID{3}, []Check{CheckVersions}},
		"a write is applied twice":       {[]ValueID{3, 1, 1}, []Check{CheckVersions}},
		"a rejected write is applied":    {[]ValueID{rejectedValue, 3, 1}, []Check{CheckVersions}},
		"the versions are out of order":  {[]ValueID{1, 3}, []Check{CheckVersions}},
		"a write precedes its own start": {[]ValueID{3, unknownValue, 1}, []Check{CheckVersions}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newCorrectHistory()
			b.addOperation(Put, keyA, unknownValue, 10, 11).setUnavailable()
			b.addOperation(PutIf, keyA, rejectedValue, 12, 13).setRejection(http.StatusPreconditionFailed, "PreconditionFailed")
			b.IsVersioned, b.Versions = true, []Entry{{keyB, 4}, {keyB, 2}}
			for _, value := range test.valuesOfKeyA {
				b.Versions = append(b.Versions, Entry{keyA, value})
			}
			require.Equal(t, test.expected, b.listFailedChecks())
		})
	}
}
