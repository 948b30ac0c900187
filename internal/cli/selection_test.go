package cli

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// putKeys creates bucket with objects that hold their own keys as a line.
func putKeys(t *testing.T, bucket string, keys ...string) {
	requireSuccess(t, "mb", "s3://"+bucket)
	for _, key := range keys {
		putObject(t, "s3://"+bucket+"/"+key, key+"\n")
	}
}

func TestGlobsAndCopies(t *testing.T) {
	startCluster(t, nodetest.Options{Jobs: true})

	t.Run("job inputs", func(t *testing.T) {
		putKeys(t, "inputs", "s1.fq", "s2.fq", "s[1].fq", "run[1]/a", "run1/a", "x*", "xy")
		for input, expected := range map[string]string{"s[1].fq": "s[1].fq\n", "s{1..2}.fq": "s1.fq\ns2.fq\n", "run[1]/*": "run[1]/a\n", `x\*`: "x*\n"} {
			assert.Equal(t, expected, requireSuccess(t, "run", "--map", "cat", "s3://inputs/"+input), input)
		}
		assert.Contains(t, requireFailure(t, exitJobFailed, "run", "--map", "cat", "s3://inputs/s{1,2,9}.fq"), "InputNotFound:\n  s3://inputs/s9.fq")
		for input, expected := range map[string]string{
			"s{1,9}*": "s9* matches no object", "run{1,9}/": "run9/ matches no object", "x*": "ambiguous", "[a": "malformed", "{0..9999}{a,b}": "limit",
		} {
			assert.Contains(t, requireFailure(t, exitFailure, "run", "--map", "cat", "s3://inputs/"+input), expected)
		}
		_, stderr := runCommand(t, exitFailure, "s3://inputs/xy\ns3://inputs/run1/\n", "run", "--map", "cat", "--inputs-from", "-")
		assert.Contains(t, stderr, `line 2: "s3://inputs/run1/" is a prefix`)
	})

	t.Run("ls and rm", func(t *testing.T) {
		putKeys(t, "globs", "a.tmp", "b.tmp", "d/c.tmp", "d/e", "s1", "s[1]")
		listKeys := func(arguments ...string) string {
			return strings.ReplaceAll(strings.Join(listURLs(t, arguments...), " "), "s3://globs/", "")
		}
		assert.Equal(t, "a.tmp b.tmp d/c.tmp", listKeys("s3://globs/**/*.tmp"))
		assert.Equal(t, "b.tmp d/", listKeys("s3://globs/[b-d]*"))
		assert.Equal(t, "d/c.tmp d/e", listKeys("-r", "--versions", "s3://globs/d*"))
		assert.Equal(t, "s[1]", listKeys("s3://globs/s[1"))
		assert.Contains(t, requireFailure(t, exitFailure, "ls", "s3://globs/{a,z}.tmp"), "z.tmp matches no object")

		requireSuccess(t, "rm", "s3://globs/s[1]")
		for _, key := range []string{"s[1]", "*.tmp"} {
			assert.Contains(t, requireFailure(t, exitFailure, "rm", "-r", "s3://globs/s1", "s3://globs/"+key), "nothing was deleted")
		}
		requireSuccess(t, "rm", "--glob", "s3://globs/*.tmp")
		requireFailure(t, exitFailure, "rm", "--glob", "s3://globs/{d*,d/,}")
		assert.Equal(t, "d/c.tmp d/e s1", listKeys("-r", "s3://globs/"))
		requireSuccess(t, "rm", "--glob", "-r", "s3://globs/d*")
		assert.Equal(t, "s1", listKeys("-r", "s3://globs/"))
	})

	t.Run("stored directory without its slash", func(t *testing.T) {
		putKeys(t, "stored", "run1/a", "run2/b", "run{1,2}/log", "run[12]/log")
		requireSuccess(t, "rm", "-r", "--glob", "s3://stored/run{1,2}")
		assert.Equal(t, []string{"s3://stored/run1/a", "s3://stored/run2/b", "s3://stored/run[12]/log"}, listURLs(t, "-r", "s3://stored/"))
		requireSuccess(t, "rm", "-r", "--glob", "s3://stored/run[12]")
		assert.Equal(t, []string{"s3://stored/run1/a", "s3://stored/run2/b"}, listURLs(t, "-r", "s3://stored/"))
	})

	t.Run("a partial name hides no match", func(t *testing.T) {
		putKeys(t, "partial", "run1/a", "run2/b", "run{1,2}.log", "s[1]", "s[1].fq")
		assert.Equal(t, []string{"s3://partial/run1/a", "s3://partial/run2/b"}, listURLs(t, "-r", "s3://partial/run{1,2}"))
		requireSuccess(t, "rm", "-r", "--glob", "s3://partial/run{1,2}")
		assert.Equal(t, []string{"s3://partial/run{1,2}.log"}, listURLs(t, "-r", "s3://partial/run{1,2}"))
		assert.Equal(t, []string{"s3://partial/s[1]", "s3://partial/s[1].fq"}, listURLs(t, "s3://partial/s[1]"))
	})

	t.Run("overlapping prefixes", func(t *testing.T) {
		putKeys(t, "overlap", "run/f", "run/run/f")
		assert.Contains(t, requireFailure(t, exitFailure, "cp", "-r", "s3://overlap/run", "s3://overlap"), "inside source")
		assert.Equal(t, []string{"s3://overlap/run/f", "s3://overlap/run/run/f"}, listURLs(t, "-r", "s3://overlap/"))
		assert.Equal(t, "run/f\n", requireSuccess(t, "cat", "s3://overlap/run/f"))
		requireSuccess(t, "rm", "s3://overlap/run/run/f")
		requireSuccess(t, "cp", "-r", "s3://overlap/run", "s3://overlap")
		assert.Equal(t, "run/f\n", requireSuccess(t, "cat", "s3://overlap/f"))
	})

	t.Run("descriptors and links", func(t *testing.T) {
		putKeys(t, "streams", "a")
		directory := writeTree(t, map[string]string{"log": "first\n"})
		require.NoError(t, os.Symlink("/dev/stdout", directory+"/stdout"))
		require.NoError(t, os.Symlink("target", directory+"/dangling"))
		require.NoError(t, os.Symlink("cycle", directory+"/cycle"))
		for _, destination := range []string{"/dev/stdout", "/dev/fd/1", "/proc/self/fd/1", directory + "/stdout"} {
			assert.Equal(t, "a\n", requireSuccess(t, "cp", "s3://streams/a", destination), destination)
		}
		inherited, err := syscall.Open(directory+"/log", syscall.O_WRONLY|syscall.O_APPEND, 0)
		require.NoError(t, err)
		defer syscall.Close(inherited)
		requireSuccess(t, "cp", "s3://streams/a", fmt.Sprint("/dev/fd/", inherited))
		syscall.CloseOnExec(inherited)
		requireFailure(t, exitFailure, "cp", "s3://streams/a", fmt.Sprint("/dev/fd/", inherited))
		requireSuccess(t, "cp", "s3://streams/a", directory+"/dangling")
		requireFailure(t, exitFailure, "cp", "s3://streams/a", directory+"/cycle")
		assert.Equal(t, map[string]string{"log": "first\na\n", "target": "a\n"}, readTree(t, directory))
	})

	t.Run("one key for each local file", func(t *testing.T) {
		putKeys(t, "clash", "real/x", "alias/x", "alias", "pipe", ".mobula-0123.partial")
		directory := writeTree(t, map[string]string{"real/x": "old"})
		require.NoError(t, os.Symlink("real", directory+"/alias"))
		require.NoError(t, syscall.Mkfifo(directory+"/pipe", 0o666))
		for range 2 {
			stderr := requireFailure(t, exitFailure, "cp", "-r", "--skip-identical", "s3://clash/", directory)
			assert.Contains(t, stderr, "maps to the same local file")
			assert.Contains(t, stderr, "4 of 5 files were not copied")
			assert.Len(t, readTree(t, directory), 1)
		}
	})
}
