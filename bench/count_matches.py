"""Counts the lines with GATTACA: of each file in the arguments, or as a worker if there are none."""

import gzip
import json
import re
import sys
from pathlib import Path

import numpy

MOTIF = re.compile(b"GATTACA")


def count_matches(path: str) -> int:
    data = Path(path).read_bytes()
    if data.startswith(b"\x1f\x8b"):
        data = gzip.decompress(data)
    line_ends = numpy.flatnonzero(numpy.frombuffer(data, numpy.uint8) == ord("\n"))
    offsets = [match.start() for match in MOTIF.finditer(data)]
    return len(set(line_ends.searchsorted(offsets).tolist()))


def serve_tasks() -> None:
    for line in sys.stdin:
        task = json.loads(line)
        Path(task["output_file"]).write_text(f"{count_matches(task['input_file'])}\n")
        print(json.dumps({"id": task["id"], "status": 0}), flush=True)


if len(sys.argv) == 1:
    serve_tasks()
for argument in sys.argv[1:]:
    sys.stdout.write(f"{count_matches(argument)}\n")
    sys.stdout.flush()  # Concurrent processes share stdout.
