"""A submitted job."""

import base64
import json
import math
import secrets
import sys
import time
import warnings
from collections.abc import Callable, Iterator
from http.client import HTTPResponse, IncompleteRead
from itertools import islice
from typing import Any, NamedTuple, Unpack

from awscrt.checksums import crc64nvme

from .errors import ChecksumError, JobFailedError, MobulaError
from .messages import JobStatus, JoinMode, RetryOptions, TaskLog, TaskResult
from .objects import format_checksum
from .transport import API_PREFIX, LONG_HOLD_TIME, MAX_BACKOFF, Request, Transport, convert_error, read_chunks

MAX_WAIT_SECONDS = 60
SHOWN_FAILURE_COUNT = 3


class FailureLog(NamedTuple):
    """What a failed task keeps of its streams. A line in place of the middle of a long one says what is missing."""

    stderr: bytes
    stdout: bytes


def print_progress(status: JobStatus) -> None:
    """Print one line on stderr. This is a value for the on_status of Job.wait."""
    counts = "{succeeded_count} of {input_count} succeeded, {failed_count} failed, {running_count} running"
    reason = f" ({status['waiting']})" if "waiting" in status else ""
    print(f"job {status['id']} {status['state']}: {counts.format_map(status)}{reason}", file=sys.stderr)


def _warn_about_omissions(status: JobStatus) -> None:
    """Report what the command line reports at a job's end. Python shows each distinct warning once."""
    lines = []
    if status["hidden_count"] > 0:
        lines.append(f"hidden keys left out, because a wildcard does not match a leading dot: {status['hidden_count']}")
    if summary := status.get("stderr"):
        lines.append(f"successful tasks that wrote to stderr: {summary['task_count']}. The commonest last lines:")
        lines += [f"{line['task_count']:7} | {line['text']!r}" for line in summary["last_lines"] or []]
    if lines:
        warnings.warn(f"job {status['id']}: " + "\n".join(lines), stacklevel=1)


def _has_ended(status: JobStatus) -> bool:
    return status["state"] not in ("queued", "running")


