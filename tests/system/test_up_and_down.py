"""rackpool up, down and status."""

import os
import shutil
import signal
import stat
import subprocess
import time
from pathlib import Path

import pytest

from rack_driver import (EXIT_CORRUPT, EXIT_FULL, EXIT_OTHER, EXIT_USAGE, IS_SANITIZED, RACKPOOL,
                         Rack, is_running, needs_root, wait_until)


def test_status_describes_a_new_rack(rack):
    status = rack.get_status()
    assert [(node["id"], node["state"]) for node in status["nodes"]] == [
        (0, "live"), (1, "live"), (2, "live")]
    assert len({node["incarnation"] for node in status["nodes"]}) == 3
    for node in status["nodes"]:
        assert Path(f"/proc/{node['pid']}/comm").read_text() == "rackpool-node\n"
        assert Path(node["snapshotter_socket"]).is_relative_to(rack.directory)
    pool = status["pool"]
    assert (pool["capacity_bytes"], pool["free_bytes"], pool["pending_reclaim_bytes"]) == (
        256 << 20, 256 << 20, 0)
    assert b"3 live, 0 fenced" in rack.run_command("status").stdout
    assert rack.run_command("top", count=2, interval="10ms").stdout.count(b"Grace period:") == 2


def test_up_allocates_the_whole_pool(rack):
    pool_file = (rack.directory / "pool").stat()
    assert pool_file.st_blocks * 512 >= pool_file.st_size


def test_racks_are_independent(make_rack):
    first, second = make_rack(nodes=1), make_rack(nodes=1)
    first.put_value("key", b"first")
    second.put_value("key", b"second")
    assert first.get_value("key") == b"first"
    first.run_command("down")
    assert second.get_value("key") == b"second"


def test_files_are_private(create_rack):
    rack = create_rack()
    rack.directory.mkdir(mode=0o777)
    subprocess.run(rack.build_command("up"), umask=0, check=True)
    for path in [*rack.directory.rglob("*"), rack.directory / "pool"]:
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path


@pytest.mark.parametrize("name", ["d" * 200 + "/" + "e" * 200, "a b,c:d\\e\n'f\"", "größe"])
def test_any_rack_path_works(create_rack, name):
    rack = create_rack(name).start_nodes(nodes=2)
    rack.put_value("key", b"value")
    rack.inject_fault("restart", 1)
    assert rack.get_value("key", node=1) == b"value"
    assert rack.get_node_status(1)["state"] == "live"
    rack.run_command("down")
    rack.assert_removed()


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_down_removes_everything_after_faults(make_rack, transport):
    rack = make_rack(nodes=5, transport=transport)
    pool_path = (rack.directory / "pool").resolve()
    for node, fault in enumerate(["kill", "pause", "cut", "stall"]):
        rack.inject_fault(fault, node)
    rack.run_command("down")
    rack.assert_removed()
    assert not pool_path.exists()
    assert b"No rack is up" in rack.run_command("down").stdout


@pytest.mark.parametrize("delay_ms", [0, 2, 5, 10, 20, 50])
def test_down_cleans_up_after_a_killed_up(create_rack, delay_ms):
    rack = create_rack()
    up = rack.spawn_command("up", nodes=16)
    wait_until(lambda: (rack.directory / "pool").is_symlink(), interval_s=0.001)
    time.sleep(delay_ms / 1000)
    up.kill()
    up.communicate()
    rack.run_command("down")
    rack.assert_removed()


def test_down_keeps_files_that_it_did_not_make(create_rack, tmp_path):
    rack = create_rack()
    rack.directory.mkdir()
    (rack.directory / "pool.address.txt").write_text("user data")
    rack.start_nodes()
    paths = [rack.directory / name
             for name in ("pool.address.txt", "credentials", "nodes/notes", "nodes/1/notes")]
    for path in paths:
        path.write_text("user data")
    rack.run_command("down")
    assert sorted(path for path in rack.directory.rglob("*") if not path.is_dir()) == sorted(paths)


@pytest.mark.parametrize("name", ["pool", "nodes/0/process.log"])
def test_foreign_files_are_neither_used_nor_removed(create_rack, name):
    rack = create_rack()
    path = rack.directory / name
    path.parent.mkdir(parents=True)
    path.write_text("user data")
    rack.expect_error(EXIT_OTHER, str(rack.directory), "up")
    rack.run_command("down")
    assert path.read_text() == "user data"


@needs_root
def test_down_does_not_delete_through_a_mount(rack, tmp_path):
    (tmp_path / "file").write_text("user data")
    mount_point = rack.directory / "nodes/0/containers"
    mount_point.mkdir()
    subprocess.run(["mount", "--bind", tmp_path, mount_point], check=True)
    rack.run_command("down")
    rack.assert_removed()
    assert (tmp_path / "file").read_text() == "user data"


@needs_root
def test_reused_pid_is_never_signalled(create_rack):
    rack = create_rack()
    script = """
        "$@" up --nodes 1 > /dev/null
        pid=$("$@" status --json | grep -oP '"pid": \\K[0-9]+')
        "$@" fault kill
        while kill -0 "$pid" 2> /dev/null; do sleep 0.01; done
        echo $((pid - 1)) > /proc/sys/kernel/ns_last_pid
        sleep 60 &
        [ $! = "$pid" ]
        "$@" fault kill
        "$@" down > /dev/null
        kill -USR1 $!
        wait $! || echo $?
    """
    output = subprocess.check_output(["unshare", "--pid", "--fork", "--mount-proc", "bash", "-ec",
                                      script, "bash", RACKPOOL, "--rack", rack.directory])
    assert int(output) == 128 + signal.SIGUSR1


