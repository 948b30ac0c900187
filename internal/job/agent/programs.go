package agent

// A map's result records the installed programs that made it, so that no job reuses it after an upgrade of one. See journal/bugs/k14-reuse-mixed-program-versions.md.

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

// programVersion changes whenever the file's content does.
type programVersion struct {
	path       string
	inode      uint64
	changeTime syscall.Timespec
}

// jobPrograms describes the installed files that a stage's commands, and the job's init, variables and scripts name, and those that such scripts name.
type jobPrograms struct {
	checksum uint64
	// toolChecksum covers only toolChecksums, which has those of the programs, their libraries and the named files in tool directories by path.
	// toolChecksums also has a zero for each absent file that would take precedence over a named program.
	toolChecksum  uint32
	toolChecksums map[string]uint64
	// getChangeTime returns when a library or a data file of theirs last changed. It searches once.
	getChangeTime func() time.Time
}

// getPrograms returns checksums of zero for a stage without commands.
func (a *Agent) getPrograms(j *jobState, stage uint32) (jobPrograms, error) {
	j.programMutex.Lock()
	defer j.programMutex.Unlock()
	commands := j.plan.Stages[stage].Commands
	if programs, isKnown := j.programsByStage[stage]; isKnown || j.shell != nil || len(commands) == 0 {
		return programs, nil
	}
	if a.config.Sandboxes == nil { // A simulated task has no programs, but only a result with a checksum is reused.
		return jobPrograms{checksum: 1, getChangeTime: func() time.Time { return time.Time{} }}, nil
	}
	assets, err := a.getAssets(j)
	if err != nil {
		return jobPrograms{}, err
	}
	search := programSearch{agent: a, isVisited: map[string]bool{}, jobPrograms: jobPrograms{checksum: 1, toolChecksums: map[string]uint64{}}}
	search.visitText(strings.Join(slices.Concat([]string{j.plan.Init}, commands, j.plan.Environment), "\n"))
	// An asset without an extension may be data, whose words must not displace those of the scripts.
	for _, pattern := range []*regexp.Regexp{scriptNamePattern, bareNamePattern} {
		for _, asset := range assets {
			search.visitScript(asset, pattern.MatchString(asset.Name))
		}
	}
	search.visitNamedDirectories()
	toolFiles, err := a.config.Sandboxes.ListToolFiles(search.programs, search.absolutePaths)
	for _, path := range toolFiles {
		search.addFile(filepath.Base(path), path)
	}
	if err := cmp.Or(err, search.readFault); err != nil {
		return jobPrograms{}, err
	}
	found, programs, paths, isIncomplete := search.jobPrograms, search.programs, search.absolutePaths, len(search.isVisited) >= maxSearchedWordCount
	found.toolChecksum |= 1
	found.getChangeTime = sync.OnceValue(func() time.Time { return a.config.Sandboxes.FindLastChange(programs, paths, isIncomplete) })
	if j.programsByStage == nil {
		j.programsByStage = map[uint32]jobPrograms{}
	}
	j.programsByStage[stage] = found
	// A sandbox of an earlier stage may still show a tool directory that has been replaced since.
	a.sandboxes.closeIdle(func(idle idleSandbox) bool { return idle.job == j && idle.sandbox.HasOutdatedMounts() })
	return found, nil
}

// recordPrograms completes a successful result, or fails it if a tool was replaced since the stage's first task on this node.
func (a *Agent) recordPrograms(j *jobState, stage uint32, result *jobpb.Result) error {
	programs, err := a.getPrograms(j, stage)
	result.ProgramChecksum, result.ToolChecksum = programs.checksum, programs.toolChecksum
	for path, expected := range programs.toolChecksums {
		if sum, err := a.readProgramChecksum(path); sandbox.IsReadFault(err) {
			return err
		} else if sum != expected {
			result.Failure = jobplan.NewFailure(api.ToolMismatch, "%s was replaced on node %s while the job ran; retry the job once all nodes have the same tools", path, a.self.Name)
			result.Files, result.PartitionSizes = nil, nil
		}
	}
	return err
}

// These bound the work for scripts that embed data.
const (
	maxSearchedWordCount   = 50_000
	maxNamedDirectoryCount = 32
)

// These match the assets that an interpreter may run without a #! line.
var (
	scriptNamePattern = regexp.MustCompile(`(?i)\.(sh|bash|py|pl|pm|r|rb|jl|js|lua|awk|mk|smk|nf)$`)
	bareNamePattern   = regexp.MustCompile(`(^|/)[^./]+$`)
)

type programSearch struct {
	jobPrograms
	agent                   *Agent
	isVisited               map[string]bool
	programs, absolutePaths []string
	// words are the keys of isVisited in the order of their visits, and the paths of named directories.
	words     []string
	readFault error
}

