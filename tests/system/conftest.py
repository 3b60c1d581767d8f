"""Fixtures that start racks of real processes and remove them after the test."""

import re
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from rack_driver import Rack


def pytest_configure():
    """A shell's background job ignores these signals, and every program would inherit that."""
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT):
        if signal.getsignal(number) == signal.SIG_IGN:
            signal.signal(number, lambda *_: None)


def pytest_collection_modifyitems(items):
    """Starts the tests that boot guests first, because each of their files takes minutes."""
    items.sort(key=lambda item: not item.path.name.startswith(("test_guest_", "test_dax_")))


@pytest.fixture(scope="session", autouse=True)
def isolate_generation_records():
    """A record of an earlier run would make a stored pool at the same path stale."""
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
          pytest.MonkeyPatch.context() as patch):
        Path(directory).chmod(0o1777)
        patch.setenv("RACKPOOL_STATE_DIRECTORY", directory)
        yield


@pytest.fixture
def create_rack():
    """Returns a function that gives a Rack in a new directory, without starting it."""
    # Short enough for clients, such as containerd, that connect to a socket by its full path.
    root = Path(tempfile.mkdtemp(prefix="rack-"))
    racks = []

    def create(name=None):
        racks.append(Rack(root / (name or str(len(racks)))))
        return racks[-1]

    yield create
    logs = "".join(rack.read_all_logs() for rack in racks)
    # pytest shows this output if the test fails.
    print(logs[-50_000:])
    results = [rack.run_command("down", "--purge", reap_timeout=0, check=False)
               for rack in reversed(racks)]
    assert [result.stderr for result in results if result.returncode != 0] == []
    shutil.rmtree(root)
    assert not re.search("Sanitizer|runtime error|assertion failed|terminate called", logs)


@pytest.fixture
def make_rack(create_rack):
    """Returns a function that starts a rack. It takes the arguments of Rack.start_nodes."""
    return lambda *arguments, **options: create_rack().start_nodes(*arguments, **options)


@pytest.fixture(name="rack")
def start_rack(make_rack):
    """A running rack of three nodes with the adversarial cache."""
    return make_rack()
