import os
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

import mobula

EXAMPLES = Path(__file__).parents[2] / "examples"
DEBIAN_PACKAGES = "/usr/lib/python3/dist-packages"


@pytest.mark.parametrize(("program", "script"), [("python3", "gc_content.py"), ("Rscript", "gc_content.R")])
def test_workers(client, bucket, program, script):
    expected = ""
    for count in range(11):
        url = bucket.put_reads(f"{count:02} é.fq.gz", "G" * count + "A" * (10 - count), "CCCCCTTTTT")
        expected += f"{url}\t{(count + 5) / 20:.3f}\n"
    empty = bucket.put_object("05 empty.fq.gz", b"")
    job = client.submit_job(
        mobula.Worker(f"{program} {script}"), inputs=bucket.url, assets=EXAMPLES / "workers" / script
    )
    assert job.read_output(check=False).decode() == expected
    assert [result["input"] for result in job.list_results(failed_only=True)] == [empty]


def test_snakemake_steps_run_in_place_and_reuse_results(client, bucket, tmp_path):
    def run_snakemake(*flags, batch=""):
        # The installed Snakemake may belong to another interpreter, which lacks the client's dependencies.
        directories = [str(mobula.PACKAGE_DIRECTORY.parent), sysconfig.get_path("purelib"), DEBIAN_PACKAGES]
        settings = [f"reads={bucket.url}reads{batch}/", f"results={bucket.url}results{batch}/", "min_length=4"]
        command = [sys.executable, "-m", "snakemake", "-s", EXAMPLES / "snakemake/Snakefile", "--cores=1"]
        environment = os.environ | {"PYTHONPATH": ":".join(directories)}
        subprocess.run([*command, *flags, "--config", *settings], cwd=tmp_path, env=environment, check=True)
        statuses = [client.get_job(path.read_text()).get_status() for path in (tmp_path / "jobs").iterdir()]
        counts = [(status["reused_count"], status["remote_input_count"]) for status in statuses]
        return (tmp_path / "read_counts.tsv").read_text(), counts

    bucket.put_reads("reads/a.fq.gz", "GATTACA", "GA", "GATT")
    bucket.put_reads("reads/b.fq.gz", "G")
    assert run_snakemake() == ("a.fq.gz\t2\nb.fq.gz\t0\n", [(0, 0)] * 2)
    bucket.put_reads("reads/c.fq.gz", "GATTACA")
    assert run_snakemake("--forceall") == ("a.fq.gz\t2\nb.fq.gz\t0\nc.fq.gz\t1\n", [(2, 0)] * 2)
    bucket.put_reads("reads2/d.fq.gz", "GATTACA")
    assert run_snakemake(batch="2") == ("d.fq.gz\t1\n", [(0, 0)] * 2)