class Job:
    """The handle of a job, from Client.submit_job or Client.get_job."""

    def __init__(self, transport: Transport, job_id: str) -> None:
        if not job_id.strip(".") or "/" in job_id:
            raise ValueError(f"invalid job ID {job_id!r}")
        self.id, self._transport, self._path = job_id, transport, f"jobs/{job_id}"

    def __repr__(self) -> str:
        return f"<Job {self.id}>"

    def get_status(self) -> JobStatus:
        return self._poll_status(0)

    def _poll_status(self, seconds: float) -> JobStatus:
        status: JobStatus = self._transport.call("GET", self._path, hold_time=seconds, wait_ms=int(seconds * 1000))
        return status

    def wait(
        self,
        *,
        on_status: Callable[[JobStatus], object] | None = None,
        interval: float = 5,
        timeout: float = math.inf,
        check: bool = True,
    ) -> JobStatus:
        """Return the final status as soon as the job has ended, also across an outage.

        on_status gets the status every interval seconds, and the final one. After timeout seconds this raises
        TimeoutError, and the job runs on. With check, it raises JobFailedError unless the job has succeeded.
        It warns of hidden keys that a glob has left out, and of the stderr of successful tasks.
        """
        deadline = time.monotonic() + timeout
        while True:
            try:
                status = self._poll_status(max(0, min(interval, MAX_WAIT_SECONDS, deadline - time.monotonic())))
            except MobulaError as error:
                if not error.is_transient or not self._transport.has_connected:
                    raise
                time.sleep(MAX_BACKOFF)
            else:
                if on_status is not None:
                    on_status(status)
                if _has_ended(status):
                    break
            if time.monotonic() >= deadline:
                raise TimeoutError(f"job {self.id} has not ended within {timeout} s")
        _warn_about_omissions(status)
        if check and status["state"] != "succeeded":
            raise JobFailedError(status, list(islice(self.list_results(failed_only=True), SHOWN_FAILURE_COUNT)))
        return status

    def list_results(self, *, failed_only: bool = False) -> Iterator[TaskResult]:
        """Yield the results so far: the inputs' in input order, and then the reduce tasks'."""
        # A resumed stream repeats the last result. Results are only ever added, so if that one has kept its index,
        # those before it are the yielded ones.
        count, last_name = 0, list[object]()

        def build_request() -> Request:
            query = {"failed": str(failed_only).lower(), "skip": str(max(0, count - 1)), "allow_shift": "true"}
            return Request("GET", f"{API_PREFIX}{self._path}/results", query, hold_time=LONG_HOLD_TIME)

        def read_results(response: HTTPResponse) -> Iterator[TaskResult]:
            nonlocal count, last_name
            is_repeated = count > 0
            while (text := response.readline()).endswith(b"\n"):
                line = json.loads(text)
                if "error" in line:
                    raise convert_error(line["error"])
                name = [line.get("result", {}).get(key) for key in ("task", "input", "phase", "reducer")]
                if is_repeated and name != last_name:
                    raise MobulaError(f"the results of job {self.id} have shifted during their transfer")
                if line.get("end"):
                    return
                if not is_repeated:
                    count, last_name = count + 1, name
                    yield line["result"]
                is_repeated = False
            raise IncompleteRead(text)

        return self._transport.stream(build_request, read_results)

    def read_output(self, *, join: JoinMode | None = None, check: bool = True) -> bytes:
        """Wait for the job, and return its final outputs, joined in order as by 'mobula job cat'.

        Without check, a job that has not succeeded gives the outputs that it has.
        """
        return b"".join(self.stream_output(join=join, check=check))

    def stream_output(self, *, join: JoinMode | None = None, check: bool = True) -> Iterator[bytes]:
        """Yield the bytes of read_output in pieces. They are complete and verified only if no exception follows."""
        self.wait(check=check)
        offset, prefix_checksum = 0, 0

        def build_request() -> Request:
            query = {"offset": str(offset)} | ({"join": join} if join else {})
            if offset > 0:
                # A broken reply has no trailer, so the gateway verifies what has been received.
                query["prefix_checksum"] = format_checksum(prefix_checksum)
            return Request("GET", f"{API_PREFIX}{self._path}/outputs", query, hold_time=LONG_HOLD_TIME)

        def read_pieces(response: HTTPResponse) -> Iterator[bytes]:
            nonlocal offset, prefix_checksum
            checksum, trailers = 0, dict[str, str]()
            for data in read_chunks(response, trailers):
                checksum, prefix_checksum = crc64nvme(data, checksum), crc64nvme(data, prefix_checksum)
                offset += len(data)
                yield data
            if "mobula-error" in trailers:
                raise convert_error(json.loads(trailers["mobula-error"]))
            if "mobula-checksum" not in trailers:
                raise IncompleteRead(b"")
            if trailers["mobula-checksum"] != format_checksum(checksum):
                raise ChecksumError(f"the received output of job {self.id} does not match its checksum")

        return self._transport.stream(build_request, read_pieces)

    def read_logs(self, task: str = "") -> list[TaskLog]:
        """Return the recent stderr of the running tasks, or of the one with this input URL or name."""
        logs: list[Any] = self._transport.call("GET", f"{self._path}/logs", input=task)["logs"] or []
        return [log | {"data": base64.b64decode(log["data"])} for log in logs]

    def read_failure_log(self, result: TaskResult) -> FailureLog:
        """Return the first and the last 512 KiB of the streams of a failed task."""
        if "error" not in result:
            raise ValueError("only a failed task keeps a log; the end of another's stderr is in its result")
        if "log_id" not in result:
            return FailureLog(result["error"].get("stderr", "").encode(), base64.b64decode(result.get("stdout", "")))
        log = self._transport.call("GET", f"{self._path}/logs/{result['log_id']}")
        return FailureLog(_join_excerpt(log["stderr"]), _join_excerpt(log["stdout"]))

    def cancel(self) -> None:
        """End the job. Its committed outputs remain."""
        self._transport.call("POST", f"{self._path}/cancel", hold_time=LONG_HOLD_TIME)

    def retry(self, **options: Unpack[RetryOptions]) -> "Job":
        """Start a job over the pinned inputs of this ended one, which reuses its successful results."""
        request = {"token": secrets.token_hex(16), **options}
        return Job(self._transport, self._transport.call("POST", f"{self._path}/retry", request, LONG_HOLD_TIME)["id"])


def _join_excerpt(excerpt: dict[str, Any]) -> bytes:
    head, tail = (base64.b64decode(excerpt.get(part, "")) for part in ("head", "tail"))
    omitted_size = excerpt["size"] - len(head) - len(tail)
    return head + (f"\n[{omitted_size} bytes are not kept]\n".encode() if omitted_size else b"") + tail
