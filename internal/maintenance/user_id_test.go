package maintenance_test

import (
	"fmt"
	"testing"

	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugNewUserGetsTheIDOfARolledBackOne(t *testing.T) {
	const userCount = 32
	isLost := map[uint64]bool{}
	f, _ := newFixtureWithLostBucket(t, func(f *fixture) {
		for index := range userCount {
			isLost[f.CreateUser(fmt.Sprint("lost-", index)).UserId] = true
		}
	})
	var violation error
	for index := 0; index < userCount && violation == nil; index++ {
		if id := f.CreateUser(fmt.Sprint("new-", index)).UserId; isLost[id] {
			violation = fmt.Errorf("user ID %d was assigned twice", id)
		}
	}
	testenv.ExpectBug(t, "N237", violation)
}
