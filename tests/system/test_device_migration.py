"""The migration of a released pool on a DAX device that two kernels share."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from rack_driver import IS_SANITIZED, RACKPOOL, SOURCE_DIRECTORY, needs_root
from stored_files import FIXTURE_DIRECTORY, make_values

sys.path.append(str(SOURCE_DIRECTORY / "scripts"))
from guests import start_guests  # noqa: E402

pytestmark = pytest.mark.deadline

DEVICE = "/dev/dax0.0"
COPY_TO_DEVICE = f"""
import mmap, os, sys
contents = open(sys.argv[1], "rb").read()
mmap.mmap(os.open("{DEVICE}", os.O_RDWR), len(contents)).write(contents)
"""


def load_released_pool(guest, directory, archive, name):
    subprocess.run(["tar", "-xf", FIXTURE_DIRECTORY / archive, "--no-same-owner", "-C", directory,
                    f"{name}/pool"], check=True)
    guest.run_command("/usr/bin/python3", "-c", COPY_TO_DEVICE, directory / name / "pool")


def try_start_pool_process(guest):
    """Returns the error message, or None."""
    try:
        guest.run_command(RACKPOOL, "pool", "--detach", "--transport=native", "--pool-file", DEVICE)
    except RuntimeError as error:
        return str(error)
    return None


@needs_root
@pytest.mark.skipif(IS_SANITIZED, reason="too slow under emulation")
def test_one_host_migrates_a_device_whose_hosts_have_all_stopped(tmp_path):
    with start_guests(tmp_path, 2, 256 << 20) as guests:
        first, second = guests
        first.run_command(*"ndctl create-namespace -f -e namespace0.0 -m devdax -M mem".split())
        second.run_command("sh", "-c", "ndctl disable-region all && ndctl enable-region all && "
                           f"until [ -e {DEVICE} ]; do sleep 0.1; done")
        load_released_pool(first, tmp_path, "format-3.tar.xz", "native_1745819")
        assert "previous release may still use it" in try_start_pool_process(second)

        load_released_pool(first, tmp_path, "stopped-format-3-1745819.tar.xz", "native")
        with ThreadPoolExecutor() as executor:
            errors = list(executor.map(try_start_pool_process, guests))
        assert errors.count(None) == 1 and all("another host" in error for error in errors if error)
        # The fixture's lease of 1 s is too short for a node under emulation.
        report = guests[errors.index(None)].run_command(RACKPOOL, "check")
        value_count = sum(value is not None for value in make_values(1).values())
        assert f"Values: {value_count}," in report and "is consistent" in report
