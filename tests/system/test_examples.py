"""Runs each program of examples/ beside the daemons of a rack."""

import os
import signal
import subprocess

import pytest

from rack_driver import BUILD_DIRECTORY, SOURCE_DIRECTORY, wait_until


@pytest.fixture
def start_example(rack):
    processes = []

    def start(name, *arguments):
        processes.append(subprocess.Popen(
            [BUILD_DIRECTORY / "bin" / f"example_{name}", *arguments],
            env={**os.environ, "RACKPOOL_RACK": str(rack.directory)},
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()


def wait_for_output(process):
    stdout, stderr = process.communicate(timeout=60)
    assert process.returncode == 0, stderr
    return stdout, stderr


def test_put_get_erase(start_example):
    assert wait_for_output(start_example("put_get_erase"))[0] == b"hello, rack\nerased\n"


def test_batch_lookup(rack, start_example):
    rack.put_value("a", b"first", tenant="example", node=1)
    rack.put_value("b", b"of another tenant")
    rack.put_value("c", b"x" * 100, tenant="example", node=2)
    stdout, _ = wait_for_output(start_example("batch_lookup", "a", "b", "c"))
    assert stdout == b"a: first\nb: not_found\nc: " + b"x" * 64 + b"\n"


def test_async_put(rack, start_example):
    assert wait_for_output(start_example("async_put"))[0] == b"saved 1000 values\n"
    assert rack.get_value("square-999", tenant="example") == b"998001"


def test_read_section(start_example):
    stdout, _ = wait_for_output(start_example("read_section"))
    assert stdout == b"old head, old tail\nnew head ... new tail\n"


def test_draft(rack, start_example):
    wait_for_output(start_example("draft"))
    expected = b"".join(f"row {row}".encode().ljust(16, b"\0") for row in range(1000))
    assert rack.get_value("table", tenant="example") == expected


def test_conditional_publish(rack, start_example):
    for process in [start_example("conditional_publish") for _ in range(4)]:
        wait_for_output(process)
    assert rack.get_value("counter", tenant="example") == b"400"


def test_atomic_publish(rack, start_example):
    for process in [start_example("atomic_publish") for _ in range(4)]:
        wait_for_output(process)
    assert rack.get_value("payer", tenant="example") == b"-400"
    assert rack.get_value("payee", tenant="example") == b"400"


def test_scan_and_erase(rack, start_example):
    for key, value in {"session/1": b"expired", "session/2": b"live", "other": b"expired"}.items():
        rack.put_value(key, value, tenant="example")
    for expected in (b"session/1\n", b""):
        assert wait_for_output(start_example("scan_and_erase"))[0] == expected


def test_lock(rack, start_example):
    for process in [start_example("lock") for _ in range(4)]:
        wait_for_output(process)
    tokens = [int(token) for token in rack.get_value("tokens", tenant="example").split()]
    assert len(tokens) == 4 and tokens == sorted(set(tokens))


def test_page_cache(start_example, tmp_path):
    content = os.urandom(3_000_001)
    (tmp_path / "file").write_bytes(content)
    for loaded_bytes in (len(content), 0):
        stdout, stderr = wait_for_output(start_example("page_cache", "name", tmp_path / "file"))
        assert stdout == content
        assert stderr == f"loaded {loaded_bytes} bytes\n".encode()


def test_rejoin(rack, start_example):
    def count_live_nodes():
        return sum(node["state"] == "live" for node in rack.get_status()["nodes"])

    daemon_count = count_live_nodes()
    process = start_example("rejoin")
    process.stdin.write(b"one\n")
    process.stdin.flush()
    assert process.stdout.readline() == b"saved one\n"
    assert count_live_nodes() == daemon_count + 1
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: count_live_nodes() == daemon_count)
    process.send_signal(signal.SIGCONT)
    process.stdin.write(b"two\n")
    assert wait_for_output(process)[0] == b"fenced\nsaved two\n"
    assert rack.get_value("last-line", tenant="example") == b"two"


def test_every_example_has_a_test():
    names = {path.stem for path in (SOURCE_DIRECTORY / "examples").glob("*.cc")}
    assert {name for name in names if f"test_{name}" not in globals()} == set()
