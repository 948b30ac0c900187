"""Signed requests, resent to the next gateway after a transient error."""

import http.client
import json
import random
import ssl
import time
import uuid
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from typing import Any, TypeVar
from urllib.parse import quote, urlencode, urlsplit
from xml.etree import ElementTree

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from .errors import ApiError, CertificateError, ChecksumError, MobulaError, UnreachableError
from .monitored_socket import MonitoredSocket
from .settings import Settings

API_PREFIX = "/_mobula/v1/"
HEALTH_PATH = "/_mobula/health"
CONNECT_TIMEOUT = 3.0
"""It also bounds the wait for the reply to a health check."""
PROGRESS_TIMEOUT = 20.0
"""A gateway answers 503 within 10 s."""
LONG_HOLD_TIME = 600.0
"""For the calls whose work grows with a job's inputs."""
MAX_BACKOFF = 1.0
CHUNK_SIZE = 1 << 20

Item = TypeVar("Item")


@dataclass
class Request:
    method: str
    path: str
    query: Mapping[str, str | int] = field(default_factory=dict)
    headers: Mapping[str, str] = field(default_factory=dict)
    body: bytes = b""
    hold_time: float = 0
    """How long the gateway may work before it replies, in seconds."""


class Transport:
    """Safe for concurrent use: each request has its own connection."""

    def __init__(self, settings: Settings, retry_timeout: float) -> None:
        self._endpoints, self._retry_timeout = settings.endpoints, retry_timeout
        self._endpoint_index = 0
        self._signer = S3SigV4Auth(Credentials(settings.access_key, settings.secret_key), "s3", "mobula")
        self._tls = ssl.create_default_context(cafile=settings.ca_bundle)
        self.has_connected = False

    def call(self, method: str, path: str, body: object = None, hold_time: float = 0, **query: str | int) -> Any:
        """Call the JSON API. path is relative to API_PREFIX."""
        request = Request(method, API_PREFIX + path, query, hold_time=hold_time)
        if body is not None:
            request.body = json.dumps(body, allow_nan=False).encode()
        if method != "GET":
            request.headers = {"Content-Type": "application/json"}
        return json.loads(self.send(request, http.client.HTTPResponse.read) or "null")

    def send(self, request: Request, read: Callable[[http.client.HTTPResponse], Item]) -> Item:
        """Return the result of read for the first complete reply."""
        [item] = self.stream(lambda: request, lambda response: iter([read(response)]))
        return item

    def stream(
        self, build_request: Callable[[], Request], read: Callable[[http.client.HTTPResponse], Iterator[Item]]
    ) -> Iterator[Item]:
        """Yield the items of read. After a transient error, build_request must select what follows those."""
        invocation_id, failure_count, first_failure = str(uuid.uuid4()), 0, 0.0
        untrusted_indexes = set[int]()
        while True:
            index = self._endpoint_index
            retry_headers = {"Amz-Sdk-Invocation-Id": invocation_id, "Amz-Sdk-Request": f"attempt={failure_count + 1}"}
            try:
                with self._open_response(self._endpoints[index], build_request(), retry_headers) as response:
                    for item in read(response):
                        failure_count = 0
                        yield item
                return
            except CertificateError:
                # Nothing was sent, and another gateway's certificate may be valid.
                untrusted_indexes.add(index)
                if len(untrusted_indexes) == len(self._endpoints):
                    raise
                self._endpoint_index = (index + 1) % len(self._endpoints)
            except MobulaError as error:
                if failure_count == 0:
                    first_failure = time.monotonic()
                failure_count += 1
                has_tried_all = failure_count + len(untrusted_indexes) >= len(self._endpoints)
                if not error.is_transient or (
                    has_tried_all and time.monotonic() - first_failure >= self._retry_timeout
                ):
                    raise
                self._endpoint_index = (index + 1) % len(self._endpoints)
                delay = min(MAX_BACKOFF, 0.02 * 2 ** min(failure_count, 10))
                time.sleep(max(delay, error.retry_after if isinstance(error, ApiError) else 0) * random.uniform(1, 2))

    @contextmanager
    def _open_response(
        self, endpoint: str, request: Request, retry_headers: Mapping[str, str]
    ) -> Iterator[http.client.HTTPResponse]:
        target = quote(request.path, safe="/~")
        if request.query:
            target += "?" + urlencode(request.query, quote_via=quote)
        headers = {"X-Amz-Mobula-Addressing": "path", **request.headers, **retry_headers}
        signed = AWSRequest(request.method, endpoint + target, headers, request.body)
        self._signer.add_auth(signed)
        with closing(self._create_connection(endpoint)) as connection:
            try:
                connection.connect()
                with connection.sock as connected:
                    connection.sock = MonitoredSocket(connected, self._create_check(endpoint, request.hold_time))
                    connection.request(request.method, target, request.body or None, dict(signed.headers))
                    with connection.getresponse() as response:
                        self.has_connected = True
                        if response.status // 100 != 2:
                            raise _read_error(response)
                        yield response
            except ssl.SSLCertVerificationError as error:
                raise CertificateError(f"gateway {endpoint}: {error}; set AWS_CA_BUNDLE to the cluster's CA") from error
            except (OSError, http.client.HTTPException) as error:
                raise UnreachableError(f"gateway {endpoint}: {error!r}") from error

    def _create_check(self, endpoint: str, hold_time: float) -> Callable[[float], None]:
        """Return the check_gateway of a MonitoredSocket."""
        responsive_at = 0.0

        def check_gateway(waiting_since: float) -> None:
            nonlocal responsive_at
            if time.monotonic() - waiting_since >= PROGRESS_TIMEOUT + hold_time:
                raise TimeoutError(f"no progress for {PROGRESS_TIMEOUT + hold_time:g} s")
            # A gateway that refuses the connection may be draining, and still finish the request.
            if not isinstance(self._check_health(endpoint), TimeoutError):
                responsive_at = time.monotonic()
            # Unless another gateway answers, the cause may be the client's own link.
            elif time.monotonic() - max(waiting_since, responsive_at) >= PROGRESS_TIMEOUT or any(
                self._check_health(other) is None for other in self._endpoints if other != endpoint
            ):
                raise TimeoutError("no reply to a health check")

        return check_gateway

    def _check_health(self, endpoint: str) -> Exception | None:
        """Return None after any reply."""
        with closing(self._create_connection(endpoint)) as connection:
            try:
                connection.request("GET", HEALTH_PATH)
                connection.getresponse().close()
            except (OSError, http.client.HTTPException) as error:
                return error
        return None

    def _create_connection(self, endpoint: str) -> http.client.HTTPConnection:
        url = urlsplit(endpoint)
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=CONNECT_TIMEOUT, context=self._tls)
        return http.client.HTTPConnection(url.netloc, timeout=CONNECT_TIMEOUT)


