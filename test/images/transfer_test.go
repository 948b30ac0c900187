package images_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func testTransfer(t *testing.T, administrator session) {
	owner, newOwner := administrator.addUser(t, "old-owner"), administrator.addUser(t, "new-owner")
	reader := administrator.addUser(t, "grantee")
	first := owner.addImage("tool", "1")
	owner.addImage("tool", "2")
	owner.addImage("private", "3")
	owner.run("image", "share", "tool", "--user", "grantee")
	owner.run("image", "share", "tool", "--user", "new-owner")
	buildRemoval := func(name string) []string {
		return []string{"admin", "user", "rm", "old-owner", "--transfer-to", name}
	}
	administrator.requireFailure("another existing user", buildRemoval("old-owner")...)
	administrator.requireFailure("does not exist", buildRemoval("absent")...)
	// The name has a version that the owner lacks, or selects another one.
	for _, versions := range [][]string{{"4", "2"}, {"1"}} {
		for _, version := range versions {
			newOwner.addImage("tool", version)
		}
		administrator.requireFailure("old-owner/tool and new-owner/tool differ", buildRemoval("new-owner")...)
		require.Len(t, owner.listImages(), 3+countDefaultImages(owner))
		newOwner.run("image", "rm", "tool")
	}
	// An interrupted transfer leaves such a copy.
	newOwner.addImage("tool", "2")
	administrator.run(buildRemoval("new-owner")...)
	administrator.run("admin", "gc")

	buildRun := func(image string) []string {
		return []string{"run", "--image", image, "--map", printVersion, "s3://grantee/input"}
	}
	require.Equal(t, "2", reader.run(buildRun("new-owner/tool")...))
	require.Equal(t, "1", reader.run(buildRun(first)...))
	reader.requireFailure("is not shared", buildRun("new-owner/private")...)
	require.Equal(t, "3", newOwner.run("run", "--image", "private", "--map", printVersion, "s3://old-owner/input"))
}

func countDefaultImages(user session) (count int) {
	for _, image := range user.listImages() {
		if image.IsDefault {
			count++
		}
	}
	return count
}

func TestShellHasTheRemovedImageOfAJob(t *testing.T) {
	administrator, _ := startCluster(t)
	const input = "s3://debugger/input"
	user := administrator.addUser(t, "debugger")
	user.addImage("tool", "1")
	// No task runs, so the shell's node has to fetch the image.
	id := user.run("job", "submit", "--image", "tool", "--map", "true", input+"-absent")
	user.requireFailure("failed", "job", "wait", id)
	user.run("image", "rm", "tool")
	require.Equal(t, "1", user.run("shell", "--job", id, "-c", printVersion, input))
}
