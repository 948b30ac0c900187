package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/mobula-store/mobula/internal/glob"
)

// maxStatesPerDirectory bounds the search in cycles of links, where each wildcard after a ** can double the states.
const maxStatesPerDirectory = 10_000

// maxOutsideEntryCount bounds the search for excluded files behind the links that leave the destination. A test lowers it.
var maxOutsideEntryCount = 100_000

var errSearchLimit = fmt.Errorf("the search has ended after %d entries outside the directory", maxOutsideEntryCount)

// exclusionSearch follows the exclusions through the links of a destination, breadth first.
type exclusionSearch struct {
	*extraFileFinder
	visitByState      map[*localDirectory]map[glob.ExclusionState]*directoryVisit
	visits            []*directoryVisit
	unknowns          []unknownVisit
	outsideEntryCount int
	// example names a candidate that has been kept, and an excluded path that needs it.
	example string
}

// directoryVisit stands for all paths of a directory that have one state. path is the first of them.
type directoryVisit struct {
	directory *localDirectory
	state     glob.ExclusionState
	path      string
	edges     []visitEdge
	// excludedPath is that of an entry.
	excludedPath string
	isTraced     bool
}

// unknownVisit says why the entries of a visit are unknown.
type unknownVisit struct {
	visit *directoryVisit
	err   error
}

// visitEdge leads from parent to a visit, through links.
type visitEdge struct {
	parent *directoryVisit
	links  []localEntry
}

// keepExcludedPaths drops the candidates that an excluded path leads to or through. It fails if that is unknown for one of the others.
func keepExcludedPaths(finder *extraFileFinder) (example string, err error) {
	s := &exclusionSearch{extraFileFinder: finder, visitByState: map[*localDirectory]map[glob.ExclusionState]*directoryVisit{}}
	s.addVisit(s.root, s.exclusions.GetRootState(), "", visitEdge{})
	for index := 0; index < len(s.visits); index++ {
		visit := s.visits[index]
		if len(s.visitByState[visit.directory]) > maxStatesPerDirectory {
			return "", fmt.Errorf("the exclusions reach %s through links in over %d ways; use simpler patterns", visit.directory.path, maxStatesPerDirectory)
		}
		if err := s.visitEntries(visit); err != nil {
			return "", err
		}
	}
	for _, visit := range s.visits {
		if visit.excludedPath != "" {
			s.keepRoute(visit.traceLinks(), visit.excludedPath)
		}
	}
	for _, unknown := range s.unknowns {
		if link := s.keepEntries(unknown.visit.traceLinks()); link != "" {
			return "", fmt.Errorf("the source lacks the link %s, but excluded files may lie behind it (%w); delete or exclude it", link, unknown.err)
		}
	}
	return s.example, nil
}

func (s *exclusionSearch) addVisit(directory *localDirectory, state glob.ExclusionState, path string, edge visitEdge) {
	if state == glob.NothingExcluded || state == glob.AllExcluded && !s.isInside(directory) {
		return
	}
	if s.visitByState[directory] == nil {
		s.visitByState[directory] = map[glob.ExclusionState]*directoryVisit{}
	}
	visit := s.visitByState[directory][state]
	if visit == nil {
		visit = &directoryVisit{directory: directory, state: state, path: path}
		s.visitByState[directory][state], s.visits = visit, append(s.visits, visit)
	}
	if edge.parent != nil {
		visit.edges = append(visit.edges, edge)
	}
}

// isInside reports whether directory lies in the destination, and not on another file system that is excluded.
func (s *exclusionSearch) isInside(directory *localDirectory) bool {
	for !s.isWalked[directory.id] {
		parent, err := s.tree.findDirectory(filepath.Join(directory.path, ".."))
		if err != nil || parent.id == directory.id || parent.id.device != directory.id.device {
			return false
		}
		directory = parent
	}
	return true
}

func (s *exclusionSearch) visitEntries(visit *directoryVisit) error {
	isNewOutside := !visit.directory.isRead && !s.isInside(visit.directory)
	if isNewOutside && s.outsideEntryCount > maxOutsideEntryCount {
		s.unknowns = append(s.unknowns, unknownVisit{visit, errSearchLimit})
		return nil
	}
	entries, err := visit.directory.listEntries()
	if isNewOutside {
		s.outsideEntryCount += len(entries)
	}
	// What the user cannot list has no path that they meant to exclude. After another error, a link there may lead to any candidate.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		if !errors.Is(err, fs.ErrPermission) && s.isInside(visit.directory) {
			return err
		}
		s.unknowns = append(s.unknowns, unknownVisit{visit, err})
	}
	for _, listed := range entries {
		s.visitEntry(visit, listed)
	}
	return nil
}

func (s *exclusionSearch) visitEntry(visit *directoryVisit, listed fs.DirEntry) {
	state := s.advanceState(visit.state, listed)
	if state == glob.NothingExcluded {
		return
	}
	entry, path := localEntry{visit.directory, listed.Name()}, visit.path+listed.Name()
	var target *localDirectory
	var err error
	route := []localEntry{entry}
	if listed.IsDir() || listed.Type() == fs.ModeSymlink {
		target, route, err = s.tree.resolvePath(entry.directory.path, entry.name)
	}
	// A dangling link that a pattern names may lead to a volume that is not mounted. Only a wildcard matches a NUL.
	if errors.Is(err, fs.ErrNotExist) {
		if err = nil; state != s.exclusions.AdvanceState(visit.state, "\x00", true) {
			state = glob.AllExcluded
		}
	}
	if index := slices.IndexFunc(route, func(step localEntry) bool { return s.isReplaced[step.getClaim()] }); index >= 0 {
		route = route[:index]
	}
	if state == glob.AllExcluded {
		visit.excludedPath = cmp.Or(visit.excludedPath, path)
		s.keepRoute(route, path)
	}
	edge := visitEdge{visit, route}
	if target != nil {
		s.addVisit(target, state, path+"/", edge)
	} else if err != nil {
		s.unknowns = append(s.unknowns, unknownVisit{&directoryVisit{edges: []visitEdge{edge}}, err})
	}
}

func (s *exclusionSearch) keepRoute(route []localEntry, excludedPath string) {
	if keptPath := s.keepEntries(route); keptPath != "" && s.example == "" {
		s.example = fmt.Sprintf("%q does for %q", excludedPath, keptPath)
	}
}

// traceLinks returns the links on all ways from the root to v that no earlier call has returned.
func (v *directoryVisit) traceLinks() (links []localEntry) {
	for pending := []*directoryVisit{v}; len(pending) > 0; pending = pending[1:] {
		if visit := pending[0]; !visit.isTraced {
			visit.isTraced = true
			for _, edge := range visit.edges {
				links, pending = append(links, edge.links...), append(pending, edge.parent)
			}
		}
	}
	return links
}
