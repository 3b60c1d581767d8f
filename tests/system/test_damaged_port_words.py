"""A pool file in which a port word or the port canary is damaged."""

import os
import struct

import pytest

from rack_driver import EXIT_CORRUPT
from test_stray_stores import LINE_BYTES, POINTER_VALUE, PoolFile

OPTIONS = {"nodes": 2, "pool_size": "64MiB"}


def overwrite_word(pool, position, word):
    with pool.path.open("r+b") as file:
        os.pwrite(file.fileno(), struct.pack("<Q", word), position)


@pytest.fixture
def rack(make_rack):
    rack = make_rack(**OPTIONS)
    rack.put_value("key", b"saved", node=1)
    return rack


@pytest.mark.parametrize("word", [POINTER_VALUE, 0, (1 << 64) - 1])
@pytest.mark.parametrize("should_restore", [False, True], ids=["restart", "restore"])
def test_port_word_is_repaired_above_every_earlier_incarnation(make_rack, word, should_restore):
    rack = make_rack(transport="tcp", **OPTIONS)
    rack.put_value("key", b"saved", node=1)
    pool, incarnation = PoolFile(rack), rack.get_node_status(1)["incarnation"]
    # The file stays in use, so the checksum of its stop includes the damage.
    rack.run_command("fault", "kill", "--pool")
    overwrite_word(pool, pool.port_words + LINE_BYTES, word)
    rack.run_command("down", "--keep-pool")
    if should_restore:
        rack.run_command("restore", pool.path.resolve())
    rack.start_nodes(**OPTIONS)
    assert rack.get_node_status(1)["incarnation"] > incarnation
    assert rack.get_value("key", node=1) == b"saved"
    rack.run_command("check")


def test_check_reports_a_port_word_and_a_restart_resumes_reclamation(rack):
    pool, unused_id = PoolFile(rack), 20
    overwrite_word(pool, pool.port_words + unused_id * LINE_BYTES, POINTER_VALUE)
    result = rack.run_command("check", check=False)
    assert result.returncode == EXIT_CORRUPT
    assert "the port word of node 20 is damaged" in result.stdout.decode() + result.stderr
    rack.run_command("down", "--keep-pool")
    rack.start_nodes(**OPTIONS)
    for _ in range(80):
        rack.put_value("large", bytes(1 << 20))
    assert rack.get_value("key") == b"saved"
    rack.run_command("check")


def test_check_reports_a_lost_port_canary_and_restore_accepts_it(rack):
    pool = PoolFile(rack)
    rack.run_command("down", "--keep-pool")
    overwrite_word(pool, pool.port_words + pool.port_count * LINE_BYTES - 8, 0)
    rack.expect_error(EXIT_CORRUPT, "has lost the memory of its port words", "check")
    rack.run_command("restore", pool.path.resolve())
    rack.start_nodes(**OPTIONS)
    assert rack.get_value("key") == b"saved"
    rack.run_command("check")
