"""A TCP node's use of OpenSSL is safe across `fork` and `exit`."""

import subprocess

import pytest

from known_issue_fixtures import provide_clients, run_with_timeout  # noqa: F401
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, SOURCE_DIRECTORY

CLIENT_SOURCE = "fork.cc"
LIBRARY = BUILD_DIRECTORY / "lib/librackpool.so"


def test_forked_child_joins_over_tcp(make_rack, start_client):
    rack = make_rack(1, "128MiB", None, transport="tcp", applications=16)
    assert start_client(rack, "join_in_forked_children", 3).read_line() == "ok"


@pytest.mark.skipif(IS_SANITIZED, reason="the client cannot load a sanitized library")
def test_tcp_node_works_during_exit_if_openssl_was_initialised_first(make_rack, tmp_path):
    rack, program = make_rack(1, "16MiB", transport="tcp"), tmp_path / "client"
    subprocess.run(["cc", "-o", program, "-I", SOURCE_DIRECTORY / "include",
                    SOURCE_DIRECTORY / "tests/system/data/load_library_after_openssl.c",
                    "-pthread", "-ldl", "-lcrypto"], check=True)
    assert run_with_timeout([program, LIBRARY, rack.directory], 8) == 0


@pytest.mark.deadline
@pytest.mark.skipif(IS_SANITIZED, reason="the client cannot load a sanitized library")
def test_thread_frees_no_openssl_state_during_the_cleanup(make_rack, tmp_path):
    rack, program = make_rack(1, "16MiB", transport="tcp"), tmp_path / "client"
    subprocess.run(["cc", "-o", program, "-I", SOURCE_DIRECTORY / "include",
                    SOURCE_DIRECTORY / "tests/system/data/end_thread_during_openssl_cleanup.c",
                    "-pthread", "-ldl", "-lcrypto"], check=True)
    assert run_with_timeout([program, LIBRARY, rack.directory], 20) == 0
