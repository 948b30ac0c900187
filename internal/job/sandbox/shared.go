package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// The subdirectories of JobFiles.directory, which lies in the manager's sharedDirectory.
const (
	sharedDirectory = "shared"
	assetsDirectory = "assets"
	initDirectory   = "init"
)

// JobFiles are the assets of a job and what its Init has left, which all its sandboxes on a node share.
// The first sandbox prepares them while the others wait. They never change afterwards.
type JobFiles struct {
	manager        *Manager
	name           string
	referenceCount atomic.Int64

	observedStarts observedStarts

	// lock is held while the files are prepared, and guards the fields below.
	lock       chan struct{}
	isPrepared bool
	// assetNames are the entries that the assets have in the working directory.
	assetNames   [][]byte
	hasHardLinks bool
	// assetCheck is nil if the job allows damaged inputs.
	assetCheck *assetCheck
	// failure fails every task: Init failed, or the assets' names clash.
	failure *api.TaskError
}

// NewJobFiles returns files for Spec.JobFiles. The caller releases them.
func (m *Manager) NewJobFiles() *JobFiles {
	files := &JobFiles{manager: m, name: m.allocateName(), lock: make(chan struct{}, 1)}
	files.referenceCount.Store(1)
	return files
}

func (f *JobFiles) getDirectory() string {
	return filepath.Join(f.manager.config.Directory, sharedDirectory, f.name)
}

// GetInitResult follows NewSandbox. It returns the directory of Init's files, or the failure of every task.
func (f *JobFiles) GetInitResult() (directory string, failure *api.TaskError) {
	return filepath.Join(f.getDirectory(), initDirectory), f.failure
}

// retain fails once the files have been removed.
func (f *JobFiles) retain() bool {
	for count := f.referenceCount.Load(); count > 0; count = f.referenceCount.Load() {
		if f.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// Release removes the files once their sandboxes have been closed too.
func (f *JobFiles) Release() {
	if f.referenceCount.Add(-1) > 0 {
		return
	}
	f.assetCheck.close()
	if _, err := os.Stat(f.getDirectory()); err == nil {
		f.manager.removeDirectory(f.getDirectory())
	}
}

// prepareJobFiles returns when the job's files are complete. If this sandbox had to run Init for that, it has a runner.
func (s *Sandbox) prepareJobFiles(ctx context.Context) error {
	files := s.spec.JobFiles
	select {
	case files.lock <- struct{}{}:
		defer func() { <-files.lock }()
	case <-ctx.Done():
		return ctx.Err()
	case <-s.closing.Done():
		return errClosed
	}
	if files.isPrepared {
		return nil
	}
	if err := files.placeAssets(s.spec.Assets); err != nil {
		return err
	}
	if files.assetCheck == nil && !s.spec.AllowsDamagedInputs {
		var err error
		if files.assetCheck, err = startAssetCheck(s.spec.Assets); err != nil {
			return err
		}
	}
	if s.spec.InitDirectory != "" {
		hardLinks, err := listHardLinks(s.spec.InitDirectory)
		if files.hasHardLinks = len(hardLinks) > 0; err != nil {
			return err
		}
	} else if files.hasHardLinks = true; s.spec.Init != "" && files.failure == nil {
		s.runsInit = true
		defer func() { s.runsInit = false }()
		if err := s.ensureRunner(ctx); err != nil {
			return err
		}
		task := Task{Command: s.spec.Init, Report: &Report{}, FileDirectory: files.getDirectory()}
		failure, err := s.execute(ctx, &sandboxpb.Request{IsInit: true}, task)
		if err != nil {
			return err
		}
		if outputs := task.Report.Files; len(outputs) > 0 {
			failure = &api.TaskError{Code: api.InvalidOutput, Message: fmt.Sprintf("it left %q in $%s, which only "+
				"a phase can publish; write the file to the working directory", outputs[0].Name, outputDirectoryVariable)}
		}
		if files.failure = failure; failure != nil {
			failure.Message = "init command: " + failure.Message
		}
	}
	files.isPrepared = true
	return nil
}

// placeAssets starts from empty directories, since an earlier sandbox may have been interrupted.
func (f *JobFiles) placeAssets(assets []File) error {
	directory := f.getDirectory()
	uid, gid := getTaskHostIDs()
	err := errors.Join(createDirectories(f.manager.config.Directory, sharedDirectory+"/"+f.name), removeContents(directory),
		createDirectories(directory, assetsDirectory), createDirectories(directory, initDirectory), os.Chown(filepath.Join(directory, initDirectory), uid, gid))
	if f.assetNames, f.failure = nil, checkTreeNames(assets, api.InputUnavailable); err != nil || f.failure != nil {
		return err
	}
	isListed := map[string]bool{}
	for _, asset := range assets {
		if name, _, _ := strings.Cut(asset.Name, "/"); !isListed[name] {
			isListed[name], f.assetNames = true, append(f.assetNames, []byte(name))
		}
	}
	return f.manager.placeTree(filepath.Join(directory, assetsDirectory), assets, 0o555)
}
