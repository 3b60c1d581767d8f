"""A joining member never raises the quorum of the private etcd cluster."""

import json
import os
import shutil
import ssl
import urllib.request

import pytest

from device_fixtures import inject_device_fault, start_devices, wait_for_repair
from rack_driver import wait_until

pytestmark = pytest.mark.cores(2)


class EtcdCluster:
    """Calls the member of device 0."""

    def __init__(self, rack):
        addresses = [device["address"].split(":") for device in rack.get_status()["devices"]]
        self.peer_urls = [f"https://{host}:{int(port) + 2}" for host, port in addresses]
        self.client_url = f"https://{addresses[0][0]}:{int(addresses[0][1]) + 1}"
        directory = rack.directory / "nodes/device-0/etcd"
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.load_cert_chain(directory / "client.pem")
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                                  urllib.request.HTTPSHandler(context=context))

    def list_roles(self):
        """Returns the role of each member, by device id."""
        with self.opener.open(f"{self.client_url}/v3/cluster/member/list", b"{}") as response:
            return {self.peer_urls.index(member["peerURLs"][0]):
                    "learner" if member.get("isLearner") else "voter"
                    for member in json.load(response)["members"]}

    def wait_for_member(self, device):
        return wait_until(lambda: device in (roles := self.list_roles()) and roles)


@pytest.fixture
def block_file(tmp_path, monkeypatch):
    """While this file exists, a new etcd process blocks before it starts."""
    path = tmp_path / "block"
    program = tmp_path / "bin/etcd"
    program.parent.mkdir()
    program.write_text(f'#!/bin/sh\nwhile [ -e "{path}" ]; do sleep 0.05; done\n'
                       f'exec "{shutil.which("etcd")}" "$@"\n')
    program.chmod(0o755)
    monkeypatch.setenv("PATH", f"{program.parent}:{os.environ['PATH']}")
    return path


def test_joiner_does_not_vote_and_is_replaced_after_its_failure(block_file, make_rack):
    rack = start_devices(make_rack, 4)
    wait_for_repair(rack, 4)
    cluster = EtcdCluster(rack)
    block_file.touch()
    inject_device_fault(rack, "kill", 2)
    assert cluster.wait_for_member(3) == {0: "voter", 1: "voter", 3: "learner"}

    inject_device_fault(rack, "kill", 3)
    inject_device_fault(rack, "restart", 2)
    assert cluster.wait_for_member(2) == {0: "voter", 1: "voter", 2: "learner"}

    inject_device_fault(rack, "restart", 3)
    block_file.unlink()
    wait_until(lambda: list(cluster.list_roles().values()) == ["voter"] * 3)
    wait_for_repair(rack, 4)
