//go:build !unix

package tree

import "io/fs"

type fileID struct{}

func getFileID(fs.FileInfo) (id fileID, hasLinks bool) { return id, false }
