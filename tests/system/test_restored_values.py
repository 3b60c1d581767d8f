"""After `restore`, a key has a value that was saved, or reads as `corrupt`."""

import os
import struct

from rack_driver import EXIT_CORRUPT
from test_lock_records import round_up

TRAILER_BYTES = 4096
LINE_NUMBER_MASK = (1 << 38) - 1
FINGERPRINT_SHIFT = 48


def find_slot(contents, value):
    """Returns the file offset and the word of the slot that references `value`.

    `value` must start in the first line of its block. See docs/formats.md for the layout.
    """
    port_count, segment_count, shift, control_bytes = struct.unpack_from("<4Q", contents, 24)
    segments_offset = len(contents) - TRAILER_BYTES - (segment_count << shift)
    control_end = port_count * (64 + 256) + round_up(segment_count * 8, 64) + control_bytes
    pool_offset = segments_offset - round_up(control_end, 1 << shift)
    line_number = (contents.index(value, segments_offset) - pool_offset) // 64
    words = memoryview(contents)[pool_offset:segments_offset].cast("Q")
    slots = [(pool_offset + 8 * index, word) for index, word in enumerate(words)
             if word & LINE_NUMBER_MASK == line_number and word >> FINGERPRINT_SHIFT]
    assert len(slots) == 1
    return slots[0]


def test_overwritten_fingerprint_is_not_absent_after_restore(make_rack, tmp_path):
    pool_file, value = tmp_path / "pool", b"the only value"
    rack = make_rack(1, "16MiB", pool_file=pool_file)
    rack.put_value("key", value)
    rack.run_command("down", "--keep-pool")
    offset, word = find_slot(pool_file.read_bytes(), value)
    # Eight bits change, and the fingerprint stays nonzero.
    mask = 0x00FF if word >> FINGERPRINT_SHIFT != 0x00FF else 0xFF00
    with open(pool_file, "r+b") as file:
        os.pwrite(file.fileno(), struct.pack("<Q", word ^ mask << FINGERPRINT_SHIFT), offset)
    rack.run_command("restore", pool_file)
    result = rack.start_nodes(pool_file=pool_file).run_command("get", "key", check=False)
    assert (result.returncode, result.stdout) in [(0, value), (EXIT_CORRUPT, b"")]
