"""The transfers that jobs need: assets, and single outputs. Any S3 client does the rest."""

import base64
import hashlib
import re
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from http.client import HTTPResponse
from pathlib import Path

from awscrt.checksums import crc64nvme

from .errors import ApiError, ChecksumError
from .transport import Request, Transport

MAX_ASSET_FILE_COUNT = 10_000
MAX_LOCAL_ASSET_SIZE = 1 << 30
"""A file is read into memory, and sent in one request."""
MAX_UNRENEWED_ASSET_AGE = timedelta(days=3)
"""An older file is written again, because it may expire before the job has pinned it."""
PARTIAL_DOWNLOAD_PATTERN = re.compile(r"\.mobula-([0-9a-f]+|[A-Z2-7]{26,})\.partial")


def format_checksum(checksum: int) -> str:
    """Return the API's form of a CRC-64/NVME."""
    return f"crc64nvme:{checksum:016x}"


def read_object(transport: Transport, url: str) -> bytes:
    """Return an object's verified bytes."""
    bucket, _, key = url.removeprefix("s3://").partition("/")
    if not url.startswith("s3://") or not bucket or not key:
        raise ValueError(f"{url!r} is not an s3://BUCKET/KEY URL")
    status = transport.call("GET", "stat", bucket=bucket, key=key, skip_copies="true")
    request = Request("GET", f"/{bucket}/{key}", headers={"If-Match": '"' + status["etag"].strip('"') + '"'})
    data = transport.send(request, HTTPResponse.read)
    if format_checksum(crc64nvme(data)) != status["checksum"]:
        raise ChecksumError(f"the received bytes of {url} do not have the checksum {status['checksum']}")
    return data


def upload_asset(transport: Transport, path: Path) -> str:
    """Store a file or a directory in the user's bucket, under the hash of its content, and return its URL."""
    root_name = path.absolute().name if path.name not in ("", "..") else path.resolve().name
    digests: dict[str, tuple[Path, bytes]] = {}
    for name, file in _list_files(path, root_name):
        if len(digests) == MAX_ASSET_FILE_COUNT:
            raise ValueError(f"asset {path} has more than {MAX_ASSET_FILE_COUNT} files")
        if file.stat().st_size > MAX_LOCAL_ASSET_SIZE:
            raise ValueError(f"asset file {file} exceeds 1 GiB: store it with 'mobula cp', and pass its URL")
        digests[name] = file, hashlib.sha256(file.read_bytes()).digest()
    if not digests:
        raise ValueError(f"asset {path} has no files")
    listing = "".join(f"{digest.hex()} {name!a}\n" for name, (_, digest) in digests.items())
    bucket = transport.call("PUT", "user-bucket")["name"]
    prefix = f"assets/{hashlib.sha256(listing.encode()).hexdigest()}/"
    if path.is_dir():
        prefix += f"{len(digests)}-files/"  # The service rejects a directory with another number.
    for name, (file, digest) in digests.items():
        data = file.read_bytes()
        if hashlib.sha256(data).digest() != digest:
            raise ValueError(f"asset file {file} has changed during its upload")
        _store_unless_present(transport, bucket, prefix + name, data)
    return f"s3://{bucket}/{prefix}{root_name}" + ("/" if path.is_dir() else "")


def _list_files(path: Path, name: str) -> Iterator[tuple[str, Path]]:
    """Follow symbolic links. The kernel ends a cycle of them with an error."""
    path.stat()
    if path.is_file():
        yield name, path
        return
    for entry in sorted(path.iterdir()):
        # Python's own cache would change the asset's digest, and so prevent the reuse of results.
        if entry.name != "__pycache__" and not PARTIAL_DOWNLOAD_PATTERN.fullmatch(entry.name):
            yield from _list_files(entry, f"{name}/{entry.name}")


def _store_unless_present(transport: Transport, bucket: str, key: str, data: bytes) -> None:
    checksum = crc64nvme(data)
    try:
        stored = transport.call("GET", "stat", bucket=bucket, key=key)
        is_recent = datetime.now(UTC) - datetime.fromisoformat(stored["modified_at"]) < MAX_UNRENEWED_ASSET_AGE
        if (
            is_recent
            and stored["copies"]
            and (stored["size"], stored["checksum"]) == (len(data), format_checksum(checksum))
        ):
            return
    except ApiError as error:
        if error.status != 404:
            raise
    headers = {"X-Amz-Checksum-Crc64nvme": base64.b64encode(checksum.to_bytes(8)).decode()}
    transport.send(Request("PUT", f"/{bucket}/{key}", headers=headers, body=data), HTTPResponse.read)
