"""The entry point of the client."""

import os
import secrets
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Unpack

from . import objects
from .errors import ApiError
from .job import Job
from .messages import JobOptions, JobState, JobStatus
from .settings import load_settings
from .spec import DataFrame, Phase, Table, format_table, format_value
from .transport import LONG_HOLD_TIME, Transport

JOB_PAGE_SIZE = 1000

Asset = str | os.PathLike[str]


class Client:
    """A connection to a cluster. Several threads may share it.

    The arguments default to the command line's settings: MOBULA_ENDPOINTS or AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID,
    AWS_SECRET_ACCESS_KEY and AWS_CA_BUNDLE, and then the AWS profile. After a transient error, a request is resent to
    the next endpoint for retry_timeout seconds.
    """

    def __init__(
        self,
        endpoints: str | Iterable[str] = (),
        *,
        access_key: str = "",
        secret_key: str = "",
        ca_bundle: str = "",
        retry_timeout: float = 20,
    ) -> None:
        joined = endpoints if isinstance(endpoints, str) else ",".join(endpoints)
        self._transport = Transport(load_settings(joined, access_key, secret_key, ca_bundle), retry_timeout)

    def submit_job(
        self,
        *phases: Phase,
        inputs: str | Iterable[str] = (),
        tasks: Table | None = None,
        each: Mapping[str, Iterable[object]] | None = None,
        assets: Asset | Iterable[Asset] = (),
        env: Mapping[str, object] | None = None,
        token: str | None = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Pin the inputs and start a job.

        inputs are URLs of objects, prefixes or globs. tasks replaces them with a task for each row of a pandas
        DataFrame, or for each mapping of an iterable. assets are URLs, or local files and directories. All calls with
        one token start one job.
        """
        spec: dict[str, object] = {
            "phases": [phase.encode() for phase in phases],
            "inputs": [inputs] if isinstance(inputs, str) else list(inputs),
            "env": [f"{name}={format_value(value)}" for name, value in (env or {}).items()],
            "each": [_encode_each(name, values) for name, values in (each or {}).items()],
            **options,
        }
        if tasks is not None:
            spec["tasks"] = format_table(tasks)
        listed_assets = [assets] if isinstance(assets, (str, os.PathLike)) else assets
        spec["assets"] = [{"url": self._resolve_asset(asset)} for asset in listed_assets]
        request = {"token": token or secrets.token_hex(16), "spec": spec}
        try:
            return self.get_job(self._transport.call("POST", "jobs", request, LONG_HOLD_TIME)["id"])
        except ApiError as error:
            if isinstance(tasks, DataFrame) and "the table of tasks, line" in error.message:
                error.add_note('Line 2 is the first row. To quote every cell, pass tasks=frame.to_dict("records").')
            raise

    def _resolve_asset(self, asset: Asset) -> str:
        if isinstance(asset, str) and asset.startswith("s3://"):
            return asset
        return objects.upload_asset(self._transport, Path(asset))

    def get_job(self, job_id: str) -> Job:
        """Return the handle of an existing job, without a request."""
        return Job(self._transport, job_id)

    def list_jobs(self, *, state: JobState | None = None, name: str = "") -> Iterator[JobStatus]:
        """Yield the jobs that the user may see, newest first."""
        cursor = ""
        while True:
            page = self._transport.call(
                "GET", "jobs", state=state or "", name=name, newest_first="true", limit=JOB_PAGE_SIZE, cursor=cursor
            )
            yield from page["jobs"] or []
            if not (cursor := page.get("next_cursor", "")):
                return

    def read_object(self, url: str) -> bytes:
        """Return the verified bytes of an object, such as a result's output or one of its files."""
        return objects.read_object(self._transport, url)


def _encode_each(name: str, values: Iterable[object]) -> dict[str, object]:
    # These iterate over characters, integers and column names.
    if isinstance(values, (str, bytes, bytearray, DataFrame)):
        raise TypeError(f"each[{name!r}] must be a list of values, not {type(values).__name__}: {values!r:.100}")
    return {"name": name, "values": [format_value(value) for value in values]}
