package sandbox

import (
	"cmp"
	"debug/elf"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	libraryDirectoryPatterns = []string{"/lib*", "/lib/*-linux-*", "/usr/lib*", "/usr/lib/*-linux-*", "/usr/local/lib*", "/usr/local/lib/*-linux-*"}
	// dataDirectoryPatterns hold the directories that are named after a program, such as /usr/lib/python3.11.
	dataDirectoryPatterns = append([]string{"/usr/share", "/usr/local/share"}, libraryDirectoryPatterns...)
	// systemPathPattern matches a path that is specific enough to belong to one package.
	systemPathPattern = regexp.MustCompile(`^/usr/(local/[^/]+|[^/l][^/]*|lib[^/]*)/.`)
)

// IsInToolDirectory reports whether the clean path is a tool directory or lies below one.
func (m *Manager) IsInToolDirectory(path string) bool {
	return slices.ContainsFunc(m.config.ToolDirectories, func(directory string) bool { return strings.HasPrefix(path+"/", filepath.Clean(directory)+"/") })
}

// FindLastChange returns the last change of the programs, and of what they or a command that names these paths can be expected to read: shared libraries,
// directories named after a program, named paths below /usr, and the tool directories if any is used or mayUseTools is set.
// After a read fault it returns a time in the far future, because a change may have been missed.
func (m *Manager) FindLastChange(programs, paths []string, mayUseTools bool) time.Time {
	search := changeSearch{isVisited: map[string]bool{}}
	search.libraryDirectories = search.expandPatterns(libraryDirectoryPatterns)
	dataDirectories := search.expandPatterns(dataDirectoryPatterns)
	for _, program := range programs {
		path := cmp.Or(resolvePath(program), program)
		search.visitTree(program)
		search.visitLibraries(path)
		if directory := filepath.Dir(path); filepath.Base(directory) == "bin" && systemPathPattern.MatchString(directory) {
			search.visitTree(filepath.Dir(directory)) // Such as /usr/lib/jvm/NAME.
		}
		// Rscript runs R.
		stem := cmp.Or(strings.TrimSuffix(strings.TrimRight(filepath.Base(path), "0123456789.-"), "script"), filepath.Base(path))
		for _, directory := range dataDirectories {
			for _, tree := range search.expandPatterns([]string{directory + "/" + stem, directory + "/" + stem + "[-0-9]*"}) {
				search.visitTree(tree)
			}
		}
	}
	for _, path := range paths {
		if path := filepath.Clean(path); systemPathPattern.MatchString(path) {
			search.visitTree(path)
		}
	}
	if mayUseTools || slices.ContainsFunc(programs, m.IsInToolDirectory) || slices.ContainsFunc(paths, m.IsInToolDirectory) {
		for _, directory := range m.config.ToolDirectories {
			search.visitLinks(directory, maxLinkDepth)
			search.visitTree(directory)
		}
	}
	if search.readFault != nil {
		return time.Now().AddDate(100, 0, 0)
	}
	return search.lastChange
}

// IsReadFault reports whether err says nothing about the file, so that a task may well read it.
func IsReadFault(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EIO, syscall.ESTALE}, errno)
}

// ListToolFiles returns the regular files in tool directories that are among paths, or that the programs load as shared libraries.
func (m *Manager) ListToolFiles(programs, paths []string) ([]string, error) {
	// A named directory may be in LD_LIBRARY_PATH.
	directories := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return m.LocateDirectory(path) == "" })
	search := changeSearch{isVisited: map[string]bool{}, libraryDirectories: directories}
	for _, program := range programs {
		if m.IsInToolDirectory(program) {
			search.visitLibraries(resolvePath(program))
		}
	}
	// A tool directory may be a link, and the libraries were found through its target.
	for _, directory := range m.config.ToolDirectories {
		target := cmp.Or(resolvePath(directory), directory)
		for index, path := range search.libraries {
			if name, isInside := strings.CutPrefix(path, target+"/"); isInside {
				search.libraries[index] = directory + "/" + name
			}
		}
	}
	var files []string
	for _, path := range slices.Concat(paths, search.libraries) {
		if path = filepath.Clean(path); !m.IsInToolDirectory(path) {
			continue
		}
		// An empty file is a marker, and may appear while a job runs.
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, path)
		}
	}
	slices.Sort(files)
	return slices.Compact(files), search.readFault
}

