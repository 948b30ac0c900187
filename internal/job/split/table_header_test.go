package split

import (
	"strings"
	"testing"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugFirstRowOfWordsIsTakenForAHeader(t *testing.T) {
	const firstRow = "s0,Undetermined\n"
	pieces, _, err := listPieces([]byte(firstRow+strings.Repeat("s1,23.5\n", 100)), 70, Format{Name: api.SplitCSV})
	count := strings.Count(strings.Join(pieces, ""), firstRow)
	testenv.ExpectBugIf(t, "K17", err == nil && count > 1, "the pieces have the first row %d times", count)
}
