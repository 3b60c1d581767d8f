"""No failover, lease or read section waits for work that grows with the size of the pool.

A delayed system call stands for the seconds that the kernel needs with tens of GiB.
"""

import os
import resource
import signal
import subprocess
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from container_fixtures import get_memory_bytes
from device_fixtures import (KEY_COUNT, get_status, inject_device_fault, needs_library,
                             start_devices, wait_for_repair)
from known_issue_fixtures import run_with_timeout
from rack_application import Application
from rack_driver import BUILD_DIRECTORY, needs_root, read_command_line, wait_until
from test_container_processes import find_child_pid
from test_executor_faults import find_executor

pytestmark = [needs_root, pytest.mark.cores(2)]

LIBRARY = BUILD_DIRECTORY / "lib/librackpool.so"


@contextmanager
def delay_system_call(thread_ids, name, delay, log_file, *strace_flags, calls="1"):
    """Delays `calls` of each thread, in strace's syntax, until `delay` passes or the block ends."""
    with subprocess.Popen(["strace", *strace_flags, "-o", log_file, "-e", f"trace={name}", "-e",
                           f"inject={name}:delay_enter={delay}:when={calls}",
                           *(f"--attach={thread_id}" for thread_id in thread_ids)],
                          stderr=subprocess.PIPE) as tracer:
        try:
            for _ in thread_ids:
                assert b"attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.kill()


def find_thread(pid, name):
    return next(task.name for task in Path(f"/proc/{pid}/task").iterdir()
                if (task / "comm").read_text().strip() == name)


@contextmanager
def join_application(rack, address_space_bytes=resource.RLIM_INFINITY):
    with closing(Application(LIBRARY, rack)) as application:
        resource.prlimit(application.process.pid, resource.RLIMIT_AS, (address_space_bytes,) * 2)
        assert [application.call("join"), application.call("open_session")] == ["ok", "ok"]
        yield application


def test_failover_does_not_wait_for_the_allocation_of_a_replica(make_rack, tmp_path):
    rack = start_devices(make_rack, 4)
    wait_for_repair(rack, 4)
    thread_ids = [find_thread(device["pid"], "device-files")
                  for device in get_status(rack)["devices"][:3]]
    log_file = tmp_path / "strace.log"
    with (delay_system_call(thread_ids, "fallocate", "600s", log_file),
          rack.spawn_command("device", "drain", 3) as drain):
        wait_until(lambda: log_file.read_text().count("fallocate(") == len(thread_ids))
        drain.kill()
        inject_device_fault(rack, "kill", 3)
        exit_code = run_with_timeout(rack.build_command("check"), timeout_s=5)
    wait_until(lambda: rack.run_command("check", check=False).returncode == 0)
    assert exit_code == 0


@needs_library
@pytest.mark.parametrize("command", [["fault", "erase", "--device=1"], ["device", "drain", "1"]],
                         ids=["erase", "drain"])
def test_slow_unmapping_of_a_replica_fences_no_reader(make_rack, tmp_path, command):
    def read_keys():
        return {application.call("get", f"key{index}") for index in range(KEY_COUNT)}

    def has_mapped_new_member():
        assert read_keys() == {"not_found"}
        return "(DELAYED)" in log_file.read_text()

    rack = start_devices(make_rack, 4, transport="file")
    wait_for_repair(rack, 4)
    with join_application(rack) as application:
        assert read_keys() == {"not_found"}
        log_file = tmp_path / "strace.log"
        with delay_system_call([application.process.pid], "mremap", "6s", log_file, "-f"):
            rack.run_command(*command)
            # A node sends its lookups to the devices until it maps the new members.
            wait_until(has_mapped_new_member, timeout_s=30)
        assert read_keys() == {"not_found"}


@pytest.mark.parametrize("transport", ["file", "native"])
def test_successor_does_not_wait_for_the_page_tables_of_the_executor(make_rack, transport):
    rack = make_rack(1, "2GiB", None, transport=transport)
    executor_pid = (find_executor(rack) if transport == "file"
                    else find_child_pid(get_status(rack)["pool"]["pid"], "pool-executor"))
    for index in range(48):
        rack.put_value(f"key{index}", os.urandom(1_000_000))
    holder_pid = wait_until(lambda: find_child_pid(executor_pid, "pool-unmapper"))
    assert read_command_line(holder_pid) == b""
    thread_id = next(int(task.name) for task in Path(f"/proc/{holder_pid}/task").iterdir()
                     if int(task.name) != holder_pid)
    # The page tables exist for as long as the holder is stopped.
    os.kill(holder_pid, signal.SIGSTOP)
    try:
        os.kill(executor_pid, signal.SIGKILL)
        rack.put_value("key", b"after")
        assert get_memory_bytes(thread_id, "RssShmem") >= 48_000_000
    finally:
        os.kill(holder_pid, signal.SIGCONT)
    wait_until(lambda: not Path(f"/proc/{holder_pid}/task/{thread_id}").exists())
