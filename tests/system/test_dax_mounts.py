"""Zero-copy mounts on one guest: what they show, and when their pins are released."""

import hashlib
import random
import subprocess
import sys
import time

import pytest

from image_builder import (Entry, build_image, list_program_entries, make_hard_link, make_symlink,
                           make_whiteout)
from rack_driver import IS_SANITIZED, RACKPOOL, SOURCE_DIRECTORY, needs_root, wait_until
from registry_fixtures import Registry

sys.path.append(str(SOURCE_DIRECTORY / "scripts"))
from guest_commands import TIMING_OPTIONS, Host, run_on_hosts  # noqa: E402
from guests import HOST_ADDRESS, start_guests  # noqa: E402

pytestmark = [needs_root, pytest.mark.deadline, pytest.mark.job_count(3),
              pytest.mark.skipif(IS_SANITIZED, reason="too slow under emulation")]

FILE_BYTES = random.Random(0).randbytes(64 << 10)
FILE_DIGEST = hashlib.sha256(FILE_BYTES).hexdigest()
NODE_COMMAND = (f"{RACKPOOL} node --detach --node 0 --pool-file /dev/dax0.0 "
                "--config /shared/node.toml")
TIMEOUT_S = 120


class DaxHost(Host):
    def run_script(self, script):
        return self.guest.run_command("sh", "-ec", script, timeout_s=TIMEOUT_S)

    def zero_device(self, size_mib):
        self.server.run_script(
            f"dd if=/dev/zero of=/dev/pmem1 bs=1M count={size_mib} oflag=direct status=none")

    def start_pool_process(self):
        self.server.run_script(f"rm -rf /run/rackpool; {RACKPOOL} pool --detach --transport native "
                               "--pool-file /dev/dax0.0")

    def format_device(self):
        """Loses the pool, and creates the next one on a host that has never used the device."""
        self.zero_device(80)
        self.server.run_script(f"rm -rf /run/rackpool; {RACKPOOL} format --pool-file /dev/dax0.0 "
                               f"--nodes 2 --pool-size 64MiB {TIMING_OPTIONS}")
        self.start_pool_process()

    def kill_pool_process(self):
        self.server.run_script("kill -KILL $(pidof rackpool-pool) || true; "
                               "while pidof rackpool-pool; do sleep 0.1; done")

    def push_image(self, name, layers):
        image = build_image(layers, {"Cmd": ["hold_mapping", "/file"]})
        return self.registry.push_image(name, image).replace("127.0.0.1", HOST_ADDRESS)

    def hash_file_in_container(self):
        return self.run_script(f"{RACKPOOL} run --node 0 {self.image} -- sha256sum /file")[:64]

    def get_pinned_bytes(self):
        return self.get_status()["pool"]["pinned_bytes"]

    def read_job_file(self, name):
        path = self.shared_directory / name
        return path.read_text() if path.exists() else ""

    def splice_file_into_pipe(self, job_name):
        """The job holds the pipe, and prints its digest once /run/`job_name`/read exists."""
        volume = f"/run/{job_name}"
        self.run_script(f"mkdir {volume}; mkfifo {volume}/fifo")
        self.start_job(job_name, f"exec <>{volume}/fifo; until [ -e {volume}/read ]; do sleep 0.5; "
                                 f"done; head -c {len(FILE_BYTES)} | sha256sum")
        self.run_script(f"{RACKPOOL} run --node 0 -v {volume}:/volume {self.image} -- "
                        "hold_mapping /file /volume/fifo")

    def call_image_service(self, method, request=b""):
        """Returns headers and body. Python's gRPC client takes a minute to start in a guest."""
        (self.shared_directory / "request").write_bytes(len(request).to_bytes(5, "big") + request)
        return self.run_script(
            "curl -sS -D - --http2-prior-knowledge -H content-type:application/grpc --data-binary "
            "@/shared/request --unix-socket /run/containerd/containerd.sock "
            f"localhost/runtime.v1.ImageService/{method}")

    def is_unmount_waiting_for_page(self):
        return "dax_break_layout" in self.run_script(
            "for pid in $(pidof rackpool-mount-keeper); do grep -qe --unmount /proc/$pid/cmdline "
            "&& cat /proc/$pid/task/*/stack || true; done")


