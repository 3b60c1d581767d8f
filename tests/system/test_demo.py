"""The demo, apart from its build step."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from container_fixtures import (  # noqa: F401
    create_registry, generate_bytes, requires_containers)
from image_builder import Entry, build_image, make_hard_link, make_opaque_marker, make_whiteout
from rack_driver import BUILD_DIRECTORY, SOURCE_DIRECTORY, list_processes


def push_image_without_programs(registry):
    files = {f"lower/{index}/{'n' * 200}": generate_bytes(3000, index) for index in range(2000)}
    return registry.push_image("data", build_image([files, [
        make_whiteout("lower/1"), make_opaque_marker("lower/2"), Entry("lower/2/new", b"new"),
        make_hard_link("link", "lower/2/new"), Entry("lower/3", b"a file")]]))


def run_demo(source_directory, build_directory, *arguments, **options):
    environment = {"PATH": os.environ["PATH"], "PYTHONPATH": str(source_directory / "scripts"),
                   "RACKPOOL_BUILD_DIRECTORY": str(build_directory)}
    result = subprocess.run([sys.executable, "-B", source_directory / "demo/demo.py", "--nodes=4",
                             *arguments], env=environment, capture_output=True, text=True,
                            **options)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "Every byte was right" in result.stdout
    assert len(re.findall(r"Time to fence the \w+ node +\d+ ms", result.stdout)) == 2
    assert float(re.search(r"([\d.]+)x the image", result.stdout)[1]) <= 1.05
    return result.stdout


@requires_containers
def test_demo_runs_an_image_of_the_machine():
    assert "Starting a container" in run_demo(SOURCE_DIRECTORY, BUILD_DIRECTORY)


@requires_containers
def test_demo_runs_a_named_image_that_has_no_program(registry):
    output = run_demo(SOURCE_DIRECTORY, BUILD_DIRECTORY, push_image_without_programs(registry))
    assert "2,000 files on each of 4 nodes" in output


def test_demo_without_root_reads_through_the_library(registry):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o755)
        for source in ("demo", "scripts"):
            shutil.copytree(SOURCE_DIRECTORY / source, directory / source)
        (directory / "bin").mkdir()
        for program in ("rackpool", "rackpool-node", "demo-hash-image"):
            shutil.copy(BUILD_DIRECTORY / "bin" / program, directory / "bin")
        output = run_demo(directory, directory, push_image_without_programs(registry),
                          cwd=directory, user=None if os.geteuid() else 65534)
        assert list_processes(directory) == []
    assert output.startswith("Not running as root: reading the same files through the library")
