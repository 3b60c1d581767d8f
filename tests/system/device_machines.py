"""A pool whose devices each have a rack directory of their own, as on separate machines."""

import pytest

from device_fixtures import assert_values, get_status, put_values, wait_for_repair
from outage_faults import enter_network_namespace
from rack_driver import wait_until


def format_addresses(indexes):
    return ",".join(f"127.0.0.{index + 2}:7470" for index in indexes)


class DeviceMachines:
    """`racks` has the devices by id, and `client` has two nodes."""

    def __init__(self, create_rack, directory):
        self.create_rack = create_rack
        self.racks = [create_rack() for _ in range(3)]
        self.client = create_rack()
        self.credentials = directory / "credentials"
        self.client.run_command("credentials", self.credentials)
        self.options = {"nodes": 2, "pool_size": "64MiB", "pool_threads": 1}
        self.values = {}

    def get_options(self, device, **options):
        """The settings of the first three devices never name a later one."""
        return {"device": device, "pool_address": format_addresses(range(max(device + 1, 3))),
                "credentials": self.credentials, **self.options, **options}

    def start_device(self, device, **options):
        return self.racks[device].run_command("pool", "--detach",
                                              **self.get_options(device, **options))

    def start_devices(self):
        for device in range(len(self.racks)):
            self.start_device(device)

    def start_nodes(self, serving_count=3):
        self.wait_for_repair(self.racks[-1], serving_count)
        for node in range(2):
            self.client.run_command("node", "--detach", node=node, metrics_listen="off",
                                    pool_address=format_addresses(range(len(self.racks))),
                                    credentials=self.credentials)
        self.wait_for_nodes()

    def start_pool(self, **options):
        self.options.update(options)
        self.start_devices()
        self.start_nodes()
        self.values = put_values(self.client)
        return self

    def stop_devices(self, *devices, keeps_pool=True):
        """Stops them together, so that the pool does not begin a repair."""
        processes = [self.racks[device].spawn_command("down", *["--keep-pool"] * keeps_pool)
                     for device in devices]
        for process in processes:
            _, errors = process.communicate()
            assert process.returncode == 0, errors

    def add_device(self):
        device = len(self.racks)
        self.racks.append(self.create_rack())
        self.start_device(device)
        self.client.run_command("device", "add", format_addresses([device]))

    def wait_for_repair(self, rack, serving_count):
        if "etcd" in self.options:
            wait_until(lambda: get_status(rack)["pool"]["is_redundant"], timeout_s=60)
        else:
            wait_for_repair(rack, serving_count)

    def wait_for_nodes(self):
        for node in range(2):
            wait_until(lambda: self.client.run_command("put", "probe", node=node,
                                                       check=False).returncode == 0)

    def assert_pool_is_whole(self, serving_count=3):
        self.wait_for_repair(self.client, serving_count)
        assert get_status(self.client)["pool"]["lost_shards"] == []
        self.wait_for_nodes()
        assert_values(self.client, self.values)


@pytest.fixture(name="machines")
def create_machines(create_rack, tmp_path):
    with enter_network_namespace():
        machines = DeviceMachines(create_rack, tmp_path)
        yield machines
        machines.client.run_command("down", reap_timeout=0)
