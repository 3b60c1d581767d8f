"""After an upgrade, new users of an image get a new tree, and earlier users keep theirs."""

import os

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, list_layer_mounts, push_shell_image, requires_containers, run_shell,
    start_shell)
from image_builder import build_image
from rack_driver import wait_until
from test_tree_restore import (append_checksum, delete_tables, get_tree_table_path,
                               kill_node_and_keeper)

pytestmark = requires_containers


@pytest.mark.parametrize("is_restarted", [False, True])
def test_new_mount_gets_no_outdated_table(make_rack, registry, is_restarted):
    rack = make_rack(2, "64MiB")
    image = build_image([{"current": b"contents"}])
    reference = registry.push_image("app", image)
    old_root = rack.mount_image(reference)
    layer_list = old_root.parents[1] / "trees" / old_root.name / "layers"
    identity = bytes.fromhex(layer_list.read_text().split()[1])
    kill_node_and_keeper(rack)
    # Another file name stands for a wrong capability.
    table = get_tree_table_path(rack, "erofs2", image).read_bytes()[:-8]
    delete_tables(rack)
    get_tree_table_path(rack, "erofs-tree", image).write_bytes(append_checksum(
        table.replace(b"current", b"earlier").replace(identity, identity[:16] + bytes(16))))
    registry.stop_server()
    rack.inject_fault("restart", 0)
    registry.start_server()
    if is_restarted:
        rack.inject_fault("restart", 0)

    new_root = rack.mount_image(reference)
    assert os.listdir(new_root) == ["current"]
    rack.inject_fault("restart", 0)
    assert rack.mount_image(reference) == new_root
    assert (old_root / "earlier").read_bytes() == (new_root / "current").read_bytes() == b"contents"
    kill_node_and_keeper(rack)
    rack.inject_fault("restart", 0)
    assert os.listdir(old_root) == os.listdir(new_root) == ["current"]
    rack.run_command("remove", reference)
    assert os.listdir(new_root.parent) == []


def test_new_container_shares_no_layer_mount_with_an_earlier_release(make_rack, registry):
    """Those releases' mounts repeat inode numbers."""
    rack = make_rack(nodes=1)
    reference = push_shell_image(registry, {"file": b"contents\n"})
    container = start_shell(rack, reference, "read line; cat /file")
    old_mounts = set(list_layer_mounts(rack))
    rack.inject_fault("kill", 0)
    for marker in rack.directory.glob("nodes/0/mount/trees/*/current"):
        marker.unlink()
    rack.inject_fault("restart", 0)
    assert run_shell(rack, reference, "cat /file") == "contents\n"
    assert len(set(list_layer_mounts(rack)) - old_mounts) == len(old_mounts)
    assert container.communicate(b"\n")[0] == b"contents\n"
    rack.run_command("remove", reference)
    wait_until(lambda: not list_layer_mounts(rack))
