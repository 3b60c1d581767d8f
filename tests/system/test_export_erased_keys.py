"""An export holds no value of a key that was erased during its scan."""

import json
import subprocess
import time
from ctypes import byref, c_size_t

import pytest

from rack_driver import IS_SANITIZED, needs_root
from test_consistent_export import (ACCOUNT_COUNT, VALUE_BYTES, Key, Ledger, Write,
                                    start_blocked_export)

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")

MESSAGE_COUNT = 12_000
QUEUE_LENGTH = 2000
KEPT_MESSAGE_STEP = 1000


def erase_key(ledger, name):
    assert ledger.library.rackpool_erase(ledger.session, byref(Key(b"bank", name, len(name)))) == 0


def run_queue(ledger):
    """Publishes two keys for each message, and erases all but every KEPT_MESSAGE_STEP-th message.

    The values of QUEUE_LENGTH messages exceed the 1 MiB of changes that an export defers, so it
    reads most of them before their erase.
    """
    for index in range(MESSAGE_COUNT + QUEUE_LENGTH):
        if index < MESSAGE_COUNT:
            ledger.publish_balances((b"%d/a" % index, index + 2), (b"%d/b" % index, -index - 1))
        erased_index = index - QUEUE_LENGTH
        if erased_index >= 0 and erased_index % KEPT_MESSAGE_STEP != 0:
            erase_key(ledger, b"%d/a" % erased_index)
            erase_key(ledger, b"%d/b" % erased_index)


def get_key_count(rack):
    return json.loads(rack.run_command("tenants", "--json").stdout)[0]["key_count"]


def test_a_backup_beside_a_queue_restores_only_the_remaining_keys(make_rack):
    source, target = make_rack(nodes=1), make_rack(nodes=1, pool_size="32MiB")
    with Ledger(source) as ledger:
        ledger.create_accounts()
        export, head = start_blocked_export(source)
        run_queue(ledger)
        stream = head + export.communicate()[0]
    assert export.returncode == 0
    # The messages have 48 MB. A scan thread that runs late may see QUEUE_LENGTH of them.
    assert len(stream) < (ACCOUNT_COUNT + 4 * QUEUE_LENGTH) * VALUE_BYTES
    kept_count = MESSAGE_COUNT // KEPT_MESSAGE_STEP
    for _ in range(2):
        target.run_command("import", "-", input=stream)
        assert get_key_count(target) == ACCOUNT_COUNT + 2 * kept_count
        with Ledger(target) as ledger:
            assert ledger.compute_total() == 1000 * ACCOUNT_COUNT + kept_count


def test_amendments_that_fit_in_memory_need_no_temporary_file(make_rack):
    source, target = make_rack(nodes=1), make_rack(nodes=1)
    large_value = bytes(1 << 20)
    writes = (Write * 2)(Write(Key(b"bank", b"kept", 4), b"1", 1),
                         Write(Key(b"bank", b"large", 5), large_value, len(large_value)))
    with Ledger(source) as ledger:
        ledger.create_accounts()
        export, head = start_blocked_export(source, ["env", "TMPDIR=/proc"])
        assert ledger.library.rackpool_put_atomic(ledger.session, writes, c_size_t(2)) == 0
        # Lets the export read the large value. The expected result is the same if it does not.
        time.sleep(0.5)
        erase_key(ledger, b"large")
        stream = head + export.communicate()[0]
    assert export.returncode == 0
    target.run_command("import", "-", input=stream)
    assert get_key_count(target) == ACCOUNT_COUNT + 1
    with Ledger(target) as ledger:
        assert ledger.compute_total() == 1000 * ACCOUNT_COUNT + 1


def test_a_backup_restores_no_key_that_was_scanned_and_then_erased(make_rack):
    source, target = make_rack(nodes=1), make_rack(nodes=1)
    with Ledger(source) as ledger:
        ledger.create_accounts()
        export, head = start_blocked_export(source)
        for name, _ in ledger.accounts[1:]:
            erase_key(ledger, name)
        stream = head + export.communicate()[0]
    target.run_command("import", "-", input=stream)
    assert get_key_count(target) == 1


@needs_root
def test_scanned_keys_take_no_space_that_the_export_needs(make_rack, tmp_path):
    rack = make_rack(1, cache_mode="fast")
    with Ledger(rack) as ledger:
        for first in range(0, 18_000, 60):
            ledger.publish_balances(*(((b"%d" % index).ljust(1000), 1)
                                      for index in range(first, first + 60)))
    size = len(rack.run_command("export", "-", tenant="bank").stdout) + (1 << 20)
    subprocess.run(["unshare", "--mount", "sh", "-c",
                    f'mount -t tmpfs -o size={size} tmpfs "$0" && exec "$@"', tmp_path,
                    *rack.build_command("export", tmp_path / "backup", tenant="bank")], check=True)


@pytest.mark.parametrize("has_temporary_directory", [True, False])
def test_scanned_keys_that_exceed_the_memory_use_a_temporary_file(make_rack, tmp_path,
                                                                  has_temporary_directory):
    source, target = make_rack(1, cache_mode="fast"), make_rack(1, cache_mode="fast")
    names = [(b"%d" % index).ljust(1000) for index in range(12_000)]
    directory = tmp_path if has_temporary_directory else "/proc"
    with Ledger(source) as ledger:
        for first in range(0, len(names), 60):
            ledger.publish_balances(*((name, 1) for name in names[first:first + 60]))
        export = subprocess.Popen(["env", f"TMPDIR={directory}",
                                   *source.build_command("export", "-", tenant="bank")],
                                  stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        # The export holds 8 MiB of keys in memory. This reads the records of 9.5 MB of keys.
        head = bytearray()
        while len(head) < 9500 * (1000 + VALUE_BYTES):
            head += export.stdout.read(1 << 16) or pytest.fail("the export has ended")
        for name in names[1:]:
            erase_key(ledger, name)
        tail, messages = export.communicate()
    assert export.returncode == 0
    target.run_command("import", "-", input=bytes(head) + tail)
    assert (b"can hold keys that were erased" in messages) != has_temporary_directory
    assert (get_key_count(target) == 1) == has_temporary_directory
