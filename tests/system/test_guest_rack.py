"""Containers that map the pool on three kernels, while guests are paused and killed."""

import json
import subprocess

import pytest

from rack_driver import IS_SANITIZED, SOURCE_DIRECTORY, needs_root

pytestmark = pytest.mark.deadline


@needs_root
@pytest.mark.skipif(IS_SANITIZED, reason="too slow under emulation")
def test_guests_share_one_copy_of_an_image_under_faults():
    result = subprocess.run([SOURCE_DIRECTORY / "scripts/guest_rack.py", "--working-set-mb", "32",
                             "--duration-s", "90"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    summary = json.loads(result.stdout.splitlines()[-1])
    assert summary["pinned_bytes"] == summary["pinned_bytes_of_one_node"]
    assert summary["start_without_dax"]["cache_growth_bytes"] > summary["working_set_bytes"]
    for start in summary["first_starts"]:
        assert start["cache_growth_bytes"] < summary["working_set_bytes"] / 4
