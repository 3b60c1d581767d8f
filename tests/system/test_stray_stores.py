"""An application's stray stores into its own mappings."""

import time

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401
from stored_files import PoolPositions

CLIENT_SOURCE = "stray_stores.cc"
INDEX_CAPACITY, LOCK_CAPACITY = 2000, 1024
POINTER_VALUE = 0x7F3A5C012340
PAGE_BYTES, LINE_BYTES, FAULT_WORD_OFFSET = 4096, 64, 16


class PoolFile(PoolPositions):
    """The byte positions of the parts that docs/formats.md describes."""

    def __init__(self, rack):
        self.path = rack.directory / "pool"
        super().__init__(self.path)
        self.segment_words = self.control_words + (3 * 66 + LOCK_CAPACITY // 2 + 1) * LINE_BYTES
        self.index = self.index_end - INDEX_CAPACITY * 16

    def read_words(self, begin, end):
        """Returns each word by its position."""
        with self.path.open("rb") as file:
            file.seek(begin)
            return dict(zip(range(begin, end, 8), memoryview(file.read(end - begin)).cast("Q")))


@pytest.fixture
def rack(make_rack):
    return make_rack(2, "64MiB", "fast", index_capacity=INDEX_CAPACITY, lock_capacity=LOCK_CAPACITY)


@pytest.fixture
def store_word(start_client):
    """Returns a function that makes an application store `word` at `positions` of the pool file."""
    def run_application(rack, word, *positions):
        assert start_client(rack, "store_word", word, *positions).read_line() == "exit code 0"

    return run_application


def test_zeroed_port_word_repeats_no_version(rack, start_client, store_word):
    client = start_client(rack, "put_with_stale_version")
    writer_id = client.read_line()
    assert writer_id.isdigit()
    store_word(rack, 0, PoolFile(rack).port_words + int(writer_id) * LINE_BYTES)
    client.close_input()
    assert client.read_line() == "conflict"


def test_invalid_port_word_does_not_stop_reclamation(rack, start_client, store_word):
    unused_id = 20
    store_word(rack, POINTER_VALUE, PoolFile(rack).port_words + unused_id * LINE_BYTES)
    assert start_client(rack, "overwrite_key").read_line() == "ok"


@pytest.mark.parametrize("kind", ["earlier", "empty", "pointer"])
def test_store_into_index_slot_keeps_value_of_other_node(rack, store_word, kind):
    pool = PoolFile(rack)
    empty_words = pool.read_words(pool.index, pool.index_end)
    rack.put_value("key", b"first", node=1)
    first_words = pool.read_words(pool.index, pool.index_end)
    rack.put_value("key", b"second", node=1)
    second_words = pool.read_words(pool.index, pool.index_end)
    positions = [position for position, word in second_words.items()
                 if word != first_words[position]]
    assert len(positions) == 1
    words = {"earlier": first_words[positions[0]], "empty": empty_words[positions[0]],
             "pointer": POINTER_VALUE}
    store_word(rack, words[kind], *positions)
    assert rack.get_value("key", check=False) == b"second"


def test_zeroed_change_count_does_not_stop_the_rack(rack, store_word):
    rack.put_value("key", b"saved")
    pool = PoolFile(rack)
    store_word(rack, 0, pool.port_words + pool.port_count * LINE_BYTES - 8)
    # The nodes compare the count in the background.
    time.sleep(2)
    assert rack.get_value("key", check=False) == b"saved"


def test_store_into_fault_state_does_not_cut_other_node(rack, store_word):
    rack.put_value("key", b"saved")
    store_word(rack, POINTER_VALUE, PoolFile(rack).port_words + LINE_BYTES + FAULT_WORD_OFFSET)
    assert rack.get_value("key", node=1, check=False) == b"saved"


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


@pytest.mark.parametrize("transport", ["file", "native"])
def test_saved_value_is_read_only_while_a_mapping_is_populated(make_rack, start_client, transport):
    rack = make_rack(2, "64MiB", None, transport=transport)
    assert start_client(rack, "store_during_populate").read_line() == "exit code 0"
    assert rack.get_value("key", check=False) == b"saved"


@pytest.mark.deadline
@pytest.mark.parametrize("transport", ["file", "native"])
def test_stores_into_every_shared_mapping_damage_nothing_beside_load(make_rack, start_client,
                                                                     transport):
    rack = make_rack(2, "64MiB", None, transport=transport)
    rack.put_value("key", b"saved", node=1)
    incarnations = [rack.get_node_status(node)["incarnation"] for node in (0, 1)]
    client = start_client(rack, "fill_shared_mappings", 20)
    for round_index in range(20):
        rack.put_value("counter", b"%d" % round_index, node=0)
        assert client.read_line() == "ok"
        assert rack.get_value("counter", node=1) == b"%d" % round_index
    assert client.read_line() == "exit code 0"
    assert rack.get_value("key") == b"saved"
    assert [rack.get_node_status(node)["incarnation"] for node in (0, 1)] == incarnations
    rack.run_command("check")
