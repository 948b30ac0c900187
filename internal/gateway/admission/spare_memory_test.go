package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpareMemoryLeavesMostOfTheBudgetToOthers(t *testing.T) {
	const size = 32 << 20
	controller, count := NewController(), 0
	for newTestTicket(controller, 1).ReserveSpareMemory(Downloads, size) == nil {
		count++
	}
	require.Equal(t, (maxMemoryBytes-minSpareBytes)/size, count)
	ticket := newTestTicket(controller, 1)
	require.NoError(t, ticket.ReserveMemory(t.Context(), Downloads, size))
	require.NoError(t, ticket.ReserveSpareMemory(Downloads, size), "the request has that memory already")
	require.Error(t, ticket.ReserveSpareMemory(Downloads, 2*size))
	require.EqualValues(t, size, ticket.GetReservedBytes())
}
