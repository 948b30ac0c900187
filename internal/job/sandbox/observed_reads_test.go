package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryWayToReadAnInputIsObserved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s, data := f.newSandbox(Spec{}), generateCompressedFile(2)
	s.requirePrograms("python3")
	const prologue = `import ctypes, os
libc, size = ctypes.CDLL(None), ctypes.c_size_t
libc.mmap.restype = libc.mremap.restype = ctypes.c_void_p
def open_input(): return os.open(os.environ["MOBULA_INPUT_FILE"], os.O_RDONLY)
def map_input(length, flags): return ctypes.c_void_p(libc.mmap(None, size(length), 1, flags, open_input(), size(0)))
`
	for code, isRead := range map[string]bool{
		"map_input(4096, 1)": false,
		"libc.mremap(map_input(4096, 1), size(4096), size(1 << 20), 1)":         true,
		"map_input(4096, 1); data = bytearray(1 << 20); data.extend(data * 50)": false,
		"map_input(1 << 20, 0x802)":                                             true, // MAP_DENYWRITE has no effect.
		// The seek fails on ext4, whose largest file is smaller.
		"file = open_input(); libc.lseek(file, size(1 << 62), 0); os.read(file, 1 << 20)":                                         true,
		"file = open_input(); os.lseek(file, 2 << 20, 0); os.read(file, 1)":                                                       false,
		"libc.prctl(4, 0); os.read(open_input(), 1 << 20); os._exit(0)":                                                           true,
		"if not os.fork(): libc.prctl(4, 0); os.read(open_input(), 1 << 20); os._exit(0)":                                         true,
		"os.fork() and os._exit(0)\nwhile os.getppid() != 1: pass\nlibc.prctl(4, 0); os.read(open_input(), 1 << 20); os._exit(0)": true,
		"libc.prctl(4, 0); os.read(open_input(), 1 << 20); os.execv('/bin/true', ['/bin/true'])":                                  true,
	} {
		var report Report
		task := Task{Input: &File{Name: "a.gz", Path: f.writeBlob(data)}, Report: &report, Variables: []string{"code=" + prologue + code}}
		task.Command = `python3 -c "$code" </dev/null`
		s.requireTaskOutput(task, "")
		t.Run(code, func(t *testing.T) {
			require.NotNil(t, report.InputReads)
			requireRead(t, report.InputReads, 500_000, isRead)
		})
	}
}
