"""Applications and fencing tokens across the restart, deletion and replacement of a pool."""

import signal
import time

import pytest

from rack_application import Application
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, needs_root, wait_until
from stored_files import Machine, copy_file, take_token

TRANSPORTS = ["file", "tcp", "native"]


def start_rack(rack, transport, **options):
    return rack.start_nodes(1, "16MiB", cache_mode=None, transport=transport, **options)


@pytest.fixture
def start_application():
    if IS_SANITIZED:
        pytest.skip("Python cannot load a sanitized library")
    applications = []

    def start(rack, expected_code="ok"):
        application = Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)
        applications.append(application)
        assert application.call("join") == expected_code
        assert expected_code != "ok" or application.call("open_session") == "ok"
        return application

    yield start
    for application in applications:
        application.close()


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_tokens_of_a_new_pool_exceed_those_of_its_predecessor(create_rack, transport):
    rack, tokens = create_rack(), []
    for _ in range(2):
        start_rack(rack, transport)
        tokens += [take_token(rack), take_token(rack)]
        rack.run_command("check")
        rack.run_command("down", reap_timeout=0)
    assert tokens == sorted(set(tokens))


@needs_root
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_older_copy_repeats_no_token_on_another_machine(create_rack, tmp_path, monkeypatch,
                                                        transport):
    rack, pool_file, copy = create_rack(), tmp_path / "pool", tmp_path / "copy"
    start_rack(rack, transport, pool_file=pool_file).run_command("down", reap_timeout=0)
    copy_file(pool_file, copy)
    token = take_token(start_rack(rack, transport, pool_file=pool_file))
    rack.run_command("down", reap_timeout=0)
    machine = Machine(tmp_path / "machine")
    rebooted_rack = type(rack)(rack.directory, machine.program)
    monkeypatch.setenv("RACKPOOL_STATE_DIRECTORY", str(tmp_path / "machine"))
    try:
        assert take_token(start_rack(rebooted_rack, transport, pool_file=copy)) > token
        rebooted_rack.run_command("check")
    finally:
        rebooted_rack.run_command("down", reap_timeout=0)
        machine.close()


@pytest.mark.parametrize("has_pool_file", [False, True], ids=["memory", "pool_file"])
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_down_fences_a_paused_application(create_rack, start_application, tmp_path, transport,
                                          has_pool_file):
    pool_file = tmp_path / "pool" if has_pool_file else None
    rack = start_rack(create_rack(), transport, pool_file=pool_file)
    rack.put_value("key", b"old")
    application = start_application(rack)
    assert application.call("get", "key") == "old"
    application.process.send_signal(signal.SIGSTOP)
    rack.run_command("down", reap_timeout=0)
    if pool_file:
        pool_file.rename(tmp_path / "previous")
    start_rack(rack, transport, pool_file=pool_file).put_value("key", b"new")
    application.send_request("get", "key")
    application.process.send_signal(signal.SIGCONT)
    assert application.read_reply() == "fenced"
    assert application.call("put", "key", "lost") == "fenced"
    assert application.call("open_session") == "corrupt"
    assert rack.get_value("key") == b"new"


def test_application_is_fenced_when_its_pool_file_is_moved(create_rack, start_application,
                                                           tmp_path):
    rack = start_rack(create_rack(), "file", pool_file=tmp_path / "pool")
    application = start_application(rack)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    assert application.call("put", "key", "saved") == "ok"
    (tmp_path / "pool").rename(tmp_path / "moved")
    wait_until(lambda: application.call("get", "key") == "fenced", timeout_s=10)
    (tmp_path / "moved").rename(tmp_path / "pool")
    assert application.call("open_session") == "ok"
    assert application.call("get", "key") == "saved"


@needs_root
@pytest.mark.parametrize("transport", ["file", "native"])
def test_application_is_not_fenced_after_chroot(create_rack, start_application, tmp_path,
                                                transport):
    application = start_application(start_rack(create_rack(), transport))
    assert application.call("chroot", str(tmp_path)) == "ok"
    # The node examines its pool's path every 100 ms.
    time.sleep(0.5)
    assert application.call("put", "key", "saved") == "ok"


@needs_root
@pytest.mark.parametrize("is_moved, is_killed", [(False, False), (True, False), (False, True)],
                         ids=["down", "moved", "killed"])
def test_file_opens_after_a_reboot_if_its_fenced_application_has_left(
        create_rack, start_application, tmp_path, is_moved, is_killed):
    pool_file = tmp_path / "pool"
    rack = start_rack(create_rack(), "file", pool_file=pool_file)
    application = start_application(rack)
    assert application.call("put", "key", "saved") == "ok"
    if is_killed:
        application.process.send_signal(signal.SIGSTOP)
    rack.run_command("down", *["--keep-pool"] * is_moved, reap_timeout=0)
    if is_moved:
        pool_file = pool_file.rename(tmp_path / "moved")
    if is_killed:
        application.process.kill()
        application.process.wait()
    else:
        wait_until(lambda: application.call("get", "key") == "fenced", timeout_s=10)
        assert application.call("close_session") == application.call("leave") == "ok"
    machine = Machine(tmp_path / "machine")
    rebooted_rack = type(rack)(tmp_path / "rack", machine.program)
    try:
        assert start_rack(rebooted_rack, "file", pool_file=pool_file).get_value("key") == b"saved"
    finally:
        rebooted_rack.run_command("down", reap_timeout=0)
        machine.close()


def test_application_is_fenced_when_its_machine_moves_to_another_pool(create_rack,
                                                                      start_application):
    def join_pool(pool):
        machine.run_command("node", "--detach", credentials=pool.directory / "credentials",
                            pool_address=(pool.directory / "pool.address").read_text().strip())

    first, second, machine = create_rack(), create_rack(), create_rack()
    for pool in (first, second):
        pool.run_command("pool", "--detach", listen="127.0.0.1:0", nodes=1, pool_size="16MiB")
    join_pool(first)
    application = start_application(machine)
    machine.run_command("down", reap_timeout=0)
    assert application.call("put", "key", "saved") == "ok"
    join_pool(second)
    wait_until(lambda: application.call("get", "key") == "fenced", timeout_s=10)
    assert application.call("open_session") == "corrupt"


def test_down_does_not_fence_the_applications_of_another_rack_directory(
        create_rack, start_application, tmp_path):
    first = create_rack().start_nodes(2, "16MiB", pool_file=tmp_path / "pool")
    first.run_command("leave", node=1)
    second = create_rack()
    second.run_command("node", "--detach", node=1, pool_file=tmp_path / "pool")
    application = start_application(second)
    first.run_command("down", reap_timeout=0)
    assert application.call("put", "key", "saved") == "ok"


def test_applications_wait_for_a_stopped_tcp_rack(create_rack, start_application):
    rack = start_rack(create_rack(), "tcp")
    application = start_application(rack)
    assert application.call("put", "key", "saved") == "ok"
    for _ in range(2):
        rack.run_command("down", "--keep-pool", reap_timeout=0)
        start_application(rack, expected_code="unavailable")
    assert rack.run_command("list").stdout == b"key\n"
    start_rack(rack, "tcp")
    assert application.call("open_session") == "ok"
    assert application.call("get", "key") == "saved"
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    start_rack(rack, "file")
    assert application.call("open_session") == "ok"
    assert application.call("get", "key") == "saved"
