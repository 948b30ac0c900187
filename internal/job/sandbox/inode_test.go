package sandbox

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// inodeScript tries on each argument what a file's owner may do, prints what succeeded, and keeps its locks.
var inodeScript = fmt.Sprintf(`$| = 1;
	for $path (@ARGV) {
		open my $file, "<", $path or die "$path: $!"; push @files, $file;
		flock $file, 2 or die "flock: $!";
		my ($name, $value, $hint, $flags) = ("user.a", "b", pack("Q", 2), pack("q", 0x40));
		push @done, "lease" if fcntl $file, %d, 0;
		push @done, "hint" if fcntl $file, %d, $hint;
		push @done, "chmod" if chmod 0, $file;
		push @done, "times" if utime 1, 1, $file;
		push @done, "xattr" if syscall(%d, fileno $file, $name, $value, 1, 0) == 0;
		push @done, "flags" if ioctl $file, %d, $flags;
		push @done, "truncate" if truncate "/proc/self/fd/" . fileno $file, 0;
		push @done, "link" if link $path, "copy";
	}
	print "succeeded: @done\n"; sleep 1000`, unix.F_SETLEASE, unix.F_SET_RW_HINT, unix.SYS_FSETXATTR, unix.FS_IOC_SETFLAGS)

func TestTaskCannotAffectTheInodesOfItsFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	input, sidecar, asset := f.writeBlob([]byte("input")), f.writeBlob([]byte("sidecar")), f.writeBlob([]byte("asset"))
	spec := Spec{Assets: []File{{Name: "asset", Path: asset}, {Name: "script", Data: []byte(inodeScript)}}}
	task := Task{Input: &File{Name: "a", Path: input}, Sidecars: []File{{Name: "a.index", Path: sidecar}}}
	holder := f.newSandbox(spec)
	holder.requirePrograms("perl", "flock")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var output string
	task.Command = "perl script /input/a /input/a.index asset"
	task.Stdout = writerFunc(func(data []byte) (int, error) {
		defer cancel()
		output = string(data)
		for _, path := range []string{input, sidecar, asset} {
			// A lease would refuse this, as it would delay the node's own open.
			file, err := os.OpenFile(path, os.O_RDWR|unix.O_NONBLOCK, 0)
			require.NoError(t, err)
			require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB))
			file.Close()
		}
		task.Command = "for path in /input/a /input/a.index asset; do flock -n $path cat $path; done"
		f.newSandbox(spec).requireTaskOutput(task, "inputsidecarasset")
		return len(data), nil
	})
	failure, err := holder.RunTask(ctx, task)
	require.Nil(t, failure)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, "succeeded: \n", output)
}
