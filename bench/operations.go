package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mobula-store/mobula/client"
)

const (
	smallRunCount, pageRunCount, largeRunCount = 60, 20, 4
	mediumSize, largeSize                      = 1_000_000, 100_000_000
	hotKeyConcurrency, hotKeyWriteCount        = 128, 4096
	treePrefix                                 = "tree/"
)

// OperationOptions give the tree that the listings read.
type OperationOptions struct {
	KeyCount, DirectoryCount int
}

// operationRun times one request after another, from each site in turn.
type operationRun struct {
	*Target
	report *Report
	file   *virtualFile
}

// RunOperations times each kind of request on an otherwise idle cluster.
func (t *Target) RunOperations(ctx context.Context, options OperationOptions) (*Report, error) {
	run := &operationRun{t, t.newReport("operations"), &virtualFile{pool: newGenerator(t.config.Seed).bytes[:poolSize-3]}}
	for _, step := range []func(context.Context) error{run.timeSmallObjects, run.timeLargeObjects, run.timeHotKey} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	if err := run.timeTree(ctx, options); err != nil {
		return nil, err
	}
	return run.report.computeSummaries()
}

// timeRequest records send, which returns whether its answer is right.
func (r *operationRun) timeRequest(name string, send func() (bool, error)) error {
	start := time.Now()
	correct, err := send()
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if !correct {
		return fmt.Errorf("%s gave a wrong answer", name)
	}
	r.report.recordRequest(start, nil, name)
	return nil
}

func (r *operationRun) generateData(offset, size int) []byte {
	data := make([]byte, size)
	_, _ = r.file.ReadAt(data, int64(offset)) // A virtualFile has no end.
	return data
}

func (r *operationRun) timePut(ctx context.Context, name string, index int, key string, data []byte) error {
	expected := computeETag(data)
	return r.timeRequest(name, func() (bool, error) {
		etag, err := r.getClient(index).PutObject(ctx, r.bucket, key, data, client.PutOptions{})
		return etag == expected, err
	})
}

func (r *operationRun) timeGet(ctx context.Context, name string, index int, key string, options client.GetOptions, expected []byte) error {
	data := bytes.NewBuffer(make([]byte, 0, len(expected)+bytes.MinRead))
	return r.timeRequest(name, func() (bool, error) {
		body, err := r.getClient(index).OpenObject(ctx, r.bucket, key, options)
		if err != nil {
			return false, err
		}
		defer body.Close()
		_, err = io.Copy(data, body)
		return bytes.Equal(data.Bytes(), expected), err
	})
}

func (r *operationRun) timeSmallObjects(ctx context.Context) error {
	r.logStep("timing small objects")
	return forEachIndex(ctx, smallRunCount, 1, func(ctx context.Context, index int) error {
		key, data, site := fmt.Sprintf("small/%d", index), r.generateData(index, baseSize), r.getClient(index)
		err := cmp.Or(
			r.timePut(ctx, "put 4K", index, key, data),
			r.timeGet(ctx, "get after put", index, key, client.GetOptions{}, data),
			r.timeGet(ctx, "get 4K", index, key, client.GetOptions{}, data),
			r.timePut(ctx, "put 4K", index, key, data),
			r.timeGet(ctx, "get after far put", index+1, key, client.GetOptions{}, data),
			r.timeRequest("head", func() (bool, error) {
				info, err := site.HeadObject(ctx, r.bucket, key)
				return info.ETag == computeETag(data), err
			}),
			r.timeRequest("delete", func() (bool, error) { return true, site.DeleteObject(ctx, r.bucket, key) }))
		return cmp.Or(err, r.verifyAbsent(ctx, index+1, key))
	})
}

func (r *operationRun) verifyAbsent(ctx context.Context, index int, key string) error {
	if _, err := r.getClient(index).HeadObject(ctx, r.bucket, key); !client.IsNotFound(err) {
		return cmp.Or(err, fmt.Errorf("%s exists after its deletion", key))
	}
	return nil
}

