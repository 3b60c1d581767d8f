"""The disk loses the write of an image's or a mount's record, and the node restarts."""

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell, start_shell)
from rack_driver import wait_until
from test_disk_failures import drop_cached_pages, mount_thin_disk  # noqa: F401

pytestmark = requires_containers


@pytest.fixture(name="rack")
def start_rack_with_record_disk(disk, create_rack):
    """Only the image records of node 0 are on `disk`."""
    rack = create_rack().start_nodes(1)
    (disk.mount_point / "records").mkdir()
    (rack.directory / "nodes/0/images").mkdir(exist_ok=True)
    (rack.directory / "nodes/0/images/records").symlink_to(disk.mount_point / "records")
    return rack


def is_readable_from_disk(path):
    """An fsync here could take the error that the node must see."""
    try:
        drop_cached_pages(path)
        return any(path.read_bytes())
    except OSError:
        return False


def test_record_is_written_again_after_a_failed_write_back(disk, rack, registry):
    image = push_shell_image(registry, {"file": b"contents"})
    with disk.fail_writes():
        container = start_shell(rack, image, "read line; cat file")
        wait_until(lambda: "cannot synchronise" in rack.read_log(0))
    wait_until(lambda: [is_readable_from_disk(path) for path in
                        (disk.mount_point / "records").iterdir()] == [True])
    rack.inject_fault("restart", 0)
    assert container.communicate(b"\n", timeout=60)[0] == b"contents"


def test_repeated_mount_writes_its_key_again(disk, make_rack, registry):
    rack, image = make_rack(1), push_shell_image(registry, {"file": b"contents"})
    (disk.mount_point / "trees").mkdir()
    (rack.directory / "nodes/0/mount").mkdir()
    (rack.directory / "nodes/0/mount/trees").symlink_to(disk.mount_point / "trees")
    container = start_shell(rack, image, "read line; cat file")
    [key] = disk.mount_point.glob("trees/*/key")
    contents = key.read_bytes()
    with disk.fail_writes():
        # `fail_writes` has synchronised the key. A new file needs a new block.
        key.with_name("copy").write_bytes(contents)
        key.with_name("copy").rename(key)
        rack.run_command("mount", image, check=False)
    rack.mount_image(image)
    assert is_readable_from_disk(key) and key.read_bytes() == contents
    assert container.communicate(b"\n", timeout=60)[0] == b"contents"


@pytest.mark.xfail(raises=AssertionError, reason="A start needs every record.")
def test_unreadable_record_does_not_stop_a_node(make_rack, registry):
    rack = make_rack(1)
    image = push_shell_image(registry, {"file": b"contents"})
    rack.run_command("pull", image)
    # Reading address 0 of a process fails with EIO.
    (rack.directory / "nodes/0/images/records/image-unreadable").symlink_to("/proc/self/mem")
    rack.inject_fault("restart", 0)
    assert run_shell(rack, image, "cat file") == "contents"
