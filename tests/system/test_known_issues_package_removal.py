"""Known issues: the removal of the Debian package."""

import os
import subprocess

import pytest

from container_fixtures import create_registry, list_host_mounts, requires_containers  # noqa: F401
from image_builder import build_image
from rack_driver import SOURCE_DIRECTORY, is_running
from test_mount import find_keeper

pytestmark = requires_containers

# In a private /run. `systemctl` stops the node's main process only, as KillMode=process does.
REMOVAL_SCRIPT = """
mount -t tmpfs none /run; mkdir -p /run/systemd/system /run/bin
ln -s "$RACKPOOL_RACK" /run/rackpool; ln -s "$1" /run/bin/rackpool
printf '#!/bin/sh\\nexec rackpool leave --node 0\\n' > /run/bin/systemctl
chmod +x /run/bin/systemctl
PATH=/run/bin:$PATH exec sh "$0" remove
"""


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="prerm only stops the units, and the keeper outlives its node.")
def test_package_removal_leaves_no_keeper_and_no_mount(make_rack, registry):
    rack = make_rack(1, "32MiB", None)
    rack.mount_image(registry.push_image("app", build_image([{"file": b"text"}])))
    node_pid = rack.get_node_status(0)["pid"]
    subprocess.run(["unshare", "--mount", "sh", "-ec", REMOVAL_SCRIPT,
                    SOURCE_DIRECTORY / "packaging/prerm", rack.program],
                   env={**os.environ, "RACKPOOL_RACK": str(rack.directory)}, check=True)
    if is_running(node_pid):
        pytest.fail("prerm did not stop the node")
    assert not find_keeper(rack) and list_host_mounts(rack) == []
