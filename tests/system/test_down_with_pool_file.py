"""`down` leaves a pool file valid, and without attached applications or extended locks."""

import os
import signal
import struct
from contextlib import closing

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401
from rack_application import Application
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, is_running
from stored_files import PoolPositions, copy_file
from test_lock_command import get_supervisor_pid, start_holder

CLIENT_SOURCE = "configured_node_id.cc"


def is_port_attached(pool_file, node_id):
    [word] = struct.unpack_from("<Q", pool_file.read_bytes(),
                                PoolPositions(pool_file).port_words + 64 * node_id)
    return word >> 36 == 1


def start_rack(rack, transport, pool_file, node_count=1):
    return rack.start_nodes(node_count, "16MiB", cache_mode=None, transport=transport,
                            pool_file=pool_file)


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_native_file_matches_its_checksum_after_down_beside_an_application(create_rack, tmp_path):
    rack = start_rack(create_rack(), "native", tmp_path / "pool")
    rack.put_value("key", b"saved")
    with closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)) as application:
        assert application.call("join") == "ok"
        rack.run_command("down", reap_timeout=0)
        assert application.call("leave") == "ok"
    # The checksum of a copy is verified without a reboot.
    copy_file(tmp_path / "pool", tmp_path / "copy")
    assert start_rack(create_rack(), "native", tmp_path / "copy").get_value("key") == b"saved"


@pytest.mark.parametrize("transport", ["file", "native"])
def test_down_fences_an_application_with_a_configured_node_id(create_rack, start_client, tmp_path,
                                                              transport):
    rack = start_rack(create_rack(), transport, tmp_path / "pool", node_count=2)
    rack.put_value("key", b"old")
    rack.run_command("leave", node=1)
    client = start_client(rack, "get_after_end_of_input", 1)
    assert client.read_line() == "ok"
    rack.run_command("down", reap_timeout=0)
    client.close_input()
    assert client.read_line() == "fenced"


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_down_waits_for_the_extensions_of_a_pool_file(create_rack, tmp_path, transport):
    rack = start_rack(create_rack(), transport, tmp_path / "pool")
    holder, pid = start_holder(rack)
    with holder:
        os.kill(get_supervisor_pid(holder), signal.SIGSTOP)
        rack.inject_fault("kill", 0)
        rack.run_command("down", reap_timeout=0)
        assert not is_running(pid)


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_down_fences_an_application_whose_file_was_moved_during_a_long_lease(create_rack, tmp_path):
    rack, pool_file = create_rack(), tmp_path / "pool"
    rack.start_nodes(1, "16MiB", pool_file=pool_file, renew_deadline="10s", lease_duration="20s")
    rack.put_value("key", b"old")
    with closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)) as application:
        assert [application.call("join"), application.call("open_session")] == ["ok", "ok"]
        assert application.call("get", "key") == "old"
        application_id = rack.get_status()["nodes"][1]["id"]
        application.process.send_signal(signal.SIGSTOP)
        rack.run_command("leave", node=0)
        assert is_port_attached(pool_file, application_id)
        pool_file.rename(tmp_path / "moved")
        rack.run_command("down", reap_timeout=0)
        # Without this check, the result would depend on which thread resumes first.
        assert not is_port_attached(tmp_path / "moved", application_id)
        start_rack(rack, "file", pool_file).put_value("key", b"new")
        application.send_request("get", "key")
        application.process.send_signal(signal.SIGCONT)
        assert application.read_reply() == "fenced"