// resolvePath returns "" if path does not exist.
func resolvePath(path string) string {
	resolved, _ := filepath.EvalSymlinks(path)
	return resolved
}

func expandPatterns(patterns []string) (paths []string) {
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern) // It fails only for a malformed pattern.
		paths = append(paths, matches...)
	}
	return paths
}

type changeSearch struct {
	libraryDirectories []string
	isVisited          map[string]bool
	lastChange         time.Time
	// libraries are the paths that visitLibraries has tried.
	libraries []string
	readFault error
}

func (s *changeSearch) recordError(err error) {
	if IsReadFault(err) {
		s.readFault = err
	}
}

// Open implements fs.FS for the root directory.
func (s *changeSearch) Open(name string) (fs.File, error) {
	file, err := os.DirFS("/").Open(name)
	s.recordError(err)
	return file, err
}

// expandPatterns records the errors that a glob ignores. The patterns are absolute.
func (s *changeSearch) expandPatterns(patterns []string) (paths []string) {
	for _, pattern := range patterns {
		names, _ := fs.Glob(s, pattern[1:]) // A malformed pattern, as from the program "[", matches nothing.
		for _, name := range names {
			paths = append(paths, "/"+name)
		}
	}
	return paths
}

// recordChange uses the inode's change time, which unlike the modification time no installer can preserve.
func (s *changeSearch) recordChange(info fs.FileInfo, err error) {
	if err != nil {
		s.recordError(err) // After any other error, tasks cannot read the file either.
		return
	}
	if changeTime := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()); changeTime.After(s.lastChange) {
		s.lastChange = changeTime
	}
}

// maxLinkDepth ends a cycle of symbolic links.
const maxLinkDepth = 8

// visitLinks records the changes of the symbolic links that lead to the clean absolute path.
func (s *changeSearch) visitLinks(path string, remainingDepth int) {
	for ; path != filepath.Dir(path) && remainingDepth > 0; path = filepath.Dir(path) {
		if target, err := os.Readlink(path); err == nil {
			s.recordChange(os.Lstat(path))
			if !filepath.IsAbs(target) {
				target = resolvePath(filepath.Dir(path)) + "/" + target
			}
			s.visitLinks(filepath.Clean(target), remainingDepth-1)
		}
	}
}

// visitTree records the changes of root and of everything below it. It follows only a link at root.
func (s *changeSearch) visitTree(root string) {
	s.recordChange(os.Lstat(root))
	_ = filepath.WalkDir(resolvePath(root), func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			s.recordError(err)
			return nil
		case entry.IsDir() && (s.isVisited[path] || entry.Name() == "__pycache__"):
			return fs.SkipDir
		case entry.IsDir():
			s.isVisited[path] = true
		}
		s.recordChange(entry.Info())
		return nil
	})
}

// visitLibraries records the changes of every library that has the name of one that the program at path loads.
func (s *changeSearch) visitLibraries(path string) {
	if s.isVisited[path] {
		return
	}
	s.isVisited[path] = true
	file, err := elf.Open(path)
	if err != nil {
		s.recordError(err)
		return
	}
	defer file.Close()
	directories := slices.Clone(s.libraryDirectories)
	for _, tag := range []elf.DynTag{elf.DT_RPATH, elf.DT_RUNPATH} {
		values, _ := file.DynString(tag)
		for _, value := range values {
			directories = append(directories, filepath.SplitList(strings.NewReplacer("$ORIGIN", filepath.Dir(path), "${ORIGIN}", filepath.Dir(path)).Replace(value))...)
		}
	}
	names, _ := file.ImportedLibraries()
	for _, name := range names {
		for _, directory := range directories {
			s.libraries = append(s.libraries, directory+"/"+name)
			s.visitTree(directory + "/" + name)
			s.visitLibraries(resolvePath(directory + "/" + name))
		}
	}
}
