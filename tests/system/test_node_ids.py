"""Nodes without node.id. Each rack directory stands for one host."""

import json
import shutil
from contextlib import closing

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell)
from containerd_driver import Containerd
from containerd_fixtures import POOL_LAYERS, SLEEP
from expected_failures import expect_promise
from image_builder import build_image, list_program_entries
from rack_driver import EXIT_FULL, EXIT_OTHER, wait_until


@pytest.fixture(name="pool")
def start_pool_process(create_rack, tmp_path):
    pool = create_rack()
    pool.run_command("pool", "--detach", listen="127.0.0.1:0", nodes=3, pool_size="64MiB")
    shutil.copytree(pool.directory / "credentials", tmp_path / "credentials")
    pool.address = (pool.directory / "pool.address").read_text().strip()
    pool.settings = tmp_path / "shared.toml"
    pool.settings.write_text(f'pool.address = "{pool.address}"\npool.credentials = "credentials"')
    return pool


def get_node_id(host):
    """Returns the id of the host's only running node."""
    [node_id] = [node["id"] for node in host.get_status()["nodes"] if node["pid"] is not None]
    return node_id


def start_node(host, pool, **options):
    host.run_command("node", "--detach", config=pool.settings, **options)
    return get_node_id(host)


def test_hosts_that_start_together_get_distinct_ids_and_keep_them(create_rack, pool):
    hosts = [create_rack() for _ in range(3)]
    for command in [host.spawn_command("node", "--detach", config=pool.settings) for host in hosts]:
        assert (command.communicate()[1], command.returncode) == (b"", 0)
    node_ids = [get_node_id(host) for host in hosts]
    assert sorted(node_ids) == [0, 1, 2]
    hosts[0].run_command("leave")
    hosts[1].run_command("fault", "kill")
    hosts[2].run_command("down", "--keep-pool")
    create_rack().expect_error(EXIT_FULL, "all 3 node ids", "node", "--detach",
                               config=pool.settings)
    assert [start_node(host, pool) for host in reversed(hosts)] == node_ids[::-1]
    pool.run_command("resize", nodes=4)
    assert start_node(create_rack(), pool) == 3


def test_released_id_goes_to_another_host(create_rack, pool):
    first, second, third = (create_rack() for _ in range(3))
    assert start_node(first, pool) == 0
    pool.expect_error(EXIT_OTHER, "node 0 is live", "leave", "--release", node=0)
    first.run_command("fault", "kill")
    pool.run_command("leave", "--release", node=0)
    assert start_node(second, pool) == 0
    second.run_command("leave")
    assert start_node(first, pool) == 1
    first.put_value("key", b"value")
    first.run_command("down")
    first.assert_removed()
    assert (start_node(third, pool), start_node(second, pool)) == (1, 0)


def test_explicit_id_is_reserved_and_replaces_an_automatic_one(create_rack, pool):
    first, second = create_rack(), create_rack()
    assert start_node(first, pool) == 0
    first.run_command("leave")
    start_node(second, pool, node=0)
    second.run_command("leave")
    assert start_node(first, pool) == 1


def test_rack_of_up_keeps_the_id_of_its_stopped_node(make_rack, create_rack):
    rack = make_rack(2, "32MiB", transport="tcp")
    rack.run_command("leave", node=1)
    create_rack().expect_error(EXIT_FULL, "all 2 node ids", "node", "--detach",
                               pool_address=(rack.directory / "pool.address").read_text().strip(),
                               credentials=rack.directory / "credentials")


def test_first_start_waits_for_the_pool_and_a_restart_does_not(create_rack, pool):
    first, second = create_rack(), create_rack()
    assert start_node(first, pool) == 0
    first.run_command("leave")
    pool.run_command("fault", "kill", "--pool")
    process = second.spawn_command("node", config=pool.settings)
    assert b"waiting for a node id" in process.stderr.readline()
    first.run_command("node", "--detach", config=pool.settings)
    pool.run_command("fault", "restart", "--pool")
    wait_until(lambda: [node["state"] for node in json.loads(
        pool.run_command("status", "--json").stdout)["nodes"][:2]] == ["live", "live"])
    wait_until(lambda: second.run_command("put", "key", input=b"v", check=False).returncode == 0)
    assert (get_node_id(first), get_node_id(second)) == (0, 1)
    process.terminate()
    process.communicate()


