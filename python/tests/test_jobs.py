import io
import time
from datetime import timedelta

import pandas
import pytest

import mobula
from mobula import Map, Reduce, Worker, objects


def test_map_and_reduce_with_progress_results_and_outputs(client, bucket, capsys):
    urls = [bucket.put_object(key, b"line\n" * count) for count, key in enumerate(["a b+é", "c/../d%20", "e"], 1)]
    job = client.submit_job(Map("wc -l"), inputs=bucket.url, name="a label é")
    assert job.wait(on_status=mobula.print_progress)["succeeded_count"] == 3
    assert "succeeded: 3 of 3 succeeded, 0 failed" in capsys.readouterr().err
    results = list(job.list_results())
    assert [result["input"] for result in results] == urls
    assert [client.read_object(result["output"]) for result in results] == [b"1\n", b"2\n", b"3\n"]
    assert job.read_output() == b"1\n2\n3\n"
    assert next(client.list_jobs(name="a label é"))["id"] == job.id
    total = Reduce('awk -v k="$K" "{n += \\$1} END {print n * k}"', limits={"memory_bytes": 1 << 28})
    assert client.submit_job(Map("wc -l"), total, inputs=urls, env={"K": 7}).read_output() == b"42\n"
    assert client.submit_job(Map("true"), inputs=urls).read_output() == b""


def test_failed_job_raises_and_can_be_retried(client, bucket):
    bucket.put_object("a", b"0")
    large = bucket.put_object("b", b"2M")
    # A time limit would also fail the other input on a busy machine.
    command = 'echo why >&2; head -c "$(cat)" /dev/zero >file; echo done'
    job = client.submit_job(Map(command), inputs=bucket.url, limits={"disk_bytes": 1 << 20})
    with pytest.raises(mobula.JobFailedError, match=r"1 of 2 failed\n.*/b: .*\(DiskLimitExceeded\)\n  why"):
        job.read_output()
    assert job.read_output(check=False) == b"done\n"
    assert [result["input"] for result in job.list_results(failed_only=True)] == [large]
    assert job.retry(limits={"disk_bytes": 8 << 20}).read_output() == b"done\ndone\n"


@pytest.mark.parametrize("line_count", [3, 400_000])
def test_failure_log(client, bucket, line_count):
    job = client.submit_job(Map(f"seq {line_count} >&2; echo partial; exit 3"), inputs=bucket.put_object("a", b""))
    job.wait(check=False)
    log = job.read_failure_log(next(job.list_results()))
    assert log.stderr.startswith(b"1\n2\n") and log.stderr.endswith(b"%d\n" % line_count)
    assert (b"bytes are not kept" in log.stderr) == (line_count > 3)
    assert log.stdout == b"partial\n"


def test_logs_timeout_and_cancel(client, bucket):
    url = bucket.put_object("a", b"")
    job = client.submit_job(Map("echo started >&2; sleep 600"), inputs=url)
    with pytest.raises(TimeoutError):
        job.wait(timeout=0.1)
    while not (logs := job.read_logs(url)):
        time.sleep(0.1)
    assert logs[0]["data"] == b"started\n"
    job.cancel()
    assert job.wait(check=False)["state"] == "cancelled"


@pytest.mark.parametrize("convert", [list, pandas.DataFrame, lambda rows: pandas.DataFrame(rows).set_index("note")])
def test_rows_and_data_frames(client, bucket, convert):
    notes = ['a;b,"c"\td', "é\nf", None]
    rows = [
        {"note": note, "size": size, "file": bucket.put_object(f"f{size}", b"x" * size)}
        for size, note in enumerate(notes)
    ]
    job = client.submit_job(Map('echo "$note|$size|$k|$(cat "$file")"'), tasks=convert(rows), each={"k": [1, 2.5]})
    expected = [f"{note or ''}|{size}|{k}|{'x' * size}\n" for size, note in enumerate(notes) for k in (1, 2.5)]
    assert job.read_output().decode() == "".join(expected)
    assert next(job.list_results())["variables"] == {"note": notes[0], "size": "0", "file": rows[0]["file"], "k": "1"}


