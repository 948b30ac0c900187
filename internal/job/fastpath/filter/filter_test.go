package filter

import (
	"bytes"
	"cmp"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

var callCount = flag.Int("filter.calls", 150, "number of calls of each program in the differential test")

// argumentChoices has, for each program, the choices for each position. "" is no argument, and ~ separates several.
var argumentChoices = map[string][][]string{
	"cat":       {{"", "", "-n", "-"}},
	"md5sum":    {{"", "", "-b"}},
	"sha256sum": {{"", "", "--tag"}},
	"wc":        {{"-l", "-c", "-l", "-c", "-lc", "-w", ""}},
	"head":      {{"", "-1", "-3", "-n~2", "-n7", "-c~5", "-c1", "-n~0", "-n~-1", "-n~+2", "-1c", "-n~1k", "-n1~-c1", "-n", "-02"}},
	"tail":      {{"", "-1", "-3", "-n~2", "-n+1", "-n~+3", "-n~+0", "-n~-1", "-c~3", "+2", "-n~0", "-n~++2"}},
	"uniq":      {{"", "-c", "-d", "-u", "-cd", "-du", "-c~-u", "-i"}},
	"cut": {
		{"", "", "-d,", "-d~ ", "-dA", "-d~,,", "-s", "-sd,", "-d~\n"},
		{"-f1", "-f2", "-f~1,3", "-f2-", "-f-2", "-f2-3,5-", "-f3,1", "-f1-2,2", "-f0", "-f-", "-f1,", "-f3-2", "-c1", "-c2-4", "-b~-3,5-", "-c1~-f1", "-c~~-f1"},
	},
	"sort": {
		{"", "", "-n", "-r", "-u", "-nr", "-r~-n", "-ru", "-nu", "-s", "-sr", "-snr", "-f"},
		{"", "", "", "-t,", "-t~\t", "-t~ ", "-t1", "-t~,,", "-t~\\0", "-t~\xff", "-t~"},
		{"", "-k2", "-k~1,1", "-k2,2", "-k2,3", "-k3,2", "-k1n", "-k2,2n", "-k2r,2", "-k1n,1r", "-nk2", "-k0", "-k1.2"},
		{"", "", "", "-k1,1", "-k3,3nr", "-k2", "-k1,2r", "-k9", "-k2,0", "-k2b", "-k~n", "-k1,1,1"},
	},
	"tr": {
		{"", "", "", "-d", "-cd", "-c", "-s", "--"},
		{"A", "AC", "ACA", "A-Z", "a-z0-9", `\n`, `\t,`, `\\n`, "[:upper:]", "[:lower:]", "[A]", "Z-A", "A-", "A-C-a", "\xff", `\n-A`},
		{"", "", "x", "xyz", "a-z", `\n`, "[:lower:]", "[:upper:]", "[x*]"},
	},
	"grep": {
		{"", "", "-c", "-v", "-cv", "-o", "-q", "-qc", "-qv", "-oc", "-oq", "-i", "--stdout", "--label~x~-c", "--label~x"},
		{"", "", "-F", "-E", "-e", "-EF", "--"},
		{"A", "AC", "AA", "^A", "C$", "^A$", "^$", "^", "$", "^^", "A.", "A*", "+", "^+$", "A|C", "a b", "\xff", "1\t", "A\nC", `\$`, "-1", "-", "{", "(A)"},
	},
}

func generateArguments(random *rand.Rand, name string) (arguments []string) {
	for _, choices := range argumentChoices[name] {
		if choice := choices[random.IntN(len(choices))]; choice != "" {
			arguments = append(arguments, strings.Split(choice, "~")...)
		}
	}
	return arguments
}

func generateInput(random *rand.Rand) (input []byte) {
	alphabets := [][]string{
		{"A", "A", "C", "\n", "\n", ",", "\t", " ", "a b", "+", "1", "^", "$", "\xff", "\r", "AAAAAAAA"},
		{"\n1", "\n 2", "\n\t10 ", "\n007\tA", "0", "9", "\n2 A"},
		{"\n1", "\n-1", "\n1.5", "\n1,000", "\n"},
		{"A\n", "A\n", "C\n", "\n", "A\x00\n"},
	}
	alphabet := alphabets[random.IntN(2+random.IntN(3))]
	for range random.IntN(1 << random.IntN(8)) {
		input = append(input, alphabet[random.IntN(len(alphabet))]...)
	}
	if input = bytes.TrimPrefix(input, []byte("\n")); len(input) > 0 && random.IntN(4) > 0 {
		input = append(input, '\n')
	}
	return input
}

// gzip is compared with its program in the sandbox's tests.
func TestFiltersEqualThePrograms(t *testing.T) {
	for name := range argumentChoices {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := "/usr/bin/" + name
			if content, _ := os.ReadFile(path); !bytes.Contains(content, []byte(programs[name].marker)) {
				testenv.SkipUnlessRequired(t, "GNU %s is not installed", name)
			}
			directory, random, comparedCount := t.TempDir(), rand.New(rand.NewPCG(1, 2)), 0
			for range *callCount {
				arguments, call := generateArguments(random, name), Call{Input: generateInput(random)}
				if random.IntN(4) == 0 {
					call.Name = filepath.Join(directory, []string{"input", "two words", "é\t'", "a\\b", "a\nb"}[random.IntN(5)])
				}
				if run := Compile(name, arguments); run == nil || !run(&call) {
					continue
				}
				command := exec.Command(path, arguments...)
				inputPath := cmp.Or(call.Name, filepath.Join(directory, "stdin"))
				require.NoError(t, os.WriteFile(inputPath, call.Input, 0o600))
				file, err := os.Open(inputPath)
				require.NoError(t, err)
				switch command.Env, command.Stdin = []string{"LC_ALL=C"}, file; {
				case call.Name != "":
					command.Args, command.Stdin = append(command.Args, call.Name), nil
				case random.IntN(2) == 0:
					command.Stdin = bytes.NewReader(call.Input)
				}
				expected, _ := command.CombinedOutput()
				if rest, _ := io.ReadAll(file); command.Stdin == file && call.UnreadSize == 0 && !call.MaySeek {
					require.Empty(t, rest, "%q on %q", command.Args, call.Input)
				}
				require.NoError(t, file.Close())
				require.Equal(t, string(expected), string(call.Output), "%q on %q", command.Args, call.Input)
				require.Equal(t, command.ProcessState.ExitCode(), call.Status, "%q on %q", command.Args, call.Input)
				requireSameStream(t, random, NewStream(name, arguments, call.Name), call)
				comparedCount++
			}
			require.Greater(t, comparedCount, *callCount/20)
		})
	}
}

