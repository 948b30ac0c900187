package sandbox

import (
	"context"

	"github.com/mobula-store/mobula/internal/job/inputcheck"
)

// emptyFileDamage is that of a file for which isEmptyCompressedFile holds.
var emptyFileDamage = &inputcheck.Damage{Format: "empty", Reason: "the file has no header"}

// CheckNamedFile returns the damage of one of Report.Files, or nil. It checks only a file whose name promises a
// compressed format, since a task may write any bytes, such as the first piece of an archive.
func CheckNamedFile(ctx context.Context, file File) (*inputcheck.Damage, error) {
	if !inputcheck.HasCompressedSuffix(file.Name) {
		return nil, nil
	} else if isEmptyCompressedFile(file) {
		return emptyFileDamage, nil
	}
	files := checkedFiles{}
	defer files.close()
	if err := files.addFiles("", []File{file}, 0); err != nil || len(files) == 0 {
		return nil, err
	}
	return files["/"+file.Name].CheckAll(ctx)
}
