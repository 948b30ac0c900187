package service_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/imagefile/imagetest"
	"github.com/mobula-store/mobula/internal/imagefile/tree"
	"github.com/mobula-store/mobula/internal/job/imagestore"
)

// addImage stores an image with bash, cat and sleep, whose file /data/motif holds GATTACA.
func (f *fixture) addImage(name string) *imagestore.Store {
	root := imagetest.BuildRoot(f, "bash", "cat", "sleep")
	imagetest.WriteFile(f, root+"/data/motif", "GATTACA")
	files := tree.New()
	require.NoError(f, files.AddDirectory(f.Context(), root, []string{"/"}, nil))
	var stream bytes.Buffer
	digest, err := files.Write(f.Context(), &stream, tree.WriteOptions{Config: imagefile.Config{BashPath: "/bin/bash"}})
	require.NoError(f, err)
	store := imagestore.New(f.objects, slog.New(slog.DiscardHandler))
	require.NoError(f, store.PutContent(f.Context(), f.user, name, digest, &stream, int64(stream.Len())))
	_, err = store.MoveName(f.Context(), f.user, &api.ImageName{Name: name, Digest: digest})
	require.NoError(f, err)
	return store
}

// listUnpackedRoots returns the roots of the completely unpacked images of all nodes.
func (f *fixture) listUnpackedRoots() (roots []string) {
	for _, name := range f.cluster.ListNodeNames() {
		indexes, err := filepath.Glob(f.cluster.GetConfig(name).DataDirectory + "/sandboxes/images/*/index")
		require.NoError(f, err)
		for _, index := range indexes {
			roots = append(roots, filepath.Dir(index)+"/root")
		}
	}
	return roots
}

// With five nodes a site, one of them reads the stream from another node's cache.
func TestNodesFetchTheDefaultImageOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 5))
	require.NoError(t, f.addImage("base").SetDefault(t.Context(), f.user, "base"))
	f.waitUntil("every node has the image", func() bool { return len(f.listUnpackedRoots()) == 10 })
	roots := f.listUnpackedRoots()
	f.cluster.KillNode("east-storage-1")
	f.cluster.StartNode("east-storage-1")
	f.putNumbers(50)
	require.Equal(t, strings.Repeat("GATTACA\n", 50), f.runJob(f.newSpec(mapPhase("cat /data/motif; echo"))))
	require.Equal(t, roots, f.listUnpackedRoots())
}

func TestDamagedImageIsTheNodesFault(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.addImage("tools")
	f.putNumbers(1)
	f.cordonWest()
	for name, damage := range map[string]func(root string) error{
		"content":     func(root string) error { return os.WriteFile(root+"/data/motif", []byte("CATTACA"), 0) },
		"program":     func(root string) error { return os.Remove(root + "/bin/cat") },
		"whole image": os.RemoveAll,
		"no event": func(root string) error {
			link := filepath.Join(t.TempDir(), "link")
			return errors.Join(os.Link(root+"/data/motif", link), os.WriteFile(link, []byte("CATTACA"), 0))
		},
	} {
		damageImage := func() {
			f.waitUntil("only one copy is unpacked", func() bool { return len(f.listUnpackedRoots()) == 1 })
			require.NoError(t, damage(f.listUnpackedRoots()[0]), name)
		}
		submitJob := func(command string) string {
			spec := f.newSpec(mapPhase(command))
			spec.Image = "tools"
			return f.submitJob(spec)
		}
		requireMotif := func(id string) {
			f.waitForEnd(id, api.JobSucceeded)
			require.Equal(t, "GATTACA", f.readOutputs(id), name)
		}
		requireMotif(submitJob("cat /data/motif"))
		damageImage()
		requireMotif(submitJob("cat /data/motif"))

		// The task waits until it sees the damage. Its next attempt sees none, so the job is cancelled once that runs.
		id := submitJob(`echo started >&2; while [ "$(cat /data/motif)" = GATTACA ]; do sleep 0.1; done; cat /data/motif`)
		f.waitForLog(id, "started")
		damageImage()
		status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.RetryCount > 0 || status.State != api.JobRunning })
		require.Zero(t, status.SucceededCount+status.FailedCount, name)
		require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
		f.waitForEnd(id, api.JobCancelled)
	}
}
