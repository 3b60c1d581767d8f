"""What a tenant's container must not reach: the pool process and the kernel's shared state."""

import errno
import struct

from container_fixtures import create_registry, push_shell_image, requires_containers  # noqa: F401
from image_builder import list_program_entries

pytestmark = requires_containers

# An `open` request for the inspection role, and the type of a `success` frame (tcp/protocol.h).
OPEN_REQUEST = struct.pack("<HHI8sQ40x", 1, 0, 56, b"RPoolTCP", 1)
SUCCESS_FRAME_TYPE = struct.pack("<H", 0x100)
# x86-64 numbers. With zeros as their arguments, these calls change nothing.
SHARED_STATE_CALLS = {"add_key": 248, "request_key": 249, "keyctl": 250, "syslog": 103, "bpf": 321,
                      "perf_event_open": 298, "io_uring_setup": 425, "userfaultfd": 323}


def test_container_in_host_network_cannot_open_the_pool(make_rack, registry):
    rack = make_rack(nodes=1, transport="tcp")
    host, port = (rack.directory / "pool.address").read_text().strip().split(":")
    image = push_shell_image(registry, list_program_entries("bash", "head"))
    script = f"exec 3<>/dev/tcp/{host}/{port} && echo connected && cat >&3; head -c 2 <&3"
    output = rack.run_command("run", "--net-host", image, "--", "bash", "-c", script,
                              input=OPEN_REQUEST, check=False).stdout
    assert output.startswith(b"connected\n")
    assert not output.endswith(SUCCESS_FRAME_TYPE)


def test_container_cannot_use_keyrings_or_other_state_without_a_namespace(rack, registry):
    image = push_shell_image(registry, list_program_entries("perl"))
    script = 'print syscall($_ + 0, 0, 0, 0, 0, 0) < 0 ? $! + 0 : 0, "\\n" for @ARGV'
    output = rack.run_command("run", image, "--", "perl", "-e", script,
                              *SHARED_STATE_CALLS.values()).stdout
    assert dict(zip(SHARED_STATE_CALLS, map(int, output.split()))) == dict.fromkeys(
        SHARED_STATE_CALLS, errno.EPERM)