func (r *operationRun) timeLargeObjects(ctx context.Context) error {
	r.logStep("timing large objects")
	const key = "large"
	large := r.generateData(0, largeSize+largeRunCount)
	err := forEachIndex(ctx, largeRunCount, 1, func(ctx context.Context, index int) error {
		data := large[index:][:largeSize]
		return cmp.Or(
			r.timePut(ctx, "put 100M", index, key, data[1:]),
			r.timeRequest("multipart 100M", func() (bool, error) {
				_, err := r.getClient(index).Upload(ctx, r.bucket, key, bytes.NewReader(data), largeSize, client.UploadOptions{})
				return true, err
			}),
			r.timeGet(ctx, "get 100M", index+1, key, client.GetOptions{}, data))
	})
	if err != nil {
		return err
	}
	return forEachIndex(ctx, pageRunCount, 1, func(ctx context.Context, index int) error {
		offset, data := rand.IntN(largeSize-baseSize), r.generateData(index, mediumSize)
		return cmp.Or(
			r.timePut(ctx, "put 1M", index, "medium", data),
			r.timeGet(ctx, "range 4K", index, key, client.GetOptions{Offset: int64(offset), Length: baseSize}, large[largeRunCount-1+offset:][:baseSize]))
	})
}

// timeHotKey overwrites one key from both sites at once. The version that remains must be one that no write followed.
func (r *operationRun) timeHotKey(ctx context.Context) error {
	r.logStep("timing one hot key")
	var mutex sync.Mutex
	var lastStart time.Time
	ends := map[string]time.Time{}
	err := forEachIndex(ctx, hotKeyWriteCount, hotKeyConcurrency, func(ctx context.Context, index int) error {
		data := r.generateData(index, baseSize)
		mutex.Lock()
		lastStart = time.Now()
		mutex.Unlock()
		err := r.timePut(ctx, "put hot key", index, "hot", data)
		mutex.Lock()
		defer mutex.Unlock()
		ends[computeETag(data)] = time.Now()
		return err
	})
	if err != nil {
		return err
	}
	info, err := r.getClient(0).HeadObject(ctx, r.bucket, "hot")
	if err == nil && ends[info.ETag].Before(lastStart) {
		return fmt.Errorf("the hot key holds version %s, which a later write should have replaced", info.ETag)
	}
	return err
}

// timeTree stores a tree of small objects, lists it and deletes parts of it.
func (r *operationRun) timeTree(ctx context.Context, options OperationOptions) error {
	r.logStep("storing %d keys", options.KeyCount)
	getDirectory := func(number int) string { return fmt.Sprintf("%s%07d/", treePrefix, number) }
	getKey := func(number int) string {
		return fmt.Sprintf("%s%09d", getDirectory(number*options.DirectoryCount/options.KeyCount), number)
	}
	err := forEachIndex(ctx, options.KeyCount, 4*setupConcurrency, func(ctx context.Context, number int) error {
		return r.timePut(ctx, "put tree", number, getKey(number), r.generateData(number, 16))
	})
	if err != nil {
		return err
	}
	timeListing := func(name, delimiter string, index, entryCount int, getEntry func(int) string) error {
		return r.timeRequest(name, func() (bool, error) {
			entries, _, err := r.getClient(index).ListPage(ctx, r.bucket, client.ListOptions{Prefix: treePrefix, Delimiter: delimiter}, "")
			correct := len(entries) == min(entryCount, listPageSize)
			for position, entry := range entries {
				correct = correct && entry.Key == getEntry(position)
			}
			return correct, err
		})
	}
	r.logStep("listing and deleting")
	err = forEachIndex(ctx, smallRunCount, 1, func(_ context.Context, index int) error {
		return cmp.Or(timeListing("list keys", "", index, options.KeyCount, getKey), timeListing("list prefixes", "/", index, options.DirectoryCount, getDirectory))
	})
	if err != nil {
		return err
	}
	return forEachIndex(ctx, min(pageRunCount, options.KeyCount/client.MaxDeleteCount), 1, func(ctx context.Context, index int) error {
		keys := make([]string, client.MaxDeleteCount)
		for position := range keys {
			keys[position] = getKey(index*len(keys) + position)
		}
		return cmp.Or(
			r.timeRequest("delete 1000", func() (bool, error) { return true, r.getClient(index).DeleteObjects(ctx, r.bucket, keys) }),
			r.verifyAbsent(ctx, index+1, keys[rand.IntN(len(keys))]))
	})
}
