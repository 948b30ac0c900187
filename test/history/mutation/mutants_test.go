package mutation

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Running the mutants takes minutes. This finds at once an edit that a change to the product has broken.
func TestEveryEditMatchesTheSource(t *testing.T) {
	for _, mutant := range Mutants {
		t.Run(mutant.Name, func(t *testing.T) {
			sources := map[string]string{}
			for _, edit := range slices.Concat(volatileEdits, mutant.Edits) {
				if _, isLoaded := sources[edit.Path]; !isLoaded {
					source, err := os.ReadFile(filepath.Join("../../..", edit.Path))
					require.NoError(t, err)
					sources[edit.Path] = string(source)
				}
				edited, err := edit.apply(sources[edit.Path])
				require.NoError(t, err)
				sources[edit.Path] = edited
			}
		})
	}
}
