package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/mobula-store/mobula/client"
)

const listPageSize = 1000

// ReadOptions configure a read workload.
type ReadOptions struct {
	Load
	// Operation is "get", "range", "head" or "list".
	Operation         string
	ObjectCount, Size int
}

// RunReads stores objects and then reads them. Half of the requests go to 1% of the keys.
func (t *Target) RunReads(ctx context.Context, options ReadOptions) (*Report, error) {
	generator := newGenerator(t.config.Seed)
	prefix := fmt.Sprintf("reads/%d/", t.config.ClientIndex)
	getKey := func(number int) string { return fmt.Sprintf("%s%09d", prefix, number) }
	getData := func(number int) []byte { return generator.generateBytes(uint64(number), options.Size) }
	etags := make([]string, options.ObjectCount)

	// Each reader returns the request's error, and whether the answer is right.
	readers := map[string]func(ctx context.Context, reader *client.Client, number int) (bool, error){
		"get": func(ctx context.Context, reader *client.Client, number int) (bool, error) {
			data, _, err := reader.GetObject(ctx, t.bucket, getKey(number))
			return bytes.Equal(data, getData(number)), err
		},
		"range": func(ctx context.Context, reader *client.Client, number int) (bool, error) {
			length := min(baseSize, options.Size/2)
			offset := rand.IntN(options.Size - length)
			body, err := reader.OpenObject(ctx, t.bucket, getKey(number), client.GetOptions{Offset: int64(offset), Length: int64(length)})
			if err != nil {
				return false, err
			}
			defer body.Close()
			var data bytes.Buffer
			_, err = data.ReadFrom(body)
			return bytes.Equal(data.Bytes(), getData(number)[offset:offset+length]), err
		},
		"head": func(ctx context.Context, reader *client.Client, number int) (bool, error) {
			info, err := reader.HeadObject(ctx, t.bucket, getKey(number))
			return info.ETag == etags[number] && info.Size == int64(options.Size), err
		},
		"list": func(ctx context.Context, reader *client.Client, number int) (bool, error) {
			number %= max(options.ObjectCount-listPageSize, 1)
			entries, _, err := reader.ListPage(ctx, t.bucket, client.ListOptions{Prefix: prefix, StartAfter: getKey(number)}, "")
			correct := len(entries) == min(listPageSize, options.ObjectCount-number-1)
			for offset := 0; correct && offset < len(entries); offset++ {
				correct = entries[offset].Key == getKey(number+1+offset) && entries[offset].ETag == etags[number+1+offset]
			}
			return correct, err
		},
	}
	read := readers[options.Operation]
	if read == nil {
		return nil, fmt.Errorf("operation is %q, expected get, range, head or list", options.Operation)
	}

	t.logStep("storing %d objects", options.ObjectCount)
	err := forEachIndex(ctx, options.ObjectCount, setupConcurrency, func(ctx context.Context, number int) error {
		data := getData(number)
		etags[number] = computeETag(data)
		_, err := t.getClient(number).PutObject(ctx, t.bucket, getKey(number), data, client.PutOptions{})
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := t.waitForStart(ctx, "start", options.Warmup); err != nil {
		return nil, err
	}
	t.logStep("reading")
	report := t.newReport("read")
	err = t.runLoad(ctx, options.Load, nil, report, options.Operation, func(ctx context.Context, index int) (requestErr, wrongAnswer error) {
		number := rand.IntN(options.ObjectCount)
		if rand.IntN(2) == 0 {
			number -= number % 100
		}
		correct, err := read(ctx, t.getClient(index), number)
		if client.IsNotFound(err) || err == nil && !correct {
			return nil, fmt.Errorf("%s of %s in %s gave a wrong answer", options.Operation, getKey(number), t.getSite(index))
		}
		return err, nil
	})
	if err != nil {
		return nil, err
	}
	return report.computeSummaries()
}