@pytest.fixture(scope="module")
def booted_host(tmp_path_factory):
    directory = tmp_path_factory.mktemp("guest")
    with (Registry(directory / "registry") as registry,
          start_guests(directory, 2, 256 << 20, core_count=1) as guests):
        host, server = (DaxHost(guest, 0, directory / "shared") for guest in guests)
        host.server = server
        run_on_hosts([host, server], Host.create_devices)
        run_on_hosts([host, server], Host.cache_programs)
        program = host.shared_directory / "hold_mapping"
        subprocess.run(["cc", "-static", "-o", program,
                        SOURCE_DIRECTORY / "tests/system/data/hold_mapping.c"], check=True)
        host.registry = registry
        host.image = host.push_image("app:1", [[
            *list_program_entries("sha256sum"), Entry("file", FILE_BYTES),
            Entry("bin/hold_mapping", program.read_bytes(), mode=0o755)]])
        (host.shared_directory / "node.toml").write_text(
            f'[registry.hosts."{host.image.split("/")[0]}"]\nallow_plain_http = true\n')
        yield host


@pytest.fixture
def host(booted_host):
    booted_host.format_device()
    yield booted_host
    print(booted_host.run_script(f"cat /run/rackpool/nodes/*/process.log || true; {RACKPOOL} down; "
                                 "rm -rf /run/rackpool /shared/*.exit"))
    booted_host.kill_pool_process()


@pytest.mark.parametrize("node_state", ["running", "restarted_without_fsdax"])
def test_mounts_of_a_lost_pool_never_show_the_next_pool(host, node_state):
    host.start_node()
    root = host.run_script(f"{RACKPOOL} mount --node 0 {host.image}").strip()
    assert host.get_pinned_bytes() > 0
    host.start_job("container", f"{RACKPOOL} run --node 0 {host.image} -- hold_mapping /file")
    # Its program is a volume, so the copied-up file is the only one of the pool that it maps.
    host.start_job("copied_up", f"{RACKPOOL} run --node 0 -v /shared/hold_mapping:/program "
                                f"-e COPY_UP=1 {host.image} -- /program /file")
    host.start_job("process", f"/shared/hold_mapping {root}/file")
    host.start_job("thread", f"EXIT_MAIN_THREAD=1 /shared/hold_mapping {root}/file")
    host.start_job("reader", f"rm -f /run/read; exec <{root}/file; echo opened; "
                             "until [ -e /run/read ]; do sleep 0.5; done; sha256sum")
    for name in ("container", "copied_up", "process", "thread", "reader"):
        wait_until(lambda: host.read_job_file(f"{name}.log"), TIMEOUT_S)

    # A command with another --pool-file redirects the rack's link. The mapped pool is still intact.
    host.run_script(
        f"echo '0 8 linear /dev/pmem1 400000' | dmsetup create --noudevsync {node_state}; "
        f"dmsetup mknodes {node_state}; ln -sf /dev/mapper/{node_state} /run/rackpool/nodes/pool; "
        "sleep 1; ln -sf /dev/dax0.0 /run/rackpool/nodes/pool")
    assert host.run_script(f"sha256sum {root}/file")[:64] == FILE_DIGEST
    assert not host.read_job_file("process.exit")

    if node_state != "running":
        host.stop_node("KILL")
        # The keeper must still monitor the link's previous target.
        host.run_script(f"ln -sf /dev/mapper/{node_state} /run/rackpool/nodes/pool; sleep 1")
    host.kill_pool_process()
    # A read through the fsdax device can return stale lines, so no monitor may depend on one.
    host.run_script("mv /dev/pmem1 /dev/pmem1.hidden")
    host.format_device()
    # The keeper does this if the node is not running.
    for name in ("container", "copied_up", "process", "thread"):
        wait_until(lambda: host.read_job_file(f"{name}.exit") == "137\n", TIMEOUT_S)
    host.run_script("mv /dev/pmem1.hidden /dev/pmem1")
    if node_state != "running":
        host.run_script(NODE_COMMAND)
    wait_until(lambda: host.get_status()["nodes"][0]["state"] == "live", TIMEOUT_S)
    host.run_script(f"yes secret | head -c 1000000 | {RACKPOOL} put key --node 0; touch /run/read")

    wait_until(lambda: host.read_job_file("reader.exit"), TIMEOUT_S)
    assert "Input/output error" in host.read_job_file("reader.log")
    assert host.hash_file_in_container() == FILE_DIGEST


