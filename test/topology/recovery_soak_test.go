package topology

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

var (
	recoverySeed       = flag.Uint64("recovery-seed", 1, "seed of the faults in TestRecoveriesLoseNoConfirmedWrite")
	recoveryRoundCount = flag.Int("recovery-rounds", 1, "its number of restores")
)

const (
	salvageBucket = "lost-found"
	// maxKillDelay covers the steps of each command on an idle machine.
	maxKillDelay    = 600 * time.Millisecond
	maxAttemptCount = 8
	// Each piece stores itself under its first line. The last one waits for the backup, so the other files are staged in it.
	publishingCommand = `cat > piece; cp piece "$MOBULA_OUTPUT_DIR/$(head -n 1 piece)"; if grep -q last piece; then sleep 4; fi`
)

// recoverySoak runs an operator's commands beside writes and jobs, and kills a process during each.
type recoverySoak struct {
	*topologyFixture
	random *rand.Rand
}

// runInterrupted kills the command or a node in east during the first attempt, and repeats the command until it
// succeeds. getArguments takes the attempt's number.
func (s *recoverySoak) runInterrupted(getArguments func(attempt int) []string) {
	victims := []string{"command", "east-gateway-1", "east-metadata-1", "east-metadata-2", "east-metadata-3", "east-storage-1"}
	victim, delay := victims[s.random.IntN(len(victims))], time.Duration(s.random.Int64N(int64(maxKillDelay)))
	for attempt := range maxAttemptCount {
		var output strings.Builder
		command := s.NewCommand(east, harness.Binary, append([]string{"admin"}, getArguments(attempt)...)...)
		command.Stdout, command.Stderr = &output, &output
		require.NoError(s.t, command.Start())
		if attempt == 0 {
			time.Sleep(delay)
			s.killVictim(victim, command.Process.Kill)
		}
		err := command.Wait()
		s.t.Logf("%s: %q, attempt %d, with %s killed after %v: %v\n%s", time.Now().Format(time.TimeOnly), getArguments(attempt), attempt, victim, delay, err, &output)
		if err == nil {
			return
		}
		time.Sleep(time.Duration(attempt) * time.Second)
	}
	require.Fail(s.t, "the command has failed in every attempt", "%q", getArguments(0))
}

func (s *recoverySoak) killVictim(victim string, killCommand func() error) {
	if victim == "command" {
		_ = killCommand() // It may have exited.
		return
	}
	require.NoError(s.t, s.Kill(s.t.Context(), victim))
	require.NoError(s.t, s.Start(s.t.Context(), victim))
}

func (s *recoverySoak) runFixedCommand(arguments ...string) {
	s.runInterrupted(func(int) []string { return arguments })
}

// readObjects returns the contents under prefix by key.
func (s *recoverySoak) readObjects(bucket, prefix string) (objects map[string][]byte) {
	harness.WaitUntil(s.t, func(t *assert.CollectT) {
		objects = map[string][]byte{}
		for entry, err := range s.East.ListObjects(s.t.Context(), bucket, client.ListOptions{Prefix: prefix}) {
			require.NoError(t, err)
			objects[entry.Key], _, err = s.East.GetObject(s.t.Context(), bucket, entry.Key)
			require.NoError(t, err, entry.Key)
		}
	})
	return objects
}

// startPublishingJob returns a function that waits for the job, and records its files as confirmed writes.
func (s *recoverySoak) startPublishingJob(round int) (finish func()) {
	var lines strings.Builder
	for index := range 20000 {
		fmt.Fprintf(&lines, "line-%d-%d\n", round, index)
	}
	input, prefix := fmt.Sprint("input-", round), fmt.Sprintf("published-%d/", round)
	_, err := s.East.PutObject(s.t.Context(), topologyBucket, input, []byte(lines.String()+"last\n"), client.PutOptions{})
	require.NoError(s.t, err)
	id := strings.TrimSpace(s.RunCommand(east, harness.Binary, "job", "submit", "--publish", "s3://runs/"+prefix,
		"--split", "64KB", "--record-lines", "1", "--map", publishingCommand, "s3://runs/"+input))
	time.Sleep(time.Second)
	return func() {
		s.RunCommand(east, harness.Binary, "job", "wait", id)
		files := s.readObjects(topologyBucket, prefix)
		require.NotEmpty(s.t, files)
		for key, data := range files {
			s.recordWrite(key, data)
		}
	}
}

