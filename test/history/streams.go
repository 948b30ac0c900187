package history

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

const (
	streamJobInterval = 4 * jobInterval
	// streamedTextBytes exceeds the stdout that a runner holds back.
	streamedTextBytes = 160 << 10
)

// streamShape prints its input's content, with a zcat that bash starts.
var streamShape = []api.Phase{{Type: api.Map, Command: `sleep 0.0$((RANDOM % 10)); zcat; :`}}

// runStreamJob decompresses a text in the runner. Half of the inputs end in a zero, for which the attempt is replaced
// after it has written most of its output.
func (w *Workload) runStreamJob(random *rand.Rand) bool {
	var text strings.Builder
	for text.Len() < streamedTextBytes {
		fmt.Fprintln(&text, text.Len(), strings.Repeat(fmt.Sprintf("%x", random.Uint32()), 30))
	}
	var file bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&file, gzip.HuffmanOnly) // The level is valid, and a buffer takes every write.
	_, _ = writer.Write([]byte(text.String()))
	_ = writer.Close()
	file.Write(make([]byte, random.IntN(2)))

	bucket, key, job := w.recorder.history.Bucket, w.newUniqueKey(OutputPrefix, "gzip"), w.newJob(streamShape)
	if _, err := w.recorder.Failover.PutObject(w.stopping, bucket, key, file.Bytes(), client.PutOptions{}); err != nil {
		return false
	}
	job.Text, job.Spec.LiteralInputs = text.String(), []string{client.FormatURL(bucket, key)}
	return w.completeJob(job, random)
}
