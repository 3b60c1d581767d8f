"""Damage to the words of free segments costs a write only time."""

import os

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401
from test_stray_stores import LOCK_CAPACITY, POINTER_VALUE, PoolFile

CLIENT_SOURCE = "stray_stores.cc"


@pytest.mark.deadline
def test_atomic_publish_finds_space_after_damage_to_free_segments(make_rack, start_client):
    rack = make_rack(2, "64MiB", "fast", index_capacity=1 << 20, lock_capacity=LOCK_CAPACITY)
    pool, client = PoolFile(rack), start_client(rack, "put_two_keys_atomically")
    assert client.read_line() == "ready"
    summaries = [pool.segment_words + 32 * index + 24 for index in range(pool.segment_count)]
    with pool.path.open("r+b") as file:
        for position in summaries:
            os.pwrite(file.fileno(), POINTER_VALUE.to_bytes(8, "little"), position)
    rack.run_command("fault", "delay", "--all", by="20ms")
    client.close_input()
    assert client.read_line() == "ok"