def test_pages_stay_pinned_while_a_pipe_references_them(host):
    host.start_node()
    host.splice_file_into_pipe("pipe")
    host.run_script(f"{RACKPOOL} remove --node 0 {host.image}")
    wait_until(host.is_unmount_waiting_for_page, TIMEOUT_S)
    time.sleep(3)
    assert host.get_pinned_bytes() > 0

    # The unmount that waits for the pipe delays neither a start nor the end of the node's process.
    assert host.hash_file_in_container() == FILE_DIGEST
    host.stop_node("KILL")
    host.start_node()
    host.run_script(f"{RACKPOOL} remove --node 0 {host.image}; touch /run/pipe/read")
    host.wait_for_job("pipe")
    assert host.read_job_file("pipe.log").startswith(FILE_DIGEST)
    wait_until(lambda: host.get_pinned_bytes() == 0, TIMEOUT_S)


def test_down_releases_the_pins_of_its_layers(host):
    host.start_node()
    host.run_script(f"{RACKPOOL} mount --node 0 {host.image}")
    assert host.get_pinned_bytes() > 0
    host.run_script(f"{RACKPOOL} down")
    assert host.server.get_pinned_bytes() == 0


def test_mapping_that_outlasts_down_never_shows_the_next_pool(host):
    host.start_node()
    root = host.run_script(f"{RACKPOOL} mount --node 0 {host.image}").strip()
    host.start_job("survivor", f"/shared/hold_mapping {root}/file")
    wait_until(lambda: host.read_job_file("survivor.log"), TIMEOUT_S)
    host.run_script(f"{RACKPOOL} down")
    assert host.server.get_pinned_bytes() > 0 and not host.read_job_file("survivor.exit")
    host.kill_pool_process()
    host.format_device()
    wait_until(lambda: host.read_job_file("survivor.exit") == "137\n", TIMEOUT_S)
    wait_until(lambda: not host.run_script("pidof rackpool-mount-keeper || true").strip(),
               TIMEOUT_S)


def test_pipe_delays_neither_recovery_from_a_lost_pool_nor_down(host):
    host.start_node()
    host.splice_file_into_pipe("lost_pipe")
    host.kill_pool_process()
    host.format_device()
    wait_until(lambda: host.get_status()["nodes"][0]["state"] == "live", TIMEOUT_S)
    assert host.hash_file_in_container() == FILE_DIGEST

    # The pipe retains a revoked device. That must not make a later restart kill containers.
    host.run_script(f"{RACKPOOL} down")
    host.start_node()
    host.start_job("container", f"{RACKPOOL} run --node 0 {host.image} -- hold_mapping /file")
    wait_until(lambda: host.read_job_file("container.log").endswith("mapped\n"), TIMEOUT_S)
    host.stop_node("TERM")
    host.start_node()
    assert host.run_script("sha256sum /proc/$(pidof hold_mapping)/root/file")[:64] == FILE_DIGEST

    host.splice_file_into_pipe("down_pipe")
    host.run_script(f"{RACKPOOL} down")
    assert host.server.get_pinned_bytes() > 0
    host.run_script("touch /run/lost_pipe/read /run/down_pipe/read")
    host.wait_for_job("lost_pipe")
    host.wait_for_job("down_pipe")
    assert host.read_job_file("down_pipe.log").startswith(FILE_DIGEST)


