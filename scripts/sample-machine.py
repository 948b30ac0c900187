#!/usr/bin/env python3
"""Prints this machine's cumulative counters every 50 ms until it is killed, for scripts/tabulate-timeline.py.

Usage: scripts/sample-machine.py [NETWORK_PID] > NODE_NAME.samples
NETWORK_PID is a process that carries the machine's traffic, such as a tunnel. Its CPU time counts as network time.
Columns: Unix ms; ticks of computing, network, disk wait, steal and idle; bytes sent and received; a disk's busy ms.
"""

import sys
import time
from pathlib import Path

INTERVAL_SECONDS = 0.05


def read_rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_counters(network_pid: str | None, disk_names: set[str]) -> list[int]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, read_rows("/proc/stat")[0][1:9])
    tunnel = sum(map(int, read_rows(f"/proc/{network_pid}/stat")[0][13:15])) if network_pid else 0
    # A tunnel's bytes pass two interfaces, so the busiest one has the machine's traffic.
    interfaces = [row for row in read_rows("/proc/net/dev")[2:] if row[0] != "lo:"]
    sent, received = (max((int(row[column]) for row in interfaces), default=0) for column in (9, 1))
    disk_ms = sum(int(row[12]) for row in read_rows("/proc/diskstats") if row[2] in disk_names)
    computing, network = user + nice + system - tunnel, irq + softirq + tunnel
    return [time.time_ns() // 10**6, computing, network, iowait, steal, idle, sent, received, disk_ms]


def main() -> None:
    disk_names = {path.parent.name for path in Path("/sys/block").glob("*/device")}
    while True:
        print(*read_counters(sys.argv[1] if len(sys.argv) > 1 else None, disk_names), flush=True)
        time.sleep(INTERVAL_SECONDS)


main()
