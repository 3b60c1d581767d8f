"""export beside a stream of atomic publishes."""

import ctypes
import os
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from ctypes import byref, c_char_p, c_int, c_int64, c_size_t, c_uint64, c_void_p

import pytest

from rack_driver import BUILD_DIRECTORY, EXIT_UNAVAILABLE, IS_SANITIZED

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")

ACCOUNT_COUNT = 2000
# The ledger exceeds a pipe's buffer, and its amendments the export's memory.
VALUE_BYTES = 2000


class Key(ctypes.Structure):
    _fields_ = [("tenant", c_char_p), ("name", c_char_p), ("name_size", c_size_t)]


class Write(ctypes.Structure):
    _fields_ = [("key", Key), ("value", c_char_p), ("value_size", c_size_t),
                ("expected_version", c_void_p), ("version", c_uint64 * 2), ("code", c_int)]


class ScanOptions(ctypes.Structure):
    _fields_ = [("tenant", c_char_p), ("prefix", c_char_p), ("prefix_size", c_size_t),
                ("reads_values", ctypes.c_bool), ("part_index", c_uint64), ("part_count", c_uint64)]


class ScanEntry(ctypes.Structure):
    _fields_ = [("key", Key), ("tenant_size", c_size_t), ("value", c_void_p),
                ("value_size", c_size_t)]


class Ledger:
    """The only writer of the tenant "bank"."""

    def __init__(self, rack):
        self.library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib/librackpool.so"))
        self.node, self.session = c_void_p(), c_void_p()
        assert self.library.rackpool_join(bytes(rack.directory), byref(self.node)) == 0
        assert self.library.rackpool_open_session(self.node, c_int64(-1), byref(self.session)) == 0
        self.random = random.Random(1)
        self.accounts = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.library.rackpool_close_session(self.session)
        self.library.rackpool_leave(self.node)

    def publish_balances(self, *accounts):
        writes = (Write * len(accounts))(*(
            Write(Key(b"bank", name, len(name)), (b"%d" % balance).ljust(VALUE_BYTES), VALUE_BYTES)
            for name, balance in accounts))
        assert self.library.rackpool_put_atomic(self.session, writes, c_size_t(len(writes))) == 0

    def create_accounts(self):
        self.accounts = [[b"%d" % index, 1000] for index in range(ACCOUNT_COUNT)]
        for account in self.accounts:
            self.publish_balances(account)

    def run_transfers(self, count):
        """Each moves an amount. One in four then gives the source account a new name."""
        for _ in range(count):
            source, target = self.random.sample(self.accounts, 2)
            amount = self.random.randrange(1, 1000)
            source[1] -= amount
            target[1] += amount
            self.publish_balances(source, target)
            if amount % 4 == 0:
                name, source[0] = source[0], b"%x" % self.random.getrandbits(64)
                self.publish_balances((name, 0), source)
                key = Key(b"bank", name, len(name))
                assert self.library.rackpool_erase(self.session, byref(key)) == 0

    def compute_total(self):
        balances = []

        @ctypes.CFUNCTYPE(ctypes.c_bool, c_void_p, ctypes.POINTER(ScanEntry))
        def add_balance(_, entry):
            balances.append(int(ctypes.string_at(entry[0].value, entry[0].value_size)))
            return True

        options = ScanOptions(b"bank", reads_values=True)
        assert self.library.rackpool_scan(self.session, byref(options), add_balance, None) == 0
        return sum(balances)


@contextmanager
def run_in_background(ledger):
    stop_event = threading.Event()

    def run_until_stopped():
        while not stop_event.is_set():
            ledger.run_transfers(100)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def assert_balanced(target, stream):
    target.run_command("import", "-", input=stream)
    with Ledger(target) as ledger:
        assert ledger.compute_total() == 1000 * ACCOUNT_COUNT
    target.run_command("erase", "--all", tenant="bank")


def start_blocked_export(rack, wrapper=()):
    """Returns an export whose scan waits for its reader, and its first bytes."""
    export = subprocess.Popen([*wrapper, *rack.build_command("export", "-", tenant="bank")],
                              stdout=subprocess.PIPE)
    head = b""
    while len(head) < 100:
        head += os.read(export.stdout.fileno(), 100) or pytest.fail("the export has ended")
    return export, head


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_every_export_beside_transfers_has_the_right_total(make_rack, transport):
    cache_mode = None if transport == "native" else "adversarial"
    source = make_rack(nodes=1, transport=transport, cache_mode=cache_mode)
    target = make_rack(nodes=1)
    with Ledger(source) as ledger, ThreadPoolExecutor(3) as executor:
        ledger.create_accounts()
        with run_in_background(ledger):
            exports = list(executor.map(
                lambda _: source.run_command("export", "-", tenant="bank"), range(6)))
    for export in exports:
        assert_balanced(target, export.stdout)


def test_a_slow_reader_of_the_export_delays_no_transfer(make_rack):
    source, target = make_rack(nodes=1), make_rack(nodes=1)
    with Ledger(source) as ledger:
        ledger.create_accounts()
        export, head = start_blocked_export(source)
        ledger.run_transfers(5000)
        stream = head + export.communicate()[0]
    assert export.returncode == 0
    assert_balanced(target, stream)


def test_an_export_and_the_transfers_outlast_a_stalled_disk(make_rack, tmp_path):
    source, target = make_rack(nodes=1), make_rack(nodes=1)
    # The export unlinks its temporary file before the first write.
    log = tmp_path / "strace.log"
    strace = ["strace", "-f", "--seccomp-bpf", "-o", log, "-e", "trace=unlink",
              "-e", "inject=unlink:delay_exit=3s"]
    with Ledger(source) as ledger:
        ledger.create_accounts()
        export, head = start_blocked_export(source, strace)
        ledger.run_transfers(2000)
        stream = head + export.communicate()[0]
    assert "rackpool-export-" in log.read_text()
    assert export.returncode == 0
    assert_balanced(target, stream)


def test_an_eighth_export_waits_for_one_of_the_others(make_rack):
    source, target = make_rack(nodes=1, applications=9), make_rack(nodes=1)
    with Ledger(source) as ledger:
        ledger.create_accounts()
        exports = [start_blocked_export(source) for _ in range(7)]
        eighth = source.spawn_command("export", "-", tenant="bank")
        with pytest.raises(subprocess.TimeoutExpired):
            eighth.communicate(timeout=0.5)
        ledger.run_transfers(100)
        streams = [head + export.communicate()[0] for export, head in [*exports, (eighth, b"")]]
    for stream in streams[-2:]:
        assert_balanced(target, stream)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_failed_export_fails_no_transfer(make_rack, signal_number):
    source = make_rack(nodes=1)
    with Ledger(source) as ledger:
        ledger.create_accounts()
        export, _ = start_blocked_export(source)
        export.send_signal(signal_number)
        ledger.run_transfers(2000)
        export.send_signal(signal.SIGCONT)
        export.communicate()
    assert export.returncode in (-signal.SIGKILL, EXIT_UNAVAILABLE)
