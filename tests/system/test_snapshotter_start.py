"""containerd gives the snapshotter 1 s for the HTTP/2 handshake, and fails pulls if it is late."""

import itertools
import os
import resource
import select
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from containerd_driver import Service
from rack_driver import IS_SANITIZED, block_fsync, needs_root, wait_until
from test_blocked_reads import provide_processes, wait_for_exit  # noqa: F401
from test_layer_mounts import preload_library
from test_snapshot_service import Snapshots

pytestmark = needs_root

CLIENT_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
SETTINGS_FRAME_TYPE = 4
# gRPC and the metrics server call this function. It fails while $FAULT_FILE exists.
NO_DESCRIPTOR_SOURCE = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int epoll_create1(int flags) {
  if (access(getenv("FAULT_FILE"), F_OK) != 0) return syscall(SYS_epoll_create1, flags);
  errno = EMFILE;
  return -1;
}
"""


def complete_handshake(socket_path):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(30)
        connection.connect(socket_path)
        connection.sendall(CLIENT_PREFACE)
        assert connection.recv(9, socket.MSG_WAITALL)[3] == SETTINGS_FRAME_TYPE


@pytest.mark.parametrize("node_count", [1, 2])
def test_handshake_of_new_node_does_not_wait_for_the_disk(make_rack, node_count):
    rack = make_rack(node_count)
    status = rack.get_node_status(0)
    snapshots = Service(status["snapshotter_socket"], "containerd.services.snapshots.v1.Snapshots")
    with snapshots.channel, ThreadPoolExecutor(1) as executor:
        with block_fsync(status["pid"]):
            complete_handshake(status["snapshotter_socket"])
            first_call = executor.submit(snapshots.call_method, "Prepare", "SnapshotRequest",
                                         "MountList", key="first")
            wait_until((rack.directory / "nodes/0/images").exists)
            complete_handshake(status["snapshotter_socket"])
            assert not first_call.done()
        assert os.path.isdir(first_call.result().mounts[0].source)


def test_only_node_of_a_machine_initialises_grpc_without_a_connection(make_rack):
    pid = make_rack(1).get_node_status(0)["pid"]
    wait_until(lambda: any(path.read_text().startswith("grpc")
                           for path in Path(f"/proc/{pid}/task").glob("*/comm")))


def test_only_node_initialises_grpc_lazily_under_a_low_thread_limit(make_rack):
    """The kernel does not enforce RLIMIT_NPROC for root, so the limit only reaches the node."""
    limits = resource.getrlimit(resource.RLIMIT_NPROC)
    resource.setrlimit(resource.RLIMIT_NPROC, (32, limits[1]))
    try:
        status = make_rack(1).get_node_status(0)
    finally:
        resource.setrlimit(resource.RLIMIT_NPROC, limits)
    for path in Path(f"/proc/{status['pid']}/task").glob("*/comm"):
        with suppress(FileNotFoundError, ProcessLookupError):
            assert not path.read_text().startswith("grpc")
    complete_handshake(status["snapshotter_socket"])


@pytest.mark.deadline
@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer interposes the functions that wait")
def test_snapshotter_without_descriptors_answers_or_closes_a_connection(make_rack):
    # With two nodes, each initialises gRPC at its first connection.
    status = make_rack(2, "64MiB", None).get_node_status(0)
    pid = status["pid"]
    used_descriptors = set(map(int, os.listdir(f"/proc/{pid}/fd")))
    # The lowest free number is for the accepted connection.
    limit = 1 + next(number for number in itertools.count() if number not in used_descriptors)
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
    try:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(status["snapshotter_socket"])
            connection.sendall(CLIENT_PREFACE)
            assert select.select([connection], [], [], 6)[0], "the connection is silent for 6 s"
    finally:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

    def is_handshake_answered():
        with socket.socket(socket.AF_UNIX) as connection, suppress(ConnectionError):
            connection.connect(status["snapshotter_socket"])
            connection.sendall(CLIENT_PREFACE)
            return connection.recv(1)

    wait_until(is_handshake_answered)


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer interposes the functions that wait")
def test_node_start_ends_while_grpc_lacks_a_descriptor(make_rack, start_process, tmp_path,
                                                       monkeypatch):
    rack, fault_file = make_rack(1, "32MiB", None), tmp_path / "fault"
    # A node with a snapshot directory initialises gRPC at its start.
    snapshots = Snapshots(rack)
    with snapshots.channel:
        snapshots.list_snapshots()
    preload_library(NO_DESCRIPTOR_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAULT_FILE", str(fault_file))
    fault_file.touch()
    try:
        restart = start_process(rack.build_command("fault", "restart", node=0))
        wait_until(lambda: "waits for a free file descriptor" in rack.read_log(0))
        exit_code = wait_for_exit(restart, timeout_s=5)
    finally:
        fault_file.unlink()
    restart.wait(60)
    assert exit_code is not None, "the node neither started nor exited within 5 s"
    rack.inject_fault("restart", 0)
    snapshots = Snapshots(rack)
    with snapshots.channel:
        assert snapshots.list_snapshots() == {}
