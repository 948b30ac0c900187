package images_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func testRestore(t *testing.T, administrator session) {
	user := administrator.addUser(t, "restored")
	reference := user.addImage("tool", "1")
	administrator.addImage("saved", "2")
	administrator.run("admin", "settings", "set", "default-image=saved")
	defer administrator.run("admin", "settings", "set", "default-image=host")
	administrator.run("admin", "backup", "backup")
	user.run("image", "rm", reference)
	administrator.run("admin", "settings", "set", "default-image=host")
	administrator.run("image", "rm", "saved")
	administrator.run("admin", "gc")

	administrator.run("admin", "restore", "backup", "--accept-data-loss", "--yes")
	administrator.run("admin", "key", "resume", "--all")
	run := []string{"run", "--map", printVersion, "s3://restored/input"}
	require.Equal(t, "1", user.run(append(run, "--image", "tool")...))
	require.Equal(t, "2", user.run(run...))
}
