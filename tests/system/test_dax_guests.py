"""A native pool on a DAX device that separate kernels share."""

import json
import signal
import sys

import pytest

from rack_driver import (BUILD_DIRECTORY, IS_SANITIZED, RACKPOOL, SOURCE_DIRECTORY, needs_root,
                         wait_until)

sys.path.append(str(SOURCE_DIRECTORY / "scripts"))
from guests import start_guests  # noqa: E402

pytestmark = pytest.mark.deadline

DEVICE = "/dev/dax0.0"


def run_rackpool(guest, arguments):
    return guest.run_command("sh", "-c", f"echo -n value | {RACKPOOL} {arguments}")


def get_node_status(guest, node):
    return json.loads(run_rackpool(guest, "status --json"))["nodes"][node]


@needs_root
@pytest.mark.skipif(IS_SANITIZED, reason="too slow under emulation")
def test_failed_host_is_quarantined_until_the_operator_fences_it(tmp_path):
    with start_guests(tmp_path, 2, 256 << 20) as (first, second):
        assert "ospke" in first.run_command("cat", "/proc/cpuinfo")
        first.run_command(BUILD_DIRECTORY / "bin/fabric_tests",
                          "--gtest_filter=PageProtectionTest.*:NativeTest.OnlyThe*")
        first.run_command(*"ndctl create-namespace -f -e namespace0.0 -m devdax -M mem".split())
        second.run_command("sh", "-c", "ndctl disable-region all && ndctl enable-region all && "
                           f"until [ -e {DEVICE} ]; do sleep 0.1; done")
        start_pool = f"pool --detach --transport native --pool-file {DEVICE}"
        run_rackpool(first, f"format --pool-file {DEVICE} --nodes 2 --pool-size 64MiB "
                            "--renew-deadline 5s")
        run_rackpool(first, start_pool)
        with pytest.raises(RuntimeError, match="another host may still serve"):
            run_rackpool(second, start_pool)
        for node, guest in enumerate((first, second)):
            run_rackpool(guest, f"node --detach --node {node} --pool-file {DEVICE}")
        for arguments, message in (("fence --pool-process", "still running"),
                                   ("fence --node 0", "renews its lease"),
                                   (f"restore {DEVICE}", "DAX device")):
            with pytest.raises(RuntimeError, match=message):
                run_rackpool(second, arguments)
        run_rackpool(first, "put key --node 0")
        assert run_rackpool(second, "get key --node 1") == "value"

        first.process.send_signal(signal.SIGKILL)
        run_rackpool(second, "fence --pool-process")
        run_rackpool(second, start_pool)
        wait_until(lambda: get_node_status(second, 0)["is_quarantined"], timeout_s=120)
        assert run_rackpool(second, "get key --node 1") == "value"
        run_rackpool(second, "fence --node 0")
        run_rackpool(second, "node --detach --node 0")
        assert run_rackpool(second, "get key --node 0") == "value"
        run_rackpool(second, "check")
