"""Pool files and exports across a new boot id, a new /dev/shm, a copy and torn pages."""

import os
import random
import re
import shutil
import signal
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import grpc
import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell)
from rack_driver import (EXIT_CORRUPT, EXIT_NOT_FOUND, EXIT_OTHER, Rack, is_running, needs_root,
                         wait_until)
from stored_files import (FIXTURE_DIRECTORY, PAGE_BYTES, Machine, copy_file, make_values,
                          start_rack, take_token, tear_file, write_values, zero_page)
from test_executor_faults import list_executors
from test_snapshot_service import Snapshots

pytestmark = needs_root

for_each_transport = pytest.mark.parametrize("transport", ["file", "tcp", "native"])
for_each_restart = pytest.mark.parametrize("has_new_boot_id", [True, False],
                                           ids=["new_boot", "new_dev_shm"])
for_each_released_pool = pytest.mark.parametrize(
    ("format_version", "transport"),
    [(2, "file"), (2, "tcp"), (3, "file"), (3, "tcp"), (3, "native")])


@pytest.fixture
def create_machine_rack(create_rack, tmp_path):
    """Returns a function that gives a Rack on a new Machine."""
    racks = []

    def create(has_new_boot_id=True):
        machine = Machine(tmp_path / f"machine-{len(racks)}", has_new_boot_id)
        racks.append((Rack(create_rack().directory, machine.program), machine))
        return racks[-1][0]

    yield create
    for rack, machine in racks:
        print(rack.read_all_logs()[-10_000:])
        rack.run_command("down", reap_timeout=0)
        machine.close()


def stop_rack(rack):
    rack.run_command("down", reap_timeout=0)


def list_process_ids(rack):
    status = rack.get_status()
    return [entry["pid"] for entry in (status["pool"], *status["nodes"]) if entry.get("pid")]


def kill_rack(rack):
    # A `file` pool's executor would stop the pool cleanly after its nodes.
    pids = list_process_ids(rack) + list_executors(rack)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids)))
    # A process releases its file locks after its command line.
    inode = f":{(rack.directory / 'pool').stat().st_ino} "
    wait_until(lambda: inode not in open("/proc/locks").read())


def read_values(rack):
    """Returns what make_values does, without the keys that read as corrupt."""
    values = {}
    for tenant, key in make_values(0):
        result = rack.run_command("get", key, tenant=tenant, node=1, check=False)
        assert result.returncode in (0, EXIT_NOT_FOUND, EXIT_CORRUPT), result.stderr
        if result.returncode != EXIT_CORRUPT:
            values[tenant, key] = result.stdout if result.returncode == 0 else None
    return values


def expect_generation(rack, pool_file, transport, generation, last_token):
    start_rack(rack, pool_file, transport)
    assert read_values(rack) == make_values(generation)
    assert take_token(rack) > last_token
    rack.run_command("check")


def expect_refusal(rack, pool_file, transport, cause):
    # The failed start must not make the file acceptable.
    for _ in range(2):
        rack.expect_error(EXIT_CORRUPT, cause, "up", pool_file=pool_file, transport=transport)


def expect_usable_after_restore(rack, pool_file, transport, last_token):
    rack.run_command("restore", pool_file)
    start_rack(rack, pool_file, transport)
    values = read_values(rack)
    assert all(value in (make_values(0)[key], make_values(1)[key]) for key, value in values.items())
    assert take_token(rack) > last_token
    # Twice the size of the pool.
    for index in range(32):
        rack.put_value("filler", bytes([index]) * 1_000_000, node=index % 2)
    assert read_values(rack) == values


def write_pool(rack, directory, transport):
    """Writes `pool` and `live-copy` as write_stopped_pools.py does. Returns the last token."""
    start_rack(rack, directory / "pool", transport)
    write_values(rack, 0)
    copy_file(directory / "pool", directory / "live-copy")
    write_values(rack, 1)
    return take_token(rack)


def extract_released_pool(tmp_path, format_version, transport):
    """Returns the pool's directory and its last token."""
    subprocess.run(["tar", "-xf", FIXTURE_DIRECTORY / f"stopped-format-{format_version}.tar.xz",
                    "--no-same-owner", "-C", tmp_path, transport], check=True)
    return tmp_path / transport, int((tmp_path / transport / "token").read_text())


