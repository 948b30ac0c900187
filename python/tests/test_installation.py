import shutil
import subprocess
import sys
from pathlib import Path

import pytest

PIP = [sys.executable, "-m", "pip", "--disable-pip-version-check"]
OFFLINE = ["--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir"]


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_is_typed_and_works(source, tmp_path):
    def run_command(*arguments, directory=tmp_path):
        return subprocess.run(arguments, cwd=directory, check=True, stdout=subprocess.PIPE, text=True).stdout

    shutil.copytree(Path(__file__).parents[1], tmp_path / "repository/python")
    if source == "wheel":
        run_command(*PIP, "wheel", *OFFLINE, "./repository/python")
        [requirement] = tmp_path.glob("mobula-*.whl")
    else:
        commit = "git init -q && git add . && git -c user.name=a -c user.email=a@example.org commit -qm a"
        run_command("sh", "-c", commit, directory=tmp_path / "repository")
        requirement = f"git+file://{tmp_path}/repository#subdirectory=python"
    run_command(*PIP, "install", *OFFLINE, "--target", "installed", requirement)
    assert (tmp_path / "installed/mobula/py.typed").exists()
    script = "import mobula; print(mobula.__file__, list(mobula.Client().list_jobs(name='no such name')))"
    assert run_command(sys.executable, "-c", script, directory=tmp_path / "installed").endswith(
        "installed/mobula/__init__.py []\n"
    )
