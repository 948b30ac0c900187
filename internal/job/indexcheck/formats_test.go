package indexcheck

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

const indexingScript = `set -e
samtools view -b --no-PG -o a.bam a.sam; samtools index a.bam; samtools index -c -m 12 a.bam
samtools view -b --no-PG --write-index -@2 -o b.bam a.sam
samtools view -C --no-PG --output-fmt-option no_ref=1 --output-fmt-option seqs_per_slice=300 -o a.cram a.sam; samtools index a.cram
bgzip a.bed; tabix a.bed.gz; tabix -C a.bed.gz
bgzip -ki a.fa; samtools faidx a.fa; samtools faidx a.fa.gz; sed 's/$/\r/' a.fa >crlf.fa; samtools faidx crlf.fa
samtools fastq a.bam >a.fq; samtools fqidx a.fq`

var indexNames = []string{"a.bam.bai", "a.bam.csi", "b.bam.csi", "a.cram.crai", "a.bed.gz.tbi", "a.bed.gz.csi", "a.fa.fai", "crlf.fa.fai", "a.fa.gz.gzi", "a.fq.fai"}

// writeIndexedFiles returns a directory with the files of indexingScript.
func writeIndexedFiles(t *testing.T, seed uint64, referenceCount, readCount int) string {
	random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
	var header, reads, regions, sequences strings.Builder
	for reference := range referenceCount {
		fmt.Fprintf(&header, "@SQ\tSN:chr%d\tLN:100000000\n", reference)
		fmt.Fprintf(&sequences, ">chr%d a description\n", reference)
		for index, count := 0, readCount+random.IntN(readCount); index < count; index++ {
			bases, position := make([]byte, 60), 1+index*900+random.IntN(900)
			for offset := range bases {
				bases[offset] = "ACGT"[random.IntN(4)]
			}
			fmt.Fprintf(&reads, "r%d\t0\tchr%d\t%d\t60\t60M\t*\t0\t0\t%s\t%[4]s\n", random.Int(), reference, position, bases)
			fmt.Fprintf(&regions, "chr%d\t%d\t%d\t%s\n", reference, position, position+60, bases[:10+random.IntN(50)])
			fmt.Fprintf(&sequences, "%s\n", bases)
		}
		sequences.WriteString("ACG\n")
	}
	reads.WriteString("unmapped\t4\t*\t0\t0\t*\t*\t0\t0\tACGT\tIIII\n")
	for name, content := range map[string]string{"a.sam": header.String() + reads.String(), "a.bed": regions.String(), "a.fa": sequences.String()} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	command := exec.CommandContext(t.Context(), "sh", "-c", indexingScript)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

func hasMismatch(name string, index, data []byte) bool {
	openBytes := func(content []byte) *io.SectionReader {
		return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	}
	_, isMismatch := findMismatch(path.Ext(name), openBytes(index), openBytes(data))
	return isMismatch
}

// Each index is the output of the named program.
func TestFreshIndexOfAnIrregularFASTAFits(t *testing.T) {
	for _, c := range []struct{ program, data, index string }{
		{"samtools", "> a b\nACGT\nAC\n", "a\t6\t6\t4\t5\n"},
		{"samtools", ">a\nACGT ACGT\nACGT ACGT\n", "a\t16\t3\t8\t10\n"},
		{"samtools", ">a\nACGTACGT\nAC GT\n", "a\t12\t3\t8\t9\n"},
		{"samtools", ">a\n ACGT\n ACGT\n", "a\t8\t3\t4\t6\n"},
		{"htsjdk", ">a\nACGT \nAC \n", "a\t8\t3\t5\t6\n"},
		{"htsjdk", ">a\rACGT\rAC\r", "a\t6\t3\t4\t5\n"},
		{"htsjdk", ">é\nACGT\n", "Ã©\t4\t4\t4\t5\n"},
		{"bedtools", ">a\r\nACGT\r\nAC\r\n", "a\r\t8\t4\t5\t6\n"},
	} {
		require.False(t, hasMismatch("a.fa.fai", []byte(c.index), []byte(c.data)), "%s on %q", c.program, c.data)
	}
}

func TestIndexOfAnEditedFASTADoesNotFit(t *testing.T) {
	index := []byte("a\t6\t3\t4\t5\n")
	require.False(t, hasMismatch("a.fa.fai", index, []byte(">a\nACGT\nAC\n")))
	for _, data := range []string{
		">b\nACGT\nAC\n", ">a x\nACGT\nAC\n", ">a\r\nACGT\r\nAC\r\n", ">a\n", ">a\nACGT\n", ">a\nACGT\nA\n", ">a\nACGT\nACG\n", ">a\nAC\nGT\nAC\n",
	} {
		require.True(t, hasMismatch("a.fa.fai", index, []byte(data)), "%q", data)
	}
}

func TestIndexFitsOnlyItsOwnData(t *testing.T) {
	for _, tool := range []string{"samtools", "tabix"} {
		if _, err := exec.LookPath(tool); err != nil {
			testenv.SkipUnlessRequired(t, "%v", err)
		}
	}
	readFile := func(directory, name string) []byte {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		return content
	}
	for _, counts := range [][2]int{{3, 2000}, {300, 10}, {1, 1500}} {
		first, second := writeIndexedFiles(t, 1, counts[0], counts[1]), writeIndexedFiles(t, 2, counts[0], counts[1])
		for _, name := range indexNames {
			index, dataName := readFile(first, name), strings.TrimSuffix(name, path.Ext(name))
			own, other := readFile(first, dataName), readFile(second, dataName)
			require.False(t, hasMismatch(name, index, own), "%s of %v", name, counts)
			require.False(t, hasMismatch(name, readFile(second, name), other), "%s of %v", name, counts)
			require.True(t, hasMismatch(name, index, other), "%s of %v", name, counts)
			require.True(t, hasMismatch(name, readFile(second, name), own), "%s of %v", name, counts)

			require.False(t, hasMismatch(name, index, []byte("another format")), name)
			require.False(t, hasMismatch(name, []byte("another format"), own), name)
			if strings.Contains(name, ".bam") {
				require.False(t, hasMismatch(name, index, own[:len(own)/2]), "truncated %s", dataName)
			}
			for size := range min(len(index), 200) {
				hasMismatch(name, index[:size], own[:size]) // It must not panic.
			}
		}
		require.False(t, hasMismatch("a.fa.gz.fai", readFile(first, "a.fa.gz.fai"), readFile(first, "a.fa.gz")))
	}
}
