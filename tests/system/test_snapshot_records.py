"""The snapshotter's records after damage, and their migration from earlier releases."""

import itertools
import os
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import grpc
import pytest

from node_records import damage_log, query_database
from test_snapshot_service import (  # noqa: F401
    ACTIVE, COMMITTED, VIEW, connect_snapshot_service, get_error_code)

# Commit 1745819 wrote it. test_record_migration.py opens the pool snapshots of each release.
RELEASED_ARCHIVE = Path(__file__).parent / "data/snapshots-1745819.tar.gz"
LAYER = "default/2/sha256:" + "1" * 64
RELEASED_SNAPSHOTS = {
    LAYER: (COMMITTED, "", {"color": "red"}),
    "default/3/container": (ACTIVE, LAYER, {"color": "blue"}),
    # These two share one file, as after a commit that containerd has not confirmed.
    "default/4/active": (ACTIVE, "", {}), "default/5/committed": (COMMITTED, "", {}),
    "default/6/view": (VIEW, LAYER, {})}


def edit_records(rack, sql, *parameters):
    """Kills the node, which has the database locked. Returns the statement's rows."""
    rack.inject_fault("kill", 0)
    with closing(sqlite3.connect(rack.directory / "nodes/0/snapshots/records.db")) as connection:
        with connection:
            return connection.execute(sql, parameters).fetchall()


def damage_record(rack, name):
    """The record stays a valid message. Returns its original bytes."""
    [(record,)] = edit_records(rack, "SELECT record FROM snapshots WHERE name = ?", name.encode())
    replace_record(rack, name, record[:1] + bytes([record[1] ^ 64]) + record[2:])
    return record


def replace_record(rack, name, record):
    edit_records(rack, "UPDATE snapshots SET record = ? WHERE name = ?", record, name.encode())


def extract_released_snapshots(snapshots):
    subprocess.run(["tar", "-xzf", RELEASED_ARCHIVE, "-C", snapshots.directory.parent], check=True)


def check_released_snapshots(snapshots):
    assert snapshots.list_snapshots() == RELEASED_SNAPSHOTS
    snapshots.call_method("Cleanup", "Empty")
    upper, lower = (option.partition("=")[2] for option in
                    snapshots.get_mount("Mounts", "default/3/container").options[-2:])
    assert Path(upper, "written").read_text() == "container"
    assert Path(lower, "lower").read_text() == "layer"
    source = snapshots.get_mount("Mounts", "default/4/active").source
    assert Path(source, "saved").read_text() == "alias"


def test_damaged_record_fails_only_its_snapshot_and_deletes_nothing(snapshots):
    source = snapshots.get_mount("Prepare", "key").source
    Path(source, "file").write_text("saved")
    intact_mount = snapshots.get_mount("Prepare", "intact")
    original = damage_record(snapshots.rack, "key")
    snapshots.restart_node()
    assert snapshots.list_snapshots().keys() == {"intact"}
    assert snapshots.get_mount("Mounts", "intact") == intact_mount
    assert snapshots.get_mount("Prepare", "new").source != source
    assert get_error_code(snapshots.get_mount, "Mounts", "key") == "NOT_FOUND"
    assert "records.db is damaged" in snapshots.rack.read_log(0)
    snapshots.call_method("Cleanup", "Empty")
    replace_record(snapshots.rack, "key", original)
    snapshots.restart_node()
    assert Path(snapshots.get_mount("Mounts", "key").source, "file").read_text() == "saved"


def test_snapshot_without_its_parent_record_is_refused_and_removable(snapshots):
    source = snapshots.get_mount("Prepare", "key").source
    Path(source, "file").write_text("saved")
    snapshots.commit_snapshot("parent", "key")
    snapshots.get_mount("Prepare", "child", "parent")
    edit_records(snapshots.rack, "DELETE FROM snapshots WHERE name = ?", b"parent")
    snapshots.restart_node()
    assert get_error_code(snapshots.get_mount, "Mounts", "child") == "DATA_LOSS"
    assert snapshots.list_snapshots() == {"child": (ACTIVE, "", {})}
    snapshots.call_method("Cleanup", "Empty")
    assert os.path.isdir(source)
    snapshots.remove_snapshot("child")
    snapshots.call_method("Cleanup", "Empty")
    assert list(snapshots.directory.glob("data/*")) == [Path(source).parent]


def test_damaged_log_is_reported_and_deletes_no_files(snapshots):
    rack, database = snapshots.rack, snapshots.directory / "records.db"
    path = Path(snapshots.get_mount("Prepare", "key").source, "file")
    path.write_text("saved")
    rack.inject_fault("kill", 0)
    damage_log(database)
    snapshots.restart_node()
    assert f"{database} has lost commits" in rack.read_log(0)
    os.unlink(f"{database}-commits")
    snapshots.restart_node()
    assert snapshots.list_snapshots() == {}
    assert f"{path.parents[1]} has no snapshot record, and is kept" in rack.read_log(0)
    snapshots.get_mount("Prepare", "other")
    snapshots.remove_snapshot("other")
    snapshots.call_method("Cleanup", "Empty")
    assert b"Kept containerd's snapshots" in rack.run_command("down", "--keep-pool").stdout
    assert path.read_text() == "saved"


