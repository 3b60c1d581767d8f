"""A rack, a registry and one real containerd for each node."""

import hashlib
import itertools
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from containerd_driver import Containerd
from image_builder import build_image, build_layer, list_program_entries
from rack_driver import EXIT_FULL, wait_until
from registry_fixtures import Registry

SLEEP = ["sleep", "infinity"]
BASE_LAYER = build_layer(
    list_program_entries("sh", "cat", "ls", "rm", "sha256sum", "sleep", "stat"))
POOL_LAYERS = "rackpool_snapshotter_pool_layers_total"
USERS = {"alice": "alice-password", "bob": "bob-password"}


def build_data_image(seed, byte_count=2_000_000):
    """Returns an image with the file /data, and the output of `sha256sum /data`."""
    data = random.Random(seed).randbytes(byte_count)
    return build_image([BASE_LAYER, {"data": data}]), f"{hashlib.sha256(data).hexdigest()}  /data\n"


def hash_data(containerd, reference):
    return containerd.run_container(containerd.run_pod(), reference, ["sha256sum", "/data"])


def fill_pool(rack):
    for index in itertools.count():
        result = rack.run_command("put", f"key-{index}", input=bytes(500_000), check=False)
        if result.returncode != 0:
            assert result.returncode == EXIT_FULL, result.stderr
            break
    wait_until(lambda: rack.get_metrics()["rackpool_pool_value_bytes"] >= index * 500_000)


def is_snapshotter_reachable(containerd):
    try:
        return containerd.run_ctr("snapshots", "--snapshotter", "rackpool", "list")
    except subprocess.CalledProcessError:
        return False


def get_fallback_count(rack, reason):
    return rack.get_metrics()[f'rackpool_snapshotter_fallback_layers_total{{reason="{reason}"}}']


def expect_rpc_error(code, function, *arguments, **options):
    with pytest.raises(grpc.RpcError) as error:
        function(*arguments, **options)
    assert code in (None, error.value.code()), error.value.details()
    return error.value.details()


class Cluster:
    """A rack, a registry and the containerds of the nodes. Only `private` needs credentials."""

    def __init__(self, rack, directory):
        self.rack, self.containerds, self.directory = rack, [], rack.directory.parent
        self.permissions = {"": ["pause", "app", "other"], "alice": ["private"],
                            "bob": ["bob", "pause"]}
        self.registry = Registry(directory, USERS, self.permissions)
        self.sandbox_image = self.registry.push_image(
            "pause", build_image([list_program_entries("sleep")], {"Cmd": SLEEP}))

    def start_rack(self, settings="", **options):
        config = self.directory / "rackpool.toml"
        config.write_text("[snapshotter]\n"
                          f'containerd_socket = "{self.directory}/c{{node}}/containerd.sock"\n'
                          + settings)
        self.rack.start_nodes(config=config, **options)
        return self.rack

    def start_containerd(self, node, **options):
        socket_path = self.rack.get_node_status(node)["snapshotter_socket"]
        containerd = Containerd(self.directory / f"c{node}", self.sandbox_image, socket_path,
                                **options)
        self.containerds.append(containerd)
        return containerd

    def count_layer_bytes(self, image, user_agent=""):
        digests = {layer.digest for layer in image.layers}
        return sum(request.body_bytes for request in self.registry.list_requests()
                   if request.path.rpartition("/")[2] in digests and request.status < 300
                   and request.user_agent.startswith(user_agent))

    def close(self):
        with ThreadPoolExecutor(8) as executor:
            results = [executor.submit(containerd.close) for containerd in self.containerds]
        self.registry.close()
        for result in results:
            result.result()


@pytest.fixture(name="cluster")
def start_cluster(create_rack, tmp_path):
    cluster = Cluster(create_rack(), tmp_path)
    yield cluster
    cluster.close()
