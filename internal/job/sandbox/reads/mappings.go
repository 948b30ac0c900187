package reads

import (
	"fmt"
	"math"
	"os"
	"path"
	"strings"
)

// mapping describes all that has been mapped of a file.
type mapping struct {
	// start is the lowest offset. No call extends a mapping of a read-only file downwards.
	start, size int64
	// name is part of the file's line in /proc/PID/maps, where its directory may be missing and a newline is escaped.
	name string
}

// recordMapping accepts a nil file.
func (o *Observer) recordMapping(file *openFile, start int64, length uint64) {
	if file == nil || start < 0 {
		return
	}
	if file.mapping == nil {
		name, _, _ := strings.Cut(path.Base(file.paths[0]), "\n")
		file.mapping = &mapping{start: start, size: file.size, name: "/" + name}
		o.mappedFiles = append(o.mappedFiles, file.observedFile)
	}
	file.mapping.start = min(file.mapping.start, start)
	o.recordRange(file, file.pid, start, length)
}

// recordGrowth precedes an mremap that extends the mapping at address.
func (o *Observer) recordGrowth(pid, threadID int, address uint64) {
	if len(o.mappedFiles) == 0 {
		return
	}
	text, err := os.ReadFile(getProcPath(threadID, "maps"))
	var remapped string
	for line := range strings.Lines(string(text)) {
		var start, end uint64
		if _, _ = fmt.Sscanf(line, "%x-%x", &start, &end); start <= address && address < end {
			remapped = line
			break
		}
	}
	for _, file := range o.mappedFiles {
		if err != nil || strings.Contains(remapped, file.mapping.name) {
			o.recordRange(&openFile{observedFile: file, size: file.mapping.size}, pid, file.mapping.start, math.MaxUint64)
		}
	}
}

// ListMappedPaths returns those of the files that one of the running processes may still have mapped.
func (o *Observer) ListMappedPaths(pids []int) (paths []string) {
	if len(o.mappedFiles) == 0 {
		return nil
	}
	var mappings strings.Builder
	isUncertain := false
	for _, pid := range pids {
		text, err := os.ReadFile(getProcPath(pid, "maps"))
		mappings.Write(text)
		isUncertain = isUncertain || err != nil || len(text) == 0 && len(listThreads(pid)) > 1
	}
	candidates := o.mappedFiles
	o.mappedFiles = nil
	for _, file := range candidates {
		if isUncertain || strings.Contains(mappings.String(), file.mapping.name) {
			o.mappedFiles, paths = append(o.mappedFiles, file), append(paths, file.paths...)
		} else {
			file.mapping = nil
		}
	}
	return paths
}