def test_cleanup_after_a_restart_deletes_only_removed_and_empty_data(snapshots):
    paths = {name: Path(snapshots.get_mount("Prepare", name).source, "file")
             for name in ("lost", "removed", "also-removed")}
    for path in paths.values():
        path.write_text("saved")
    # The deleted record was this one's alias.
    snapshots.commit_snapshot("lost-commit", "lost")
    for name in ("lost", "removed", "also-removed"):
        snapshots.remove_snapshot(name)
    edit_records(snapshots.rack, "DELETE FROM snapshots")
    # A crash before a record's commit leaves this.
    (snapshots.directory / "data/9/fs").mkdir(parents=True)
    snapshots.restart_node()
    snapshots.call_method("Cleanup", "Empty")
    assert list(snapshots.directory.glob("data/*")) == [paths["lost"].parents[1]]
    assert paths["lost"].read_text() == "saved"
    assert query_database(snapshots.directory / "records.db", "SELECT * FROM deleted_ids") == [(3,)]


def test_new_directory_is_refused_by_earlier_releases(snapshots):
    snapshots.get_mount("Prepare", "key")
    for name in ("snapshots", "images"):
        assert snapshots.directory.with_name(name).joinpath("records").read_text()


def test_damaged_database_survives_down_and_is_removed_by_a_purge(snapshots):
    rack, database = snapshots.rack, snapshots.directory / "records.db"
    rack.put_value("key", b"value")
    source = snapshots.get_mount("Prepare", "key").source
    edit_records(rack, "SELECT * FROM snapshots")
    database.write_bytes(b"damaged" * 1000)
    snapshots.restart_node()
    assert str(database) in rack.read_log(0)
    assert b"Kept containerd's snapshots" in rack.run_command("down", "--keep-pool").stdout
    assert os.path.isdir(source) and database.read_bytes() == b"damaged" * 1000
    rack.run_command("down", "--keep-pool", "--purge")
    rack.run_command("up")
    snapshots.restart_node()
    assert snapshots.list_snapshots() == {} and rack.get_value("key") == b"value"


def test_down_keeps_the_directory_only_while_it_has_a_record(snapshots):
    rack = snapshots.rack
    snapshots.get_mount("Prepare", "key")
    rack.run_command("down", "--keep-pool")
    rack.run_command("up")
    snapshots.restart_node()
    snapshots.remove_snapshot("key")
    rack.run_command("down")
    assert not snapshots.directory.exists()


@pytest.mark.parametrize("call", ["pwrite64", "fdatasync", "fsync", "unlink"])
def test_migration_survives_a_kill_at_each_system_call(snapshots, tmp_path, call):
    rack = snapshots.rack
    old_directory = snapshots.directory / "records"
    for kill_count in itertools.count():
        extract_released_snapshots(snapshots)
        record_names = sorted(os.listdir(old_directory))
        with subprocess.Popen(
                ["strace", "-f", "-o", tmp_path / "calls", "-e", f"trace={call}", "-e",
                 f"inject={call}:signal=KILL:when={kill_count + 1}", "-p",
                 str(rack.get_node_status(0)["pid"])], stderr=subprocess.PIPE) as tracer:
            try:
                assert b"attached" in tracer.stderr.readline()
                # The first connection starts the migration.
                snapshots.list_snapshots()
                break
            except grpc.RpcError:
                tracer.wait(30)
            finally:
                tracer.terminate()
        # An earlier release either finds all its records, or cannot list them.
        assert (old_directory.read_text() if old_directory.is_file()
                else sorted(os.listdir(old_directory)) == record_names)
        snapshots.restart_node()
        check_released_snapshots(snapshots)
        rack.inject_fault("kill", 0)
        subprocess.run(["rm", "-r", snapshots.directory, snapshots.directory.with_name("images")],
                       check=True)
        snapshots.restart_node()
    assert kill_count >= 2
    check_released_snapshots(snapshots)
    assert old_directory.read_text() and not (snapshots.directory / "unmigrated-records").exists()


def test_damaged_record_file_is_migrated_once_it_is_restored(snapshots):
    extract_released_snapshots(snapshots)
    path = snapshots.directory / "records/2"
    original = path.read_bytes()
    path.write_bytes(original.replace(b"blue", b"pink"))
    assert snapshots.list_snapshots().keys() == RELEASED_SNAPSHOTS.keys() - {"default/3/container"}
    path = snapshots.directory / "unmigrated-records/2"
    assert f"{path} is damaged. Restore the file" in snapshots.rack.read_log(0)
    snapshots.call_method("Cleanup", "Empty")
    path.write_bytes(original)
    snapshots.restart_node()
    check_released_snapshots(snapshots)


def test_record_file_that_release_0_1_0_rewrote_is_migrated(snapshots):
    """That release does not know the checksum's field, and writes it back after the others."""
    extract_released_snapshots(snapshots)
    path = snapshots.directory / "records/2"
    checksum_field, other_fields = path.read_bytes()[:9], path.read_bytes()[9:]
    path.write_bytes(other_fields.replace(b"blue", b"pink") + checksum_field)
    assert snapshots.list_snapshots()["default/3/container"] == (ACTIVE, LAYER, {"color": "pink"})
