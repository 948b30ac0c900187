package images_test

import (
	"crypto/rand"
	"io"
	"log"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/imagefile/imagetest"
	"github.com/mobula-store/mobula/test/harness"
)

const printVersion = "cat /version"

// The subtests share a cluster, and run in order because some change its settings or cordon its nodes.
func TestImages(t *testing.T) {
	administrator, status := startCluster(t)
	var storageNodes []string
	for _, node := range status.Nodes {
		if node.HasRole("storage") {
			storageNodes = append(storageNodes, node.Name)
		}
	}
	for _, subtest := range []struct {
		name string
		run  func(t *testing.T, administrator session)
	}{
		{"names and digests", testNamesAndDigests}, {"sharing", testSharing}, {"registry", testRegistry},
		{"prefix", testPrefix}, {"no bash", testImageWithoutBash}, {"quota", testQuota}, {"default", testDefaultImage},
		{"pins", func(t *testing.T, administrator session) { testPins(t, administrator, storageNodes) }},
		{"transfer", testTransfer}, {"restore", testRestore},
	} {
		t.Run(subtest.name, func(t *testing.T) {
			administrator := administrator
			administrator.t = t
			subtest.run(t, administrator)
		})
	}
	administrator.run("admin", "fsck")
}

func testNamesAndDigests(t *testing.T, administrator session) {
	const input = "s3://namer/input"
	user := administrator.addUser(t, "namer")
	first := user.addImage("tool", "1")
	require.Regexp(t, `^tool@sha256:[0-9a-f]{64}$`, first)
	submit := func(image string, options ...string) (status api.JobStatus, output string) {
		id := user.run(append([]string{"job", "submit", "--image", image, "--map", printVersion, input}, options...)...)
		output = user.run("job", "cat", id)
		return user.getStatus(id), output
	}
	original, output := submit("tool")
	require.Equal(t, []string{first, "1"}, []string{original.Image, output})

	second := user.addImage("tool", "2")
	moved, output := submit("tool", "--reuse", original.ID)
	require.Equal(t, []any{second, "2", int64(0)}, []any{moved.Image, output, moved.ReusedCount})
	require.Equal(t, "other"+strings.TrimPrefix(first, "tool"), user.addImage("other", "1"))
	for _, image := range []string{first, "other"} {
		reused, output := submit(image, "--reuse", original.ID)
		require.Equal(t, []any{"1", int64(1)}, []any{output, reused.ReusedCount})
	}
	require.Equal(t, "1", user.run("shell", "--job", original.ID, "-c", printVersion, input))
	require.Equal(t, "2", user.run("shell", "--image", "tool", "-c", printVersion, input))
	require.Contains(t, user.run("run", "--dry-run", "--image", "tool", input), second)
	result := decodeLines[api.TaskResult](t, user.run("job", "results", "--json", original.ID))[0]
	user.run("job", "rm", original.ID)
	require.Contains(t, user.run("stat", result.Output), first)

	isCurrent := map[string]bool{}
	for _, image := range user.listImages() {
		isCurrent[image.Reference] = image.IsCurrent
	}
	require.Equal(
		t,
		map[string]bool{first: false, second: true, "other" + strings.TrimPrefix(first, "tool"): true},
		isCurrent,
	)
	user.run("image", "rm", first)
	user.requireFailure("does not exist", "run", "--image", first, "--map", printVersion, input)
	require.Equal(t, "2", user.run("run", "--image", "tool", "--map", printVersion, input))
	user.run("image", "rm", second)
	user.requireFailure("does not exist", "image", "rm", "tool")
	for image, message := range map[string]string{"tool": "does not exist", "a@sha256:1": "64 lower-case", "docker://a/b": "image add", "": "is empty"} {
		user.requireFailure(message, "run", "--image", image, "--map", printVersion, input)
	}
	user.requireFailure("must be 1 to 128", "image", "add", "a b", "input")
	administrator.requireFailure("mobula image rm namer/other", "admin", "user", "rm", "namer")
	administrator.run("image", "rm", "namer/other")
	require.Empty(t, user.listImages())
}

