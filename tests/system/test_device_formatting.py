"""A DAX device that separate kernels share is formatted once, and never by a restart."""

import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from rack_driver import IS_SANITIZED, RACKPOOL, SOURCE_DIRECTORY, needs_root, wait_until

sys.path.append(str(SOURCE_DIRECTORY / "scripts"))
from guests import start_guests  # noqa: E402

DEVICE = "/dev/dax0.0"
# Its index of 400 MB is written before the header.
START_POOL = (RACKPOOL, "pool", "--detach", "--transport=native", f"--pool-file={DEVICE}",
              "--nodes=2", "--pool-size=64MiB", "--index-capacity=25000000")


def read_device(directory, offset, size):
    with (directory / "device").open("rb") as device:
        device.seek(offset)
        return device.read(size)


def zero_device(directory, offset):
    with (directory / "device").open("r+b") as device:
        device.seek(offset)
        device.write(bytes(2 << 20))


@needs_root
@pytest.mark.skipif(IS_SANITIZED, reason="too slow under emulation")
def test_device_is_formatted_by_one_host_and_not_after_it_lost_its_memory(tmp_path):
    with start_guests(tmp_path, 2, 512 << 20) as (first, second), ThreadPoolExecutor() as executor:
        first.run_command(*"ndctl create-namespace -f -e namespace0.0 -m devdax -M mem".split())
        second.run_command("sh", "-c", "ndctl disable-region all && ndctl enable-region all && "
                           f"until [ -e {DEVICE} ]; do sleep 0.1; done")
        first_start = executor.submit(first.run_command, *START_POOL)
        wait_until(lambda: any(read_device(tmp_path, 16 << 20, 64)), 300, interval_s=0.001)
        first.process.send_signal(signal.SIGSTOP)
        try:
            # The second cause applies if the pause came after the formatting.
            with pytest.raises(RuntimeError, match="never formatted completely|may still serve"):
                second.run_command(*START_POOL)
        finally:
            first.process.send_signal(signal.SIGCONT)
        first_start.result()

        header_offset = read_device(tmp_path, 0, 8 << 20).index(b"RackPool")
        zero_device(tmp_path, header_offset)
        # The pool process notices the loss, and exits.
        first.run_command("sh", "-c", "while grep -qs 'rackpool-poo[l]' /proc/*/cmdline; "
                          "do sleep 0.1; done")
        for _ in range(2):
            with pytest.raises(RuntimeError, match="is not formatted again"):
                first.run_command(*START_POOL)
        # That host has never used the pool.
        with pytest.raises(RuntimeError, match="zero its first 2 MiB"):
            second.run_command("sh", "-c", 'rm -rf /run/rackpool; exec "$@"', "sh", *START_POOL)
        # Only the gate word of the formatting claim is set.
        assert read_device(tmp_path, header_offset, 2 << 20) == (bytes(4032) + b"\1").ljust(
            2 << 20, b"\0")
        first.run_command(RACKPOOL, "down")
        zero_device(tmp_path, header_offset)

        # Only its own host can tell a formatter that was killed from one that is paused.
        old_line = read_device(tmp_path, 16 << 20, 64)
        formatter = first.call_agent("guest-exec", {"path": str(RACKPOOL), "arg": START_POOL[1:]})
        wait_until(lambda: read_device(tmp_path, 16 << 20, 64) != old_line, 300, interval_s=0.001)
        first.run_command("sh", "-c", f"kill -KILL {formatter['pid']}")
        assert not any(read_device(tmp_path, header_offset, 8))
        with pytest.raises(RuntimeError, match="never formatted completely"):
            second.run_command(*START_POOL)
        first.run_command("sh", "-ec", "cd /proc/sys/kernel/random; cat uuid >/run/next_boot_id; "
                          "mount --bind /run/next_boot_id boot_id")
        first.run_command(*START_POOL)
