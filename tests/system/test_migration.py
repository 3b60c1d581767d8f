"""The commands convert a pool file of version 0.1.0. tests/migration checks all its contents."""

import subprocess
from pathlib import Path

import pytest

ARCHIVE = Path(__file__).resolve().parents[1] / "migration/fixtures/format-2.tar.xz"


@pytest.fixture(name="pool_file")
def extract_pool_file(tmp_path):
    subprocess.run(["tar", "-xf", ARCHIVE, "--no-same-owner", "-C", tmp_path], check=True)
    return tmp_path / "default/pool"


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_up_serves_the_old_values(make_rack, pool_file, transport):
    rack = make_rack(pool_file=pool_file, transport=transport)
    assert rack.run_command("get", "--tenant", "b", "key-2").stdout == b"5,5,5"


def test_pool_process_serves_the_old_values(create_rack, pool_file):
    rack = create_rack()
    rack.run_command("pool", "--detach", pool_file=pool_file, listen="127.0.0.1:0")
    rack.run_command("node", "--detach", node=0)
    assert rack.run_command("get", "--tenant", "b", "key-2").stdout == b"5,5,5"
