"""containerd identifies hard links by st_ino alone, so that must differ between layers."""

import io
import subprocess
import tarfile
import uuid

from container_fixtures import create_registry, requires_containers  # noqa: F401
from containerd_fixtures import BASE_LAYER, get_fallback_count, start_cluster  # noqa: F401
from image_builder import Entry, build_image, list_program_entries, make_directory, make_hard_link

pytestmark = requires_containers


def build_linked_files(name):
    return [make_directory("data"), Entry(f"data/{name}", f"{name}\n".encode()),
            make_hard_link(f"data/{name}.link", f"data/{name}")]


def test_volume_has_the_hard_linked_files_of_each_layer(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    reference = cluster.registry.push_image("app", build_image(
        [BASE_LAYER, build_linked_files("one"), build_linked_files("two")],
        {"Volumes": {"/data": {}}}))
    containerd.pull_image(reference, True)
    output = containerd.run_container(containerd.run_pod(), reference, ["sh", "-c", "cat /data/*"])
    assert output == "one\none\ntwo\ntwo\n"


def test_diff_links_no_file_of_the_image_to_one_of_the_container(cluster):
    snapshots_directory = cluster.start_rack(nodes=1).directory / "nodes/0/snapshots"
    snapshots_directory.mkdir()
    # A new tmpfs has low inode numbers, as a new disk has. `down` unmounts it.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", snapshots_directory], check=True)
    containerd = cluster.start_containerd(0)
    new_names = [f"new{index}" for index in range(100)]
    script = "; ".join(f"echo new >/{name}; ln /{name} /{name}.link" for name in new_names)
    reference = cluster.registry.push_image("app", build_image(
        [list_program_entries("sh", "ln"), build_linked_files("one")],
        {"Cmd": ["sh", "-c", script]}))
    containerd.pull_image(reference, True)
    name = uuid.uuid4().hex
    containerd.run_ctr("run", "--null-io", "--snapshotter", "rackpool", reference, name)
    diff = containerd.run_ctr("snapshots", "--snapshotter", "rackpool", "diff", "--media-type",
                              "application/vnd.oci.image.layer.v1.tar", name)
    with tarfile.open(fileobj=io.BytesIO(diff.encode())) as archive:
        assert {member.name for member in archive if not member.isdir()} == {
            name + suffix for name in new_names for suffix in ("", ".link")}


def test_files_of_all_layers_have_different_and_stable_32_bit_numbers(rack, registry):
    # The larger layers have directories of several blocks, on a second device.
    layers = [{f"{name}/{index % 3}/{index:0100}": b"" for index in range(file_count)}
              for name, file_count in [("a", 5), ("b", 5), ("c", 1000), ("d", 1000)]]
    reference = registry.push_image("app", build_image(layers))
    numbers = [{path: (root / path).stat().st_ino for layer in layers for path in layer}
               for root in (rack.mount_image(reference, node=node) for node in (0, 1))]
    assert numbers[0] == numbers[1]
    assert len(set(numbers[0].values())) == len(numbers[0])
    assert max(numbers[0].values()) < 1 << 32


def test_volume_has_the_files_of_layers_with_colliding_inode_ranges(cluster):
    # A search among 3,789 such layers found that these two get the same range.
    names = ["f03619", "f03788"]
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    reference = cluster.registry.push_image("app", build_image(
        [BASE_LAYER, *map(build_linked_files, names)], {"Volumes": {"/data": {}}}))
    containerd.pull_image(reference, True)
    output = containerd.run_container(containerd.run_pod(), reference,
                                      ["cat", *(f"/data/{name}" for name in names)])
    assert output.split() == names
    assert get_fallback_count(cluster.rack, "inode_collision") == 3
