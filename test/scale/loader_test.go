// Package scale measures one metadata shard at the size of a large installation. It has benchmarks only:
//
//	go test ./test/scale -run - -bench Shard -timeout 1h -records 19000000 -database DIRECTORY
//
// The replicas share the loaded files through hard links, so TMPDIR must be on the file system of DIRECTORY.
package scale

import (
	"crypto/md5"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

var (
	recordCount       = flag.Int("records", 400_000, "number of records in the shard")
	cacheBytes        = flag.Uint64("cache-bytes", 512<<20/11, "block cache and memtables of a replica; the default is the share of one of a host's 11 shards in 512 MiB")
	databaseDirectory = flag.String("database", "", "directory that keeps the loaded database between runs (default: a temporary one)")
)

const (
	// Each loader has its own bucket and writer.
	loaderCount      = 8
	firstBucketID    = 1000
	projectCount     = 50
	nodesPerSite     = 600
	recordsPerBatch  = 500
	recordsPerSample = 16
)

var storageNodes = func() (nodes [2 * nodesPerSite]uint32) {
	for index := range nodes {
		nodes[index] = uint32(rpc.ComputeNodeID(fmt.Sprint("storage-", index)))
	}
	return nodes
}()

func makeBucket(loader int) *metadatapb.BucketRef {
	return &metadatapb.BucketRef{Id: uint64(firstBucketID + loader), Generation: 1}
}

// formatKey returns about 70 bytes. The projects of a bucket grow at the same time.
func formatKey(index int) string {
	sample := index / projectCount / recordsPerSample
	return fmt.Sprintf("project-%02d/run-%04d/sample-%07d/lane-%d/reads-%08x.fastq.gz", index%projectCount, sample/100, sample, index%8, uint32(index)*0x9e3779b1)
}

// makeObject derives the sizes, checksums and nodes from id, so they are as incompressible as real ones.
func makeObject(key string, id *blobpb.WriteID) *metadatapb.Object {
	digest := md5.Sum(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.Writer), id.Sequence))
	entropy := md5.Sum(digest[:])
	random := binary.BigEndian.Uint64(entropy[8:])
	eastIndex := random % nodesPerSite
	westIndex := nodesPerSite + (eastIndex+random>>16%10)%nodesPerSite
	return &metadatapb.Object{
		Key: key, Md5: digest[:], ModifiedUnixMs: 1_800_000_000_000 + int64(id.Sequence)*137,
		Blob: &blobpb.Blob{
			Id: id, Size: int64(4096 + random>>40), Checksum: binary.BigEndian.Uint64(entropy[:]),
			Copies: []*blobpb.Copy{{Node: storageNodes[eastIndex], Id: id}, {Node: storageNodes[westIndex], Id: id}},
		},
		Attributes: &metadatapb.Attributes{
			Headers:  []*metadatapb.Pair{{Name: "content-type", Value: "application/gzip"}},
			Checksum: &metadatapb.ClientChecksum{Algorithm: "CRC64NVME", Digest: entropy[:8]},
		},
	}
}

// loadRecords drives the real state machine, without Raft.
func loadRecords(database *pebble.DB, loader int) error {
	machine, writerID := shard.NewMachine(0), uint64(loader+1)*0x9e3779b97f4a7c15
	if err := machine.Load(database); err != nil {
		return err
	}
	for first, total := 0, *recordCount/loaderCount; first < total; first += recordsPerBatch {
		end := min(first+recordsPerBatch, total)
		command := &metadatapb.Command{Version: shard.FormatVersion, Writer: writerID, Progress: &metadatapb.Progress{Revision: uint64(end), Mark: uint64(end + 1)}}
		for index := first; index < end; index++ {
			id := &blobpb.WriteID{Writer: writerID, Sequence: uint64(index + 1)}
			put := &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: makeObject(formatKey(index), id)}}
			encoded, err := (&metadatapb.Mutation{Writer: writerID, Sequence: id.Sequence, Bucket: makeBucket(loader), Operation: put}).MarshalVT()
			if err != nil {
				return err
			}
			command.Mutations = append(command.Mutations, encoded)
			command.Progress.OpenDistances = append(command.Progress.OpenDistances, uint64(index-first+1))
		}
		if err := applyCommand(database, machine, command); err != nil {
			return err
		}
	}
	return nil
}

func applyCommand(database *pebble.DB, machine *shard.Machine, command *metadatapb.Command) error {
	encoded, err := command.MarshalVT()
	if err != nil {
		return err
	}
	batch := database.NewIndexedBatch()
	defer batch.Close()
	// Index 1 is where every group's log starts.
	if reply, err := machine.Apply(batch, 1, encoded); err != nil || len(reply) > 0 {
		return fmt.Errorf("the shard did not apply every record: reply %q, error %w", reply, err)
	}
	if err := machine.FinishBatch(batch); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// openLoadedDatabase loads the records unless the directory exists.
func openLoadedDatabase(b *testing.B) *pebble.DB {
	directory := *databaseDirectory
	if directory == "" {
		directory = filepath.Join(b.TempDir(), "database")
	}
	_, statErr := os.Stat(directory)
	options := consensus.NewDatabaseOptions()
	options.CacheSize, options.CompactionConcurrencyRange = 1<<30, func() (int, int) { return loaderCount, loaderCount }
	database, err := pebble.Open(directory, options)
	require.NoError(b, err)
	if statErr != nil {
		startTime := time.Now()
		var loaders errgroup.Group
		for loader := range loaderCount {
			loaders.Go(func() error { return loadRecords(database, loader) })
		}
		require.NoError(b, loaders.Wait())
		require.NoError(b, database.Flush())
		total := database.Metrics().Total()
		printResult("load", "%v, write amplification %.1f", time.Since(startTime).Round(time.Second), total.WriteAmp())
	}
	for database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(time.Second)
	}
	total := database.Metrics().Total()
	printResult("disk", "%d MB, %d bytes a record", total.TablesSize/1e6, total.TablesSize/int64(*recordCount))
	return database
}

func printResult(name, format string, values ...any) {
	fmt.Printf("%-28s %s\n", name, fmt.Sprintf(format, values...))
}
