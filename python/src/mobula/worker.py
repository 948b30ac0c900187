"""The protocol of a worker phase. This module needs only the standard library of Python 3.8."""

from __future__ import annotations

import json
import os
import sys
import traceback
from collections.abc import Callable
from typing import NamedTuple


class Task(NamedTuple):
    """One task. Its paths are valid until the function that got it returns."""

    id: str
    input: str | None
    """The URL of the input object. It and input_file are None for a row of a table."""
    input_file: str | None
    output_file: str
    output_directory: str
    variables: dict[str, str]


def serve_tasks(function: Callable[[Task], str | bytes | None]) -> None:
    """Call function for each task, until the end of stdin.

    function returns the task's output, or writes task.output_file and returns None. An exception fails that task only.
    From this call on, the process and its children have an empty stdin, and their stdout is stderr.
    """
    with open(os.dup(0), "rb") as lines, open(os.dup(1), "wb") as answers:
        with open(os.devnull, "rb") as null_device:
            os.dup2(null_device.fileno(), 0)
        os.dup2(2, 1)
        for line in lines:
            fields = json.loads(line)
            answer = _run_task(function, Task(*(fields[name] for name in Task._fields)))
            sys.stdout.flush()
            sys.stderr.flush()
            answers.write(json.dumps(answer).encode() + b"\n")
            answers.flush()


def _run_task(function: Callable[[Task], str | bytes | None], task: Task) -> dict[str, object]:
    try:
        output = function(task)
        if output is not None:
            if not isinstance(output, (str, bytes)):
                raise TypeError(f"the task's function must return str, bytes or None, not {type(output).__name__}")
            with open(task.output_file, "xb") as file:
                file.write(output.encode() if isinstance(output, str) else output)
    except Exception as error:
        traceback.print_exc()
        return {"id": task.id, "status": 1, "message": f"{type(error).__name__}: {error}"}
    return {"id": task.id, "status": 0}
