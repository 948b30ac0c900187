package history

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mobula-store/mobula/client"
)

func TestLockRaces(t *testing.T) {
	held, free := &client.VersionLock{HasLegalHold: true}, &client.VersionLock{}
	for name, test := range map[string]struct {
		lock, deletion Outcome
		final          *client.VersionLock
		isCorrect      bool
	}{
		"the lock wins":             {Succeeded, Rejected, held, true},
		"the deletion wins":         {Rejected, Succeeded, nil, true},
		"both are lost":             {Unknown, Unknown, free, true},
		"both succeed":              {Succeeded, Succeeded, nil, false},
		"a late deletion succeeds":  {Succeeded, Unknown, nil, false},
		"a confirmed lock is lost":  {Succeeded, Unsent, free, false},
		"an observed lock is lost":  {Unknown, Rejected, free, false},
		"a deleted version returns": {Unknown, Succeeded, free, false},
		"a version is lost":         {Unknown, Unsent, nil, false},
	} {
		b := newCorrectHistory()
		b.LockRaces = []*LockRace{{
			Kind: LockByLegalHold, Lock: test.lock, Deletion: test.deletion, DeletionStatus: http.StatusForbidden, Final: test.final,
		}}
		assert.Equal(t, map[bool][]Check{false: {CheckLocks}}[test.isCorrect], b.listFailedChecks(), name)
	}
}
