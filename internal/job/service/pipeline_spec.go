package service

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/mobula-store/mobula/api"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/split"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	maxVariableCount   = 256
	maxEnvironmentSize = 64 << 10
	minPieceSize       = 1 << 10
	maxRecordLineCount = 1 << 20
)

var (
	variableNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)
	// taskVariables describe a task, so a job cannot set them.
	taskVariables = []string{"MOBULA_INPUT", "MOBULA_INPUT_FILE", "MOBULA_INPUT_DIR", "MOBULA_OUTPUT_DIR", "MOBULA_JOB_ID"}
)

func (p *parsedSpec) parseEnvironment(spec *api.JobSpec) error {
	valueByName, size := map[string]string{}, 0
	for _, assignment := range spec.Environment {
		name, value, hasValue := strings.Cut(assignment, "=")
		other, isRepeated := valueByName[name]
		switch size += len(assignment); {
		case !hasValue || !variableNamePattern.MatchString(name):
			return rpc.Errorf(rpc.Invalid, "env %.200q is not NAME=VALUE with a name of letters, digits and underscores", assignment)
		case strings.ContainsRune(value, 0) || !utf8.ValidString(value):
			return rpc.Errorf(rpc.Invalid, "the value of env %.200s has a NUL byte or invalid UTF-8", name)
		case slices.Contains(taskVariables, name):
			return rpc.Errorf(rpc.Invalid, "env %s is set for each task, and cannot be given", name)
		case isRepeated && other != value:
			return rpc.Errorf(rpc.Invalid, "env %.200s is given with two values", name)
		case len(valueByName) == maxVariableCount || size > maxEnvironmentSize:
			return rpc.Errorf(rpc.Invalid, "the job's variables exceed the limit of %d, or of %d bytes; pass a file as an asset", maxVariableCount, maxEnvironmentSize)
		}
		valueByName[name] = value
	}
	p.plan.Environment = slices.Compact(slices.Sorted(slices.Values(spec.Environment)))
	return nil
}

func (p *parsedSpec) parsePublish(spec *api.JobSpec) (err error) {
	if spec.Publish == "" {
		if spec.Overwrite {
			return rpc.Errorf(rpc.Invalid, "overwrite requires publish: other outputs have keys of their own")
		}
		return nil
	}
	if p.publish, err = parsePrefix("publish", spec.Publish); err == nil {
		p.plan.PublishPrefix, p.plan.Overwrites = p.publish.Key, spec.Overwrite
	}
	return err
}

// parsePrefix returns a location whose key is empty or ends in a slash.
func parsePrefix(role, url string) (jobplan.Location, error) {
	prefix, err := parseLocation(url)
	if len(prefix.Key) > maxOutputRootSize {
		return jobplan.Location{}, rpc.Errorf(rpc.Invalid, "the %s prefix has %d bytes and the limit is %d", role, len(prefix.Key), maxOutputRootSize)
	}
	if prefix.Key != "" && !strings.HasSuffix(prefix.Key, "/") {
		prefix.Key += "/"
	}
	return prefix, err
}

func (p *parsedSpec) parseSplit(spec *api.JobSpec) error {
	hasDeclaration := spec.RecordLines != 0 || spec.SplitFormat != ""
	switch {
	case spec.NoHeader && !split.IsTable(spec.SplitFormat):
		return rpc.Errorf(rpc.Invalid, "no-header requires split-format csv or tsv")
	case spec.HeaderLines != 0 && (spec.NoHeader || !split.IsTable(spec.SplitFormat)):
		return rpc.Errorf(rpc.Invalid, "header-lines requires split-format csv or tsv, and excludes no-header")
	case spec.HeaderLines < 0 || spec.HeaderLines > maxRecordLineCount:
		return rpc.Errorf(rpc.Invalid, "header-lines %d is outside 1 to %d", spec.HeaderLines, maxRecordLineCount)
	case spec.SplitBytes == 0 && !hasDeclaration:
		return nil
	case spec.SplitBytes == 0:
		return rpc.Errorf(rpc.Invalid, "record-lines requires split, and so does split-format")
	case !hasDeclaration || spec.RecordLines != 0 && spec.SplitFormat != "":
		return rpc.Errorf(rpc.Invalid, "split requires either record-lines N, or split-format fastq, fasta, csv, tsv, vcf or sam")
	case spec.SplitFormat != "" && !split.IsFormat(spec.SplitFormat):
		return rpc.Errorf(rpc.Invalid, "split-format %.200q is not fastq, fasta, csv, tsv, vcf or sam", spec.SplitFormat)
	case spec.SplitBytes < minPieceSize:
		return rpc.Errorf(rpc.Invalid, "split size of %d bytes is below the minimum of %d", spec.SplitBytes, minPieceSize)
	case spec.RecordLines < 0 || spec.RecordLines > maxRecordLineCount:
		return rpc.Errorf(rpc.Invalid, "record-lines %d is outside 1 to %d", spec.RecordLines, maxRecordLineCount)
	case !jobplan.HasLeadingMap(p.plan):
		return rpc.Errorf(rpc.Invalid, "split requires a job whose first phase is a map")
	case len(spec.Sidecars) > 0:
		return rpc.Errorf(rpc.Invalid, "split excludes sidecars: an index or a mate file does not match a piece of its input")
	}
	p.plan.PieceSize, p.plan.RecordLineCount = spec.SplitBytes, int64(spec.RecordLines)
	p.plan.SplitFormat, p.plan.SplitLacksHeader = string(spec.SplitFormat), spec.NoHeader
	p.plan.HeaderLineCount = int64(spec.HeaderLines)
	return nil
}

func (p *parsedSpec) parseReuse(spec *api.JobSpec) error {
	if p.plan.ReusedJobId = spec.Reuse; spec.Reuse != "" && !jobplan.HasLeadingMap(p.plan) {
		return rpc.Errorf(rpc.Invalid, "reuse requires a job whose first phase is a map, because reduce phases always run")
	}
	return nil
}
