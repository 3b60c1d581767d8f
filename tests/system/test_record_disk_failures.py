"""The disk loses or damages a node's database of images and mounts, and the node restarts."""

import contextlib
import os
import sqlite3
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell, start_shell)
from image_builder import build_image
from node_records import (damage_image_record, damage_log, edit_database, get_database_path,
                          list_image_records, list_leases, read_database_bytes)
from rack_driver import EXIT_CORRUPT, wait_until
from stored_files import PAGE_BYTES, zero_page
from test_disk_failures import drop_cached_pages, mount_thin_disk  # noqa: F401
from test_tree_restore import kill_node_and_keeper

pytestmark = requires_containers


@pytest.fixture(name="rack")
def start_rack_with_record_disk(disk, create_rack, registry):
    """Only the images directory of node 0 is on `disk`. Its database exists."""
    rack = create_rack().start_nodes(1)
    (disk.mount_point / "images").mkdir()
    (rack.directory / "nodes/0/images").symlink_to(disk.mount_point / "images")
    rack.mount_image(registry.push_image("first", build_image([{"first": b"text"}])))
    return rack


def drop_cached_log(rack):
    """An fsync here could take the error that the node must see."""
    drop_cached_pages(Path(f"{get_database_path(rack)}-wal"))


def count_trees_on_disk(rack):
    drop_cached_log(rack)
    with contextlib.suppress(OSError):
        return len(list_leases(rack, "tree"))


def test_record_is_written_again_after_a_failed_write_back(disk, rack, registry):
    image = push_shell_image(registry, {"file": b"contents"})
    with disk.fail_writes(ends_with_sync=False):
        container = start_shell(rack, image, "read line; cat file")
        wait_until(lambda: "cannot synchronise" in rack.read_log(0))
        drop_cached_log(rack)
    wait_until(lambda: count_trees_on_disk(rack) == 2)
    rack.inject_fault("restart", 0)
    assert container.communicate(b"\n", timeout=60)[0] == b"contents"


def test_mount_fails_until_its_record_is_durable(disk, rack, registry):
    image = push_shell_image(registry, {"file": b"contents"})
    with disk.fail_writes(ends_with_sync=False):
        for _ in range(2):
            assert "records.db" in rack.run_command("mount", image, check=False).stderr
        drop_cached_log(rack)
    root = rack.mount_image(image)
    kill_node_and_keeper(rack)
    drop_cached_log(rack)
    rack.inject_fault("restart", 0)
    assert (root / "file").read_bytes() == b"contents"


def test_unreadable_record_does_not_stop_a_node(make_rack, registry):
    rack = make_rack(1)
    images = [push_shell_image(registry, {"file": name.encode()}, name=name)
              for name in ("damaged", "other")]
    roots = [rack.mount_image(image) for image in images]
    kill_node_and_keeper(rack)
    damage_image_record(rack, images[0])
    rack.inject_fault("restart", 0)
    assert (roots[1] / "file").read_bytes() == b"other"
    assert f'cannot read the record of image "{images[0]}' in rack.read_log(0)
    assert len(list_image_records(rack)) == len(list_leases(rack, "tree")) == 2
    assert rack.mount_image(images[0]) == roots[0]
    assert run_shell(rack, images[0], "cat file") == "damaged"


def test_damaged_page_of_the_database_fails_only_its_images(make_rack, registry):
    rack = make_rack(1)
    images = [registry.push_image(f"app{index}", build_image([{"file": b"%d" % index}]))
              for index in range(16)]
    for image in images:
        rack.run_command("pull", image)
    rack.inject_fault("kill", 0)
    # Closing a connection moves the log's commits to the database file.
    edit_database(rack, "SELECT * FROM images")
    with contextlib.closing(sqlite3.connect(get_database_path(rack))) as connection:
        [(page_number,)] = connection.execute(
            "SELECT pageno FROM dbstat WHERE name = 'images' AND pagetype = 'leaf' LIMIT 1")
    zero_page(get_database_path(rack), (page_number - 1) * PAGE_BYTES)
    rack.inject_fault("restart", 0)
    listing = rack.run_command("images", node=0).stdout.decode()
    assert images[0] not in listing and images[-1] in listing
    assert (rack.mount_image(images[-1]) / "file").read_bytes() == b"15"


def test_damaged_database_is_reported_and_kept(make_rack, registry):
    rack, image = make_rack(1), push_shell_image(registry, {"file": b"contents"})
    rack.mount_image(image)
    kill_node_and_keeper(rack)
    edit_database(rack, "SELECT * FROM images")
    zero_page(get_database_path(rack), 0)
    contents = read_database_bytes(rack)
    rack.inject_fault("restart", 0)
    rack.put_value("key", b"value", node=0)
    rack.expect_error(EXIT_CORRUPT, "records.db", "mount", image)
    assert "records.db" in rack.read_log(0)
    assert read_database_bytes(rack) == contents
    for suffix in ("", "-commits"):
        os.unlink(f"{get_database_path(rack)}{suffix}")
    assert run_shell(rack, image, "cat file") == "contents"


def test_damaged_log_is_reported_and_deletes_no_mount(make_rack, registry):
    rack = make_rack(1)
    image = registry.push_image("app", build_image([{"file": b"contents"}]))
    root = rack.mount_image(image)
    kill_node_and_keeper(rack)
    original = damage_log(get_database_path(rack))
    rack.inject_fault("restart", 0)
    rack.expect_error(EXIT_CORRUPT, "has lost commits", "mount", image)
    Path(f"{get_database_path(rack)}-wal").write_bytes(original)
    rack.inject_fault("restart", 0)
    assert (root / "file").read_bytes() == b"contents"


def test_lease_that_a_damaged_page_omits_is_reported_and_deletes_no_image(make_rack, registry):
    rack = make_rack(1)
    rack.run_command("pull", registry.push_image("app", build_image([{"file": b"contents"}])))
    rack.inject_fault("kill", 0)
    with contextlib.closing(sqlite3.connect(get_database_path(rack))) as connection:
        [(page_number,)] = connection.execute("SELECT pageno FROM dbstat WHERE name = 'leases'")
    with open(get_database_path(rack), "r+b") as file:
        # The page's cell count.
        os.pwrite(file.fileno(), bytes(2), (page_number - 1) * PAGE_BYTES + 3)
    rack.inject_fault("restart", 0)
    rack.run_command("images", node=0)
    assert "keeps the images and mounts that it has now" in rack.read_log(0)
    assert len(list_image_records(rack)) == 1