def test_new_host_puts_no_pool_behind_a_pipe_that_references_a_lost_one(host):
    host.start_node()
    host.splice_file_into_pipe("next_pipe")
    host.stop_node("KILL")
    host.kill_pool_process()
    host.zero_device(80)
    wait_until(lambda: " error" in host.run_script("dmsetup table"), TIMEOUT_S)
    with pytest.raises(RuntimeError, match="rackpool format"):
        host.start_pool_process()
    host.run_script("touch /run/next_pipe/read")
    host.wait_for_job("next_pipe")
    zeros_digest = hashlib.sha256(bytes(len(FILE_BYTES))).hexdigest()
    assert host.read_job_file("next_pipe.log").startswith(zeros_digest)


def test_fsdax_device_without_the_pool_header_gets_the_ordinary_mount(host):
    host.run_script(
        r"printf '0 8 linear /dev/pmem1 400000\n8 300000 linear /dev/pmem1 8\n' | "
        "dmsetup create --noudevsync other; dmsetup mknodes other; "
        f"{NODE_COMMAND} --fsdax-device /dev/mapper/other")
    assert host.hash_file_in_container() == FILE_DIGEST
    # The removal deletes the node's tree tables, so the next start begins with only descriptors.
    host.run_script(f"{RACKPOOL} remove --node 0 {host.image}")
    wait_until(lambda: not host.run_script("ls /run/rackpool/nodes/0/images/tables"), TIMEOUT_S)
    assert host.hash_file_in_container() == FILE_DIGEST
    assert host.read_dax_counters(0)["targets"] == 0
    assert "holds another pool" in host.run_script("cat /run/rackpool/nodes/0/process.log")


def test_kernel_that_ignores_page_references_gets_the_ordinary_mount(host):
    host.run_script(f"setarch --uname-2.6 {NODE_COMMAND} --fsdax-device /dev/pmem1")
    assert host.hash_file_in_container() == FILE_DIGEST
    assert host.get_pinned_bytes() == 0
    assert "need Linux 6.17" in host.run_script("cat /run/rackpool/nodes/0/process.log")


def test_layers_that_another_node_verified_equal_the_ordinary_mount(host):
    generator = random.Random(1)
    sizes = (0, 1, 4095, 4096, 4097, 8192, 65535, 65536, 65537, 69632, 69633, 7_000_000,
             *((1 << 20) + excess for excess in (-1, 0, 1, 30_000, 65535)))
    image = host.push_image("files:1", [
        [*(Entry(f"sizes/{size}", generator.randbytes(size)) for size in sizes),
         *(Entry(f"many/{index:0100}", generator.randbytes(index * 70)) for index in range(90)),
         Entry("zeros", bytes(300_000)), make_hard_link("link", "sizes/65537"),
         Entry("attributes", generator.randbytes(9000), xattrs={"user.a": b"x" * 3990}),
         make_symlink("symlink", "zeros")],
        [make_whiteout("sizes/4095"), make_hard_link("upper_link", "sizes/69633")],
        [make_symlink("only_metadata", "link")]])

    def hash_tree(node):
        root = host.run_script(f"{RACKPOOL} mount --node {node} {image}").strip()
        # A target can span several segments. Each second, a node releases the pins of all others.
        time.sleep(2)
        pinned_bytes = host.get_status()["nodes"][node]["pinned_bytes"]
        # Inode numbers differ between layers, because each layer has its own high range.
        numbers = host.run_script(f"cd {root}; stat -c %i link upper_link only_metadata").split()
        assert len({int(number) >> 12 for number in numbers}) == 3
        return pinned_bytes, host.run_script(
            f"cd {root}; tar -cf /run/tree.tar --sort=name --xattrs "
            f"--pax-option=delete=atime,delete=ctime .; cd /; cksum </run/tree.tar; "
            f"{RACKPOOL} remove --node {node} {image}")

    host.start_node()
    host.run_script(f"{RACKPOOL} pull --node 0 {image}")
    assert host.read_dax_counters(0)["verified_bytes"] > sum(sizes)
    host.run_script(f"{NODE_COMMAND.replace('--node 0', '--node 1')} --fsdax-device /dev/pmem1")
    pinned_bytes, mapped_digest = hash_tree(1)
    assert pinned_bytes > sum(sizes)
    counters = host.read_dax_counters(1)
    assert counters["verified_bytes"] == counters["fallback_layers"] == 0
    assert 0 < counters["targets"] < 16

    host.stop_node("TERM")
    host.run_script(NODE_COMMAND)
    assert mapped_digest == hash_tree(0)[1]
    assert host.read_dax_counters(0)["targets"] == 0