@for_each_transport
def test_stopped_pool_opens_on_any_machine(create_machine_rack, tmp_path, transport):
    rack = create_machine_rack(has_new_boot_id=False)
    token = write_pool(rack, tmp_path, transport)
    for has_new_boot_id, name in [(False, "pool"), (True, "pool"), (True, "copy")]:
        stop_rack(rack)
        copy_file(tmp_path / "pool", tmp_path / "copy")
        rack = create_machine_rack(has_new_boot_id)
        expect_generation(rack, tmp_path / name, transport, 1, token)
        token += 1


@for_each_transport
def test_down_saves_a_rack_that_was_killed(create_machine_rack, tmp_path, transport):
    rack = create_machine_rack()
    token = write_pool(rack, tmp_path, transport)
    kill_rack(rack)
    stop_rack(rack)
    expect_generation(create_machine_rack(), tmp_path / "pool", transport, 1, token)


def test_last_node_to_leave_saves_the_file(create_machine_rack, tmp_path):
    rack = create_machine_rack()
    token = write_pool(rack, tmp_path, "file")
    rack.run_command("leave", node=0)
    copy_file(tmp_path / "pool", tmp_path / "copy")
    expect_refusal(create_machine_rack(), tmp_path / "copy", "file", "was in use")
    rack.run_command("leave", node=1)
    expect_generation(create_machine_rack(), tmp_path / "pool", "file", 1, token)


@for_each_restart
@for_each_transport
def test_file_that_lost_writes_is_refused(create_machine_rack, tmp_path, transport,
                                          has_new_boot_id):
    rack = create_machine_rack(has_new_boot_id)
    token = write_pool(rack, tmp_path, transport)
    kill_rack(rack)
    copy_file(tmp_path / "live-copy", tmp_path / "pool")
    rack = create_machine_rack(has_new_boot_id)
    expect_refusal(rack, tmp_path / "pool", transport, "may have lost writes")
    rack.run_command("restore", tmp_path / "pool")
    expect_generation(rack, tmp_path / "pool", transport, 0, token)


@for_each_transport
def test_older_stopped_copy_is_refused_after_a_restart(create_machine_rack, tmp_path, transport):
    stop_rack(start_rack(create_machine_rack(), tmp_path / "pool", transport))
    copy_file(tmp_path / "pool", tmp_path / "copy")
    kill_rack(start_rack(create_machine_rack(), tmp_path / "pool", transport))
    copy_file(tmp_path / "copy", tmp_path / "pool")
    expect_refusal(create_machine_rack(), tmp_path / "pool", transport, "is stale")


@for_each_transport
def test_torn_file_is_refused_until_it_is_restored(create_machine_rack, tmp_path, transport):
    rack = create_machine_rack()
    token = write_pool(rack, tmp_path, transport)
    stop_rack(rack)
    rack = create_machine_rack()
    for seed in range(5):
        copy_file(tmp_path / "pool", tmp_path / "torn")
        tear_file(tmp_path / "torn", tmp_path / "live-copy", seed)
        expect_refusal(rack, tmp_path / "torn", transport, "is torn")
    expect_usable_after_restore(rack, tmp_path / "torn", transport, token)


def test_interrupted_copy_onto_the_original_path_is_refused(create_machine_rack, tmp_path):
    first, second = create_machine_rack(), create_machine_rack()
    write_values(start_rack(first, tmp_path / "pool", "file"), 0)
    stop_rack(first)
    copy_file(tmp_path / "pool", tmp_path / "copy")
    write_values(start_rack(second, tmp_path / "copy", "file"), 1)
    stop_rack(second)
    with (tmp_path / "pool").open("r+b") as file:
        file.write((tmp_path / "copy").read_bytes()[:-(16 << 20)])
    expect_refusal(first, tmp_path / "pool", "file", "is torn")


