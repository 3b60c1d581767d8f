"""The serving host of a native pool fails on separate kernels, and no operator acts."""

import json
import subprocess

import pytest

from rack_driver import IS_SANITIZED, SOURCE_DIRECTORY, needs_root

pytestmark = pytest.mark.deadline


@needs_root
@pytest.mark.skipif(IS_SANITIZED, reason="too slow under emulation")
def test_rack_survives_its_pool_process_and_then_its_serving_host():
    result = subprocess.run([SOURCE_DIRECTORY / "scripts/guest_failover.py", "--guests", "2",
                             "--short"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    summary = json.loads(result.stdout.splitlines()[-1])
    assert [takeover["signal"] for takeover in summary["takeovers"]] == ["KILL", "STOP"]
    assert [failure["was_serving"] for failure in summary["host_failures"]] == [True]
