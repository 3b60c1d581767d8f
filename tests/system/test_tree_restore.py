"""The trees that a node reopens at its start."""

import hashlib
import os
import signal
import socket
import time

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, push_shell_image, requires_containers, start_shell)
from image_builder import build_image
from node_records import edit_database, list_image_records, list_leases
from rack_driver import wait_until
from registry_fixtures import Registry
from test_mount import find_keeper
from test_refetch_faults import USERS, format_helper_reply, install_credential_helper

pytestmark = requires_containers


def kill_node_and_keeper(rack):
    rack.inject_fault("kill", 0)
    os.kill(find_keeper(rack), signal.SIGKILL)
    wait_until(lambda: not find_keeper(rack))


def delete_tables(rack):
    """Deletes them from the pool and from the disk of node 0, which has been killed."""
    wait_until(lambda: "fenced node 0" in rack.read_log(1))
    evict_pages(rack, keeps_values=False)
    for path in (rack.directory / "nodes/0/images/tables").iterdir():
        path.unlink()


@pytest.mark.parametrize("is_mounted_again", [False, True])
def test_mount_returns_after_a_start_that_could_not_load_its_tables(
        make_rack, registry, is_mounted_again):
    rack = make_rack(2, "64MiB")
    image = registry.push_image("app", build_image([{"file": b"contents"}]))
    root = rack.mount_image(image)
    kill_node_and_keeper(rack)
    delete_tables(rack)
    registry.stop_server()
    rack.inject_fault("restart", 0)
    assert not (root / "file").exists()
    registry.start_server()
    if is_mounted_again:
        root = rack.mount_image(image)
    rack.inject_fault("restart", 0)
    assert (root / "file").read_bytes() == b"contents"
    assert list(root.parent.iterdir()) == [root]


@pytest.mark.parametrize("fault", ["missing", "corrupt"])
def test_mount_returns_after_a_start_during_a_blob_fault(make_rack, registry, fault):
    rack, image = make_rack(2, "64MiB"), build_image([{"file": b"contents"}])
    root = rack.mount_image(registry.push_image("app", image))
    kill_node_and_keeper(rack)
    delete_tables(rack)
    [layer] = image.layers
    if fault == "missing":
        registry.get_blob_path(layer.digest).unlink()
    else:
        registry.get_blob_path(layer.digest).write_bytes(bytes(layer.size))
    rack.inject_fault("restart", 0)
    wait_until(lambda: "cannot restore tree" in rack.read_log(0))
    # The first attempt in the background fails too.
    time.sleep(1.5)
    assert not (root / "file").exists()
    registry.push_image("app", image)
    wait_until((root / "file").exists, timeout_s=40)
    assert (root / "file").read_bytes() == b"contents"


@pytest.mark.parametrize("source", ["auth_file", "later_pull", "other_repository"])
def test_mount_is_restored_with_current_credentials(make_rack, tmp_path, source):
    rack, image = make_rack(2, "64MiB"), build_image([{"file": b"contents"}])
    permissions = {"alice": ["app"], "bob": ["app", "other"], "": ["public"]}
    with Registry(tmp_path / "registry", dict(USERS), permissions) as registry:
        auth_file = registry.write_auth_file("alice")
        if source == "other_repository":
            rack.run_command("pull", registry.push_image("public", image))
        root = rack.mount_image(registry.push_image("app", image), auth_file=auth_file)
        del registry.users["alice"]
        if source == "auth_file":
            auth_file.write_text(registry.write_auth_file("bob").read_text())
        elif source == "later_pull":
            rack.run_command("pull", registry.push_image("other", build_image([{"other": b"1"}])),
                             auth_file=registry.write_auth_file("bob"))
        kill_node_and_keeper(rack)
        delete_tables(rack)
        rack.inject_fault("restart", 0)
        wait_until((root / "file").exists, timeout_s=20)
        assert (root / "file").read_bytes() == b"contents"


@pytest.mark.deadline
def test_blocked_credential_helper_delays_a_restore_but_no_start(make_rack, tmp_path, monkeypatch):
    reply_file = tmp_path / "reply.json"
    reply_file.write_text(format_helper_reply("alice"))
    auth_file = install_credential_helper(
        tmp_path, monkeypatch, f"until [ -e {reply_file} ]; do sleep 0.1; done; cat {reply_file}")
    permissions = {user: ["app"] for user in USERS}
    with Registry(tmp_path / "registry", dict(USERS), permissions) as registry:
        rack = make_rack(2, "64MiB")
        root = rack.mount_image(registry.push_image("app", build_image([{"file": b"contents"}])),
                                auth_file=auth_file)
        del registry.users["alice"]
        reply_file.unlink()
        kill_node_and_keeper(rack)
        delete_tables(rack)
        start_time = time.monotonic()
        rack.inject_fault("restart", 0)
        wait_until(lambda: "cannot restore tree" in rack.read_log(0))
        assert time.monotonic() - start_time < 20, "the start waited for the helper's 60 s timeout"
        (tmp_path / "next.json").write_text(format_helper_reply("bob"))
        (tmp_path / "next.json").rename(reply_file)
        wait_until((root / "file").exists, timeout_s=20)
        assert (root / "file").read_bytes() == b"contents"