def test_second_up_is_refused_and_changes_nothing(rack):
    rack.put_value("key", b"value")
    rack.expect_error(EXIT_OTHER, "already exists", "up")
    rack.run_command("fault", "kill", "--all")
    rack.expect_error(EXIT_OTHER, "already exists", "up")
    rack.inject_fault("restart", 0)
    assert rack.get_value("key") == b"value"


def test_one_of_several_concurrent_ups_succeeds(create_rack):
    rack = create_rack()
    commands = [rack.spawn_command("up", nodes=2) for _ in range(4)]
    for command in commands:
        command.communicate()
    assert sorted(command.returncode for command in commands) == [0, 1, 1, 1]
    rack.put_value("key", b"value", node=1)


@pytest.mark.parametrize("exit_code, message, options", [
    (EXIT_USAGE, "node", {"nodes": 0}),
    (EXIT_USAGE, "node", {"nodes": 5000}),
    (EXIT_USAGE, "--nodes: 'two'", {"nodes": "two"}),
    (EXIT_USAGE, "'1024' is not a size", {"pool_size": "1024"}),
    (EXIT_USAGE, "'-1GiB' is not a size", {"pool_size": "-1GiB"}),
    (EXIT_USAGE, "range", {"pool_size": "99999999999TiB"}),
    (EXIT_USAGE, "pool", {"pool_size": "1KiB"}),
    (EXIT_FULL, "memory", {"pool_size": "15TiB"}),
    (EXIT_FULL, "memory", {"index_capacity": 34_000_000_000}),
    (EXIT_USAGE, "file, tcp", {"transport": "rdma"}),
    (EXIT_USAGE, "power of two", {"cache_size": "3MiB"}),
    (EXIT_USAGE, "node.cache_size is 2048 bytes", {"cache_size": "2KiB"}),
    (EXIT_USAGE, "node.cache_size is 2147483648 bytes", {"cache_size": "2GiB"}),
    (EXIT_USAGE, "HOST:PORT", {"metrics_listen": "9470"}),
])
def test_bad_up_leaves_nothing(create_rack, exit_code, message, options):
    rack = create_rack()
    rack.expect_error(exit_code, message, "up", **options)
    rack.assert_removed()


def test_settings_that_contradict_an_existing_pool_are_refused(create_rack, tmp_path):
    pool_file, config = tmp_path / "pool", tmp_path / "rackpool.toml"
    rack = create_rack().start_nodes(pool_size="33MiB", pool_file=pool_file)
    rack.put_value("key", b"value")
    rack.run_command("down")
    config.write_text('pool.size = "1GiB"')
    for message, options in [
        ("pool.size", {"pool_size": "64MiB"}), ("pool.size", {"pool_size": "16MiB"}),
        ("pool.size", {"config": config}), ("is 1, but the existing pool has 3", {"nodes": 1}),
        ("--index-capacity", {"index_capacity": 7}), ("--renew-deadline", {"renew_deadline": "3s"})
    ]:
        rack.expect_error(EXIT_USAGE, message, "up", pool_file=pool_file, **options)
        rack.expect_error(EXIT_USAGE, message, "pool", "--detach", listen="127.0.0.1:0",
                          pool_file=pool_file, **options)
        rack.assert_removed()
    rack.start_nodes(nodes=3, pool_size="33MiB", index_capacity=0, pool_file=pool_file)
    assert rack.get_value("key") == b"value"


def test_pool_file_outlives_its_rack_and_damage_is_refused(create_rack, tmp_path):
    pool_file = tmp_path / "pool"
    rack = create_rack().start_nodes(pool_size="32MiB", pool_file=pool_file)
    rack.put_value("key", b"value")
    rack.run_command("down")
    assert rack.start_nodes(pool_file=pool_file).get_value("key", node=2) == b"value"
    rack.run_command("down")
    os.truncate(pool_file, 1 << 20)
    rack.expect_error(EXIT_CORRUPT, "truncated", "up", pool_file=pool_file)
    pool_file.write_bytes(b"user data" * 10000)
    rack.expect_error(EXIT_CORRUPT, "not a", "up", pool_file=pool_file)
    assert pool_file.read_bytes() == b"user data" * 10000
    rack.assert_removed()


@needs_root
def test_rack_works_without_root(create_rack):
    root = create_rack().directory.parent
    root.chmod(0o777)
    for program in ("rackpool", "rackpool-node"):
        shutil.copy(RACKPOOL.with_name(program), root)
    rack = Rack(root / "unprivileged", program=root / "rackpool")

    def run_unprivileged(*arguments):
        return subprocess.check_output(rack.build_command(*arguments), input=b"value", user=65534)

    run_unprivileged("up", "--nodes=2", "--pool-size=32MiB")
    try:
        pool_path = (rack.directory / "pool").resolve()
        assert pool_path.parent == Path("/dev/shm")
        run_unprivileged("put", "key")
        assert run_unprivileged("get", "key", "--node=1") == b"value"
    finally:
        run_unprivileged("down")
    assert not pool_path.exists()
    rack.assert_removed()


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer adds memory and threads")
def test_idle_nodes_are_small(make_rack):
    rack = make_rack(nodes=32)
    pids = [node["pid"] for node in rack.get_status()["nodes"]]
    for pid in pids:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        fields = dict(line.split(":") for line in lines)
        assert int(fields["RssAnon"].split()[0]) < 16 << 10
        assert int(fields["Threads"]) <= 10
    rack.run_command("down")
    assert not any(map(is_running, pids))
