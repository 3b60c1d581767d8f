"""Times the commands that touch every key, and measures their private memory."""

import ctypes
import json
import re
import struct
import subprocess
import tempfile
import time
from pathlib import Path

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
XXH3.restype, XXH3.argtypes = ctypes.c_uint64, (ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64)
KEYS_PER_BLOCK = 1000


def write_export(path: Path, key_count: int) -> None:
    """Writes an export of the tenant "default", with keys of 12 bytes and values of 64."""
    template = b"".join(struct.pack("<BHI", 7, 12, 64) + b"default#########%03d" % index + b"v" * 64
                        for index in range(KEYS_PER_BLOCK))
    checksum = 0

    def write_block(payload: bytes) -> None:
        nonlocal checksum
        checksum = XXH3(payload, len(payload), checksum)
        file.write(struct.pack("<QQ", len(payload), checksum) + payload)

    with path.open("wb") as file:
        file.write(b"RackPool export\n")
        write_block(b"\1default")
        for index in range(key_count // KEYS_PER_BLOCK):
            write_block(template.replace(b"#" * 9, b"%09d" % index))
        write_block(b"")


def time_command(command: list[str], output_path: Path) -> tuple[float, float]:
    """Returns the seconds, and the most MiB of private memory in samples at every millisecond."""
    start_time, max_kib = time.perf_counter(), 0
    with output_path.open("wb") as output, subprocess.Popen(command, stdout=output) as process:
        while process.poll() is None:
            status = Path(f"/proc/{process.pid}/status").read_text()
            max_kib = max([max_kib, *map(int, re.findall(r"RssAnon:\s*(\d+)", status))])
            time.sleep(0.001)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    return time.perf_counter() - start_time, max_kib / 1024


def measure_bulk_commands(rackpool: list[str], key_count: int) -> list[list[object]]:
    """Returns a row for each command: its name, `key_count`, its seconds and its MiB."""
    subprocess.run([*rackpool, "up", "--nodes=2", f"--pool-size={key_count * 160 + 2**28}B",
                    f"--index-capacity={key_count + 2**20}"], check=True)
    rows: list[list[object]] = []
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        output = Path(directory, "output")

        def measure_command(name: str, *arguments: str) -> int:
            """Returns the size of the output."""
            rows.append([f"`{name}`", key_count,
                         *time_command([*rackpool, *name.split(), *arguments], output)])
            return output.stat().st_size

        write_export(export := Path(directory, "export"), key_count)
        measure_command("import", str(export))
        measure_command("tenants")
        [usage] = json.loads(subprocess.check_output([*rackpool, "tenants", "--json"]))
        assert usage["key_count"] == key_count
        assert measure_command("list") == 13 * key_count
        # The sizes differ by the number of block headers.
        assert abs(measure_command("export", "-") / export.stat().st_size - 1) < 0.01
        measure_command("erase --all")
        assert subprocess.check_output([*rackpool, "list"]) == b""
    return rows
