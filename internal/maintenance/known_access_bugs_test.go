package maintenance_test

import (
	"io"
	"testing"

	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugStorageNodeReadsAnObjectThatItDoesNotHold(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() { f.putObject("key", []byte("private")) })
	_, reader, err := f.GetNode("east-storage-2").Objects.OpenVersion(f.ctx, f.bucket, "key", "",
		func(version *metadatapb.Object) (int64, int64, error) { return 0, version.Blob.Size, nil })
	var content []byte
	if err == nil {
		defer reader.Close()
		content, err = io.ReadAll(reader)
	}
	testenv.ExpectBugIf(t, "K34a", err == nil, "a node without a copy or a task has read %q", content)
}
