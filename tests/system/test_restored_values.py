"""After `restore`, a key has a value that was saved, or reads as `corrupt`."""

import os
import struct
import time
from ctypes import addressof, byref, c_size_t, c_uint64

import pytest

from rack_driver import EXIT_CORRUPT, IS_SANITIZED
from stored_files import PoolPositions
from test_consistent_export import Key, Ledger, Write

POOL_BYTES = 16 << 20
TRAILER_BYTES = 4096
LINE_NUMBER_MASK = (1 << 38) - 1
FINGERPRINT_SHIFT = 48


def find_slot(pool_file, value):
    """Returns the file offset and the word of the slot that references `value`.

    `value` must start in the first line of its block. See docs/formats.md for the layout.
    """
    contents, positions = pool_file.read_bytes(), PoolPositions(pool_file)
    pool_offset, segments_offset = positions.port_words, positions.segments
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
    offset, word = find_slot(pool_file, value)
    # Eight bits change, and the fingerprint stays nonzero.
    mask = 0x00FF if word >> FINGERPRINT_SHIFT != 0x00FF else 0xFF00
    with open(pool_file, "r+b") as file:
        os.pwrite(file.fileno(), struct.pack("<Q", word ^ mask << FINGERPRINT_SHIFT), offset)
    rack.run_command("restore", pool_file)
    result = rack.start_nodes(pool_file=pool_file).run_command("get", "key", check=False)
    assert (result.returncode, result.stdout) in [(0, value), (EXIT_CORRUPT, b"")]


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_restore_serves_no_value_of_a_refused_put(make_rack, tmp_path):
    pool_file, copy = tmp_path / "pool", tmp_path / "copy"
    rack = make_rack(nodes=1, pool_size=f"{POOL_BYTES}B", pool_file=pool_file)
    key = byref(Key(b"default", b"key", 3))
    with Ledger(rack) as client:
        def put_value(value, expected_version):
            client.library.rackpool_put(client.session, key, value, c_size_t(len(value)),
                                        expected_version, None)
            time.sleep(0.5)

        put_value(b"saved", None)
        old_index = pool_file.read_bytes()[:-POOL_BYTES - TRAILER_BYTES]
        rack.run_command("erase", "key")
        # The segment is free again, and the next object takes the same address.
        time.sleep(1)
        put_value(b"wrong", (c_uint64 * 2)(1, 1))
        copy.write_bytes(old_index + pool_file.read_bytes()[len(old_index):])
    rack.run_command("restore", copy)
    assert make_rack(pool_file=copy).run_command("get", "key", check=False).stdout != b"wrong"


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_restore_serves_no_sealed_value_of_a_refused_put(make_rack, tmp_path):
    pool_file, copy = tmp_path / "pool", tmp_path / "copy"
    rack = make_rack(nodes=1, pool_size=f"{POOL_BYTES}B", pool_file=pool_file)
    key, outdated_version = Key(b"default", b"key", 3), (c_uint64 * 2)(1, 1)
    with Ledger(rack) as client:
        # The condition of a key's second write is evaluated only at its commit.
        def put_twice(value, expected_version):
            writes = (Write * 2)(Write(key, b"first", 5), Write(key, value, 5, expected_version))
            client.library.rackpool_put_batch(client.session, writes, c_size_t(2))
            time.sleep(0.5)

        put_twice(b"saved", None)
        old_index = pool_file.read_bytes()[:-POOL_BYTES - TRAILER_BYTES]
        rack.run_command("erase", "key")
        # The segment is free again, and the next objects take the same addresses.
        time.sleep(1)
        # They are sealed before the commits end.
        rack.run_command("fault", "delay", "--all", by="30ms")
        put_twice(b"wrong", addressof(outdated_version))
        copy.write_bytes(old_index + pool_file.read_bytes()[len(old_index):])
    rack.run_command("restore", copy)
    assert make_rack(pool_file=copy).run_command("get", "key", check=False).stdout != b"wrong"