def replace_pool(pool, tmp_path):
    pool.run_command("down", reap_timeout=0)
    pool.run_command("pool", "--detach", listen=pool.address, nodes=3, pool_size="64MiB",
                     credentials=tmp_path / "credentials")


@pytest.mark.parametrize("has_directory_link", [True, False], ids=["current", "upgraded"])
def test_host_keeps_its_socket_after_a_new_host_joins_an_empty_pool(create_rack, pool, tmp_path,
                                                                    has_directory_link):
    def start_host(**options):
        node_id = start_node(host, pool, **options)
        return node_id, host.get_node_status(node_id)["snapshotter_socket"]

    host = create_rack()
    # containerd's configuration names this path, and its snapshots are in that directory.
    _, socket = start_host()
    configuration = host.run_command("containerd-config").stdout
    host.run_command("down", "--keep-pool", reap_timeout=0)
    if not has_directory_link:
        (host.directory / "nodes/rackpool.automatic").unlink()
    replace_pool(pool, tmp_path)
    new_host = create_rack()
    assert start_node(new_host, pool) == 0
    assert start_host() == (1, socket)
    assert host.run_command("containerd-config").stdout == configuration
    host.run_command("fault", "restart")
    host.put_value("key", b"value")
    host.run_command("leave", "--release")
    assert start_node(create_rack(), pool) == 1
    assert start_host() == (2, socket)
    host.run_command("leave")
    new_host.run_command("leave")
    assert start_host(node=0) == (0, socket)
    host.run_command("down", reap_timeout=0)
    host.assert_removed()


def test_host_keeps_its_socket_after_down(create_rack, pool):
    host = create_rack()
    socket = host.get_node_status(start_node(host, pool))["snapshotter_socket"]
    host.run_command("down", reap_timeout=0)
    assert start_node(create_rack(), pool) == 0
    new_socket = host.get_node_status(start_node(host, pool))["snapshotter_socket"]
    expect_promise(new_socket == socket, f"the socket has moved from {socket} to {new_socket}")


def test_restart_creates_the_link_to_the_automatic_node(create_rack, pool):
    host = create_rack()
    socket = host.get_node_status(start_node(host, pool))["snapshotter_socket"]
    (host.directory / "nodes/.auto").unlink()
    host.run_command("fault", "restart", node=0)
    assert host.get_node_status(0)["snapshotter_socket"] == socket


@requires_containers
def test_containerd_starts_pods_with_its_old_settings_after_down(create_rack, pool, registry):
    host = create_rack()
    directory = host.directory.parent / "containerd"
    pool.settings.write_text(pool.settings.read_text() + "\n[snapshotter]\n"
                             f'containerd_socket = "{directory}/containerd.sock"\n')
    socket = host.get_node_status(start_node(host, pool))["snapshotter_socket"]
    sandbox_image = registry.push_image(
        "pause", build_image([list_program_entries("sleep")], {"Cmd": SLEEP}))
    with closing(Containerd(directory, sandbox_image, socket, version="1.7")) as containerd:
        containerd.stop_process()
        host.run_command("down", reap_timeout=0)
        assert (start_node(create_rack(), pool), start_node(host, pool)) == (0, 1)
        containerd.start_process()
        containerd.run_pod()
        assert host.get_metrics(1)[POOL_LAYERS] == 1


@requires_containers
def test_mount_survives_a_change_of_the_automatic_id(create_rack, pool, tmp_path, registry):
    host = create_rack()
    assert start_node(host, pool) == 0
    image = push_shell_image(registry, {"file": b"contents"})
    mount_path = host.mount_image(image)
    host.run_command("fault", "kill")
    replace_pool(pool, tmp_path)
    assert start_node(create_rack(), pool) == 0
    assert start_node(host, pool) == 1
    assert (mount_path / "file").read_bytes() == b"contents"
    assert run_shell(host, image, "cat /file") == "contents"
    host.run_command("down", reap_timeout=0)
    host.assert_removed()
