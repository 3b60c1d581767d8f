"""The offline upgrade of a rack, by the commands. tests/migration interrupts it at every step."""

import fcntl
import subprocess

import pytest

from rack_driver import EXIT_FULL, needs_root, wait_until
from stored_files import (BOOT_ID_PATH, FIXTURE_DIRECTORY, copy_file, make_values, start_rack,
                          take_token, tear_file)
from test_full_file_system import mount_small_file_system  # noqa: F401
from test_stored_files import (  # noqa: F401
    create_machine_rack, expect_generation, expect_refusal, expect_usable_after_restore,
    extract_released_pool, for_each_transport, read_values, stop_rack)

ARCHIVE = FIXTURE_DIRECTORY / "format-2.tar.xz"
RELEASED_BOOT_ID_OFFSET = 2048
# Under the hash seed of `file/pool` in stopped-format-3.tar.xz, these lock names of the tenant
# "default" have the same fingerprint and first bucket.
COLLIDING_NAMES = ("1497392", "1645094")


def mark_as_used_in_this_boot(pool_file):
    with pool_file.open("r+b") as file:
        file.seek(RELEASED_BOOT_ID_OFFSET)
        file.write(BOOT_ID_PATH.read_bytes().strip())


def link_pool_file(rack, pool_file):
    """Leaves the rack directory as a release does for one node."""
    (rack.directory / "nodes/0").mkdir(parents=True)
    (rack.directory / "nodes/rackpool.marker").write_text(
        "RackPool created this directory and its parent.\n")
    (rack.directory / "nodes/pool").symlink_to(pool_file)
    (rack.directory / "pool").symlink_to("nodes/pool")


@pytest.fixture(name="pool_file")
def extract_pool_file(tmp_path):
    subprocess.run(["tar", "-xf", ARCHIVE, "--no-same-owner", "-C", tmp_path], check=True)
    # The fixture's rack was killed. These tests upgrade it without a restart of the machine.
    mark_as_used_in_this_boot(tmp_path / "default/pool")
    return tmp_path / "default/pool"


def expect_converted_pool(rack):
    assert rack.get_value("key-2", tenant="b") == b"5,5,5"
    # The audit has taken every old segment over, and closed it.
    wait_until(lambda: "recovery: " in rack.read_all_logs()
               and not any(node["owned_bytes"] for node in rack.get_status()["nodes"]))
    assert "checksum mismatch" not in rack.read_all_logs()


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_up_serves_the_old_values(make_rack, pool_file, transport):
    rack = make_rack(pool_file=pool_file, transport=transport)
    expect_converted_pool(rack)


def test_pool_process_serves_the_old_values(create_rack, pool_file):
    rack = create_rack()
    rack.run_command("pool", "--detach", pool_file=pool_file, listen="127.0.0.1:0")
    rack.run_command("node", "--detach", node=0)
    expect_converted_pool(rack)


def test_no_command_converts_the_pool_of_a_node_that_is_cut_off(create_rack, pool_file):
    rack = create_rack()
    link_pool_file(rack, pool_file)
    header = pool_file.read_bytes()[:16]
    # This lock is all that such a node of 6974bd1 holds.
    with (rack.directory / "nodes/0/process.lock").open("w") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_EX)
        for command in (["status"], ["list"], ["fault", "heal", "--all"]):
            assert "has format version 2" in rack.run_command(*command, check=False).stderr
        assert pool_file.read_bytes()[:16] == header
    assert b"key-2" in rack.run_command("list", tenant="b").stdout


@needs_root
@for_each_transport
@pytest.mark.parametrize("release", ["3-6d37236", "3-1745819"])
def test_stopped_rack_is_upgraded(create_machine_rack, tmp_path, release, transport):  # noqa: F811
    directory, token = extract_released_pool(tmp_path, release, transport)
    rack = create_machine_rack()
    expect_generation(rack, directory / "pool", transport, 1, token)
    token = take_token(rack)
    stop_rack(rack)
    expect_generation(create_machine_rack(), directory / "pool", transport, 1, token)


