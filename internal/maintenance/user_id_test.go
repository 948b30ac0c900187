package maintenance_test

import (
	"fmt"
	"testing"
)

func TestNewUserCanGetTheIDOfOneThatAnUnmarkedRollbackLost(t *testing.T) {
	const userCount = 32
	isLost := map[uint64]bool{}
	f, _ := newFixtureWithLostBucket(t, func(f *fixture) {
		for index := range userCount {
			isLost[f.CreateUser(fmt.Sprint("lost-", index)).UserId] = true
		}
	})
	for index := range userCount {
		if isLost[f.CreateUser(fmt.Sprint("new-", index)).UserId] {
			return
		}
	}
	t.Fatal("no user ID was assigned twice")
}
