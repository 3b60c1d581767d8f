"""Known issues: waits that grow with the size of the pool.

A delayed system call stands for the seconds that the kernel needs with tens of GiB.
"""

import os
import resource
import subprocess
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from container_fixtures import get_memory_bytes
from device_fixtures import (KEY_COUNT, get_status, inject_device_fault, needs_library,
                             start_devices, wait_for_repair)
from expected_failures import expect_promise, is_true_within, mark_known_issue
from known_issue_fixtures import run_with_timeout
from rack_application import Application
from rack_driver import BUILD_DIRECTORY, needs_root, wait_until
from test_executor_faults import find_executor

pytestmark = [needs_root, pytest.mark.cores(2)]

LIBRARY = BUILD_DIRECTORY / "lib/librackpool.so"


@contextmanager
def delay_system_call(thread_ids, name, delay, log_file, *strace_flags):
    """Delays the first such call of each thread, until `delay` has passed or the block ends."""
    with subprocess.Popen(["strace", *strace_flags, "-o", log_file, "-e", f"trace={name}", "-e",
                           f"inject={name}:delay_enter={delay}:when=1",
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


@mark_known_issue("One thread of a device both allocates replicas and proposes maps.")
def test_failover_does_not_wait_for_the_allocation_of_a_replica(make_rack, tmp_path):
    rack = start_devices(make_rack, 4)
    wait_for_repair(rack, 4)
    thread_ids = [find_thread(device["pid"], "device-control")
                  for device in get_status(rack)["devices"][:3]]
    log_file = tmp_path / "strace.log"
    with (delay_system_call(thread_ids, "fallocate", "600s", log_file),
          rack.spawn_command("device", "drain", 3) as drain):
        wait_until(lambda: log_file.read_text().count("fallocate(") == len(thread_ids))
        drain.kill()
        inject_device_fault(rack, "kill", 3)
        exit_code = run_with_timeout(rack.build_command("check"), timeout_s=5)
    wait_until(lambda: rack.run_command("check", check=False).returncode == 0)
    expect_promise(exit_code == 0, f"the result of check is {exit_code}")


@needs_library
@mark_known_issue("A node replaces its mapping of a replica inside a read section.")
@pytest.mark.parametrize("command", [["fault", "erase", "--device=1"], ["device", "drain", "1"]],
                         ids=["erase", "drain"])
def test_slow_unmapping_of_a_replica_fences_no_reader(make_rack, command):
    def read_keys():
        return {application.call("get", f"key{index}") for index in range(KEY_COUNT)}

    rack = start_devices(make_rack, 4, transport="file")
    wait_for_repair(rack, 4)
    with join_application(rack) as application:
        assert read_keys() == {"not_found"}
        with delay_system_call([application.process.pid], "mremap", "6s", os.devnull, "-f"):
            rack.run_command(*command)
            # A node sends its lookups to the devices until it maps the new members.
            is_fenced = is_true_within(lambda: "fenced" in read_keys(), timeout_s=30)
    expect_promise(not is_fenced, "a lookup returned fenced")


@mark_known_issue("A successor waits until the kernel has freed the executor's page tables.")
def test_page_tables_of_the_executor_do_not_grow_with_the_pool(make_rack, tmp_path):
    def get_mapped_bytes():
        return get_memory_bytes(pid, "RssShmem") + get_memory_bytes(pid, "RssFile")

    value_count = 48
    rack = make_rack(1, "64MiB", None, pool_file=tmp_path / "pool")
    pid = find_executor(rack)
    initial_bytes = get_mapped_bytes()
    for index in range(value_count):
        rack.put_value(f"key{index}", os.urandom(1_000_000))
    growth_bytes = get_mapped_bytes() - initial_bytes
    expect_promise(growth_bytes < value_count * 1_000_000 / 2,
                   f"the executor maps {growth_bytes} more bytes")


@needs_library
@mark_known_issue("A node that could not reserve addresses for a growth must map the pool again.")
def test_resize_fences_no_node_with_an_address_space_limit(make_rack):
    rack = make_rack(1, "64MiB", None)
    with join_application(rack, address_space_bytes=4 << 30) as application:
        assert application.call("put", "key", "before") == "ok"
        rack.run_command("resize", pool_size="128MiB")
        reply = application.call("put", "key", "after")
    expect_promise(reply == "ok", f"the put returned {reply}")