func TestDecompressionsEqualThePrograms(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("bgzip"); err != nil {
		testenv.SkipUnlessRequired(t, "bgzip is not installed")
	}
	directory := t.TempDir()
	runScript := func(script string) (string, error) {
		command := exec.Command("sh", "-c", "PATH=/usr/bin:/bin; "+script)
		command.Dir = directory
		output, err := command.CombinedOutput()
		return string(output), err
	}
	// Each file's content is its operand.
	_, err := runScript("printf %s - | bgzip >stdin; for name in a.gz b.gz c.bgz; do printf $name | bgzip >$name; done")
	require.NoError(t, err)
	for _, name := range []string{"gzip", "pigz", "bgzip"} {
		for _, options := range []string{"-d", "-dc", "-c -d --", "--decompress --stdout", "-t", "-dcq", "-dcf", "-dc -@2", "-dc -p 2"} {
			for _, operands := range []string{"", "-", "a.gz", "c.bgz", "a.gz b.gz", "a.gz a.gz", "- a.gz", "a.gz -"} {
				call := ParseDecompression(name, strings.Fields(options+" "+operands))
				if call == nil {
					continue
				}
				expected := strings.Join(call.Operands, "")
				if call.DiscardsOutput {
					expected = ""
				}
				script := strings.Join([]string{name, options, operands, "<stdin"}, " ")
				output, err := runScript(script)
				require.NoError(t, err, script)
				require.Equal(t, expected, output, script)
			}
		}
	}
}

// requireSameStream gives stream, which may be nil, the input of expected in parts of any size.
func requireSameStream(t *testing.T, random *rand.Rand, stream *Stream, expected Call) {
	if stream == nil {
		return
	}
	var output []byte
	for rest, hasMore := expected.Input, true; hasMore && !stream.IsDone(); {
		size := min(len(rest), random.IntN(1<<random.IntN(8)))
		hasMore = size < len(rest) || random.IntN(2) == 0
		part, ok := stream.Process(bytes.Clone(rest[:size]), hasMore)
		require.True(t, ok)
		output, rest = append(output, part...), rest[size:]
	}
	require.Equal(t, string(expected.Output), string(output), "%q", expected.Input)
	require.Equal(t, expected.Status, stream.GetStatus(), "%q", expected.Input)
}

func TestOutputIsBounded(t *testing.T) {
	require.False(t, Compile("uniq", []string{"-c"})(&Call{Input: bytes.Repeat([]byte("a\nb\n"), MaxOutputBytes/8)}))
	require.False(t, Compile("sort", nil)(&Call{Input: bytes.Repeat([]byte("\n"), maxSortedLineCount)}))
	_, ok := NewStream("cut", []string{"-c1"}, "").Process(make([]byte, MaxOutputBytes+1), true)
	require.False(t, ok)
}

func TestFindLiteralEqualsIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	generateText := func(maxSize int) (text []byte) {
		for range random.IntN(maxSize) {
			text = append(text, "AA@\xc1"[random.IntN(4)])
		}
		return text
	}
	defer func(original func(*literal, []byte) (int, bool)) { findCandidate = original }(findCandidate)
	for _, findCandidate = range []func(*literal, []byte) (int, bool){findCandidate, findCandidateInWords} {
		for range 20_000 {
			text, pattern := generateText(300), generateText(9)
			require.Equal(t, bytes.Index(text, pattern), newLiteral(string(pattern)).findIn(text), "%q in %q", pattern, text)
		}
	}
}
