//go:build !linux

package blob

import "github.com/cockroachdb/pebble/v2/vfs"

func enableDirectIO(vfs.File) bool { return false }

func punchHole(vfs.File, int64, int64) error { return nil }

func readCached(vfs.File, []byte, int64) bool { return false }