@for_each_transport
def test_nodes_do_not_repeat_the_verification_after_a_reboot(create_machine_rack, tmp_path,
                                                             transport):
    """Only the executor reads the index of a stopped pool."""
    index_capacity = 2_000_000
    for _ in range(2):
        rack = create_machine_rack().start_nodes(
            2, "16MiB", None, pool_file=tmp_path / "pool", transport=transport,
            index_capacity=index_capacity)
        read_byte_counts = [int(re.search(r"rchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1])
                            for pid in (node["pid"] for node in rack.get_status()["nodes"])]
        stop_rack(rack)
        assert max(read_byte_counts) < 8 * index_capacity


@requires_containers
@for_each_transport
def test_image_runs_after_a_reboot_and_after_a_restore(create_machine_rack, registry, tmp_path,
                                                       transport):
    image, script = push_shell_image(registry), "sha256sum /bin/* /etc/*"
    rack = start_rack(create_machine_rack(), tmp_path / "pool", transport)
    write_values(rack, 0)
    copy_file(tmp_path / "pool", tmp_path / "live-copy")
    expected = run_shell(rack, image, script)
    stop_rack(rack)
    copy_file(tmp_path / "pool", tmp_path / "torn")
    tear_file(tmp_path / "torn", tmp_path / "live-copy", 0)
    rack.run_command("restore", tmp_path / "torn")
    for name in ("pool", "torn"):
        rack = start_rack(create_machine_rack(), tmp_path / name, transport)
        assert run_shell(rack, image, script, node=1) == expected


@requires_containers
@for_each_transport
@pytest.mark.parametrize("torn_directory", [None, "tables"])
def test_image_files_open_on_another_machine(create_machine_rack, registry, tmp_path, transport,
                                             torn_directory):
    image, script = push_shell_image(registry), "sha256sum /bin/* /etc/*"
    rack = start_rack(create_machine_rack(), tmp_path / "pool", transport)
    expected = run_shell(rack, image, script, node=0)
    rack.run_command("leave", node=0)
    shutil.copytree(rack.directory / "nodes/0/images", tmp_path / "images")
    stop_rack(rack)
    if torn_directory:
        paths = sorted((tmp_path / "images" / torn_directory).iterdir())
        assert paths
        generator = random.Random(transport)
        for path in paths:
            zero_page(path, generator.randrange(0, path.stat().st_size, PAGE_BYTES))
    rack = start_rack(create_machine_rack(), tmp_path / "pool", transport)
    rack.run_command("leave", node=0)
    shutil.copytree(tmp_path / "images", rack.directory / "nodes/0/images")
    rack.inject_fault("restart", 0)
    listing = rack.run_command("images", node=0).stdout.decode()
    assert image in listing
    assert run_shell(rack, image, script, node=0) == expected


@requires_containers
@pytest.mark.parametrize("damage", ["zero_page", "older_page"])
def test_torn_snapshot_record_is_refused(create_machine_rack, tmp_path, damage):
    rack = start_rack(create_machine_rack(), tmp_path / "pool", "file")
    snapshots = Snapshots(rack)
    with snapshots.channel:
        snapshots.get_mount("Prepare", "key", **{f"label{index}": "n" * 4000 for index in range(3)})
    stop_rack(rack)
    # This moves the log to the database file, where the labels fill whole pages.
    database = snapshots.directory / "records.db"
    with closing(sqlite3.connect(database)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    contents = database.read_bytes()
    offset = contents.index(b"n" * 3000) // PAGE_BYTES * PAGE_BYTES
    page = contents[offset:offset + PAGE_BYTES]
    page = bytes(PAGE_BYTES) if damage == "zero_page" else page.replace(b"nn", b"oo")
    database.write_bytes(contents[:offset] + page + contents[offset + PAGE_BYTES:])
    rack.program = create_machine_rack().program
    start_rack(rack, tmp_path / "pool", "file")
    snapshots = Snapshots(rack)
    with snapshots.channel:
        # A zeroed page ends its row's list of pages, which fails the whole table.
        if damage == "zero_page":
            with pytest.raises(grpc.RpcError):
                snapshots.call_method("Cleanup", "Empty", timeout_s=2)
            assert "the snapshotter cannot serve containerd" in rack.read_log(0)
        else:
            snapshots.call_method("Cleanup", "Empty")
            assert snapshots.list_snapshots() == {}
    assert str(database) in rack.read_log(0) and (snapshots.directory / "data/1/fs").exists()


@requires_containers
@for_each_transport
@pytest.mark.parametrize("is_copied", [False, True], ids=["reboot", "copy"])
def test_snapshots_open_on_any_machine(create_machine_rack, tmp_path, transport, is_copied):
    rack = start_rack(create_machine_rack(), tmp_path / "pool", transport)
    snapshots = Snapshots(rack)
    with snapshots.channel:
        Path(snapshots.get_mount("Prepare", "key").source, "file").write_text("saved")
        snapshots.commit_snapshot("layer", "key", color="red")
        snapshots.get_mount("Prepare", "active", "layer")
        expected = snapshots.list_snapshots()
    stop_rack(rack)
    if is_copied:
        original, rack = rack, create_machine_rack()
        subprocess.run(["cp", "-a", original.directory, rack.directory], check=True)
        shutil.rmtree(original.directory)
    else:
        rack.program = create_machine_rack().program
    snapshots = Snapshots(start_rack(rack, tmp_path / "pool", transport))
    with snapshots.channel:
        assert snapshots.list_snapshots() == expected
        view = snapshots.get_mount("View", "view", "layer")
        assert Path(view.source, "file").read_text() == "saved"


@for_each_transport
def test_restore_refuses_a_pool_with_a_paused_node(create_rack, tmp_path, transport):
    rack = start_rack(create_rack(), tmp_path / "pool", transport)
    rack.run_command("leave", node=0)
    pool_pid = rack.get_status()["pool"].get("pid")
    rack.inject_fault("pause", 1)
    if transport == "native":
        os.kill(pool_pid, signal.SIGTERM)
        wait_until(lambda: not is_running(pool_pid))
    rack.expect_error(EXIT_OTHER, "is in use", "restore", tmp_path / "pool")


@for_each_released_pool
def test_released_pool_opens_on_another_machine(create_machine_rack, tmp_path, format_version,
                                                transport):
    directory, token = extract_released_pool(tmp_path, format_version, transport)
    for _ in range(2):
        rack = create_machine_rack()
        expect_generation(rack, directory / "pool", transport, 1, token)
        token = take_token(rack)
        stop_rack(rack)


@for_each_released_pool
def test_live_copy_of_a_released_pool_needs_a_restore(create_machine_rack, tmp_path,
                                                      format_version, transport):
    directory, token = extract_released_pool(tmp_path, format_version, transport)
    rack = create_machine_rack()
    expect_refusal(rack, directory / "live-copy", transport, "was in use")
    rack.run_command("restore", directory / "live-copy")
    expect_generation(rack, directory / "live-copy", transport, 0, token)


@pytest.mark.parametrize("format_version", [2, 3])
def test_torn_released_pool_is_refused_until_it_is_restored(create_machine_rack, tmp_path,
                                                            format_version):
    """Those releases did not synchronise a mapped file, so a power loss after `down` tore it."""
    directory, token = extract_released_pool(tmp_path, format_version, "file")
    rack = create_machine_rack()
    for seed in range(12):
        copy_file(directory / "pool", tmp_path / "torn")
        tear_file(tmp_path / "torn", directory / "live-copy", seed)
        expect_refusal(rack, tmp_path / "torn", "file", "rackpool restore")
    expect_usable_after_restore(rack, tmp_path / "torn", "file", token)


@for_each_transport
def test_exports_are_imported_on_another_machine(create_machine_rack, tmp_path, transport):
    export = extract_released_pool(tmp_path, 3, "file")[0] / "export"
    for name in ("first", "second"):
        rack = start_rack(create_machine_rack(), tmp_path / name, transport)
        rack.run_command("import", "--all-tenants", export)
        assert read_values(rack) == make_values(1)
        export = tmp_path / f"{name}.export"
        rack.run_command("export", "--all-tenants", export)
    (tmp_path / "zeros").write_bytes(bytes(export.stat().st_size))
    tear_file(export, tmp_path / "zeros", 0)
    assert rack.run_command("import", "--all-tenants", export, check=False).returncode != 0
    assert read_values(rack) == make_values(1)
