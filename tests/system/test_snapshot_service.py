"""The contract of the snapshot service, called directly as containerd calls it."""

import os
import resource
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest

from containerd_driver import Service
from image_builder import build_image
from rack_driver import wait_until
from registry_fixtures import Registry

VIEW, ACTIVE, COMMITTED = 1, 2, 3
TARGET_LABEL = "containerd.io/snapshot.ref"


class Snapshots(Service):
    def __init__(self, rack):
        self.rack, self.socket_path = rack, rack.get_node_status(0)["snapshotter_socket"]
        self.directory = rack.directory / "nodes/0/snapshots"
        super().__init__(self.socket_path, "containerd.services.snapshots.v1.Snapshots")

    def get_mount(self, method, key, parent="", **labels):
        return self.call_method(method, "SnapshotRequest", "MountList", key=key, parent=parent,
                                labels=labels).mounts[0]

    def commit_snapshot(self, name, key, **labels):
        self.call_method("Commit", "CommitRequest", name=name, key=key, labels=labels)

    def remove_snapshot(self, key):
        self.call_method("Remove", "SnapshotRequest", key=key)

    def update_labels(self, name, paths, **labels):
        reply = self.call_method("Update", "UpdateRequest", "SnapshotInfoList",
                                 info={"name": name, "labels": labels},
                                 update_mask={"paths": paths})
        return dict(reply.info[0].labels)

    def list_snapshots(self):
        return {info.name: (info.kind, info.parent, dict(info.labels))
                for batch in self.call_streaming_method("List", "SnapshotInfoList")
                for info in batch.info}

    def restart_node(self):
        """Reconnects too, because the first call on the old connection would fail."""
        self.channel.close()
        self.rack.inject_fault("restart", 0)
        super().__init__(self.socket_path, self.name)


def get_error_code(function, *arguments, **options):
    with pytest.raises(grpc.RpcError) as error:
        function(*arguments, **options)
    return error.value.code().name


@pytest.fixture(name="snapshots")
def connect_snapshot_service(make_rack):
    service = Snapshots(make_rack(nodes=1))
    yield service
    service.channel.close()


def test_starts_on_first_connection_to_private_socket(snapshots):
    assert stat.S_IMODE(os.stat(snapshots.socket_path).st_mode) & 0o077 == 0
    assert not snapshots.directory.exists()
    assert snapshots.list_snapshots() == {}
    assert snapshots.directory.exists()


def test_stacks_layers_and_keeps_them_across_restart(snapshots):
    bottom = snapshots.get_mount("Prepare", "a")
    assert (bottom.type, bottom.options) == ("bind", ["rw", "rbind"])
    Path(bottom.source, "file").write_bytes(b"x" * 1_000_000)
    os.link(Path(bottom.source, "file"), Path(bottom.source, "link"))
    snapshots.commit_snapshot("bottom", "a", color="red")
    upper_option = snapshots.get_mount("Prepare", "b", "bottom").options[-2]
    snapshots.commit_snapshot("top", "b")
    view = snapshots.get_mount("View", "view", "bottom")
    assert (view.type, view.source, view.options) == ("bind", bottom.source, ["ro", "rbind"])
    active = snapshots.get_mount("Prepare", "active", "top")
    assert active.options[-1] == f"lowerdir={upper_option.partition('=')[2]}:{bottom.source}"

    snapshots.restart_node()
    assert snapshots.get_mount("Mounts", "active") == active
    assert snapshots.list_snapshots() == {
        "bottom": (COMMITTED, "", {"color": "red"}), "top": (COMMITTED, "bottom", {}),
        "view": (VIEW, "bottom", {}), "active": (ACTIVE, "top", {})}
    usage = snapshots.call_method("Usage", "SnapshotRequest", "UsageResponse", key="bottom")
    assert usage.inodes == 2 and 1_000_000 <= usage.size < 1_100_000

    for key in ("active", "top", "view"):
        snapshots.remove_snapshot(key)
    snapshots.call_method("Cleanup", "Empty")
    assert list(snapshots.directory.glob("data/*/fs")) == [Path(bottom.source)]


def test_cleanup_removes_tree_that_is_deeper_than_the_descriptor_limit(snapshots):
    Path(snapshots.get_mount("Prepare", "key").source, *["d"] * 600).mkdir(parents=True)
    resource.prlimit(snapshots.rack.get_node_status(0)["pid"], resource.RLIMIT_NOFILE, (256, 256))
    snapshots.remove_snapshot("key")
    snapshots.call_method("Cleanup", "Empty")
    assert list(snapshots.directory.glob("data/*")) == []


