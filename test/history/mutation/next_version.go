package mutation

import "fmt"

// NextVersionUnixMs is the time that the shards of NextVersionEdits give each new object once that version is active.
const NextVersionUnixMs = 4_000_000_000_000

// NextVersionEdits make a build of the following release, which changes the effect of PutObject.
// Replicas that switched at different entries would have different state hashes.
var NextVersionEdits = []Edit{
	{"internal/format/format.go", "Current = Version5", "Current = Version5 + 1"},
	{"internal/format/format.go", "OldestActive = Version4", "OldestActive = Version5"},
	{"internal/metadata/shard/mutation.go", "	if commandWriter == 0 && mutation.GetEndHold() != nil {", `
	if object := mutation.GetPutObject().GetObject(); object != nil && m.HasVersion(format.Current) {
		object.ModifiedUnixMs = ` + fmt.Sprint(NextVersionUnixMs) + `
	}
	if commandWriter == 0 && mutation.GetEndHold() != nil {`},
}