// deleteObjects deletes some of listed, which only the backup then retains.
func (s *recoverySoak) deleteObjects(listed map[string][]byte) {
	for _, key := range slices.Sorted(maps.Keys(listed))[:5] {
		require.NoError(s.t, s.East.DeleteObject(s.t.Context(), topologyBucket, key))
	}
}

func (s *recoverySoak) removeAndAddWest() {
	s.runFixedCommand("site", "remove", west, "--temporary", "--yes", "--accept-data-loss")
	harness.WaitUntil(s.t, func(t *assert.CollectT) { assert.NoError(t, s.putNewObject(s.t.Context(), s.East, 3000)) })
	s.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assertVoters(t, status, east, east, witness) })
	s.runFixedCommand("site", "add", west, "--yes")
	s.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assert.True(t, status.TwoSiteDurability) })
}

// restoreBackup repeats an interrupted restore as a rollback, since some groups may serve again.
func (s *recoverySoak) restoreBackup(directory string, isMetadataLost bool) {
	if isMetadataLost {
		s.destroyMetadata(false)
	}
	s.runInterrupted(func(attempt int) []string {
		if isMetadataLost && attempt == 0 {
			return []string{"restore", directory, "--no-salvage"}
		}
		return []string{"restore", directory, "--no-salvage", "--accept-data-loss", "--yes"}
	})
}

// checkWrites requires the objects of expected under their keys, and every other confirmed write there or in the
// salvage bucket. It keeps the former as the confirmed ones.
func (s *recoverySoak) checkWrites(expected map[string][]byte) {
	stored, isSalvaged := s.readObjects(topologyBucket, ""), map[string]bool{}
	for _, data := range s.readObjects(salvageBucket, "") {
		isSalvaged[string(data)] = true
	}
	for key, data := range s.getConfirmed() {
		_, isExpected := expected[key]
		if actual, isStored := stored[key]; isStored || isExpected {
			require.True(s.t, isStored && string(actual) == string(data), "%s is absent or has other bytes", key)
		} else {
			require.True(s.t, isSalvaged[string(data)], "%s is neither restored nor salvaged", key)
			delete(s.confirmed, key)
		}
	}
}

func (s *recoverySoak) runRound(round int) {
	stopLoad, finishJob := s.startLoad(east), s.startPublishingJob(round)
	expected, root, directory := s.getConfirmed(), s.t.TempDir(), ""
	s.runInterrupted(func(attempt int) []string {
		directory = filepath.Join(root, fmt.Sprint(attempt))
		return []string{"backup", directory}
	})
	finishJob()
	s.deleteObjects(expected)
	if s.random.IntN(2) == 0 {
		s.removeAndAddWest()
	}
	s.restoreBackup(directory, s.random.IntN(2) == 0)
	stopLoad()
	confirmedBeforeEnd := s.getConfirmed()
	stopLoad = s.startLoad(east, west)
	s.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assertFiveVoters(t, status) })
	s.runFixedCommand("salvage")
	stopLoad()
	for key, data := range s.getConfirmed() {
		if _, isEarlier := confirmedBeforeEnd[key]; !isEarlier {
			expected[key] = data
		}
	}
	s.runFixedCommand("gc", "--delete-kept")
	s.checkWrites(expected)
	s.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.True(t, status.TwoSiteDurability, status.Problems)
	})
	harness.WaitUntil(s.t, func(t *assert.CollectT) {
		_, err := s.East.CheckCopies(s.t.Context(), true, func(problem *api.FsckProblem) error { return fmt.Errorf("%+v", problem) })
		assert.NoError(t, err)
	})
}

func TestRecoveriesLoseNoConfirmedWrite(t *testing.T) {
	s := &recoverySoak{topologyFixture: newFixtureWithTasks(t, devcluster.Options{StorageNodes: 3}), random: rand.New(rand.NewPCG(*recoverySeed, 0))}
	require.NoError(t, s.East.CreateBucket(t.Context(), salvageBucket))
	for round := range *recoveryRoundCount {
		s.runRound(round)
	}
}
