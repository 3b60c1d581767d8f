"""Drives the `rackpool` command as a user would."""

import json
import os
import re
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from ports import reserve_port

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(
    os.environ.get("RACKPOOL_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build")).resolve()
RACKPOOL = BUILD_DIRECTORY / "bin" / "rackpool"
IS_SANITIZED = bool(
    re.search(r"RACKPOOL_SANITIZER:STRING=.", (BUILD_DIRECTORY / "CMakeCache.txt").read_text()))

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

EXIT_OTHER, EXIT_USAGE, EXIT_NOT_FOUND, EXIT_UNAVAILABLE = 1, 2, 3, 4
EXIT_FULL, EXIT_CORRUPT, EXIT_ACCESS_DENIED = 5, 6, 7


def wait_until(predicate, timeout_s=30, interval_s=0.02):
    """Returns the first true result of `predicate`, and fails the test after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"the condition is false after {timeout_s} s"
        time.sleep(interval_s)
    return result


def read_command_line(pid):
    """Returns no bytes for a zombie or an unused pid."""
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return b""


def is_running(pid):
    return read_command_line(pid) != b""


def list_processes(text):
    """Returns the ids of the processes whose command line contains `text`."""
    return [int(pid) for pid in os.listdir("/proc")
            if pid.isdigit() and os.fsencode(text) in read_command_line(pid)]


@contextmanager
def block_fsync(pid):
    tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-e", "trace=fsync,fdatasync",
                               "-e", "inject=fsync,fdatasync:delay_enter=600s", "-p", str(pid)],
                              stderr=subprocess.PIPE)
    try:
        assert b"attached" in tracer.stderr.readline()
        yield
    finally:
        tracer.kill()
        tracer.communicate()


def format_flags(options):
    """Turns {"pool_size": "1GiB"} into ["--pool-size=1GiB"], and omits values that are None."""
    return [f"--{name.replace('_', '-')}={value}"
            for name, value in options.items() if value is not None]


class Rack:
    """One rack directory. Keyword arguments of the methods become flags, such as node=1."""

    def __init__(self, directory, program=RACKPOOL):
        self.directory = Path(directory)
        self.program = program
        self._port_reservations = {}

    def build_command(self, command, *arguments, **options):
        return [str(self.program), "--rack", str(self.directory), command, *format_flags(options),
                *(item if isinstance(item, bytes) else str(item) for item in arguments)]

    def run_command(self, *arguments, input=b"", check=True, timeout_s=120, **options):
        """Returns the CompletedProcess, whose stdout is bytes and whose stderr is text."""
        with self._keep_pool_port():
            result = subprocess.run(self.build_command(*arguments, **options), input=input,
                                    capture_output=True, timeout=timeout_s)
        result.stderr = result.stderr.decode(errors="replace")
        assert not check or result.returncode == 0, (result.returncode, result.stderr)
        return result

    @contextmanager
    def _keep_pool_port(self):
        """If the block stops a TCP pool process, reserves its port for its successor."""
        address = ""
        with suppress(OSError):
            address = (self.directory / "pool.address").read_text()
        yield
        if match := re.fullmatch(r"(127[\d.]+):([1-9]\d*)\n", address):
            with suppress(OSError):
                self._port_reservations[address] = reserve_port(match[1], int(match[2]))

    def spawn_command(self, *arguments, **options):
        """Returns a Popen whose three standard streams are pipes."""
        return subprocess.Popen(self.build_command(*arguments, **options), stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def expect_error(self, exit_code, message, *arguments, **options):
        """Asserts the exit code, that stderr contains `message`, and that stdout is empty."""
        result = self.run_command(*arguments, check=False, **options)
        assert (result.returncode, result.stdout) == (exit_code, b""), result.stderr
        assert message in result.stderr

    def start_nodes(self, nodes=..., pool_size=..., cache_mode=..., **options):
        """An existing `pool_file` determines the first three arguments, unless they are given."""
        is_new_pool = not os.path.isfile(options.get("pool_file") or "")
        for name, value, default in [("nodes", nodes, 3), ("pool_size", pool_size, "256MiB"),
                                     ("cache_mode", cache_mode, "adversarial")]:
            if value is not ... or is_new_pool:
                options[name] = default if value is ... else value
        self.run_command("up", **options)
        return self

    def put_value(self, key, value, **options):
        self.run_command("put", "--", key, input=value, **options)

    def get_value(self, key, **options):
        return self.run_command("get", "--", key, **options).stdout

    def mount_image(self, image, **options):
        return Path(os.fsdecode(self.run_command("mount", image, **options).stdout.rstrip(b"\n")))

    def inject_fault(self, kind, node, **options):
        self.run_command("fault", kind, node=node, **options)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def get_node_status(self, node):
        return next(entry for entry in self.get_status()["nodes"] if entry["id"] == node)

    def wait_for_state(self, node, state):
        wait_until(lambda: self.get_node_status(node)["state"] == state)

    def get_metrics(self, node=0):
        """Returns each sample's value by its name, with its labels if it has any."""
        lines = self.run_command("metrics", node=node).stdout.decode().splitlines()
        samples = (line.rpartition(" ") for line in lines if not line.startswith("#"))
        return {name: float(value) for name, _, value in samples}

    def assert_removed(self):
        """Asserts that no file, mount or process of the rack exists."""
        assert not self.directory.exists(), list(self.directory.rglob("*"))
        assert os.fsencode(f"{self.directory}/") not in Path("/proc/self/mounts").read_bytes()
        assert list_processes(f"{self.directory}\0") + list_processes(f"{self.directory}/") == []

    def read_log(self, node):
        return (self.directory / "nodes" / str(node) / "process.log").read_text(errors="replace")

    def read_all_logs(self):
        return "".join(f"--- {log}\n{log.read_text(errors='replace')}"
                       for log in sorted(self.directory.glob("nodes/*/process.log")))
