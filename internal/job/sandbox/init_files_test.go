package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

// verifyDamagedInitFile changes the first byte of Init's file with this name, and returns the result of the verification.
func (s testSandbox) verifyDamagedInitFile(name string) error {
	file, err := os.OpenFile(filepath.Join(s.spec.JobFiles.getDirectory(), initDirectory, name), os.O_WRONLY, 0)
	require.NoError(s, err)
	_, err = file.WriteString("C")
	require.NoError(s, errors.Join(err, file.Close()))
	return s.spec.JobFiles.VerifyInitFiles(s.Context())
}

func TestOnlyDamageFailsTheVerificationOfInitFiles(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Assets: []File{{Name: "ref/asset", Data: []byte("1")}}, Init: `
		echo GATTACA >motif; ln motif link; ln -s /dev/zero zeros; ln -s absent dangling; mkfifo fifo; truncate -s 1100M large
		mkdir closed; echo 1 | tee closed/file >unreadable; chmod 0 closed unreadable
		name=$(printf %0250d 0); for depth in {1..20}; do mkdir $name; cd $name; echo $depth >file; done`})
	for range 2 {
		s.requireOutput("cat motif; echo changed >>motif; chmod 700 closed unreadable; rm -r link closed; echo 1 >new", "GATTACA\n")
		require.NoError(t, s.spec.JobFiles.VerifyInitFiles(t.Context()))
	}
	require.ErrorContains(t, s.verifyDamagedInitFile("motif"), "checksum")
}

func TestKnownBugInitFileBeyondTheDiskLimitIsNotVerified(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Limits: Limits{DiskBytes: 16 << 20}, Init: "truncate -s 10M first second"})
	s.requireOutput("ls", "first\nsecond\n")
	var violation error
	if s.verifyDamagedInitFile("second") == nil {
		violation = errors.New("a damaged sparse file passes the verification")
	}
	testenv.ExpectBug(t, "N328", violation)
}
