package image

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/rpc"
)

type fixture struct {
	*testing.T
	cache     *Cache
	config    Config
	freeBytes atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{T: t}
	f.freeBytes.Store(1 << 40)
	f.config = Config{
		Directory: t.TempDir(), UID: os.Geteuid(), GID: os.Getegid(), MaxIdleBytes: 1 << 40,
		GetFreeBytes: f.freeBytes.Load, Logger: slog.New(slog.DiscardHandler),
	}
	f.reopenCache()
	return f
}

func (f *fixture) reopenCache() {
	var err error
	f.cache, err = OpenCache(f.config)
	require.NoError(f, err)
	f.Cleanup(f.cache.Close)
}

type testImage struct {
	Source
	Archive    Archive
	stream     []byte
	fetchCount atomic.Int64
}

func runScript(t *testing.T, directory, script string) string {
	command := exec.Command("bash", "-ec", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// packImage returns the image of what script leaves in an empty directory.
func (f *fixture) packImage(script string) *testImage {
	directory := f.TempDir()
	runScript(f.T, directory, script)
	var stream bytes.Buffer
	archive, err := PackDirectory(f.Context(), directory, &stream)
	require.NoError(f, err)
	image := &testImage{Archive: archive, stream: stream.Bytes()}
	image.Source = Source{Digest: archive.Digest, Fetch: func(_ context.Context, output io.Writer, _ bool) error {
		image.fetchCount.Add(1)
		_, err := output.Write(image.stream)
		return err
	}}
	return image
}

// acquireLease returns a lease, and a function that returns once it has ended.
func (f *fixture) acquireLease(image *testImage) (lease *Lease, release func()) {
	ctx, cancel := context.WithCancel(f.Context())
	lease, err := f.cache.Acquire(ctx, image.Source)
	require.NoError(f, err)
	return lease, func() {
		cancel()
		require.Eventually(f, func() bool {
			f.cache.mutex.Lock()
			defer f.cache.mutex.Unlock()
			return lease.tree.leaseCount == 0
		}, time.Minute, time.Millisecond)
	}
}

func (f *fixture) countDirectories() int {
	entries, err := os.ReadDir(f.config.Directory)
	require.NoError(f, err)
	return len(entries)
}

const (
	sampleScript = "mkdir -p lib/a bin; echo data >lib/a/file; echo tool >bin/tool; ln -s /etc/passwd link"
	listScript   = "find . -printf '%p %y %m %l\n' | sort; cat lib/a/file bin/tool"
)

func TestUnpackedTreeEqualsThePackedOne(t *testing.T) {
	f := newFixture(t)
	image := f.packImage(`mkdir -p d/e; echo a >d/first; ln d/first second; ln -s ../x d/link; mkfifo pipe; truncate -s 64M sparse
		echo b >setuid; chmod 4750 setuid; echo c >d/e/hidden; chmod 0 d/e/hidden d/e; touch -d @1000 d/first d`)
	image.IsTemporary = true
	lease, release := f.acquireLease(image)
	require.Equal(t, "2 1000\n1000\nfifo\n750\n../x\nc\nsparse\n", runScript(t, lease.Directory,
		`stat -c '%h %Y' second; stat -c %Y d; stat -c %F pipe; stat -c %a setuid; readlink d/link; cat d/e/hidden
		(( $(stat -c '%s == 64 << 20 && %b < 2048' sparse) )) && echo sparse`))
	require.NoError(t, lease.Verify(t.Context()))
	release()
	f.cache.evictTrees(time.Now(), 0)
	require.Zero(t, f.countDirectories())

	image.IsTemporary = false
	lease, _ = f.acquireLease(image)
	require.NoFileExists(t, lease.Directory+"/pipe")
}

func TestContentDigestIgnoresOnlyTimes(t *testing.T) {
	f := newFixture(t)
	const script = "echo a >a; echo a >b; ln -s a c; "
	expected := f.packImage(script).Archive.ContentDigest
	require.Equal(t, expected, f.packImage(script+"touch -d @5 a").Archive.ContentDigest)
	for _, change := range []string{"echo b >a", "chmod +x a", "ln -f a b", "ln -sf b c", "mkdir d", "mv a e"} {
		require.NotEqual(t, expected, f.packImage(script+change).Archive.ContentDigest, change)
	}
}

func TestPackingRefusesAPathBeyondTheLimit(t *testing.T) {
	directory := t.TempDir()
	runScript(t, directory, "for _ in {1..30}; do mkdir $(printf %0200d 0); cd 0*; done")
	_, err := PackDirectory(t.Context(), directory, io.Discard)
	require.ErrorIs(t, err, imagefile.ErrInvalid)
}

func TestImageIsFetchedOnceAcrossJobsAndRestarts(t *testing.T) {
	f := newFixture(t)
	image := f.packImage(sampleScript)
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() { f.acquireLease(image) })
	}
	group.Wait()
	f.reopenCache()
	lease, release := f.acquireLease(image)
	require.NoError(t, lease.Verify(t.Context()))
	release()
	f.cache.evictTrees(time.Now().Add(2*unloadTimeout), 0)
	require.Empty(t, f.cache.watcher.directories)
	f.acquireLease(image)
	require.EqualValues(t, 1, image.fetchCount.Load())
}

