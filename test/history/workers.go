package history

import (
	"strings"

	"github.com/mobula-store/mobula/api"
)

// newWorkerPhase returns a worker whose output is the Python expression output, in which data is the input.
// Now and then it exits between two tasks, so that faults also meet its starts.
func newWorkerPhase(output string, statements ...string) api.Phase {
	return api.Phase{Type: api.Worker, Command: `python3 -c '
import hashlib, json, pathlib, random, sys, time, uuid
for line in sys.stdin:
    task, nonce = json.loads(line), uuid.uuid4()
    url, data = task["input"], pathlib.Path(task["input_file"]).read_bytes()
    output = ` + output + `
    ` + strings.Join(statements, "; ") + `
    pathlib.Path(task["output_file"]).write_text(output)
    print(json.dumps({"id": task["id"], "status": 0}), flush=True)
    if random.random() < 0.005:
        break
'`}
}

// EchoExpression marks the workers that print what echoCommand prints.
const EchoExpression = `f"{nonce}\t{url} {data.decode()}"`

var (
	// mapWorkerPhase prints what mapCommand prints. Most of its tasks are short enough for batches.
	mapWorkerPhase = newWorkerPhase(
		`"".join(f"p{random.randrange(32)}\t{url} {hashlib.md5(data).hexdigest()} {nonce} {n}\n" for n in range(6))`,
		`time.sleep(random.choice([0] * 15 + [0.09]))`)
	echoWorkerPhase     = newWorkerPhase(EchoExpression)
	echoFileWorkerPhase = newWorkerPhase(EchoExpression,
		`pathlib.Path(task["output_directory"], url.split("/")[-1]).write_text(output)`)
)