@pytest.mark.deadline
@pytest.mark.parametrize("restart_count", [1, 2])
def test_node_with_a_keeper_starts_while_a_registry_stalls(make_rack, registry, tmp_path,
                                                           restart_count):
    # The pending download retries until the registry listens again.
    config = tmp_path / "rackpool.toml"
    config.write_text("[registry]\nmax_attempts = 20\n")
    rack, contents = make_rack(2, "64MiB", config=config), b"contents" * 100_000
    other_root = rack.mount_image(registry.push_image("other", build_image([{"other": b"text"}])))
    other_tables = {path: path.read_bytes()
                    for path in (rack.directory / "nodes/0/images/tables").iterdir()}
    container = start_shell(rack, push_shell_image(registry, {"data": contents}),
                            "read line; sha256sum /data")
    try:
        rack.inject_fault("kill", 0)
        delete_tables(rack)
        for path, table in other_tables.items():
            path.write_bytes(table)
        os.write(container.stdin.fileno(), b"\n")
        registry.stop_server()
        with socket.create_server(("127.0.0.1", registry.port)):
            for _ in range(restart_count):
                start_time = time.monotonic()
                rack.inject_fault("restart", 0)
                rack.put_value("key", b"value", node=0)
                assert os.listdir(other_root) == ["other"]
                assert time.monotonic() - start_time < 15, "the start waited for stall_timeout"
        registry.start_server()
        assert hashlib.sha256(contents).hexdigest() in str(container.communicate(timeout=60)[0])
    finally:
        container.kill()
        container.wait()


@pytest.mark.parametrize("stalled_peer", ["keeper", "registry"])
def test_slow_restore_keeps_the_superseded_image_of_a_container(make_rack, registry, tmp_path,
                                                                stalled_peer):
    config = tmp_path / "rackpool.toml"
    config.write_text('[images]\nretry_timeout = "1s"\n')
    rack, contents = make_rack(2, "64MiB", config=config), b"contents" * 100_000
    container = start_shell(rack, push_shell_image(registry, {"data": contents}),
                            "read line; sha256sum /data")
    keeper_pid = find_keeper(rack)
    try:
        rack.run_command("pull", push_shell_image(registry, {"data": b"newer"}))
        rack.inject_fault("kill", 0)
        if stalled_peer == "keeper":
            os.kill(keeper_pid, signal.SIGSTOP)
            restart = rack.spawn_command("fault", "restart", node=0)
            time.sleep(4)
            os.kill(keeper_pid, signal.SIGCONT)
            errors = restart.communicate(timeout=60)[1]
            assert restart.returncode == 0, errors
        else:
            delete_tables(rack)
            registry.stop_server()
            with socket.create_server(("127.0.0.1", registry.port)):
                rack.inject_fault("restart", 0)
                rack.put_value("key", b"value", node=0)
                time.sleep(3)
        assert len(list_image_records(rack)) == 2
        if stalled_peer == "keeper":
            output = container.communicate(b"\n", timeout=60)[0]
            assert hashlib.sha256(contents).hexdigest() in str(output)
    finally:
        os.kill(keeper_pid, signal.SIGCONT)
        container.kill()
        container.wait()
    if stalled_peer == "registry":
        wait_until(lambda: len(list_image_records(rack)) == 1, timeout_s=90)


def test_kept_mount_is_readable_after_a_failed_background_restore(make_rack, registry, tmp_path):
    config = tmp_path / "rackpool.toml"
    config.write_text('[images]\nretry_timeout = "1s"\n')
    rack = make_rack(2, "32MiB", config=config)
    root = rack.mount_image(registry.push_image("app", build_image([{"file": b"contents" * 999}])))
    with open(root / "file", "rb", buffering=0) as file:
        rack.inject_fault("kill", 0)
        delete_tables(rack)
        registry.stop_server()
        with socket.create_server(("127.0.0.1", registry.port)):
            rack.inject_fault("restart", 0)
            wait_until(lambda: "cannot restore tree" in rack.read_log(0))
        with pytest.raises(OSError):
            file.read(8)
        registry.start_server()
        assert rack.mount_image(f"{registry.host}/app") == root
        assert file.read(8) == b"contents"


def test_only_the_run_container_whose_mount_has_lost_its_record_is_killed(rack, registry):
    containers, tree_ids = [], []
    for name in ("lost", "kept"):
        image = push_shell_image(registry, {"file": name.encode()}, name=name)
        containers.append(start_shell(rack, image, "read line; cat /file"))
        tree_ids.append(max(lease.holder_id for lease in list_leases(rack, "tree")))
    rack.inject_fault("kill", 0)
    assert edit_database(rack, "DELETE FROM leases WHERE holder_id = ?", tree_ids[0]) == 1
    rack.inject_fault("restart", 0)
    assert containers[0].wait(60) == 128 + signal.SIGKILL
    assert containers[1].communicate(b"\n")[0] == b"kept"
