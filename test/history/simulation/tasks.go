package simulation

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/job/agent"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/test/history"
)

// simulateTask prints what the commands of package history print. The length of a map's
// nonce varies, so that outputs lie on both sides of any size limit. A few tasks are slow enough to be run twice.
func simulateTask(
	ctx context.Context, command, inputURL string, row agent.SimulatedRow, stdin io.Reader, stdout io.Writer,
) (files map[string][]byte, err error) {
	input, err := io.ReadAll(stdin)
	if err != nil {
		return nil, err
	}
	variables := map[string]string{}
	for _, assignment := range row.Variables {
		name, value, _ := strings.Cut(assignment, "=")
		variables[name] = value
	}
	if inputURL == "" && row.Files == nil {
		header := strings.TrimSpace(fmt.Sprintf("%x %s", rand.Uint64(), variables["MOBULA_GROUP"]))
		_, err = fmt.Fprintf(stdout, "%s\n%s", header, input)
		return nil, err
	}
	duration := rand.N(100 * time.Millisecond)
	if rand.N(50) == 0 {
		duration *= 50
	}
	var output []byte
	nonce := fmt.Sprintf("%0*x", 1<<rand.N(10), rand.Uint32())
	if rand.N(2) == 0 {
		nonce = fmt.Sprintf("%s%x", history.ShortNoncePrefix, rand.Uint64())
	}
	for line := range history.CountMapLines(nonce) {
		output = fmt.Appendf(output, "p%d\t%s %x %s %d\n", rand.N(32), inputURL, md5.Sum(input), nonce, line)
	}
	if name := strings.TrimPrefix(inputURL, "s3://"); row.Files != nil {
		output = nil
		for _, name := range slices.Sorted(maps.Keys(row.Files)) {
			output = fmt.Appendf(output, "%s %s %s /input/%s %x\n", variables["name"], variables["copy"], nonce, name, md5.Sum(row.Files[name]))
		}
	} else if isEchoCommand(command) {
		output, duration = fmt.Appendf(nil, "%036x\t%s %s", rand.Uint64(), inputURL, input), duration/10
		if strings.Contains(command, "MOBULA_OUTPUT_DIR") || strings.Contains(command, "output_directory") {
			files = map[string][]byte{path.Base(name): output}
		}
	} else if strings.Contains(command, "MOBULA_OUTPUT_DIR") {
		files = map[string][]byte{name + ".a": output, name + ".b": output}
	} else if strings.Contains(command, "partial record") {
		if output = input; bytes.Count(input, []byte("\n"))%4 != 0 {
			output = append(output, "partial record\n"...)
		}
	}
	if err = wait.Sleep(ctx, duration); err == nil {
		_, err = stdout.Write(output)
	}
	return files, err
}

func isEchoCommand(command string) bool {
	return strings.Contains(command, "getline nonce") || strings.Contains(command, history.EchoExpression)
}
