"""A node that lacks threads, memory, mappings, descriptors or disk space, at any point.

Each command gives a tenant its own bytes or an error that names the cause, and the node stays up.
"""

import itertools
import mmap
import re
import resource
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import grpc
import pytest

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, generate_bytes, get_memory_bytes, push_shell_image,
    requires_containers)
from image_builder import build_image, build_layer
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, is_running, wait_until
from test_snapshot_service import TARGET_LABEL, Snapshots

pytestmark = [requires_containers,
              pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer interposes the same functions")]

# The errors that name each resource, in the order of Resource in resource_faults.cc.
CAUSES = {
    "threads": "Resource temporarily unavailable",
    "memory": "[Cc]annot allocate memory",
    "mappings": "[Cc]annot allocate memory",
    "descriptors": "Too many open files",
    "disk": "No space left on device",
}
TENANTS = ["first", "second"]


class FaultFile:
    """Controls tests/resource_faults/resource_faults.cc."""

    def __init__(self, path):
        path.write_bytes(bytes(24))
        with path.open("r+b") as file:
            self.mapping = mmap.mmap(file.fileno(), 0)

    def count_points(self):
        return struct.unpack_from("Q", self.mapping, 16)[0]

    @contextmanager
    def exhaust_resource(self, name, outage_ms):
        struct.pack_into("QQ", self.mapping, 0, list(CAUSES).index(name) + 1, outage_ms * 10**6)
        try:
            yield
        finally:
            struct.pack_into("Q", self.mapping, 0, 0)

    def repeat_until_no_fault(self, operation):
        while True:
            point_count = self.count_points()
            operation()
            if self.count_points() == point_count:
                break
        print(f"{point_count} points failed")
        assert point_count > 0


@pytest.fixture(name="faults")
def create_fault_file(tmp_path, monkeypatch):
    monkeypatch.setenv("RACKPOOL_FAULT_FILE", str(tmp_path / "faults"))
    monkeypatch.setenv("LD_PRELOAD", str(BUILD_DIRECTORY / "lib/libresource_faults.so"))
    return FaultFile(tmp_path / "faults")


class Workload:
    """Gives each tenant new images whose files have the same names and different bytes."""

    def __init__(self, rack, registry, cause, file_bytes=200_000):
        self.rack, self.registry, self.cause, self.file_bytes = rack, registry, cause, file_bytes
        self.pid = rack.get_node_status(0)["pid"]
        self.image_numbers = itertools.count()
        self.failed_calls = []

    def push_image(self, tenant):
        name = f"{tenant}/{next(self.image_numbers)}"
        files = {"lower": generate_bytes(self.file_bytes, name), "upper": name.encode()}
        return self.push_files(name, files), files

    def push_files(self, name, files):
        layers = [build_layer({path: data}) for path, data in files.items()]
        return push_shell_image(self.registry, *layers, name=name)

    def run_command(self, *arguments, tenant):
        """Returns the output, or None after an error that names the cause."""
        result = self.rack.run_command(*arguments, tenant=tenant, check=False)
        assert is_running(self.pid), result.stderr
        if result.returncode == 0:
            return result.stdout
        assert re.search(self.cause, result.stderr), result.stderr
        return None

    def mount_image(self, tenant, image, files):
        output = self.run_command("mount", image, tenant=tenant)
        if output is not None:
            root = Path(output.decode().strip())
            assert {name: (root / name).read_bytes() for name in files} == files
        return output is not None

    def start_container(self, tenant, image, files):
        output = self.run_command("run", image, "--", "cat", *files, tenant=tenant)
        assert output in (None, b"".join(files.values()))
        return output is not None

    def run_round(self, operation):
        calls = [(tenant, *self.push_image(tenant)) for tenant in TENANTS]
        with ThreadPoolExecutor() as executor:
            results = list(executor.map(lambda call: operation(*call), calls))
        assert not list(self.rack.directory.glob("nodes/0/mount/[lr]*/*.new"))
        self.failed_calls += [(operation, call) for call, is_ok in zip(calls, results) if not is_ok]

    def repeat_failed_calls(self):
        for operation, call in self.failed_calls:
            assert operation(*call)


class SnapshotWorkload(Workload):
    def push_files(self, name, files):
        image = build_image([files])
        return {TARGET_LABEL: image.layers[0].diff_id,
                "containerd.io/snapshot/cri.image-ref": self.registry.push_image(name, image),
                "containerd.io/snapshot/cri.manifest-digest": image.digest}

    def prepare_snapshot(self, namespace, labels, files):
        assert is_running(self.pid)
        snapshots = Snapshots(self.rack)
        key = f"{namespace}/{next(self.image_numbers)}/extract-1 layer"
        try:
            try:
                # A mount tells containerd to unpack the layer itself.
                assert snapshots.get_mount("Prepare", key, **labels).type == "bind"
                return False
            except grpc.RpcError as error:
                if error.code() != grpc.StatusCode.ALREADY_EXISTS:
                    raise
            mount = snapshots.get_mount("Prepare", key.replace("extract", "run"), key)
            layer = Path(re.search("lowerdir=([^:,]+)", ",".join(mount.options))[1])
            assert {name: (layer / name).read_bytes() for name in files} == files
            return True
        except grpc.RpcError as error:
            assert is_running(self.pid)
            # containerd reconnects after UNAVAILABLE.
            assert error.code() == grpc.StatusCode.UNAVAILABLE or re.search(
                f"{self.cause}|Threadpool Exhausted", error.details())
            return False
        finally:
            snapshots.channel.close()


# A failed allocation is retried, so a longer outage would only delay each of thousands of points.
FAULTS = [(name, outage_ms) for name in CAUSES for outage_ms in (0, 30)
          if name != "memory" or outage_ms == 0]


@pytest.mark.parametrize("operation", ["mount_image", "start_container"])
@pytest.mark.parametrize("name, outage_ms", FAULTS)
def test_failure_at_every_point_of_a_cold_start(
        faults, make_rack, registry, name, outage_ms, operation):
    workload = Workload(make_rack(1), registry, CAUSES[name])
    with faults.exhaust_resource(name, outage_ms):
        faults.repeat_until_no_fault(lambda: workload.run_round(getattr(workload, operation)))
    workload.repeat_failed_calls()


@pytest.mark.parametrize("name, outage_ms", FAULTS)
def test_failure_at_every_point_of_a_refetch(faults, make_rack, registry, name, outage_ms):
    """A read has no error that could name a cause, so it waits and returns the right bytes."""
    rack = make_rack(2, "64MiB")
    # The node's background threads reach new points too, so the number of rounds varies.
    rounds = [{} for _ in range(60)]
    for tenant in TENANTS:
        files = {str(index): generate_bytes(100_000, f"{tenant}{index}")
                 for index in range(len(rounds))}
        image = registry.push_image(tenant, build_image([dict([file]) for file in files.items()]))
        root = rack.mount_image(image, tenant=tenant)
        for expected, (path, data) in zip(rounds, files.items()):
            expected[root / path] = data
    evict_pages(rack, keeps_values=False)
    tables = rack.directory / "nodes/0/images/tables"

    def read_files():
        # The second half of the reads must load their layer's table again.
        for is_table_lost in (False, True):
            hidden_tables = list(tables.glob("layer*")) if is_table_lost else []
            for table in hidden_tables:
                table.rename(tables.parent / table.name)
            for path, data in rounds.pop().items():
                assert path.read_bytes() == data
            for table in hidden_tables:
                (tables.parent / table.name).rename(table)

    rack.inject_fault("restart", 0)
    pid = rack.get_node_status(0)["pid"]
    with faults.exhaust_resource(name, outage_ms):
        faults.repeat_until_no_fault(read_files)
    assert is_running(pid)
    assert rack.get_metrics()["rackpool_image_refetches_total"] > 0


@pytest.mark.parametrize("transport", ["file", "tcp"])
@pytest.mark.parametrize("name", ["threads", "memory", "descriptors"])
def test_failure_at_every_point_of_a_rejoin(faults, make_rack, name, transport):
    rack = make_rack(2, transport=transport)
    pids = [rack.get_node_status(node)["pid"] for node in range(2)]
    rack.put_value("key", b"value")
    with faults.exhaust_resource(name, outage_ms=0):
        rack.inject_fault("cut", 0)
        # Node 1 logs no fence if a fault ends its own link before the revocation is confirmed.
        wait_until(lambda: rack.get_node_status(0)["is_revoked"])
        rack.inject_fault("heal", 0)
        wait_until(lambda: rack.read_log(0).count("joined as") > 1 or not is_running(pids[0]))
    assert faults.count_points() > 0
    assert all(map(is_running, pids))
    assert rack.get_value("key") == b"value"


@pytest.mark.parametrize("name, outage_ms", FAULTS)
def test_failure_at_every_point_of_the_snapshotter(faults, make_rack, registry, name, outage_ms):
    # With a second node in the rack directory, the first connection initialises gRPC.
    workload = SnapshotWorkload(make_rack(2), registry, CAUSES[name])
    with faults.exhaust_resource(name, outage_ms):
        faults.repeat_until_no_fault(lambda: workload.run_round(workload.prepare_snapshot))
    # The snapshotter remembers a failed pull while containerd unpacks that image.
    workload.failed_calls.clear()
    workload.run_round(workload.prepare_snapshot)
    assert workload.failed_calls == []


def test_snapshotter_names_the_resource_that_it_waits_for(faults, make_rack, registry):
    rack = make_rack(2)
    workload = SnapshotWorkload(rack, registry, CAUSES["threads"])
    with faults.exhaust_resource("threads", 0):
        faults.repeat_until_no_fault(lambda: workload.run_round(workload.prepare_snapshot))
    log = (rack.directory / "nodes/0/process.log").read_text()
    assert "waits until it can create a thread" in log


def test_real_memory_limit(make_rack, registry):
    cause = f"{CAUSES['memory']}|{CAUSES['threads']}"
    workload = Workload(make_rack(1), registry, cause, file_bytes=2 << 20)
    workload.run_round(workload.mount_image)
    for margin_mebibytes in range(0, 40, 2):
        limit_bytes = get_memory_bytes(workload.pid, "VmData") + (margin_mebibytes << 20)
        resource.prlimit(workload.pid, resource.RLIMIT_DATA, (limit_bytes, -1))
        workload.run_round(workload.mount_image)
    resource.prlimit(workload.pid, resource.RLIMIT_DATA, (-1, -1))
    assert workload.failed_calls
    workload.repeat_failed_calls()


def test_mapping_count_does_not_grow_with_the_table_count(make_rack, registry):
    rack = make_rack(1)
    layers = [{f"file{index}": b"contents"} for index in range(100)]
    root = rack.mount_image(registry.push_image("app", build_image(layers)))
    assert (root / "file7").read_bytes() == b"contents"
    assert len(list((rack.directory / "nodes/0/images/tables").iterdir())) == 200
    assert "/tables/" not in Path(f"/proc/{rack.get_node_status(0)['pid']}/maps").read_text()


def test_node_exits_if_its_memory_stays_exhausted(faults, make_rack):
    rack = make_rack(1)
    pid = rack.get_node_status(0)["pid"]
    rack.put_value("key", b"value")
    with faults.exhaust_resource("memory", outage_ms=600_000):
        with rack.spawn_command("get", "key") as command:
            wait_until(lambda: not is_running(pid), timeout_s=60)
    assert command.returncode != 0
    assert "cannot allocate memory" in rack.read_log(0)
    rack.inject_fault("restart", 0)
    assert rack.get_value("key") == b"value"
