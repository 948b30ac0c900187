package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

func TestUserIDsOfOneSecondIncrease(t *testing.T) {
	m, previous := &Map{users: map[uint64]*clusterpb.User{}}, uint64(0)
	for index := range 100 {
		id := computeUserID(m, &clusterpb.AccessKey{Id: fmt.Sprint("key-", index), CreatedUnixMs: 1_800_000_000_000})
		require.Greater(t, id, previous)
		m.users[id], previous = &clusterpb.User{Id: id}, id
	}
}
