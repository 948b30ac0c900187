package agent

// A map's result records the installed programs that made it, so that no job reuses it after an upgrade of one. See journal/k14-reuse-mixed-program-versions.md.

import (
	"bytes"
	"io"
	"os"
	"strings"
	"syscall"
	"unicode"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

// programVersion changes whenever the file's content does.
type programVersion struct {
	path       string
	inode      uint64
	changeTime syscall.Timespec
}

// getProgramChecksum covers the programs that the job's leading maps, its init and its scripts name, and those that such scripts name.
func (a *Agent) getProgramChecksum(j *jobState) (uint64, error) {
	j.programMutex.Lock()
	defer j.programMutex.Unlock()
	if j.programChecksum != 0 || a.config.Sandboxes == nil || j.shell != nil || len(j.plan.Stages[0].Commands) == 0 {
		return j.programChecksum, nil
	}
	assets, err := a.getAssets(j)
	if err != nil {
		return 0, err
	}
	search := programSearch{agent: a, isVisited: map[string]bool{}, sum: 1}
	search.visitText(j.plan.Init + "\n" + strings.Join(j.plan.Stages[0].Commands, "\n"))
	for _, asset := range assets {
		search.visitScript(asset)
	}
	j.programChecksum = search.sum
	return search.sum, nil
}

// maxSearchedWordCount bounds the work for scripts that embed data.
const maxSearchedWordCount = 50_000

type programSearch struct {
	agent     *Agent
	isVisited map[string]bool
	sum       uint64
}

func isWordSeparator(character rune) bool {
	return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("_-+./", character)
}

func (s *programSearch) visitText(text string) {
	var programs []sandbox.File
	for word := range strings.FieldsFuncSeq(text, isWordSeparator) {
		if s.isVisited[word] || len(s.isVisited) >= maxSearchedWordCount {
			continue
		}
		s.isVisited[strings.Clone(word)] = true
		if path := s.agent.config.Sandboxes.LocateProgram(word); path != "" {
			s.sum += checksum.Update(s.agent.readProgramChecksum(path), []byte(word))
			programs = append(programs, sandbox.File{Path: path})
		}
	}
	for _, program := range programs {
		s.visitScript(program)
	}
}

// visitScript ignores a file that is no script, or that cannot be read: no task can run that either.
func (s *programSearch) visitScript(file sandbox.File) {
	var text []byte
	_ = readFile(file, func(content *io.SectionReader) (err error) {
		magic := make([]byte, 2)
		if _, err = content.ReadAt(magic, 0); bytes.Equal(magic, []byte("#!")) || strings.HasSuffix(file.Name, ".sh") {
			text, err = io.ReadAll(io.LimitReader(content, blob.MaxSmallSize))
		}
		return err
	})
	s.visitText(string(text))
}

// readProgramChecksum reads each version of a program once. It returns 0 for a file that cannot be read.
func (a *Agent) readProgramChecksum(path string) uint64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	status := info.Sys().(*syscall.Stat_t)
	version := programVersion{path, status.Ino, status.Ctim}
	if sum, isCached := a.programChecksums.Load(version); isCached {
		return sum.(uint64)
	}
	sum, err := computeFileChecksum(sandbox.File{Path: path})
	if err != nil {
		return 0
	}
	a.programChecksums.Store(version, sum)
	return sum
}
