"""A pool in memory survives a reboot if its last user's leave, or `down --keep-pool`, succeeds."""

import fcntl
import os
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest

import test_missing_pool
from device_fixtures import needs_library
from rack_driver import BUILD_DIRECTORY, list_processes, needs_root, wait_until
from test_disk_failures import fill_file_system, run_shell
from test_kept_pool import SNAPSHOT, assert_restarts_in_memory, keep_pool, save_value
from test_missing_pool import remove_shared_memory

pytestmark = needs_root
unprivileged_rack = test_missing_pool.unprivileged_rack

# Prints the message of the first call that fails. It leaves when its input ends.
APPLICATION = """
import ctypes, sys
library, node = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p()
library.rackpool_get_error_message.restype = ctypes.c_char_p
code = library.rackpool_join(sys.argv[2].encode(), ctypes.byref(node))
if code == 0:
    print("joined", flush=True)
    sys.stdin.read()
    code = library.rackpool_leave(node)
sys.exit(library.rackpool_get_error_message().decode() if code else 0)
"""


def make_application_command(rack_directory):
    return [sys.executable, "-c", APPLICATION, BUILD_DIRECTORY / "lib/librackpool.so",
            rack_directory]


def run_application(rack, *prefix):
    return subprocess.run([*prefix, *make_application_command(rack.directory)], input="",
                          capture_output=True, text=True)


def leave_pool(rack):
    save_value(rack)
    rack.run_command("leave")
    return rack


def assert_survives_a_reboot(rack):
    wait_until(lambda: not list_processes(f"{rack.directory}/pool-memory/pool"))
    run_shell(f"umount {rack.directory}/pool-memory")
    keep_pool(rack)
    assert rack.run_command("up", nodes=1, pool_size="16MiB").stderr == ""
    assert rack.get_value("key") == b"saved"


@contextmanager
def mount_small_disk(rack):
    image, mount_point = rack.directory.with_name("image"), rack.directory.with_name("disk")
    run_shell(f"mkdir {mount_point} && truncate -s 64M {image} && mkfs.ext4 -q -m 0 {image} && "
              f"mount -o loop {image} {mount_point}")
    disk_rack = type(rack)(mount_point / "rack")
    try:
        yield disk_rack
    finally:
        run_shell(f"mount -o remount,rw {mount_point}")
        disk_rack.run_command("down", check=False, reap_timeout=0)
        run_shell(f"umount --lazy {mount_point}")


@needs_library
def test_application_in_a_pid_namespace_waits_for_the_snapshot(create_rack):
    rack = leave_pool(create_rack())
    # The lock delays the save, as a large pool would.
    lock = os.open((rack.directory / SNAPSHOT).parent, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    with subprocess.Popen(["unshare", "--pid", "--fork", "--mount-proc",
                           *make_application_command(rack.directory)],
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as application:
        application.stdout.readline()
        time.sleep(1)
        os.close(lock)
    assert application.returncode == 0
    assert_survives_a_reboot(rack)


@needs_library
def test_application_sees_the_rack_directory_at_another_path(create_rack, tmp_path):
    rack = leave_pool(create_rack())
    script = (f"mount --rbind {rack.directory} {tmp_path}; "
              f'mount -t tmpfs none {rack.directory.parent}; exec "$@"')
    subprocess.run(["unshare", "--mount", "sh", "-ec", script, "sh",
                    *make_application_command(tmp_path)], input=b"", check=True)
    assert_survives_a_reboot(rack)


@needs_library
def test_application_that_cannot_see_the_snapshot_directory_is_refused(create_rack, tmp_path):
    rack = leave_pool(create_rack())
    (tmp_path / "pool-memory").mkdir()
    (tmp_path / "pool").symlink_to("pool-memory/pool")
    script = f'mount --bind {rack.directory}/pool-memory {tmp_path}/pool-memory; exec "$@"'
    result = subprocess.run(["unshare", "--mount", "sh", "-ec", script, "sh",
                             *make_application_command(tmp_path)], input=b"", capture_output=True)
    assert b"needs its snapshot directory" in result.stderr
    assert_survives_a_reboot(rack)


@needs_library
@pytest.mark.parametrize("hard_limit", ["unlimited", 8 << 20])
def test_file_size_limit_keeps_the_snapshot(create_rack, hard_limit):
    rack = leave_pool(create_rack())
    for _ in range(2):
        result = run_application(rack, "prlimit", f"--fsize={8 << 20}:{hard_limit}")
        if hard_limit == "unlimited":
            result.check_returncode()
        else:
            assert result.stderr.startswith("RLIMIT_FSIZE is")
    assert_survives_a_reboot(rack)


@needs_library
def test_leave_reports_a_snapshot_that_meets_a_full_disk(create_rack):
    with mount_small_disk(create_rack()) as rack:
        save_value(rack)
        with subprocess.Popen(make_application_command(rack.directory), stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE) as application:
            assert application.stdout.readline() == b"joined\n"
            rack.run_command("leave")
            fill_file_system(rack.directory.with_name("filler"))
            error = application.communicate()[1]
        assert b"will not survive a reboot" in error and b"No space left" in error
        rack.directory.with_name("filler").unlink()
        keep_pool(rack)
        assert_survives_a_reboot(rack)


@needs_library
def test_start_that_cannot_retire_the_snapshot_is_refused(create_rack, monkeypatch):
    with mount_small_disk(create_rack()) as rack:
        monkeypatch.setenv("RACKPOOL_STATE_DIRECTORY", str(rack.directory.parent))
        leave_pool(rack)
        wait_until(lambda: not list_processes(str(rack.directory)))
        run_shell(f"mount -o remount,ro {rack.directory.parent}")
        assert "Read-only file system" in run_application(rack).stderr
        run_shell(f"mount -o remount,rw {rack.directory.parent}")
        assert_survives_a_reboot(rack)


def test_down_reports_a_pool_that_no_start_would_accept(create_rack):
    rack = leave_pool(create_rack())
    (rack.directory / SNAPSHOT).unlink()
    with (rack.directory / "pool").open("r+b") as file:
        file.seek(-2048, os.SEEK_END)
        file.write(bytes(8))
    result = rack.run_command("down", "--keep-pool", check=False, reap_timeout=0)
    assert result.returncode != 0 and "stays only in memory" in result.stderr


def test_restore_of_a_pool_in_memory_saves_a_snapshot(create_rack):
    rack = leave_pool(create_rack())
    rack.run_command("restore", rack.directory / "pool")
    assert_survives_a_reboot(rack)


def test_down_waits_for_the_slow_snapshot_of_a_deleted_pool(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack, transport="tcp")
    pid = rack.get_status()["pool"]["pid"]
    remove_shared_memory(machine)
    # Longer than the time after which `down` kills a process.
    with subprocess.Popen(["strace", "-o/dev/null", "-einject=fsync:delay_enter=6s:when=1", "-p",
                           str(pid)], stderr=subprocess.PIPE) as tracer:
        assert b"attached" in tracer.stderr.readline()
        keep_pool(rack)
    assert_restarts_in_memory(rack, machine, transport="tcp")
