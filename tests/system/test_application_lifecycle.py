"""Applications that exit without leaving, or lose their link."""

import subprocess

import pytest

from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, SOURCE_DIRECTORY, wait_until
from test_consistent_export import Ledger

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="the clients cannot load a sanitized library")


def test_a_tcp_node_works_during_exit(make_rack, tmp_path):
    rack = make_rack(nodes=1, transport="tcp")
    library = BUILD_DIRECTORY / "lib"
    subprocess.run(["cc", "-o", tmp_path / "client", "-I", SOURCE_DIRECTORY / "include",
                    SOURCE_DIRECTORY / "tests/system/data/use_node_during_exit.c", "-L", library,
                    "-lrackpool", f"-Wl,-rpath,{library}"], check=True)
    assert subprocess.run([tmp_path / "client", rack.directory], timeout=60).returncode == 0
    assert rack.get_value("key") == b"late"


def test_the_cut_of_an_application_can_be_healed(make_rack):
    rack = make_rack(nodes=1)
    with Ledger(rack):
        rack.inject_fault("cut", rack.get_status()["nodes"][1]["id"])
        wait_until(lambda: len(rack.get_status()["nodes"]) == 1)
        rack.run_command("fault", "heal", "--all")
        wait_until(lambda: [node["state"] for node in rack.get_status()["nodes"]] == ["live"] * 2)