@pytest.mark.parametrize(
    ("arguments", "error", "message"),
    [
        ({"tasks": []}, ValueError, "no rows"),
        ({"tasks": "samples.csv"}, TypeError, "row 0"),
        ({"tasks": [{"a": 1}, {"b": 1}]}, ValueError, "row 1 of tasks has the columns"),
        ({"tasks": [{"a": 1}, {"a": None}]}, ValueError, "row 1 of tasks has only empty cells"),
        ({"tasks": [{"a": [1, 2]}]}, TypeError, "not list"),
        ({"tasks": [{"PATH": 1}]}, mobula.ApiError, "PATH"),
        ({"tasks": pandas.DataFrame({"a": ["s1", "#s2"]})}, mobula.ApiError, "(?s)line 3: it starts with #.*to_dict"),
        ({"tasks": pandas.read_table(io.StringIO('a\tb\ns1\t"\ns2\t"\n'))}, mobula.ApiError, "a quote joins"),
        ({"inputs": "s3://b/k", "each": {"k": ["chr1\n"]}}, mobula.ApiError, "invisible character"),
        ({"inputs": "s3://b/k", "each": {"k": "abc"}}, TypeError, "list of values"),
        ({"inputs": "s3://b/k", "each": {"k": b"abc"}}, TypeError, "list of values"),
        ({"inputs": "s3://b/k", "each": {"k": pandas.DataFrame({"k": ["a"]})}}, TypeError, "list of values"),
        ({"inputs": "s3://b/k", "assets": "no-such-file"}, FileNotFoundError, "no-such-file"),
        ({"inputs": "s3://b/k", "no_such_option": 1}, mobula.ApiError, "no_such_option"),
        ({"inputs": []}, mobula.ApiError, "no inputs"),
    ],
)
def test_bad_arguments(client, arguments, error, message):
    with pytest.raises(error, match=message):
        client.submit_job(Map("true"), **arguments)


def test_mappings_are_exact_and_data_frames_follow_the_rules_of_sheets(client):
    rows = [{"a": "s1 "}, {"a": "s1"}]
    assert client.submit_job(Map('echo "[$a]"'), tasks=[*rows, {"a": "#"}]).read_output() == b"[s1 ]\n[s1]\n[#]\n"
    phases = Map('echo "[$a]"'), Reduce("wc -l", group_by="a")
    with pytest.raises(ValueError, match="at its start or end"):
        client.submit_job(*phases, tasks=pandas.DataFrame(rows))
    with pytest.raises(mobula.ApiError, match="look alike"):
        client.submit_job(*phases, tasks=rows)
    with pytest.raises(mobula.ApiError, match="line 3: the column a of group-by is empty"):
        client.submit_job(*phases, tasks=pandas.DataFrame({"a": ["s1", None], "lane": [1, 2]}))


def test_asset_directory_is_renewed_and_must_be_whole(client, s3, tmp_path, monkeypatch):
    for name in "a", "b", ".mobula-0f.partial":
        (tmp_path / name).write_text(name)

    def upload_directory():
        url = objects.upload_asset(client._transport, tmp_path)
        bucket, _, prefix = url.removeprefix("s3://").partition("/")
        return url, bucket, prefix, client._transport.call("GET", "stat", bucket=bucket, key=prefix + "a")["version"]

    url, bucket, prefix, version = upload_directory()
    assert upload_directory()[-1] == version
    monkeypatch.setattr(objects, "MAX_UNRENEWED_ASSET_AGE", timedelta(days=-1))
    assert upload_directory()[-1] != version
    s3.delete_object(Bucket=bucket, Key=prefix + "b")
    with pytest.raises(mobula.ApiError, match="it has 1 files and was uploaded with 2"):
        client.submit_job(Map("true"), tasks=[{"k": 1}], assets=url)


def test_wait_reports_hidden_keys_and_stderr(client, bucket):
    for key in "a", ".b":
        bucket.put_object(key, b"")
    with pytest.warns(UserWarning, match="(?s)leading dot: 1.*binary file matches"):
        client.submit_job(Map("echo binary file matches >&2"), inputs=bucket.url + "*").wait()


def test_token_starts_one_job(client, bucket):
    url = bucket.put_object("a", b"")
    assert len({client.submit_job(Map("true"), inputs=url, token=bucket.url).id for _ in range(2)}) == 1


WORKER = """
import pathlib, subprocess
from mobula.worker import serve_tasks

print("a banner")

def convert(task):
    text = pathlib.Path(task.input_file).read_text()
    subprocess.run("cat; echo noise", shell=True)
    pathlib.Path(task.output_directory, text).write_text(task.input)
    return {"text": "é", "bytes": b"b", "none": None, "number": 1}[text]

serve_tasks(convert)
"""


def test_worker_helper(client, bucket, tmp_path):
    for index, text in enumerate(["text", "unknown", "bytes", "number", "none"]):
        bucket.put_object(str(index), text)
    (tmp_path / "convert.py").write_text(WORKER)
    assets = [tmp_path / "convert.py", mobula.PACKAGE_DIRECTORY]
    job = client.submit_job(Worker("python3 convert.py"), inputs=bucket.url, assets=assets)
    assert job.read_output(join="bytes", check=False) == "éb".encode()
    results = list(job.list_results())
    assert [result["status"] for result in results] == ["succeeded", "failed", "succeeded", "failed", "succeeded"]
    assert "KeyError: 'unknown'" in results[1]["error"]["message"]
    assert "Traceback" in results[1]["error"]["stderr"]
    assert "not int" in results[3]["error"]["message"]
    assert client.read_object(results[4]["files"][0]).decode() == bucket.url + "4"
