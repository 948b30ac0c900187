#!/usr/bin/env python3
"""Prints where the time of each large job went, as Markdown.

Usage: scripts/tabulate-timeline.py SCHEDULER_LOG... [NODE_NAME.samples...]
The schedulers need --log-level debug --log-format json. The samples are those of scripts/sample-machine.py.
A node's role is the part of its name between the first two hyphens, as in east-storage-7.
"""

import bisect
import json
import math
import statistics
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

MIN_TASK_COUNT = 400
TICK_NAMES = ["computing", "network", "disk wait", "stolen", "idle"]
Span = dict[str, Any]
Samples = list[list[int]]


def get_percentile(values: list[int], fraction: float) -> int:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def measure_usage(samples: Samples, start_ms: int, end_ms: int) -> list[float] | None:
    """Returns the percentages of TICK_NAMES, the MB/s sent and received, and the disk's busy percentage."""
    first, last = (bisect.bisect(samples, moment, key=lambda row: row[0]) for moment in (start_ms, end_ms))
    if first == 0 or last == len(samples):
        return None
    elapsed_ms, *ticks, sent, received, disk_ms = (
        b - a for a, b in zip(samples[first - 1], samples[last], strict=True)
    )
    rates = [sent / elapsed_ms / 1000, received / elapsed_ms / 1000, 100 * disk_ms / elapsed_ms]
    return [100 * count / max(1, sum(ticks)) for count in ticks] + rates


def print_row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def print_header(*names: str) -> None:
    print()
    print_row(*names)
    print_row(*["---"] * len(names))


def print_steps(steps: dict[str, list[Span]]) -> None:
    print_header(
        "Step", "Shards or nodes", "Half had begun, ms", "Half had ended", "90%", "Last", "Items: median; most"
    )
    for step in ("list", "assign", "run", "commit"):
        starts, ends, counts = ([span[name] for span in steps[step]] for name in ("start_ms", "end_ms", "count"))
        if ends:
            times = [get_percentile(starts, 0.5), *(get_percentile(ends, fraction) for fraction in (0.5, 0.9, 1))]
            print_row(step, len(ends), *times, f"{get_percentile(counts, 0.5)}; {max(counts)}")


def print_usage(machines: dict[str, Samples], start_ms: int, end_ms: int) -> None:
    roles: dict[str, list[list[float]]] = defaultdict(list)
    for name, samples in machines.items():
        if usage := measure_usage(samples, start_ms, end_ms):
            roles[name.split("-")[1]].append(usage)
    print_header("Machines", *(f"{name}, %" for name in TICK_NAMES), "Sent, MB/s", "Received", "Disk busy, %")
    for role, usages in sorted(roles.items()):
        print_row(f"{role}, mean of {len(usages)}", *map(statistics.mean, zip(*usages, strict=True)))
        print_row(f"{role}, least idle", *min(usages, key=lambda usage: usage[4]))


def print_tail(steps: dict[str, list[Span]], machines: dict[str, Samples], start_ms: int) -> None:
    """Compares the nodes that ended first with those that ended last, by their medians."""
    runs = sorted(steps["run"], key=lambda span: span["end_ms"])
    assignments = {span["subject"]: span["end_ms"] for span in steps["assign"]}
    print_header("Nodes by their end", "Tasks", "µs a task", "Last assignment, ms", "Last report, ms", "Stolen, %")
    tenth = max(1, len(runs) // 10)
    for label, spans in ("First half", runs[: len(runs) // 2 + 1]), ("Last tenth", runs[-tenth:]), ("Last", runs[-1:]):
        rows = []
        for span in spans:
            usage = measure_usage(machines.get(span["subject"], []), start_ms, start_ms + span["end_ms"])
            task_us, stolen = 1000 * span["duration_ms"] / span["count"], usage[3] if usage else math.nan
            rows.append([span["count"], task_us, assignments[span["subject"]], span["end_ms"], stolen])
        print_row(label, *(float(statistics.median(column)) for column in zip(*rows, strict=True)))


def main() -> None:
    jobs: dict[str, dict[str, list[Span]]] = defaultdict(lambda: defaultdict(list))
    machines: dict[str, Samples] = {}
    for path in map(Path, sys.argv[1:]):
        lines = path.read_text().splitlines()
        if path.suffix == ".samples":
            machines[path.stem] = [list(map(int, line.split())) for line in lines]
        for span in (json.loads(line) for line in lines if '"job timeline"' in line):
            jobs[span["job"]][span["step"]].append(span)
    for job_id, steps in sorted(jobs.items(), key=lambda item: item[1]["job"][0]["start_unix_ms"]):
        task_count = sum(span["count"] for span in steps["commit"])
        if task_count < MIN_TASK_COUNT or not steps["run"]:
            continue
        start_ms = steps["job"][0]["start_unix_ms"]
        print(f"\n## Job {job_id}: {task_count} results, {steps['job'][0]['end_ms']} ms in its scheduler")
        print_steps(steps)
        print_tail(steps, machines, start_ms)
        print_usage(machines, start_ms, start_ms + get_percentile([span["end_ms"] for span in steps["commit"]], 0.9))


main()
