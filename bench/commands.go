package bench

import (
	"context"
	_ "embed" // for workerScript
	"fmt"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// TaskKind says how a job's command is run and checked.
type TaskKind int

const (
	// CountOnStdout is a map that prints the number of its input's lines that contain Motif.
	CountOnStdout TaskKind = iota
	// CountInWorker is a worker with the same output. It has workerScript as an asset.
	CountInWorker
	// HeadInFile is a map that prints the first namedFileSize bytes of its input's text.
	// It is timed twice: as it is, and redirected into a named file that is published.
	HeadInFile
)

const (
	workerScriptName = "count_matches.py"
	namedFileSize    = 4096
	// With these bounds, log-uniform sizes have a mean of 6.7 MB.
	minScanSize, maxScanSize = 2_000_000, 16_000_000
)

//go:embed count_matches.py
var workerScript []byte

var (
	smallInputs = Dataset{Count: 200_000, MinSize: namedFileSize, MaxSize: 64 << 10, Encoding: TextAndGzip}
	scanInputs  = Dataset{Count: 640, MinSize: minScanSize, MaxSize: maxScanSize, Encoding: GzipAndBGZF}
)

// MainJobCommands holds the defaults of each of the main job's commands, by name.
var MainJobCommands = map[string]JobOptions{
	"filter": {Dataset: smallInputs, Command: MapCommand, XargsInputCount: 20_000},
	"bash":   {Dataset: smallInputs, Command: "trap : EXIT; " + MapCommand, XargsInputCount: 20_000},
	"python": {Dataset: smallInputs, Command: "python3 " + workerScriptName, Kind: CountInWorker, XargsInputCount: 2_000},
	"files":  {Dataset: smallInputs, Command: fmt.Sprintf("zcat -f | head -c %d", namedFileSize), Kind: HeadInFile},
	"scan":   {Dataset: scanInputs, Command: "zcat | grep -c " + Motif, XargsInputCount: scanInputs.Count},
	"scan-awk": {
		Dataset: scanInputs, Command: "zcat | awk '/" + Motif + "/ {n++} END {print n + 0}'", XargsInputCount: scanInputs.Count,
	},
}

// prepareJobSpec stores the image and the asset that options need.
func (t *Target) prepareJobSpec(ctx context.Context, options JobOptions) (*api.JobSpec, error) {
	spec := t.newJobSpec(options.Command, client.FormatURL(t.bucket, inputPrefix))
	if options.OutputSize > 0 {
		const padCommand = ` | awk '{for (s = " "; length(s) < %d;) s = s s; print $0 substr(s, 1, %d - length($0))}'`
		spec.Phases[0].Command += fmt.Sprintf(padCommand, options.OutputSize, options.OutputSize-1)
	}
	if options.Reduce && options.ReducerCount > 1 {
		spec.Phases = append(spec.Phases, api.Phase{Type: api.Reduce, Command: ReduceCommand, ReducerCount: options.ReducerCount})
	}
	if options.Reduce {
		spec.Phases = append(spec.Phases, api.Phase{Type: api.Reduce, Command: ReduceCommand})
	}
	if spec.Image = options.Image; t.isFollower() {
		return spec, nil
	}
	if options.Prefix != "" {
		t.logStep("adding %s as an image", options.Prefix)
		image, err := t.getClient(0).AddImage(ctx, t.bucket, client.ImageSource{Prefix: options.Prefix, Base: options.Image})
		if err != nil {
			return nil, err
		}
		spec.Image = image.Reference
	}
	if options.Kind == CountInWorker {
		spec.Phases[0].Type, spec.Assets = api.Worker, []api.Asset{{URL: client.FormatURL(t.bucket, workerScriptName)}}
		if _, err := t.getClient(0).PutObject(ctx, t.bucket, workerScriptName, workerScript, client.PutOptions{}); err != nil {
			return nil, err
		}
	}
	if spec.Image == "" {
		return spec, nil
	}
	// The nodes unpack an image once, which is no part of a later job's time.
	warmup := t.newJobSpec("true", client.FormatURL(t.bucket, inputPrefix+"0000/"))
	warmup.Image = spec.Image
	_, err := runJob(ctx, t.getClient(0), warmup)
	return spec, err
}