func testSharing(t *testing.T, administrator session) {
	owner, reader := administrator.addUser(t, "owner"), administrator.addUser(t, "reader")
	first := owner.addImage("tool", "1")
	owner.addImage("tool", "2")
	owner.addImage("tool-private", "3")
	buildRun := func(image string) []string {
		return []string{"run", "--image", image, "--map", printVersion, "s3://reader/input"}
	}
	requireNoAccess := func() {
		for _, image := range []string{"tool", "owner/tool", first, "owner/" + first} {
			reader.requireFailure("does not exist, or is not shared", buildRun(image)...)
			reader.requireFailure(
				"does not exist, or is not shared",
				"image",
				"add",
				"copy",
				"--prefix",
				reader.home,
				"--base",
				image,
			)
		}
		require.Empty(t, reader.listImages())
	}
	requireNoAccess()
	owner.run("image", "share", "tool", "--user", "reader")
	for image, expected := range map[string]string{"owner/tool": "2", first: "1", "owner/" + first: "1"} {
		require.Equal(t, expected, reader.run(buildRun(image)...))
	}
	require.Len(t, reader.listImages(), 2)
	require.Equal(t, []string{"reader"}, owner.listImages()[0].Users)
	require.Empty(t, owner.run("admin", "grant", "ls", "--json"))
	reader.requireFailure("not shared", buildRun("owner/tool-private")...)
	reader.requireFailure("only owner and administrators", "image", "rm", "owner/tool")
	reader.requireFailure("only owner and administrators", "image", "share", "owner/tool", "--user", "reader")
	owner.requireFailure("does not exist", "image", "share", "absent", "--user", "reader")
	owner.run("image", "share", "tool", "--user", "reader", "--revoke")
	requireNoAccess()

	administrator.run("admin", "group", "add", "lab", "reader")
	owner.run("image", "share", "tool", "--group", "lab")
	require.Equal(t, "2", reader.run(buildRun("owner/tool")...))
	owner.run("image", "rm", "tool")
	owner.addImage("tool", "1")
	requireNoAccess()
}

func testRegistry(t *testing.T, administrator session) {
	user := administrator.addUser(t, "puller")
	archive, err := exec.Command("tar", "-c", "-C", user.buildRoot("1", "bash", "cat"), ".").Output()
	require.NoError(t, err)
	upper := imagetest.BuildArchive(t, ".wh.version=", "opt/tool*=#!/bin/bash\necho tool")
	image, err := mutate.AppendLayers(empty.Image,
		static.NewLayer(archive, types.OCIUncompressedLayer), static.NewLayer(upper, types.OCIUncompressedLayer))
	require.NoError(t, err)
	image, err = mutate.Config(
		image,
		v1.Config{Env: []string{"PATH=/opt:/bin", "A=a", "B=b", "HOME=/root"}, Entrypoint: []string{"false"}},
	)
	require.NoError(t, err)
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	reference, err := name.ParseReference(server.Listener.Addr().String() + "/lab/tool:1")
	require.NoError(t, err)
	require.NoError(t, remote.Write(reference, image))
	user.run("image", "add", "tool:1", "docker://"+reference.String())
	server.Close()
	require.Equal(t, "tool\na given /work", user.run("run", "--image", "tool:1", "--env", "B=given",
		"--map", `test ! -e /version; tool; echo "$A $B $HOME"`, "s3://puller/input"))
}

func testPrefix(t *testing.T, administrator session) {
	user := administrator.addUser(t, "installer")
	prefix := user.home + "/environment"
	imagetest.WriteFile(t, prefix+"/bin/cat", "#!/bin/bash\necho \"$0\"; /bin/cat /version 2>/dev/null || echo host\n")
	user.addImage("base", "1")
	user.run("image", "add", "on-base", "--prefix", "environment", "--base", "base")
	user.run("image", "add", "on-host", "--prefix", prefix)
	user.run("image", "rm", "base")
	imagetest.WriteFile(t, prefix+"/bin/cat", "changed")
	for image, expected := range map[string]string{"on-base": "1", "on-host": "host"} {
		require.Equal(
			t,
			prefix+"/bin/cat\n"+expected,
			user.run("run", "--image", image, "--map", "cat", "s3://installer/input"),
		)
	}
	user.requireFailure("would hide prefix /output/env", "image", "add", "hidden", "--prefix", "/output/env")
}

func testImageWithoutBash(t *testing.T, administrator session) {
	const input = "s3://minimalist/input"
	user := administrator.addUser(t, "minimalist")
	user.run("image", "add", "plain", user.buildRoot("1", "cat", "tr"))
	require.Equal(t, "2\ninput", user.run("run", "--image", "plain", "--map", "cat /version - | tr 1 2", input))
	user.requireFailure("has no bash", "job", "submit", "--image", "plain", "--map", "cat", "--reduce", "cat; cat", input)
	user.requireFailure("has no bash", "job", "submit", "--image", "plain", "--map", "cat", "--init", "cat && cat", input)
	user.requireFailure("has no bash", "shell", "--image", "plain", input)
}