def test_start_does_not_wait_for_another_image(host):
    other_image = host.push_image("other:1", [{"other": FILE_BYTES[::-1]}])
    keeper = f"{RACKPOOL}-mount-keeper"
    (host.shared_directory / "slow-keeper").write_text(
        '#!/bin/sh\nwhile [ "$1" = --flush-alias ] && [ -e /run/slow ]; do touch /run/slow/$$; '
        f'sleep 1; done\nexec {keeper}.real "$@"\n')
    # A node keeps executing the keeper program that was installed when it started.
    host.run_script(f"mv {keeper} {keeper}.real; install /shared/slow-keeper {keeper}")
    try:
        host.start_node()
        host.run_script(f"{RACKPOOL} mount --node 0 {host.image}; "
                        f"{RACKPOOL} remove --node 0 {host.image}; mkdir /run/slow")
        host.start_job("other", f"{RACKPOOL} mount --node 0 {other_image}")
        # One flush is that of the background thread.
        wait_until(lambda: len(host.run_script("ls /run/slow").split()) == 2, TIMEOUT_S)
        assert host.hash_file_in_container() == FILE_DIGEST
        assert not host.read_job_file("other.exit")
    finally:
        host.run_script(f"rm {keeper}; ln {keeper}.real {keeper}; mv /run/slow /run/slow.old")
    host.wait_for_job("other")
    assert host.read_dax_counters(0)["fallback_layers"] == 0


def test_containerd_maps_the_pool_until_it_is_lost(host):
    host.start_node()
    registry_name = host.image.split("/")[0]
    (host.shared_directory / "base.toml").write_text(
        'version = 2\nroot = "/run/containerd-root"\n[plugins."io.containerd.grpc.v1.cri"]\n'
        f'registry.mirrors."{registry_name}".endpoint = ["http://{registry_name}"]\n')
    host.start_job("containerd", f"{RACKPOOL} containerd-config --node 0 --merge /shared/base.toml "
                                 ">/run/config.toml; export PATH; containerd -c /run/config.toml")
    wait_until(lambda: "successfully booted" in host.read_job_file("containerd.log"), TIMEOUT_S)
    # The CRI plugin recovers its state in the background, and refuses requests until it is done.
    wait_until(lambda: "not initialized" not in host.call_image_service("ListImages"), TIMEOUT_S)
    size = len(host.image)
    response = host.call_image_service(
        "PullImage", bytes([0x0A, size + 2, 0x0A, size]) + host.image.encode())
    assert "grpc-status: 0" in response and "sha256:" in response, response
    host.start_job("task", f"ctr -n k8s.io run --rm --snapshotter rackpool {host.image} task")
    wait_until(lambda: host.read_job_file("task.log"), TIMEOUT_S)
    assert host.read_job_file("task.log") == "mapped\n"
    assert host.run_script("sha256sum /proc/$(pidof hold_mapping)/root/file")[:64] == FILE_DIGEST
    assert host.get_pinned_bytes() > 0

    host.kill_pool_process()
    host.format_device()
    wait_until(lambda: host.read_job_file("task.exit") == "137\n", TIMEOUT_S)
    host.run_script("kill $(pidof containerd)")
