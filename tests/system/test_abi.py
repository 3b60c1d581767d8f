"""The SONAME changes whenever the layout of a public type or the signature of a function does."""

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


@pytest.fixture
def released_tree(tmp_path):
    for name in ("include", "packaging", "scripts"):
        shutil.copytree(SOURCE_DIRECTORY / name, tmp_path / name)
    shutil.copy(SOURCE_DIRECTORY / "CMakeLists.txt", tmp_path)
    version = re.search(r"rackpool VERSION (\S+)", (tmp_path / "CMakeLists.txt").read_text())[1]
    (tmp_path / "CHANGELOG.md").write_text(f"## Unreleased\n## {version}\n")
    return tmp_path


@pytest.mark.parametrize(("header", "old", "new"), [
    ("pool.h", "bool is_remote = false;", "bool is_new = false; bool is_remote = false;"),
    ("pool.h", "absent, live", "live, absent"),
    ("rackpool.h", "uint64_t sequence;", "uint32_t sequence;"),
    ("pool.h", "Result<std::uint64_t> compute_pool_file", "Result<int> compute_pool_file"),
    ("rackpool.h", "rackpool_leave(", "rackpool_leave(int flags, "),
    ("types.h", "struct Key {", "struct Key { ~Key();"),
], ids=["member_in_padding", "enumerator_order", "c_member_type", "return_type", "c_parameter",
        "destructor"])
def test_change_of_a_release_is_refused(released_tree, header, old, new):
    path = released_tree / "include/rackpool" / header
    path.write_text(path.read_text().replace(old, new, 1))
    assert "raise the minor version" in run_recorder(released_tree).stderr


def test_new_minor_version_gets_a_new_record(released_tree):
    (released_tree / "CMakeLists.txt").write_text("project(rackpool VERSION 7.2.0)")
    assert run_recorder(released_tree, "--check").returncode != 0
    assert run_recorder(released_tree).returncode == 0
    assert (released_tree / "packaging/abi/librackpool.so.7.2.txt").is_file()
