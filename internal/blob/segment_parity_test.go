package blob

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/format"
)

// The stores of these tests write the format of a new cluster.
func init() { format.Activate(format.Current) }

// segmentFixture is a store with one large segment.
type segmentFixture struct {
	t        *testing.T
	store    *Store
	contents [][]byte
}

func newSegmentFixture(t *testing.T, config Config) *segmentFixture {
	f := &segmentFixture{t: t}
	f.openStore(config)
	return f
}

func (f *segmentFixture) openStore(config Config) {
	tuning := manualTuning
	tuning.segmentSize = 32 << 20
	f.store = openTestStore(f.t, config, tuning)
}

// appendCopies stores copies of up to maxSize bytes, and returns the size of the segment.
func (f *segmentFixture) appendCopies(random *rand.Rand, count, maxSize int) int64 {
	for range count {
		data := makeData(len(f.contents), 1+random.IntN(maxSize))
		require.NoError(f.t, storeData(f.store, len(f.contents), data))
		f.contents = append(f.contents, data)
	}
	return f.store.listSegments()[0].size
}

// requireCorrectable reads each copy that is not nil, with the parity where it is damaged.
func (f *segmentFixture) requireCorrectable(round int) {
	for sequence, expected := range f.contents {
		if expected == nil {
			continue
		}
		o, err := f.store.open(makeKey(makeID(sequence)))
		if err != nil {
			o, err = f.store.correctRecord(makeKey(makeID(sequence)), err)
		}
		require.NoError(f.t, err, "round %d, copy %d", round, sequence)
		requireSameBytes(f.t, expected, o.data, round, sequence)
	}
}

// chooseBadSectors returns a run of sectors below size that the parity can correct.
func chooseBadSectors(random *rand.Rand, size int64) (start, end int64) {
	lastSector := size/sectorSize - 1
	sector := []int64{0, lastSector, random.Int64N(lastSector + 1)}[random.IntN(3)]
	return sector * sectorSize, min(sector+1+random.Int64N(stripeCount), lastSector+1) * sectorSize
}

func TestAppendKeepsTheParityOfAnEarlierBadSector(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 10 {
		f := newSegmentFixture(t, Config{FS: vfs.NewMem()})
		start, end := chooseBadSectors(random, f.appendCopies(random, 30, 100_000))
		f.store.maintainSegments()
		overwriteRange(t, f.store.fs, findFile(t, f.store, segmentSuffix), start, end)
		for range 2 {
			f.appendCopies(random, 3, 100_000)
			require.NoError(t, f.store.CheckCopy(t.Context(), makeID(len(f.contents)-1), true))
			f.store.maintainSegments()
		}
		f.requireCorrectable(round)
	}
}

func TestBadSectorOfTheActiveSegmentIsCorrectedAfterACrash(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for round := range 24 {
		memory := vfs.NewCrashableMem()
		f := newSegmentFixture(t, Config{FS: memory})
		maxSize := []int{1000, 10_000, 100_000}[round%3]
		start, end := chooseBadSectors(random, f.appendCopies(random, 40, maxSize))
		f.store.maintainSegments()
		f.appendCopies(random, random.IntN(3), maxSize) // These have no parity at the crash.
		disk := &badSectorFS{FS: memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})}
		if round%2 == 0 {
			overwriteRange(t, disk, findFile(t, f.store, segmentSuffix), start, end)
		} else {
			disk.start.Store(start)
			disk.end.Store(end)
		}
		for range 2 { // The second start has a table.
			f.openStore(Config{FS: disk})
			f.store.maintainSegments()
			f.requireCorrectable(round)
			require.NoError(t, f.store.Close())
		}
	}
}

func TestParityOfASealedSegmentSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	random, memory := rand.New(rand.NewPCG(5, 6)), vfs.NewCrashableMem()
	f := newSegmentFixture(t, Config{FS: memory})
	start, end := chooseBadSectors(random, f.appendCopies(random, 30, 100_000))
	require.NoError(t, f.store.Close())
	directory, err := memory.OpenDir(f.store.segmentDirectory)
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
	require.NoError(t, directory.Close())
	disk := memory.CrashClone(vfs.CrashCloneCfg{})
	overwriteRange(t, disk, findFile(t, f.store, segmentSuffix), start, end)
	f.openStore(Config{FS: disk})
	f.requireCorrectable(0)
}

func TestScrubRenewsTheParityOfASegment(t *testing.T) {
	t.Parallel()
	random, disk := rand.New(rand.NewPCG(7, 8)), vfs.NewMem()
	f := newSegmentFixture(t, Config{FS: disk})
	start, end := chooseBadSectors(random, f.appendCopies(random, 10, 100_000))
	require.NoError(t, f.store.Close())
	f.openStore(Config{FS: disk})
	for pass := range 2 {
		overwriteRange(t, disk, findFile(t, f.store, paritySuffix), 0, int64(chunkParitySize-pass))
		for sequence := range f.contents {
			require.NoError(t, f.store.CheckCopy(t.Context(), makeID(sequence), true))
		}
		f.store.maintainSegments()
	}
	overwriteRange(t, disk, findFile(t, f.store, segmentSuffix), start, end)
	f.requireCorrectable(0)
}

func TestParityRestoresTheLastSectorOfATruncatedSegment(t *testing.T) {
	t.Parallel()
	config := Config{FS: vfs.Default, Directory: t.TempDir()}
	f := newSegmentFixture(t, config)
	size := f.appendCopies(rand.New(rand.NewPCG(9, 10)), 40, 1000)
	require.NoError(t, f.store.Close())
	require.NoError(t, os.Truncate(findFile(t, f.store, segmentSuffix), size/sectorSize*sectorSize))
	f.openStore(config)
	f.store.maintainSegments()
	f.requireCorrectable(0)
}

func TestDeallocationKeepsTheParityOfADamagedRecord(t *testing.T) {
	t.Parallel()
	f := newSegmentFixture(t, Config{FS: vfs.Default, Directory: t.TempDir()})
	f.appendCopies(rand.New(rand.NewPCG(11, 12)), 60, 100_000)
	f.store.appender.sealActiveSegment()
	f.store.maintainSegments()
	for sequence := 1; sequence < len(f.contents); sequence++ {
		require.NoError(t, f.store.DeleteCopies(makeIDs(sequence)))
		f.contents[sequence] = nil
	}
	overwriteRange(t, f.store.fs, findFile(t, f.store, segmentSuffix), 0, sectorSize)
	g := f.store.listSegments()[0].segment
	require.NoError(t, f.store.reclaimInPlace(g, f.store.collectLiveEntries(g)))
	f.requireCorrectable(0)
}