def test_returns_the_error_codes_that_containerd_expects(snapshots):
    snapshots.get_mount("Prepare", "a")
    snapshots.commit_snapshot("parent", "a")
    snapshots.get_mount("Prepare", "active", "parent")
    snapshots.get_mount("View", "view", "parent")
    expected_snapshots = snapshots.list_snapshots()
    for code, function, *arguments in [
        ("ALREADY_EXISTS", snapshots.get_mount, "Prepare", "active"),
        ("ALREADY_EXISTS", snapshots.commit_snapshot, "parent", "active"),
        ("NOT_FOUND", snapshots.get_mount, "Prepare", "new", "absent"),
        ("NOT_FOUND", snapshots.get_mount, "Stat", "a"),
        ("NOT_FOUND", snapshots.remove_snapshot, "../absent"),
        ("INVALID_ARGUMENT", snapshots.get_mount, "Prepare", ""),
        ("INVALID_ARGUMENT", snapshots.get_mount, "View", "new", "active"),
        ("INVALID_ARGUMENT", snapshots.update_labels, "active", ["parent"]),
        ("FAILED_PRECONDITION", snapshots.get_mount, "Mounts", "parent"),
        ("FAILED_PRECONDITION", snapshots.commit_snapshot, "new", "view"),
        ("FAILED_PRECONDITION", snapshots.remove_snapshot, "parent"),
    ]:
        assert get_error_code(function, *arguments) == code, arguments
    assert snapshots.list_snapshots() == expected_snapshots


def test_updates_labels_by_field_mask(snapshots):
    snapshots.get_mount("Prepare", "key", a="1", b="2")
    assert snapshots.update_labels("key", ["labels.a", "labels.b"], a="3", c="4") == {"a": "3"}
    assert snapshots.update_labels("key", [], d="5") == {"d": "5"}


def test_local_snapshot_never_keeps_target_label(snapshots):
    label = {TARGET_LABEL: "sha256:" + "0" * 64}
    snapshots.get_mount("Prepare", "k8s.io/1/extract-1 x", **label)
    snapshots.commit_snapshot("name", "k8s.io/1/extract-1 x", **label)
    assert snapshots.list_snapshots() == {"name": (COMMITTED, "", {})}
    assert snapshots.update_labels("name", ["labels"], **label) == {}


def test_serves_layer_only_for_unpack_key(snapshots, tmp_path):
    image = build_image([{"file": b"text"}])
    with Registry(tmp_path) as registry:
        labels = {TARGET_LABEL: image.layers[0].diff_id,
                  "containerd.io/snapshot/cri.image-ref": registry.push_image("app", image),
                  "containerd.io/snapshot/cri.manifest-digest": image.digest}
        assert snapshots.get_mount("Prepare", "k8s.io/1/container", **labels).type == "bind"
        assert registry.list_requests() == []
        for key in ("k8s.io/2/extract-1 x", "other/1/extract-2 x"):
            assert get_error_code(snapshots.get_mount, "Prepare", key, **labels) == "ALREADY_EXISTS"
    assert [name for name, (_, _, labels) in snapshots.list_snapshots().items()
            if TARGET_LABEL in labels] == ["k8s.io/2/extract-1 x"]


def test_acknowledged_changes_survive_kill_under_load(snapshots):
    committed = []

    def commit_until_error(prefix):
        with pytest.raises(grpc.RpcError):
            for index in range(100_000):
                key = f"{prefix}-{index}"
                mounts = snapshots.call_method("Prepare", "SnapshotRequest", "MountList",
                                               timeout_s=5, key="new " + key).mounts
                Path(mounts[0].source, "name").write_text(key)
                snapshots.call_method("Commit", "CommitRequest", timeout_s=5, name=key,
                                      key="new " + key)
                committed.append(key)

    with ThreadPoolExecutor(4) as executor:
        results = executor.map(commit_until_error, "abcd")
        wait_until(lambda: len(committed) > 120, 120)
        snapshots.rack.inject_fault("kill", 0)
        list(results)
    snapshots.restart_node()
    snapshots.call_method("Cleanup", "Empty")
    assert set(committed) <= snapshots.list_snapshots().keys()
    for key in committed:
        view = snapshots.get_mount("View", "view " + key, key)
        assert Path(view.source, "name").read_text() == key