@needs_root
@pytest.mark.parametrize("cause", ["is torn", "is stale", "was in use"])
def test_refused_file_of_the_last_release_can_be_restored(
        create_machine_rack, tmp_path, cause):  # noqa: F811
    directory, token = extract_released_pool(tmp_path, "3-1745819", "file")
    path = directory / ("live-copy" if cause == "was in use" else "pool")
    if cause == "is stale":
        copy_file(directory / "live-copy", path)
    elif cause == "is torn":
        (directory / "pool.progress").unlink()
        tear_file(path, directory / "live-copy", 0)
    contents, rack = path.read_bytes(), create_machine_rack()
    expect_refusal(rack, path, "file", cause)
    assert path.read_bytes() == contents
    expect_usable_after_restore(rack, path, "file", token)


@needs_root
def test_copy_from_before_the_migration_is_stale(create_machine_rack, tmp_path):  # noqa: F811
    directory, token = extract_released_pool(tmp_path, "3-1745819", "file")
    copy_file(directory / "pool", directory / "backup")
    rack = create_machine_rack()
    expect_generation(rack, directory / "pool", "file", 1, token)
    token = take_token(rack)
    stop_rack(rack)
    copy_file(directory / "backup", directory / "pool")
    expect_refusal(rack, directory / "pool", "file", "is stale")
    expect_usable_after_restore(rack, directory / "pool", "file", token)


@needs_root
def test_down_saves_the_file_of_a_killed_rack(create_machine_rack, pool_file):  # noqa: F811
    rack = create_machine_rack(has_new_boot_id=False)
    link_pool_file(rack, pool_file)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    assert pool_file.read_bytes()[8] == 2
    rack = create_machine_rack().start_nodes(pool_file=pool_file)
    assert rack.get_value("key-2", tenant="b") == b"5,5,5"


@needs_root
def test_lack_of_space_leaves_the_pool_unchanged(file_system, create_rack):
    directory, token = extract_released_pool(file_system, "3-1745819", "file")
    contents, rack = (directory / "pool").read_bytes(), create_rack()
    subprocess.run(["dd", "if=/dev/zero", f"of={file_system}/filler", "bs=1M"], capture_output=True)
    with open(file_system / "filler", "r+b") as filler:
        filler.truncate((file_system / "filler").stat().st_size - (1 << 20))
    rack.expect_error(EXIT_FULL, "is unchanged", "up", pool_file=directory / "pool")
    assert (directory / "pool").read_bytes() == contents
    (file_system / "filler").unlink()
    expect_generation(rack, directory / "pool", "file", 1, token)
    rack.run_command("down")


def test_settings_with_the_old_size_start_an_enlarged_pool(make_rack, tmp_path):
    subprocess.run(["tar", "-xf", FIXTURE_DIRECTORY / "format-3.tar.xz", "--no-same-owner", "-C",
                    tmp_path, "small_1745819"], check=True)
    rack = make_rack(2, "4MiB", None, pool_file=tmp_path / "small_1745819/pool")
    assert rack.get_status()["pool"]["capacity_bytes"] == 8 << 20
    assert rack.get_value("0", tenant="full") == b"0," * 30_000
    for index in range(20):
        rack.put_value("key", bytes([index]) * 1_000_000)


def test_export_of_the_last_release_is_imported(make_rack, tmp_path):
    rack = make_rack(2, "16MiB")
    directory, _ = extract_released_pool(tmp_path, "3-1745819", "file")
    rack.run_command("import", "--all-tenants", directory / "export")
    assert read_values(rack) == make_values(1)


@needs_root
def test_migrated_pool_tells_colliding_lock_names_apart(
        create_machine_rack, tmp_path):  # noqa: F811
    directory, _ = extract_released_pool(tmp_path, 3, "file")
    rack = start_rack(create_machine_rack(), directory / "pool", "file")
    with rack.spawn_command("lock", COLLIDING_NAMES[0], "--", "sh", "-c", "echo; cat") as holder:
        holder.stdout.readline()
        rack.run_command("lock", COLLIDING_NAMES[1], "--", "true", timeout="0")
    assert holder.returncode == 0


@needs_root
def test_copy_from_before_the_migration_is_refused(create_machine_rack, tmp_path):  # noqa: F811
    directory, token = extract_released_pool(tmp_path, "3-1745819", "file")
    path, rack = directory / "pool", create_machine_rack()
    copy_file(path, tmp_path / "backup")
    expect_generation(rack, path, "file", 1, token)
    rack.run_command("down", reap_timeout=0)
    copy_file(tmp_path / "backup", path)
    rack = create_machine_rack()
    expect_refusal(rack, path, "file", "is stale")
    expect_usable_after_restore(rack, path, "file", token)
