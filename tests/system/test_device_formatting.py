"""A DAX device that separate kernels share is formatted once, and only by `rackpool format`."""

import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from rack_driver import (EXIT_NOT_FOUND, EXIT_USAGE, IS_SANITIZED, RACKPOOL, SOURCE_DIRECTORY,
                         needs_root, wait_until)

sys.path.append(str(SOURCE_DIRECTORY / "scripts"))
from guests import start_guests  # noqa: E402

DEVICE = "/dev/dax0.0"
# Its index of 400 MB is written before the header.
FORMAT_DEVICE = (RACKPOOL, "format", f"--pool-file={DEVICE}", "--nodes=2", "--pool-size=64MiB",
                 "--index-capacity=25000000")
# Of a line near the start of that index.
INDEX_LINE_OFFSET = 24 << 20
START_POOL = (RACKPOOL, "pool", "--detach", "--transport=native", f"--pool-file={DEVICE}")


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
        first_formatting = executor.submit(first.run_command, *FORMAT_DEVICE)
        wait_until(lambda: any(read_device(tmp_path, INDEX_LINE_OFFSET, 64)), 300, interval_s=0.001)
        first.process.send_signal(signal.SIGSTOP)
        try:
            # The second cause applies if the pause came after the formatting.
            with pytest.raises(RuntimeError, match="holds data|already holds a pool"):
                second.run_command(*FORMAT_DEVICE)
        finally:
            first.process.send_signal(signal.SIGCONT)
        first_formatting.result()
        first.run_command(*START_POOL)
        with pytest.raises(RuntimeError, match="already holds a pool"):
            second.run_command(*FORMAT_DEVICE)

        header_offset = read_device(tmp_path, 0, 8 << 20).index(b"RackPool")
        zero_device(tmp_path, header_offset)
        # The pool process notices the loss, and exits.
        first.run_command("sh", "-c", "while grep -qs 'rackpool-poo[l]' /proc/*/cmdline; "
                          "do sleep 0.1; done")
        for guest in (first, second):
            with pytest.raises(RuntimeError, match="rackpool format"):
                guest.run_command(*START_POOL)
        with pytest.raises(RuntimeError, match="'rackpool down' on every host"):
            first.run_command(*FORMAT_DEVICE)
        assert not any(read_device(tmp_path, header_offset, 2 << 20))
        first.run_command(RACKPOOL, "down")

        # Only its own host can tell a formatter that was killed from one that is paused.
        old_line = read_device(tmp_path, INDEX_LINE_OFFSET, 64)
        formatter = first.call_agent("guest-exec",
                                     {"path": str(RACKPOOL), "arg": FORMAT_DEVICE[1:]})
        wait_until(lambda: read_device(tmp_path, INDEX_LINE_OFFSET, 64) != old_line, 300,
                   interval_s=0.001)
        first.run_command("sh", "-c", f"kill -KILL {formatter['pid']}")
        assert not any(read_device(tmp_path, header_offset, 8))
        with pytest.raises(RuntimeError, match="never formatted completely"):
            second.run_command(*START_POOL)
        with pytest.raises(RuntimeError, match="holds data"):
            second.run_command(*FORMAT_DEVICE)
        first.run_command("sh", "-ec", "cd /proc/sys/kernel/random; cat uuid >/run/next_boot_id; "
                          "mount --bind /run/next_boot_id boot_id")
        first.run_command(*FORMAT_DEVICE)
        first.run_command(*START_POOL)


def test_format_refuses_anything_but_a_device(create_rack, tmp_path):
    rack, path = create_rack(), tmp_path / "file"
    rack.expect_error(EXIT_USAGE, "must be a DAX device", "format")
    rack.expect_error(EXIT_NOT_FOUND, "is missing", "format", pool_file=path)
    path.write_text("contents")
    rack.expect_error(EXIT_USAGE, "must be a DAX device", "format", pool_file=path)
    assert path.read_text() == "contents"
