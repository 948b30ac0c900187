package sandbox

// A fast path stands in for a program by its name, but an image may have any program under that name. There it
// applies only to a file that equals the node's own program, or the one that the image's Debian package has installed.

import (
	"crypto/md5" //nolint:gosec // dpkg's records use it, and a collision misleads only the image's owner.
	"encoding/hex"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// debianPackages names the package of each program whose name differs from it, except for those of coreutils.
var debianPackages = map[string]string{
	"perl": "perl-base", "xz": "xz-utils", "bunzip2": "bzip2", "bzcat": "bzip2", "cmp": "diffutils", "diff": "diffutils",
	"column": "bsdextrautils", "rev": "util-linux", "bgzip": "tabix",
}

// computeProgramDigest returns "" if the file cannot be read.
func computeProgramDigest(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	digest := md5.New() //nolint:gosec // See the import.
	if _, err := io.Copy(digest, file); err != nil {
		return ""
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// listHostProgramDigests returns "DIGEST NAME" for each of the node's system programs that has a fast path.
var listHostProgramDigests = sync.OnceValue(func() (digests []string) {
	for _, name := range driver.FastPathPrograms {
		if path := findProgram("/usr/bin:/bin", name); GetProgramName(path) == name {
			digests = append(digests, computeProgramDigest(path)+" "+name)
		}
	}
	return digests
})

// programRegistry decides which programs of a root the fast paths know.
type programRegistry struct {
	root          *sandboxpb.Root
	isKnownByPath map[string]bool
}

// IsKnownProgram reports whether a fast path may take the file at path for the program of its name.
func (r *Runner) IsKnownProgram(path string) bool {
	r.RecordProgram(path)
	return r.programs.isKnown(path)
}

func (r *programRegistry) isKnown(path string) bool {
	if len(r.root.Image) == 0 {
		return true
	}
	isKnown, isCached := r.isKnownByPath[path]
	if !isCached {
		isKnown = r.identifyProgram(path)
		r.isKnownByPath[path] = isKnown
	}
	return isKnown
}

func (r *programRegistry) identifyProgram(path string) bool {
	name := GetProgramName(path)
	if _, err := os.Stat("/etc/ld.so.preload"); err == nil || !slices.Contains(driver.FastPathPrograms, name) {
		return false
	}
	digest := computeProgramDigest(path)
	if digest == "" || slices.Contains(r.root.HostProgramDigests, digest+" "+name) {
		return digest != ""
	}
	for _, packageName := range []string{debianPackages[name], name, "coreutils"} {
		records, _ := os.ReadFile(filepath.Join("/var/lib/dpkg/info", packageName+".md5sums"))
		for _, directory := range []string{"usr/bin/", "bin/"} {
			if strings.Contains(string(records), digest+"  "+directory+name+"\n") {
				return true
			}
		}
	}
	return false
}
