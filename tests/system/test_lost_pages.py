"""A pool that loses the pages of its port words repeats no incarnation, version or token."""

import subprocess

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401
from rack_driver import EXIT_CORRUPT
from test_stray_stores import PAGE_BYTES, PoolFile

CLIENT_SOURCE = "lost_pages.cc"
HUGE_PAGE_BYTES = 2 << 20
TRANSPORTS = ["file", "tcp", "native"]


def start_rack(rack, transport, port_count, pool_file):
    return rack.start_nodes(1, "64MiB", "fast", transport=transport, applications=port_count - 1,
                            pool_file=pool_file)


def zero_first_pages(rack, size):
    pool = PoolFile(rack)
    # The trailer of a native pool is padded to a huge page.
    position = pool.port_words // HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
    subprocess.run(["fallocate", "--punch-hole", "--offset", str(position), "--length", str(size),
                    pool.path], check=True)


def take_token(rack):
    return int(rack.run_command("lock", "name", "--", "printenv", "RACKPOOL_FENCING_TOKEN").stdout)


@pytest.fixture
def pool_file(tmp_path):
    return tmp_path / "pool"


# With 49 ports, the first page also has the lineage and the records of both nodes.
@pytest.mark.parametrize("port_count", [49, 80])
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_lost_port_words_repeat_no_version_and_are_restored(create_rack, start_client, pool_file,
                                                            transport, port_count):
    rack = start_rack(create_rack(), transport, port_count, pool_file)
    rack.put_value("key", b"saved")
    incarnation = rack.get_node_status(0)["incarnation"]
    client = start_client(rack, "put_after_loss")
    assert client.read_line() == "ready"
    zero_first_pages(rack, PAGE_BYTES)
    client.close_input()
    assert client.read_line() in ("corrupt", "conflict")
    assert client.read_line() == "exit code 0"

    rack.run_command("down", "--keep-pool")
    if port_count == 49:
        rack.expect_error(EXIT_CORRUPT, "rackpool restore", "up", transport=transport,
                          pool_file=pool_file)
    rack.run_command("restore", pool_file)
    start_rack(rack, transport, port_count, pool_file)
    assert rack.get_node_status(0)["incarnation"] > incarnation
    assert rack.get_value("key") == b"saved"
    rack.run_command("check")


# 32 KiB include every replica of the epoch and the tokens, and 2 MiB also the recovery words.
@pytest.mark.parametrize("size", [PAGE_BYTES, 32 << 10, HUGE_PAGE_BYTES])
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_loss_while_no_node_runs_is_refused_and_restored(create_rack, pool_file, transport, size):
    rack = start_rack(create_rack(), transport, 49, pool_file)
    incarnation, token = rack.get_node_status(0)["incarnation"], take_token(rack)
    rack.run_command("fault", "kill", "--all")
    if transport != "file":
        rack.run_command("fault", "kill", "--pool")
    zero_first_pages(rack, size)
    rack.run_command("down", "--keep-pool")
    rack.expect_error(EXIT_CORRUPT, "rackpool restore", "up", transport=transport,
                      pool_file=pool_file)
    rack.run_command("restore", pool_file)
    start_rack(rack, transport, 49, pool_file)
    assert rack.get_node_status(0)["incarnation"] > incarnation
    assert take_token(rack) > token
