package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// createImage returns a directory with the host's programs of these names and their libraries, in which script has run.
func (f *fixture) createImage(programs, script string) string {
	directory, err := os.MkdirTemp(f.manager.GetImageDirectory(), "")
	require.NoError(f, err)
	uid, gid := getTaskHostIDs()
	command := exec.Command("bash", "-ec", `umask 022; chmod 755 .
		for name in $1; do
			mkdir -p usr/bin; cp "$(type -P $name)" usr/bin; [ -L bin ] || ln -s usr/bin bin
			for library in $(ldd "$(type -P $name)" | grep -o '/[^ ]*'); do [ -e ".$library" ] || cp --parents $library .; done
		done
		eval "$2"; chown -hR $3 .`, "-", programs, script, fmt.Sprint(uid, ":", gid))
	command.Dir, command.Env = directory, []string{"PATH=" + systemPathValue}
	output, err := command.CombinedOutput()
	require.NoError(f, err, "%s", output)
	return directory
}

func TestImageProvidesAllProgramsAndEtc(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{ToolDirectories: []string{"/usr/local"}})
	root := Root{
		Directory: f.createImage("bash cat id ls touch", `mkdir -p etc opt/env/bin; echo own >etc/os-release; cp usr/bin/id usr/bin/setuid
			printf 'root:x:0:0::/:/bin/sh\nubuntu:x:1000:1000::/:/bin/sh' >etc/passwd; chmod 4755 usr/bin/setuid
			printf '#!/bin/bash\necho prefix' >opt/env/bin/tool; chmod +x opt/env/bin/tool`),
		Prefixes:    []string{"/opt/env"},
		Environment: []string{"A=image", "B=image", "HOME=/root", "LC_ALL=C.UTF-8", "MOBULA_JOB_ID=x", "PATH=/bin", "TMPDIR=/x"},
	}
	s := f.newSandbox(Spec{Root: root, Environment: []string{"B=job"}})
	s.requireOutput(`echo $A $B $HOME $LC_ALL $MOBULA_JOB_ID $PATH $TMPDIR; tool`, "image job /work C job-1 /opt/env/bin:/bin /tmp\nprefix\n")
	s.requireOutput("cat /etc/os-release; ls /etc /usr", "own\n/etc:\ngroup\nhosts\nos-release\npasswd\n\n/usr:\nbin\n")
	s.requireOutput("cat /etc/passwd; setuid -un", "root:x:0:0::/:/bin/sh\ntask:x:1000:1000::/work:/bin/bash\ntask\n")
	s.requireOutput("echo a >/var/tmp/a; cat /tmp/a", "a\n")
	s.requireFailure("awk 1", api.NonZeroExit, "127")
	for _, path := range []string{"/new", "/etc/new", "/etc/passwd", "/etc/os-release", "/usr/bin/cat", "/var/new"} {
		require.Contains(t, s.requireFailure("touch "+path, api.NonZeroExit, "touch").Stderr, "Read-only file system")
	}
	f.newSandbox(Spec{Root: root, Environment: []string{"PATH=/usr/bin"}}).requireOutput("echo $PATH", "/usr/bin\n")
	f.newSandbox(Spec{}).requireFailure("ls /opt/env", api.NonZeroExit, "ls")
}

func TestEmptyDirectoriesOfAnImageNeedNoMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{Root: Root{Directory: f.createImage("bash grep stat touch", "mkdir -m 750 srv; touch -d @9 srv")}})
	s.requireOutput("stat -c '%a %Y' /srv; grep -c ' /srv ' /proc/self/mountinfo", "750 9\n0\n")
	require.Contains(t, s.requireFailure("touch /srv/new", api.NonZeroExit, "touch").Stderr, "Read-only file system")
}

func TestLinksOfAnImageRedirectNoMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	outside := t.TempDir()
	require.NoError(t, os.WriteFile(outside+"/passwd", []byte("secret\n"), 0o644))
	for _, script := range []string{
		"for name in work tmp output input dev proc sys mobula etc var; do ln -s $O $name; done",
		"for name in work tmp output input dev proc sys mobula etc var; do echo >$name; done",
		"mkdir -p etc var dev mobula; for name in etc/passwd etc/group etc/hosts var/tmp dev/null mobula/runner; do ln -s $O/passwd $name; done",
		"mkdir -p etc/passwd/a var; echo >var/tmp",
		"ln -s ../../../../../../../..$O etc; ln -s / var",
		"ln -s /mobula/runner etc; ln -s /dev/null var",
	} {
		s := f.newSandbox(Spec{Root: Root{Directory: f.createImage("bash cat", "O="+outside+"; "+script)}})
		task := newTask(`echo a >/tmp/a; echo b >b; echo >/dev/null; cat /tmp/a /work/b "$MOBULA_INPUT_FILE"
			if [[ $(cat /etc/passwd || :) == *secret* ]]; then echo leaked; fi`, []byte("c\n"))
		s.requireTaskOutput(task, "a\nb\nc\n")
		entries, err := os.ReadDir(outside)
		require.NoError(t, err)
		require.Len(t, entries, 1, script)
	}
}

func TestLinksOfAnImageReachNoOtherImage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	other := imagesPath + string(f.manager.getImagePath(f.createImage("cat", "echo secret >key; ln -s /own link")))
	for _, name := range []string{"key", "link"} {
		script := "mkdir etc; echo secret >own; for name in passwd group hosts; do ln -s " + other + "/" + name + " etc/$name; done"
		s := f.newSandbox(Spec{Root: Root{Directory: f.createImage("bash cat", script)}})
		stdout, failure := s.runTask(newTask("cat /etc/passwd /etc/group /etc/hosts", nil))
		require.Nil(t, failure)
		require.NotContains(t, stdout, "secret")
	}
}

func TestPrefixIsMountedAtItsOwnPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for _, prefix := range []string{"/home/ada/env", "/usr/local/absent/env", "/usr/share", "/tmp/a/env", "/etc/env"} {
		for _, isOnHost := range []bool{true, false} {
			script := fmt.Sprintf(`mkdir -p .%s/bin; cd .%[1]s; printf '#!/bin/bash\necho $0' >bin/wc; chmod +x bin/wc; cd -`, prefix)
			root := Root{Directory: f.createImage("bash touch", script), IsOnHost: isOnHost, Prefixes: []string{prefix}}
			s := f.newSandbox(Spec{Root: root})
			s.requireOutput("wc -l", prefix+"/bin/wc\n")
			s.requireOutput("if [ -e /usr/bin/sort ]; then echo true; else echo false; fi", formatLine(isOnHost))
			s.requireFailure("touch "+prefix+"/../new", api.NonZeroExit, "touch")
			s.Close()
		}
	}
}

func TestImageWithoutBashRunsOnlyPlainPipelines(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{Root: Root{Directory: f.createImage("cat tr cp", "")}, Init: "cp /etc/group copy"})
	for range 4 {
		s.requireTaskOutput(newTask(`cat "$MOBULA_INPUT_FILE" copy | tr a b`, []byte("a\n")), "b\ntbsk:x:1000:\n")
	}
	s.requireFailure("cat; cat", api.NonZeroExit, "the image has no bash")
	s.requireFailure("cat *", api.NonZeroExit, "the image has no bash")
	s.requireFailure("cat | sort", api.NonZeroExit, "sort: the image has no such program")
	s.requireFailure("cat absent", api.NonZeroExit, "cat")
}

func TestFastPathsStandInOnlyForKnownPrograms(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	// This md5sum has every mark of GNU's, and computes another sum.
	const patch = `cp usr/bin/sha1sum usr/bin/md5sum`
	for script, isKnown := range map[string]bool{
		"":                                true,
		patch:                             false,
		"echo >>usr/bin/md5sum":           false,
		"mkdir etc; : >etc/ld.so.preload": false,
		"echo >>usr/bin/md5sum; mkdir -p var/lib/dpkg/info; md5sum usr/bin/md5sum >var/lib/dpkg/info/coreutils.md5sums": true,
	} {
		s := f.newSandbox(Spec{Root: Root{Directory: f.createImage("bash md5sum sha1sum", script)}})
		expected := "d41d8cd98f00b204e9800998ecf8427e  -\n"
		if script == patch {
			expected = "da39a3ee5e6b4b0d3255bfef95601890afd80709  -\n"
		}
		task := newTask("md5sum", []byte{})
		for range 8 {
			s.requireTaskOutput(task, expected)
		}
		require.Equal(t, isKnown, s.runner.lastReply.ProgramCpuNanoseconds == 0, script)
	}
}

func TestTaskHasItsOwnLoopback(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	// The server closes first, and the next task binds the same port without SO_REUSEADDR.
	const program = `import socket
server = socket.socket(); server.bind(("localhost", 5000)); server.listen()
client = socket.create_connection((socket.gethostname(), 5000))
server.accept()[0].close(); client.recv(1); client.close()
print(socket.if_nameindex()[0][1], len(open("/proc/net/route").readlines()))`
	for range 2 {
		s.requireOutput("python3 -c '"+program+"'", "lo 1\n")
	}
}

func TestCoreCountAgreesWithTheCPULimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	_, allowedCores, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	allowedCores, _, _ = strings.Cut(allowedCores, "\n")
	for limit, coreCount := range map[float64]int{0.5: 1, 2.5: 3, 70: 70} {
		s := f.newSandbox(Spec{Limits: Limits{CPU: limit}})
		s.requirePrograms("python3", "taskset")
		s.requireOutput(`nproc; getconf _NPROCESSORS_ONLN; grep -c ^processor /proc/cpuinfo; ls -d /sys/devices/system/cpu/cpu* | wc -l
			python3 -c 'import os; print(os.cpu_count())'`, strings.Repeat(formatLine(coreCount), 5))
		if s.runner.affinityListener == nil {
			t.Skip("the kernel precedes Linux 5.19")
		}
		s.requireOutput("env -u OMP_NUM_THREADS nproc; python3 -c 'import os; print(len(os.sched_getaffinity(0)))'",
			strings.Repeat(formatLine(coreCount), 2))
		s.requireOutput("taskset -c 0 grep Cpus_allowed_list /proc/self/status", "Cpus_allowed_list:"+allowedCores+"\n")
	}
}

func TestHardLinksOfInitStayOneFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	const script = "mkdir -p d; echo a >first; ln first d/second; head -c 2M /dev/zero >large; ln large large2; touch -d @1000 d"
	for _, spec := range []Spec{{Init: script}, {InitDirectory: f.createImage("", script)}} {
		spec.Limits.DiskBytes = 3 << 20
		s := f.newSandbox(spec)
		for _, change := range []string{"echo b >>first", "echo b >>d/second", "mv first third; echo b >>third", "echo b >>first; rm first"} {
			s.requireOutput("cat first d/second; stat -c %h first; stat -c %Y d; head -c 2M /dev/zero >new", "a\na\n2\n1000\n")
			s.requireOutput(change+"; cat d/second", "a\nb\n")
		}
		s.requireFailure("head -c 4M /dev/zero >d/new", api.DiskLimitExceeded, "")
		s.requireOutput("ls d", "second\n")
	}
}