func isWordSeparator(character rune) bool {
	return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("_-+./@", character)
}

func (s *programSearch) addFile(name, path string) {
	contentChecksum, err := s.agent.readProgramChecksum(path)
	if sandbox.IsReadFault(err) {
		s.readFault = err
	}
	term := checksum.Update(contentChecksum, []byte(name))
	if s.checksum += term; s.agent.config.Sandboxes.IsInToolDirectory(path) {
		s.toolChecksum, s.toolChecksums[path] = s.toolChecksum+uint32(term), contentChecksum
	}
}

func (s *programSearch) visitText(text string) {
	var programs []sandbox.File
	for word := range strings.FieldsFuncSeq(text, isWordSeparator) {
		word = strings.TrimLeft(word, "-+@") // As in ${NAME:-word}.
		if s.isVisited[word] || len(s.isVisited) >= maxSearchedWordCount {
			continue
		}
		s.words = append(s.words, s.agent.config.Sandboxes.ListEnvironments(word)...)
		word = strings.Clone(word)
		s.isVisited[word], s.words = true, append(s.words, word)
		if path := s.agent.config.Sandboxes.LocateProgram(word); path != "" {
			s.addFile(word, path)
			programs, s.programs = append(programs, sandbox.File{Path: path}), append(s.programs, path)
			for _, absentPath := range s.agent.config.Sandboxes.ListPrecedingPaths(word) {
				s.toolChecksums[absentPath] = 0
			}
		}
		// A path may follow an option, as in -I/PATH.
		if index := strings.Index(word, "/"); index == 0 || index > 0 && s.agent.config.Sandboxes.IsInToolDirectory(word[index:]) {
			s.absolutePaths = append(s.absolutePaths, word[index:])
		}
	}
	for _, program := range programs {
		s.visitScript(program, false)
	}
}

// visitNamedDirectories resolves each word in each directory that a word names. The scripts that it finds add further words.
func (s *programSearch) visitNamedDirectories() {
	manager, isAdded := s.agent.config.Sandboxes, map[string]bool{}
	visitWord := func(directory, word string) {
		if _, name, _ := strings.Cut(word, "/"); name != "" {
			if path := manager.LocateDirectory(filepath.Join(directory, name)); path != "" && !isAdded[path] {
				isAdded[path], s.words, s.absolutePaths = true, append(s.words, path), append(s.absolutePaths, path)
			}
		}
		for _, path := range sandbox.ResolveWord(directory, word) {
			if !isAdded[path] && manager.IsInToolDirectory(path) {
				isAdded[path], s.programs = true, append(s.programs, path)
				s.addFile(filepath.Base(path), path)
				s.visitScript(sandbox.File{Path: path}, false)
			}
		}
	}
	var directories []string
	for index := 0; index < len(s.words); index++ {
		for _, directory := range directories {
			visitWord(directory, s.words[index])
		}
		if directory := manager.LocateDirectory(s.words[index]); directory != "" && !slices.Contains(directories, directory) && len(directories) < maxNamedDirectoryCount {
			directories = append(directories, directory)
			for _, word := range s.words[:index+1] {
				visitWord(directory, word)
			}
		}
	}
}

// visitScript ignores a file that is no script, or that cannot be read without a read fault being the cause: no task can run that either.
func (s *programSearch) visitScript(file sandbox.File, hasScriptName bool) {
	var text []byte
	err := readFile(file, func(content *io.SectionReader) (err error) {
		magic := make([]byte, 2)
		if _, err = content.ReadAt(magic, 0); bytes.Equal(magic, []byte("#!")) || hasScriptName {
			text, err = io.ReadAll(io.LimitReader(content, blob.MaxSmallSize))
		}
		return err
	})
	if sandbox.IsReadFault(err) {
		s.readFault = err
	}
	if bytes.IndexByte(text, 0) < 0 || bytes.HasPrefix(text, []byte("#!")) {
		s.visitText(string(text))
	}
}

// maxComparedSize bounds the read of an installed file. The rest, as of a large database, counts by its size.
const maxComparedSize = 256 << 20

// readProgramChecksum reads each version of a program once. It returns 0 for a file that cannot be read.
func (a *Agent) readProgramChecksum(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	status := info.Sys().(*syscall.Stat_t)
	version := programVersion{path, status.Ino, status.Ctim}
	if sum, isCached := a.programChecksums.Load(version); isCached {
		return sum.(uint64), nil
	}
	writer := checksumWriter{sum: uint64(max(0, info.Size()-maxComparedSize))}
	err = readFile(sandbox.File{Path: path}, func(content *io.SectionReader) error {
		_, err := io.Copy(&writer, io.LimitReader(content, maxComparedSize))
		return err
	})
	if err != nil {
		return 0, err
	}
	a.programChecksums.Store(version, writer.sum)
	return writer.sum, nil
}