def convert_error(fields: Mapping[str, Any]) -> ApiError:
    """Convert the JSON form of an error."""
    return ApiError(fields["status"], fields["code"], fields["message"])


def _read_error(response: http.client.HTTPResponse) -> MobulaError:
    """Decode an error of either API. A reply to HEAD, or from a proxy, has only its status."""
    body = response.read(64 << 10)
    try:
        if body.startswith(b"{"):
            fields = json.loads(body)
        else:
            fields = {element.tag.lower(): element.text for element in ElementTree.fromstring(body)}
    except (ValueError, ElementTree.ParseError):
        fields = {"message": body[:200].decode(errors="replace").strip()}
    code, retry_after = fields.get("code") or response.reason, response.getheader("Retry-After", "")
    if code == "BadDigest" and body.startswith(b"{"):
        return ChecksumError(f"the bytes that were received before a resumption are damaged: {fields['message']}")
    delay = int(retry_after) if code == "SlowDown" and retry_after.isdigit() else 0
    return ApiError(response.status, code, fields.get("message") or "", delay)


def read_chunks(response: http.client.HTTPResponse, trailers: dict[str, str]) -> Iterator[bytes]:
    """Yield the body, and then add its trailers by their lowercase names. The methods of response discard those."""
    if not response.chunked:
        raise MobulaError("the reply has no trailers: a proxy in front of the gateways must forward them")
    while True:
        size_line = response.fp.readline(1024)
        if not size_line.endswith(b"\n"):
            raise http.client.IncompleteRead(b"")
        remaining_size = int(size_line.partition(b";")[0], 16)
        if remaining_size == 0:
            trailers.update((name.lower(), value) for name, value in http.client.parse_headers(response.fp).items())
            return
        while remaining_size > 0:
            data = response.fp.read(min(remaining_size, CHUNK_SIZE))
            if not data:
                raise http.client.IncompleteRead(b"")
            remaining_size -= len(data)
            yield data
        response.fp.readline(2)
