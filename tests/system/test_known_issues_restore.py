"""Open bugs of `restore`."""

import time
from ctypes import addressof, c_size_t, c_uint64

import pytest

from rack_driver import IS_SANITIZED
from test_consistent_export import Key, Ledger, Write
from test_restored_values import POOL_BYTES, TRAILER_BYTES

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")


@pytest.mark.xfail(raises=AssertionError, reason="A slot does not name its object's version")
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