// startForks keeps children between their fork and their execve until the test ends.
func startForks(t *testing.T) {
	var forks sync.WaitGroup
	t.Cleanup(forks.Wait)
	for range 4 {
		forks.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
}

func TestForksDuringTheUnpackingDamageNoImage(t *testing.T) {
	f := newFixture(t)
	image := f.packImage("for name in {1..20}; do echo >$name; done; cp /bin/true z")
	startForks(t)
	for round := range 20 {
		lease, release := f.acquireLease(image)
		require.NoError(t, exec.Command(lease.Directory+"/z").Run())
		require.NoError(t, lease.Verify(t.Context()))
		require.EqualValues(t, round+1, image.fetchCount.Load())
		release()
		f.cache.evictTrees(time.Now(), 1<<60)
	}
}

var damageScripts = []string{
	"touch -r lib/a/file ../time; echo DATA >lib/a/file; touch -r ../time lib/a/file", ": >lib/a/file", "rm bin/tool", "rm -r lib",
	"chmod +x bin/tool", "echo >bin/extra", "ln -sfn /etc/group link", "mv lib/a lib/b", `rm -r "$PWD"`,
}

func TestDamageIsFoundDuringAJobBetweenJobsAndAfterARestart(t *testing.T) {
	f := newFixture(t)
	image := f.packImage(sampleScript)
	lease, _ := f.acquireLease(image)
	expected := runScript(t, lease.Directory, listScript)
	for _, script := range damageScripts {
		for _, findDamage := range []func(){
			func() { require.ErrorIs(t, lease.Verify(t.Context()), ErrDamaged, script) },
			func() {},
			func() {
				f.reopenCache()
				f.cache.evictTrees(time.Now(), 0)
			},
		} {
			runScript(t, lease.Directory, script)
			findDamage()
			damaged := lease
			lease, _ = f.acquireLease(image)
			require.Equal(t, expected, runScript(t, lease.Directory, listScript), script)
			require.NoError(t, lease.Verify(t.Context()))
			require.ErrorIs(t, damaged.Verify(t.Context()), ErrDamaged, script)
			require.NoError(t, os.RemoveAll(filepath.Dir(damaged.Directory)))
		}
	}
}

// linkOutside returns another name of a file. A write through it causes no event in the tree, like damage on the disk.
func (f *fixture) linkOutside(lease *Lease, name string) string {
	path := filepath.Join(f.TempDir(), "link")
	require.NoError(f, os.Link(filepath.Join(lease.Directory, name), path))
	return path
}

func TestDamageWithoutAnEventIsFoundInEachFileThatWasOpened(t *testing.T) {
	f := newFixture(t)
	image := f.packImage(sampleScript)
	lease, _ := f.acquireLease(image)
	require.NoError(t, os.WriteFile(f.linkOutside(lease, "lib/a/file"), []byte("DATA\n"), 0))
	runScript(t, lease.Directory, "cat bin/tool")
	lease.ReportFailure()
	require.NoError(t, lease.Verify(t.Context()), "a job pays only for the files that were read")
	runScript(t, lease.Directory, "cat lib/a/file")
	require.ErrorIs(t, lease.Verify(t.Context()), ErrDamaged)
}

func TestEveryEntryIsLookedUpAfterAFailedTaskOrAnEvictionAndPeriodically(t *testing.T) {
	setExpiry := func(lease *Lease, expiry time.Time) {
		lease.tree.structure.mutex.Lock()
		defer lease.tree.structure.mutex.Unlock()
		lease.tree.structure.expiry = expiry
	}
	f, expire := newFixture(t), func(lease *Lease) { setExpiry(lease, time.Now()) }
	require.Contains(t, readReclaimCounters(f.cache.vmstatPath), "slabs_scanned")
	f.cache.vmstatPath = filepath.Join(t.TempDir(), "vmstat")
	setScanCount := func(count int) {
		require.NoError(t, os.WriteFile(f.cache.vmstatPath, fmt.Appendln(nil, "slabs_scanned", count), 0o600))
	}
	setScanCount(0)
	for index, trigger := range []func(*Lease){(*Lease).ReportFailure, expire, func(*Lease) { setScanCount(1) }} {
		lease, _ := f.acquireLease(f.packImage(fmt.Sprint(sampleScript, index)))
		require.NoError(t, lease.Verify(t.Context()))
		setExpiry(lease, time.Now().Add(time.Hour))
		require.NoError(t, os.Chmod(f.linkOutside(lease, "bin/tool"), 0o400))
		require.NoError(t, lease.Verify(t.Context()))
		trigger(lease)
		require.ErrorIs(t, lease.Verify(t.Context()), ErrDamaged)
	}
}

func TestEverythingIsVerifiedWithoutCompleteEvents(t *testing.T) {
	f := newFixture(t)
	for index, loseEvents := range []func(){
		func() { f.cache.watcher.recordEvent(-1, 0x4000, "") },
		func() { f.cache.watcher.isClosed = true },
		func() {}, // The closed watcher accepts no tree.
	} {
		lease, _ := f.acquireLease(f.packImage(fmt.Sprint(sampleScript, index)))
		require.NoError(t, os.WriteFile(f.linkOutside(lease, "lib/a/file"), []byte("DATA\n"), 0))
		f.cache.watcher.mutex.Lock()
		loseEvents()
		f.cache.watcher.mutex.Unlock()
		require.ErrorIs(t, lease.Verify(t.Context()), ErrDamaged)
	}
}

// A crash or a power loss may keep any subset of the unsynced writes.
func TestInterruptedUnpackingIsNeverUsed(t *testing.T) {
	f := newFixture(t)
	image := f.packImage(sampleScript)
	lease, _ := f.acquireLease(image)
	expected := runScript(t, lease.Directory, listScript)
	for _, script := range []string{
		"rm ../index", ": >../index", "truncate -s -1 ../index", "truncate -s 0 bin/tool; truncate -s 5 bin/tool", "rm -r lib/a",
	} {
		runScript(t, lease.Directory, script)
		f.reopenCache()
		lease, _ = f.acquireLease(image)
		require.Equal(t, expected, runScript(t, lease.Directory, listScript), script)
		f.cache.evictTrees(time.Now(), 0)
		require.Equal(t, 1, f.countDirectories(), script)
	}
}

func TestFailedFetchLeavesNothing(t *testing.T) {
	f := newFixture(t)
	image, other := f.packImage(sampleScript+"; head -c 3M /dev/urandom >random"), f.packImage(sampleScript)
	for name, test := range map[string]struct {
		stream                []byte
		fetchErr, expectedErr error
	}{
		"truncated":     {image.stream[:len(image.stream)/2], nil, imagefile.ErrInvalid},
		"another image": {other.stream, nil, imagefile.ErrInvalid},
		"interrupted":   {image.stream[:len(image.stream)/2], fs.ErrClosed, fs.ErrClosed},
	} {
		_, err := f.cache.Acquire(t.Context(), Source{Digest: image.Digest, Fetch: func(_ context.Context, output io.Writer, _ bool) error {
			_, err := output.Write(test.stream)
			return errors.Join(err, test.fetchErr)
		}})
		require.ErrorIs(t, err, test.expectedErr, name)
		require.Zero(t, f.countDirectories(), name)
	}
	_, err := f.cache.Acquire(t.Context(), Source{Digest: image.Digest, Fetch: func(_ context.Context, output io.Writer, isRetry bool) error {
		stream := bytes.Clone(image.stream)
		if !isRetry {
			stream[len(stream)/2+rand.New(rand.NewPCG(1, 0)).IntN(100)] ^= 1
		}
		_, err := output.Write(stream)
		return err
	}})
	require.NoError(t, err)
}

func TestFullDiskIsReportedAndLeavesNothing(t *testing.T) {
	f := newFixture(t)
	image := f.packImage("head -c 1M /dev/urandom >random")
	f.freeBytes.Store(512 << 10)
	for _, image.IsTemporary = range []bool{false, true} {
		f.cache.config.GetFreeBytes = func() int64 { return f.freeBytes.Add(-100 << 10) }
		_, err := f.cache.Acquire(t.Context(), image.Source)
		require.Equal(t, rpc.NoSpace, rpc.GetCode(err), "%v", err)
		require.Zero(t, f.countDirectories())
	}
}

func TestUnusedImagesAreEvictedOldestFirst(t *testing.T) {
	f := newFixture(t)
	f.cache.config.MaxIdleBytes = 2500 << 10
	var leases []*Lease
	for index := range 4 {
		lease, release := f.acquireLease(f.packImage(fmt.Sprint("truncate -s 1M ", index)))
		if leases = append(leases, lease); index > 0 {
			release()
		}
	}
	requireKept := func(expected ...bool) {
		f.cache.evictTrees(time.Now(), 0)
		for index, lease := range leases {
			_, err := os.Stat(lease.Directory)
			require.Equal(t, expected[index], err == nil, "image %d", index)
		}
	}
	requireKept(true, false, true, true)
	f.freeBytes.Store(100 << 10)
	requireKept(true, false, false, true)
	f.freeBytes.Store(1 << 30)
	f.cache.config.MaxIdleBytes = 1
	requireKept(true, false, false, true)
	f.freeBytes.Store(0)
	requireKept(true, false, false, false)
}

func TestImageGainsAMountPointForHosts(t *testing.T) {
	f := newFixture(t)
	for script, expected := range map[string]string{
		"mkdir etc":                      "./etc/hosts 0\n",
		"mkdir etc; echo own >etc/hosts": "./etc/hosts 4\n",
		"mkdir etc; ln -s a etc/hosts":   "./etc/hosts 1\n",
		"mkdir other; ln -s other etc":   "",
		"echo >etc":                      "",
	} {
		lease, _ := f.acquireLease(f.packImage(script))
		require.Equal(t, expected, runScript(t, lease.Directory, `find . -name hosts -printf '%p %s\n'`), script)
		lease.ReportFailure()
		require.NoError(t, lease.Verify(t.Context()), script)
	}
}

// Unloading the tree under the lookups would crash the node.
func TestTreeStaysLoadedDuringTheLookupsOfAnEndedLease(t *testing.T) {
	f := newFixture(t)
	image := f.packImage(sampleScript)
	first, release := f.acquireLease(image)
	release()
	first.tree.structure.mutex.Lock()
	_, err := f.cache.Acquire(t.Context(), image.Source)
	require.NoError(t, err)
	f.cache.releaseTree(first.tree)
	f.cache.evictTrees(time.Now().Add(2*unloadTimeout), 0)
	require.NotNil(t, first.tree.index)
	f.cache.retainTree(image.Source) // The end of the test's context releases the lease again.
	first.tree.structure.mutex.Unlock()
}
