package maintenance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewUserDoesNotGetTheIDOfARolledBackOne(t *testing.T) {
	const userCount = 32
	isLost := map[uint64]bool{}
	f, _ := newFixtureWithLostBucket(t, func(f *fixture) {
		for index := range userCount {
			isLost[f.CreateUser(fmt.Sprint("lost-", index)).UserId] = true
		}
	})
	for index := range userCount {
		require.NotContains(t, isLost, f.CreateUser(fmt.Sprint("new-", index)).UserId)
	}
}
