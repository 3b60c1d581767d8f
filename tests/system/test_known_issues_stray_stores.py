"""Known issues: stray stores that damage more than the faulty node's recent values.

No marker is strict, because a processor with protection keys blocks most of these stores.
"""

import struct
import time

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401

CLIENT_SOURCE = "stray_stores.cc"
INDEX_CAPACITY, LOCK_CAPACITY = 2000, 1024
POINTER_VALUE = 0x7F3A5C012340
PAGE_BYTES, LINE_BYTES = 4096, 64


def round_up(value, multiple):
    return -(-value // multiple) * multiple


class PoolFile:
    """The byte positions of the parts that docs/formats.md describes."""

    def __init__(self, rack):
        self.path = rack.directory / "pool"
        with self.path.open("rb") as file:
            self.port_count, self.segment_count, segment_shift, control_bytes = struct.unpack(
                "<24x4Q", file.read(56))
        control_offset = (self.port_count * (LINE_BYTES + 256)
                          + round_up(self.segment_count * 8, LINE_BYTES))
        end_offset = (round_up(control_offset + control_bytes, 1 << segment_shift)
                      + (self.segment_count << segment_shift))
        self.fault_states = PAGE_BYTES
        self.port_words = self.path.stat().st_size - PAGE_BYTES - end_offset
        self.control_words = self.port_words + control_offset
        self.control_end = self.control_words + control_bytes
        self.segment_words = self.control_words + (3 * 66 + LOCK_CAPACITY // 2 + 1) * LINE_BYTES
        self.index = self.control_end - INDEX_CAPACITY * 16

    def read_words(self, begin, end):
        """Returns each word by its position."""
        with self.path.open("rb") as file:
            file.seek(begin)
            return dict(zip(range(begin, end, 8), memoryview(file.read(end - begin)).cast("Q")))


@pytest.fixture
def start_small_rack(make_rack):
    return lambda index_capacity=INDEX_CAPACITY, **options: make_rack(
        2, "64MiB", "fast", index_capacity=index_capacity, lock_capacity=LOCK_CAPACITY, **options)


@pytest.fixture
def rack(start_small_rack):
    return start_small_rack()


@pytest.fixture
def store_word(start_client):
    """Returns a function that makes an application store `word` at `positions` of the pool file."""
    def run_application(rack, word, *positions):
        assert start_client(rack, "store_word", word, *positions).read_line() == "exit code 0"

    return run_application


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Port words are writable, and hold the only count of incarnations.")
def test_zeroed_port_word_repeats_no_version(rack, start_client, store_word):
    client = start_client(rack, "put_with_stale_version")
    writer_id = client.read_line()
    assert writer_id.isdigit()
    store_word(rack, 0, PoolFile(rack).port_words + int(writer_id) * LINE_BYTES)
    client.close_input()
    assert client.read_line() == "conflict"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="The revocation of an invalid port word never completes.")
def test_invalid_port_word_does_not_stop_reclamation(rack, start_client, store_word):
    unused_id = 20
    store_word(rack, POINTER_VALUE, PoolFile(rack).port_words + unused_id * LINE_BYTES)
    assert start_client(rack, "overwrite_key").read_line() == "ok"


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="Every node can write the index.")
@pytest.mark.parametrize("kind", ["earlier", "empty", "pointer"])
def test_store_into_index_slot_keeps_value_of_other_node(rack, store_word, kind):
    pool = PoolFile(rack)
    empty_words = pool.read_words(pool.index, pool.control_end)
    rack.put_value("key", b"first", node=1)
    first_words = pool.read_words(pool.index, pool.control_end)
    rack.put_value("key", b"second", node=1)
    second_words = pool.read_words(pool.index, pool.control_end)
    positions = [position for position, word in second_words.items()
                 if word != first_words[position]]
    assert len(positions) == 1
    words = {"earlier": first_words[positions[0]], "empty": empty_words[positions[0]],
             "pointer": POINTER_VALUE}
    store_word(rack, words[kind], *positions)
    assert rack.get_value("key", check=False) == b"second"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="The change count has one copy, and a lower one counts as a rollback.")
def test_zeroed_change_count_does_not_stop_the_rack(rack, store_word):
    rack.put_value("key", b"saved")
    pool = PoolFile(rack)
    store_word(rack, 0, pool.port_words + pool.port_count * LINE_BYTES - 8)
    # The nodes compare the count in the background.
    time.sleep(2)
    assert rack.get_value("key", check=False) == b"saved"


def test_store_into_fault_state_does_not_cut_other_node(rack, store_word):
    rack.put_value("key", b"saved")
    store_word(rack, POINTER_VALUE, PoolFile(rack).fault_states + LINE_BYTES)
    assert rack.get_value("key", node=1, check=False) == b"saved"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A waiter trusts a lock word that has no grant.")
def test_earlier_lock_word_does_not_block_the_lock(rack, store_word):
    pool, incarnation = PoolFile(rack), rack.get_node_status(1)["incarnation"]
    with rack.spawn_command("lock", "job", "--", "sh", "-c", "echo; exec cat", node=1) as holder:
        holder.stdout.readline()
        words = pool.read_words(pool.control_words, pool.index)
    # The grant is a copy of the lock word, at a lower position.
    positions = [position for position, word in words.items()
                 if word % (1 << 36) == incarnation and word >> 36]
    assert len(positions) == 2
    store_word(rack, words[positions[1]], positions[1])
    assert rack.run_command("lock", "job", "--", "true", timeout="4s", check=False).stderr == ""


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Sealing waits for the address-space lock, and a put does not.")
def test_saved_value_is_sealed_while_a_mapping_is_populated(rack, start_client):
    assert start_client(rack, "store_during_populate").read_line() == "exit code 0"
    assert rack.get_value("key", check=False) == b"saved"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Only the fingerprint identifies an object with a destroyed header.")
def test_damaged_key_stays_corrupt_after_put_of_colliding_key(start_small_rack, start_client):
    rack = start_small_rack(index_capacity=8)
    assert start_client(rack, "write_colliding_key").read_line() in ("corrupt", "ok")


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A miss in a bucket that was once full verifies every slot's object.")
def test_destroyed_headers_leave_absent_keys_absent(start_small_rack, start_client):
    rack = start_small_rack(tenant_quota_percent=100)
    corrupt_count = start_client(rack, "count_corrupt_absent_keys", INDEX_CAPACITY).read_line()
    assert corrupt_count.isdigit()
    # The collision rate in docs/promises.md gives 0.24.
    assert int(corrupt_count) <= 10
