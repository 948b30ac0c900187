import http.client
import json
import os
import socket
import socketserver
import ssl
import threading
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

import mobula

SHIFTED_RESULTS = json.loads((Path(__file__).parents[2] / "client/testdata/shifted_results.json").read_text())


@contextmanager
def run_proxy(change_reply):
    """Yield the URL of a proxy of the gateway. change_reply maps a request and its whole reply to what is sent."""
    gateway = urlsplit(os.environ["AWS_ENDPOINT_URL"])
    if gateway.scheme == "https":
        pytest.skip("the proxy cannot change an encrypted reply")

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            header = b"".join(iter(self.rfile.readline, b"\r\n"))
            _, _, rest = header.partition(b"Content-Length: ")
            request = header + b"Connection: close\r\n\r\n" + self.rfile.read(int(rest.split()[0]) if rest else 0)
            with socket.create_connection((gateway.hostname, gateway.port)) as upstream, suppress(OSError):
                upstream.sendall(request)
                self.wfile.write(change_reply(request, upstream.makefile("rb").read()))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def test_streams_resume_after_each_cut(client, bucket):
    job = client.submit_job(mobula.Map('seq 100; echo "$k"'), inputs=bucket.put_object("a", b""), each={"k": range(40)})
    expected = job.read_output(), list(job.list_results())
    with run_proxy(lambda _, reply: reply[:2000]) as url:
        cut_job = mobula.Client(url).get_job(job.id)
        assert (cut_job.read_output(), list(cut_job.list_results())) == expected


def test_damaged_bytes_are_refused(client, bucket):
    url = bucket.put_object("a", b"GATTACA\n")
    job = client.submit_job(mobula.Map("cat"), inputs=url)
    with run_proxy(lambda _, reply: reply.replace(b"GATTACA", b"GATTACC")) as proxy:
        with pytest.raises(mobula.ChecksumError):
            mobula.Client(proxy).get_job(job.id).read_output()
        with pytest.raises(mobula.ChecksumError):
            mobula.Client(proxy).read_object(url)


def test_damaged_bytes_of_a_broken_reply_are_refused(client, bucket):
    job = client.submit_job(mobula.Map("cat"), inputs=bucket.put_object("a", b"GATTACA\n" * 1000))

    def damage_first_reply(request, reply):
        return reply.replace(b"GATTACA", b"GATTACC")[:2000] if b"offset=0" in request else reply

    with run_proxy(damage_first_reply) as proxy, pytest.raises(mobula.ChecksumError):
        mobula.Client(proxy).get_job(job.id).read_output()


@pytest.mark.parametrize("name", SHIFTED_RESULTS)
def test_results_are_not_resumed_at_a_shifted_index(name):
    earlier, later = ({"result": result} for result in SHIFTED_RESULTS[name])
    replies = iter([[later], [earlier, later, {"end": True}]])

    def format_reply(*_):
        return b"HTTP/1.0 200 OK\r\n\r\n" + "".join(json.dumps(line) + "\n" for line in next(replies)).encode()

    with run_proxy(format_reply) as proxy, pytest.raises(mobula.MobulaError, match="shifted"):
        list(mobula.Client(proxy).get_job("job").list_results())


def test_gateway_with_invalid_certificate_is_skipped(monkeypatch):
    def reject_certificate(_):
        raise ssl.SSLCertVerificationError("certificate has expired")

    monkeypatch.setattr(http.client.HTTPSConnection, "connect", reject_certificate)
    with run_proxy(lambda _, reply: reply) as proxy:
        untrusted = proxy.replace("http:", "https:")
        assert list(mobula.Client([untrusted, proxy], retry_timeout=0).list_jobs(name="no such name")) == []
        with pytest.raises(mobula.MobulaError, match="AWS_CA_BUNDLE"):
            next(mobula.Client([untrusted, untrusted]).list_jobs())


def test_submission_whose_reply_is_lost_starts_one_job(bucket):
    with run_proxy(lambda _, reply: b"") as url:
        client = mobula.Client([url, os.environ["AWS_ENDPOINT_URL"]])
        job = client.submit_job(mobula.Map("true"), inputs=bucket.put_object("a", b""), name=bucket.url)
        assert [status["id"] for status in client.list_jobs(name=bucket.url)] == [job.id]
        with pytest.raises(mobula.UnreachableError):
            mobula.Client(url, retry_timeout=0).get_job(job.id).wait()


def test_error_replies(client):
    with pytest.raises(mobula.ApiError) as raised:
        client.get_job("a" * 20).get_status()
    assert raised.value.status == 404
    with pytest.raises(mobula.ApiError, match="SignatureDoesNotMatch"):
        next(mobula.Client(access_key=os.environ["AWS_ACCESS_KEY_ID"], secret_key="wrong").list_jobs())


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_settings_come_from_the_profile_or_are_missing(monkeypatch, tmp_path, encoding):
    names = ["AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
    lines = [f"{key} = {os.environ[name]}" for key, name in zip(["endpoint_url", *names[1:]], names, strict=True)]
    for name in [*names, "MOBULA_ENDPOINTS"]:
        monkeypatch.delenv(name)
    with pytest.raises(mobula.MobulaError, match="no endpoint"):
        mobula.Client()
    (tmp_path / "config").write_text("\n".join(["[profile lab]", *lines]), encoding)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_PROFILE", "lab")
    assert list(mobula.Client().list_jobs(name="no such name")) == []


@contextmanager
def run_paused_gateway():
    """Yield the URL of a socket whose connections the kernel completes, and nobody reads."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("name_size", [0, 32 << 20], ids=["waiting for the reply", "sending the request"])
def test_submission_leaves_a_paused_gateway(monkeypatch, name_size):
    monkeypatch.setattr(mobula.transport, "PROGRESS_TIMEOUT", 3600)
    with run_paused_gateway() as paused, pytest.raises(mobula.MobulaError) as raised:
        client = mobula.Client([paused, os.environ["AWS_ENDPOINT_URL"]], retry_timeout=0)
        client.submit_job(mobula.Map("true"), inputs="s3://no-such-bucket/a", name="x" * name_size)
    assert paused not in str(raised.value)


def test_stream_ends_if_the_only_gateway_is_paused(monkeypatch):
    monkeypatch.setattr(mobula.transport, "PROGRESS_TIMEOUT", 2)
    with run_paused_gateway() as paused, pytest.raises(mobula.UnreachableError, match="health check"):
        mobula.Client(paused, retry_timeout=0).get_job("job").read_output()


def test_gateway_that_answers_health_checks_keeps_its_request():
    targets, checks = [], threading.Semaphore(0)

    def hold_until_checked_twice(request, reply):
        if b"/_mobula/health" in request:
            checks.release()
        else:
            targets.append(request.split()[1])
            checks.acquire()
            checks.acquire()
        return reply

    with run_proxy(hold_until_checked_twice) as proxy:
        assert list(mobula.Client(proxy).list_jobs(name="no such name")) == []
    assert len(targets) == 1
