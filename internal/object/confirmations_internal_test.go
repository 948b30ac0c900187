package object

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConfirmationWaitsForOnlyOneCopy(t *testing.T) {
	answers := make(chan *copyCheck, 4)
	answers <- &copyCheck{indexes: []int{0, 1}, results: []error{nil, io.EOF}}
	answers <- &copyCheck{indexes: []int{1}} // Its node is unreachable.
	answers <- &copyCheck{indexes: []int{1}, results: []error{nil}}
	answers <- &copyCheck{indexes: []int{0}, results: []error{nil}}
	isUnconfirmed := map[int]bool{0: true, 1: true}
	receiveCopyChecks(answers, len(answers), isUnconfirmed)
	require.Empty(t, isUnconfirmed)
	require.Len(t, answers, 1)
}
