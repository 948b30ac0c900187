"""A worker that prints the name and the GC content of each gzipped FASTQ file."""

import gzip
import json
import sys

import numpy


def compute_gc_content(path):
    with gzip.open(path) as file:
        sequences = file.read().splitlines()[1::4]
    counts = numpy.bincount(numpy.frombuffer(b"".join(sequences), numpy.uint8), minlength=256)
    return (counts[ord("G")] + counts[ord("C")]) / counts.sum()


for line in sys.stdin:
    task = json.loads(line)
    answer = {"id": task["id"], "status": 0}
    try:
        with open(task["output_file"], "w") as output:
            print(task["input"], f"{compute_gc_content(task['input_file']):.3f}", sep="\t", file=output)
    except Exception as error:
        answer.update(status=1, message=str(error))
    print(json.dumps(answer), flush=True)
