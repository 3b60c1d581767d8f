"""The SONAME changes whenever the layout of a public type does."""

import re
import shutil
import subprocess

import pytest

from rack_driver import BUILD_DIRECTORY, SOURCE_DIRECTORY


def run_recorder(root, *arguments):
    return subprocess.run([root / "scripts/record_abi.py", *arguments], capture_output=True,
                          text=True)


def test_layout_is_the_one_recorded_for_the_soname():
    result = run_recorder(SOURCE_DIRECTORY, "--check")
    assert result.returncode == 0, result.stderr
    headers = subprocess.check_output(["objdump", "-p", BUILD_DIRECTORY / "lib/librackpool.so"])
    soname = re.search(r"SONAME +(\S+)", headers.decode())[1]
    assert (SOURCE_DIRECTORY / f"packaging/abi/{soname}.txt").is_file()


@pytest.mark.parametrize(("header", "old", "new"), [
    ("pool.h", "bool is_remote = false;", "bool is_new = false; bool is_remote = false;"),
    ("pool.h", "absent, live", "live, absent"),
    ("rackpool.h", "uint64_t sequence;", "uint32_t sequence;"),
], ids=["member_in_padding", "enumerator_order", "c_member_type"])
def test_changed_layout_of_a_release_needs_a_new_soname(tmp_path, header, old, new):
    for name in ("include", "packaging", "scripts"):
        shutil.copytree(SOURCE_DIRECTORY / name, tmp_path / name)
    (tmp_path / "CMakeLists.txt").write_text("project(rackpool VERSION 7.1.0)")
    (tmp_path / "CHANGELOG.md").write_text("## 7.1.0\n")
    assert run_recorder(tmp_path).returncode == 0
    (tmp_path / "CHANGELOG.md").write_text("## Unreleased\n## 7.1.0\n")
    path = tmp_path / "include/rackpool" / header
    path.write_text(path.read_text().replace(old, new, 1))
    assert "raise the minor version" in run_recorder(tmp_path).stderr
    assert run_recorder(tmp_path, "--check").returncode != 0
    (tmp_path / "CMakeLists.txt").write_text("project(rackpool VERSION 7.2.0)")
    assert run_recorder(tmp_path).returncode == 0
