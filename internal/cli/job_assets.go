package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/crc64nvme"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/job/table"
)

const maxAssetUploadCount = 16

// assetFile is a local file of an asset.
type assetFile struct {
	path string
	// name is the path at which tasks see the file.
	name string
	info os.FileInfo

	digest   []byte
	checksum uint64
}

// checkAssetNames precedes the uploads, and covers the local assets that a dry run does not send.
func checkAssetNames(assets []string) (err error) {
	assetByName := map[string]string{}
	for _, asset := range assets {
		location := asset
		if !isURL(asset) {
			if location, err = filepath.Abs(asset); err != nil {
				return err
			}
		}
		name := filepath.Base(location)
		if other, exists := assetByName[name]; exists {
			return fmt.Errorf("assets %s and %s have the same base name", other, asset)
		}
		assetByName[name] = asset
	}
	return nil
}

// resolveAssets uploads the local ones among assets, unless dryRun is set, and returns the stored ones.
func resolveAssets(in *invocation, assets []string, dryRun bool) ([]api.Asset, error) {
	if err := checkAssetNames(assets); err != nil {
		return nil, err
	}
	var resolved []api.Asset
	var inspectionErr error
	getBucket := sync.OnceValues(func() (string, error) { return in.client.EnsureUserBucket(in.ctx) })
	for _, asset := range assets {
		if isURL(asset) {
			if inspectionErr == nil {
				if inspectionErr = warnAboutStoredAsset(in, asset); inspectionErr != nil {
					fmt.Fprintf(in.stderr, "warning: --asset %s cannot be read now, so the check of stored assets' text is incomplete: %s\n", escapeText(asset), escapeText(inspectionErr.Error()))
				}
			}
			resolved = append(resolved, api.Asset{URL: asset})
			continue
		}
		files, err := listLocalAsset(asset)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			warning, _ := inspectAssetText(in, file.path) // The upload reports an error.
			fmt.Fprint(in.stderr, warning)
		}
		if dryRun {
			continue
		}
		bucket, err := getBucket()
		if err != nil {
			return nil, err
		}
		stored, err := uploadAsset(in, files, bucket)
		if err != nil {
			return nil, prefixError("--asset "+asset, err)
		}
		resolved = append(resolved, api.Asset{URL: stored.String()})
	}
	return resolved, nil
}

// listLocalAsset returns at least one file.
func listLocalAsset(asset string) ([]*assetFile, error) {
	path, err := filepath.Abs(asset)
	if err != nil {
		return nil, err
	}
	files, err := listAssetFiles(asset, filepath.Base(path), nil)
	if err != nil {
		return nil, fmt.Errorf("--asset: %w", err)
	} else if len(files) == 0 {
		return nil, fmt.Errorf("--asset %s has no files", asset)
	}
	return files, nil
}

// checkTitleInLocalScripts is the gateway's check of a sheet's title, for the local assets that a dry run does not send.
func checkTitleInLocalScripts(spec *api.JobSpec, assets []string) error {
	var commands, names []string
	for _, phase := range spec.Phases {
		commands = append(commands, phase.Command)
	}
	text := strings.Join(commands, "\n")
	if isUndecided, _ := table.CheckTitle(spec.Tasks, text); !isUndecided { // The gateway reports an error.
		return nil
	}
	var files []*assetFile
	for _, asset := range slices.DeleteFunc(slices.Clone(assets), isURL) {
		listed, err := listLocalAsset(asset)
		if err != nil {
			return err
		}
		for _, file := range listed {
			files, names = append(files, file), append(names, file.name)
		}
	}
	return table.CheckTitleInScripts(spec.Tasks, text, spec.Init, names, func(index int) (string, error) {
		if files[index].info.Size() > table.MaxScriptSize {
			return "", nil
		}
		script, err := os.ReadFile(files[index].path)
		return string(script), err
	})
}

// listAssetFiles returns the file at path, or those below it in the order of their names. It follows symbolic links.
func listAssetFiles(path, name string, ancestors []os.FileInfo) (files []*assetFile, err error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case info.Mode().IsRegular():
		return []*assetFile{{path: path, name: name, info: info}}, nil
	case !info.IsDir():
		return nil, fmt.Errorf("%s is not a regular file or a directory", path)
	case slices.ContainsFunc(ancestors, func(ancestor os.FileInfo) bool { return os.SameFile(ancestor, info) }):
		return nil, fmt.Errorf("%s is a link to a directory that contains it", path)
	}
	entries, err := os.ReadDir(path)
	for _, entry := range slices.DeleteFunc(entries, isPartialDownload) {
		// filepath.Join would resolve "LINK/.." lexically.
		inner, err := listAssetFiles(strings.TrimSuffix(path, "/")+"/"+entry.Name(), name+"/"+entry.Name(), append(ancestors, info))
		if err != nil {
			return nil, err
		}
		if files = append(files, inner...); len(files) > api.MaxAssetFileCount {
			return nil, fmt.Errorf("%s has more than the limit of %d files; pack it with tar and unpack it with --init", path, api.MaxAssetFileCount)
		}
	}
	return files, err
}

func visitAssetFiles(files []*assetFile, visit func(file *assetFile, content *os.File) error) error {
	var group errgroup.Group
	group.SetLimit(maxAssetUploadCount)
	for _, file := range files {
		group.Go(func() error {
			content, err := os.Open(file.path)
			if err != nil {
				return err
			}
			defer content.Close()
			return visit(file, content)
		})
	}
	return group.Wait()
}

// uploadAsset stores a file or a directory under the hash of its content, so it is uploaded once and no other job's asset is replaced.
func uploadAsset(in *invocation, files []*assetFile, bucket string) (objectName, error) {
	err := visitAssetFiles(files, func(file *assetFile, content *os.File) error {
		hash, sum := sha256.New(), crc64nvme.New()
		_, err := io.Copy(io.MultiWriter(hash, sum), content)
		file.digest, file.checksum = hash.Sum(nil), sum.Sum64()
		return err
	})
	if err != nil {
		return objectName{}, err
	}
	root := fmt.Sprintf("%s%x/", api.UploadedAssetPrefix, files[0].digest)
	name, _, isDirectory := strings.Cut(files[0].name, "/")
	if isDirectory {
		hash := sha256.New()
		for _, file := range files {
			fmt.Fprintf(hash, "%x %q\n", file.digest, file.name)
		}
		root, name = api.FormatUploadedDirectoryRoot(hash.Sum(nil), len(files)), name+"/"
	}
	progress := newProgressBar(in.stderr, formatBytes)
	defer progress.close()
	return objectName{bucket, root + name}, visitAssetFiles(files, func(file *assetFile, content *os.File) error {
		key, size := root+file.name, file.info.Size()
		stored, err := in.client.StatObject(in.ctx, bucket, key)
		isStored := err == nil && len(stored.Copies) > 0 && stored.Size == size && stored.Checksum == api.FormatChecksum(file.checksum)
		if isStored && time.Since(stored.ModifiedAt) < api.MaxUnrenewedAssetAge {
			return nil
		}
		progress.addTotal(size)
		options := client.UploadOptions{OnProgress: progress.addProgress, BeforeCommit: func() error { return checkUnchanged(content, file.info) }}
		_, err = in.client.Upload(in.ctx, bucket, key, content, size, options)
		return err
	})
}
