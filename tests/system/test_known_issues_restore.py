"""Open bugs of `restore`."""

import time
from ctypes import byref, c_size_t, c_uint64

import pytest

from rack_driver import IS_SANITIZED
from test_consistent_export import Key, Ledger

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")

POOL_BYTES = 16 << 20
TRAILER_BYTES = 4096


@pytest.mark.xfail(raises=AssertionError, reason="A slot does not name its object's version")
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