func testQuota(t *testing.T, administrator session) {
	user := administrator.addUser(t, "limited")
	getUsedBytes := func() int64 { return decodeLines[api.Usage](t, user.run("usage", "--json"))[0].TotalBytes }
	initialBytes := getUsedBytes()
	administrator.run("admin", "quota", "set", "limited", "--storage", "10MB")
	user.addImage("small", "1")
	require.Equal(t, initialBytes+user.listImages()[0].Size, getUsedBytes())
	incompressible := make([]byte, 30<<20)
	_, _ = rand.Read(incompressible)
	user.requireFailure("quota of 9.5 MiB", "image", "add", "large", user.buildRoot(string(incompressible)))
	user.run("image", "rm", "small")
	require.Empty(t, user.listImages())
	require.Equal(t, initialBytes, getUsedBytes())
}

func testDefaultImage(t *testing.T, administrator session) {
	user := administrator.addUser(t, "newcomer")
	run := []string{"run", "--map", printVersion, "s3://newcomer/input"}
	require.Equal(t, api.HostImage, user.getStatus(user.run("job", "submit", "--map", "cat", "s3://newcomer/input")).Image)
	defer administrator.run("admin", "settings", "set", "default-image=host")
	administrator.run("admin", "settings", "set", "default-image=")
	user.requireFailure("mobula admin settings set default-image=host", run...)
	user.requireFailure("not an administrator", "admin", "settings", "set", "default-image=host")
	administrator.requireFailure("does not exist", "admin", "settings", "set", "default-image=absent")
	administrator.requireFailure("is not a setting", "admin", "settings", "set", "absent=1")
	for _, version := range []string{"1", "2"} {
		reference := "admin/" + administrator.addImage("base", version)
		require.Equal(t, "default-image="+reference, administrator.run("admin", "settings", "set", "default-image=base"))
		administrator.run("image", "rm", "base")
		administrator.run("admin", "gc")
		require.Equal(t, version, user.run(run...))
		require.Equal(t, version, user.run(append(run, "--image", reference)...))
		require.Equal(t, []any{reference, true}, []any{user.listImages()[0].Reference, user.listImages()[0].IsDefault})
	}
	user.run("dev", "up", "--dir", "cluster")
	imagetest.WriteFile(t, user.home+"/empty/bin/tool", "")
	user.run("image", "add", "extended", "--prefix", "empty")
	require.Equal(t, "2", user.run(append(run, "--image", "extended")...))
}

// testPins keeps the nodes from fetching the images until their names have changed and the garbage has been collected.
func testPins(t *testing.T, administrator session, storageNodes []string) {
	owner, user := administrator.addUser(t, "remover"), administrator.addUser(t, "submitter")
	submit := func(image string) string {
		return user.run(
			"job",
			"submit",
			"--image",
			image,
			"--map",
			printVersion,
			"--reduce",
			"cat - /version",
			"s3://submitter/input",
		)
	}
	for _, name := range []string{"moved", "removed", "retried"} {
		owner.addImage(name, name)
		owner.run("image", "share", name, "--user", "submitter")
	}
	for _, node := range storageNodes {
		administrator.run("admin", "node", "cordon", node, "--yes")
	}
	ids := map[string]string{
		"moved":   submit("remover/moved"),
		"removed": submit("remover/removed"),
		"retried": submit("remover/retried"),
	}
	user.run("job", "cancel", ids["retried"])
	owner.addImage("moved", "wrong")
	owner.run("image", "rm", "removed")
	owner.run("image", "rm", "retried")
	administrator.run("admin", "gc")
	require.Zero(t, user.getStatus(ids["removed"]).SucceededCount)
	ids["retried"] = user.run("job", "retry", ids["retried"])
	for _, node := range storageNodes {
		administrator.run("admin", "node", "uncordon", node, "--yes")
	}
	for name, id := range ids {
		require.Equal(t, name+"\n"+name, user.run("job", "cat", id))
	}
	for _, status := range decodeLines[api.JobStatus](t, user.run("job", "ls", "--json")) {
		user.run("job", "rm", status.ID)
	}
	harness.WaitUntil(t, func(collect *assert.CollectT) {
		assert.Zero(collect, decodeLines[api.Usage](t, owner.run("usage", "--json"))[0].RetainedBytes)
	})
}
