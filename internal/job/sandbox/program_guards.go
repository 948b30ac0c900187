package sandbox

// A guard is a script in place of a program of an image that would give a wrong answer. Its record and its SIGSYS fail
// the task even if the command tests or ignores its status, or ignores that signal.

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
)

const (
	// firstExactMawkVersion is the first that prints integers of 2^31 and above in full.
	firstExactMawkVersion = "20200731"
	mawkCopyright         = "Michael D. Brennan"

	mawkGuard = `#!/bin/sh
[ "$ALLOW_MAWK" = 1 ] && exec ` + overridePath + `/mawk "$@"
echo "awk: the image's awk is a mawk that prints 3000000001 as 3e+09; install gawk, or give --env ALLOW_MAWK=1 if all integers stay below 2^31" >&2
` + guardEnd
	brokenLinkGuard = `#!/bin/sh
echo "$0 is a link to a file that tasks do not see on this node; replace it with a copy, and add the image again" >&2
` + guardEnd
	guardEnd = `printf 'refused %s 0 0 0 %s\0' $$ "${0##*/}" >>` + taskenv.ReportPath + `
kill -SYS $$
exit 1
`
)

var mawkVersion = regexp.MustCompile(`\x00(20\d{6})\x00`)

// guardPrograms follows all mounts of root.
func (b *rootBuilder) guardPrograms(root *sandboxpb.Root) {
	if len(root.Image) == 0 {
		return
	}
	assignments := listRootAssignments(root, systemPathValue)
	directories := strings.Split(strings.TrimPrefix(assignments[len(assignments)-1], "PATH="), ":")
	for _, directory := range root.ToolDirectories {
		directories = append(directories, string(directory)+"/bin")
	}
	if root.IsOnHost {
		for _, prefix := range root.Prefixes {
			b.guardBrokenLinks(string(prefix)+"/bin", directories)
		}
		return
	}
	var checked []string
	for _, directory := range append(directories, "/usr/bin") {
		if resolved := b.resolvePath(directory); !slices.Contains(checked, resolved) {
			checked = append(checked, resolved)
			b.guardMawk(filepath.Join(resolved, "awk"))
			b.guardMawk(filepath.Join(resolved, "nawk"))
		}
	}
}

// guardMawk leaves the name mawk as it is.
func (b *rootBuilder) guardMawk(name string) {
	program := b.resolvePath(name)
	if isOwnPath(program) || strings.HasPrefix(filepath.Base(program), "gawk") {
		return
	}
	content := b.readFile(program)
	if !strings.Contains(content, mawkCopyright) {
		return
	}
	if version := mawkVersion.FindStringSubmatch(content); version != nil && version[1] >= firstExactMawkVersion {
		return
	}
	// The directory of Debian's alternatives needs far fewer mounts than /usr/bin.
	const alternatives = "/etc/alternatives/"
	if target, _ := os.Readlink(b.prefix + name); target == alternatives+filepath.Base(name) {
		name = filepath.Join(b.resolvePath(alternatives), filepath.Base(name))
	}
	b.addBind(b.prefix+program, overridePath+"/mawk", readOnlyAttributes)
	b.addGuard(name, "mawk-guard", mawkGuard)
}

// guardBrokenLinks guards the links in directory past which a search would find another program in searchDirectories.
func (b *rootBuilder) guardBrokenLinks(directory string, searchDirectories []string) {
	exists := func(name string) bool {
		path, err := securejoin.SecureJoin(b.prefix, name)
		if err == nil {
			_, err = os.Lstat(path)
		}
		return err == nil
	}
	directory = b.resolvePath(directory)
	entries, _ := os.ReadDir(b.prefix + directory) // A prefix may have no programs.
	for _, entry := range entries {
		name := filepath.Join(directory, entry.Name())
		if entry.Type() != fs.ModeSymlink {
			continue
		}
		// Most links name a sibling, which is checked itself.
		if target, _ := os.Readlink(b.prefix + name); !strings.Contains(target, "/") {
			if info, err := os.Lstat(filepath.Join(b.prefix+directory, target)); err == nil && info.Mode().IsRegular() {
				continue
			}
		}
		if !exists(name) && slices.ContainsFunc(searchDirectories, func(other string) bool { return exists(other + "/" + entry.Name()) }) {
			b.addGuard(name, "link-guard", brokenLinkGuard)
		}
	}
}

// addGuard mounts script at target, whose parents are no symbolic links.
func (b *rootBuilder) addGuard(target, scriptName, script string) {
	if isOwnPath(target) && !isInDirectory(target, temporaryPath) {
		return
	}
	source := generatedPath + "/" + scriptName
	b.addFile(source, script)
	b.apply(source, func(path string) error { return os.Chmod(path, 0o755) })
	b.prepareMountPoint(target, 0)
	b.addBind(b.prefix+source, target, readOnlyAttributes)
}
