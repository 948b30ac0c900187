package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/mobula-store/mobula/client"
)

const (
	inputPrefix = "inputs/"
	// pieceSize is the unit in which an input is generated.
	pieceSize = 1 << 20
	// gzipRatio is the compression ratio of the generated FASTQ, rounded.
	gzipRatio = 3
)

// Dataset is a set of FASTQ inputs with log-uniform stored sizes.
type Dataset struct {
	Count            int
	MinSize, MaxSize int
	Encoding         Encoding
}

// inputSet generates a Dataset for one seed.
type inputSet struct {
	Dataset
	generator *generator
	// matchCounts holds each input's expected result.
	matchCounts []int
}

// getFirstPieceID returns the ID from which an input's pieces are generated.
func getFirstPieceID(number int) uint64 { return uint64(number) << 24 }

// getKey returns keys that sort by number.
func (s *inputSet) getKey(number int) string {
	key := fmt.Sprintf("%s%04d/%07d.fastq", inputPrefix, number/1000, number)
	if s.Encoding.isCompressed(number) {
		key += ".gz"
	}
	return key
}

// writeInput writes an input's stored bytes and records its expected result. With a nil output it only does the latter.
func (s *inputSet) writeInput(number int, output io.Writer) error {
	id := getFirstPieceID(number)
	size := drawLogUniform(s.generator.newRandom(^id), s.MinSize, s.MaxSize)
	var compressor io.WriteCloser
	if s.Encoding.isCompressed(number) {
		size *= gzipRatio
		if output != nil {
			compressor = s.Encoding.newCompressor(number, output)
			output = compressor
		}
	}
	s.matchCounts[number] = 0
	for ; size > 0; size, id = size-pieceSize, id+1 {
		text, matchCount := s.generator.generateFASTQ(id, min(size, pieceSize))
		s.matchCounts[number] += matchCount
		if output != nil {
			if _, err := output.Write(text); err != nil {
				return err
			}
		}
	}
	if compressor != nil {
		return compressor.Close()
	}
	return nil
}

// storeInputs uploads this machine's share of the inputs, unless skipUpload is set, and computes their expected results.
func (t *Target) storeInputs(ctx context.Context, dataset Dataset, skipUpload bool) (*inputSet, error) {
	set := &inputSet{Dataset: dataset, generator: newGenerator(t.config.Seed), matchCounts: make([]int, dataset.Count)}
	concurrency := setupConcurrency
	if dataset.MaxSize > maxScanSize {
		concurrency = 4
	} else if dataset.MaxSize > pieceSize {
		concurrency = runtime.NumCPU()
	}
	t.logStep("preparing %d inputs", dataset.Count)
	return set, forEachIndex(ctx, dataset.Count, concurrency, func(ctx context.Context, number int) error {
		if !t.isOwnInput(number) {
			return nil
		}
		if skipUpload {
			return set.writeInput(number, nil)
		}
		uploader := t.getClient(number / t.config.ClientCount)
		if dataset.MaxSize > maxScanSize {
			reader, writer := io.Pipe()
			defer reader.Close()
			go func() { writer.CloseWithError(set.writeInput(number, writer)) }()
			_, err := uploader.UploadStream(ctx, t.bucket, set.getKey(number), reader, client.UploadOptions{})
			return err
		}
		var data bytes.Buffer
		if err := set.writeInput(number, &data); err != nil {
			return err
		}
		_, err := uploader.PutObject(ctx, t.bucket, set.getKey(number), data.Bytes(), client.PutOptions{})
		return err
	})
}

func (t *Target) isOwnInput(number int) bool {
	return number%t.config.ClientCount == t.config.ClientIndex
}

// completeMatchCounts adds the expected results of the other machines' shares to set. A group exchanges them.
func (t *Target) completeMatchCounts(ctx context.Context, set *inputSet) error {
	if t.config.Group == "" {
		return forEachIndex(ctx, set.Count, runtime.NumCPU(), func(_ context.Context, number int) error {
			if t.isOwnInput(number) {
				return nil
			}
			return set.writeInput(number, nil)
		})
	}
	var share []byte
	for number := t.config.ClientIndex; number < set.Count; number += t.config.ClientCount {
		share = fmt.Appendln(share, set.matchCounts[number])
	}
	shares, err := t.exchangeMessages(ctx, "inputs", share)
	if err != nil {
		return err
	}
	for clientIndex, share := range shares {
		reader := bytes.NewReader(share)
		for number := clientIndex; number < set.Count; number += len(shares) {
			if _, err := fmt.Fscanln(reader, &set.matchCounts[number]); err != nil {
				return fmt.Errorf("read the expected result of input %d from client %d: %w", number, clientIndex, err)
			}
		}
	}
	return nil
}

func (s *inputSet) createLocalFile(directory string, number int) (*os.File, error) {
	path := filepath.Join(directory, s.getKey(number))
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	return os.Create(path)
}

// writeLocalFiles writes the inputs under directory.
func (s *inputSet) writeLocalFiles(ctx context.Context, directory string) error {
	return forEachIndex(ctx, s.Count, runtime.NumCPU(), func(_ context.Context, number int) error {
		file, err := s.createLocalFile(directory, number)
		if err != nil {
			return err
		}
		defer file.Close()
		return s.writeInput(number, file)
	})
}

func (s *inputSet) sumMatches() (total int) {
	for _, count := range s.matchCounts[:s.Count] {
		total += count
	}
	return total
}
