"""Boots QEMU guests with the Linux of Debian's trixie-backports, on one shared memory device.

A guest sees this machine's files through a private writable layer, and `directory`/shared as
/shared. HOST_ADDRESS leads to this machine's loopback address. The processors are emulated.
"""

import base64
import fcntl
import json
import lzma
import re
import shutil
import socket
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

CACHE_DIRECTORY = Path.home() / ".cache/rackpool/guests"
# Zero-copy mounts need Linux 6.17 or later.
KERNEL_SUITE = "trixie-backports"
MODULES = ("virtio_pci", "virtio_console", "virtio_net", "9pnet_virtio", "9p", "overlay", "fuse",
           "erofs", "loop", "nfit", "nd_pmem", "dax_pmem", "device_dax", "dm_mod")
INIT_SCRIPT = Path(__file__).with_name("guest_init.sh")
# INIT_SCRIPT starts the other cores. Enabling IPI broadcasts would then patch code that they run.
KERNEL_OPTIONS = ("console=ttyS0 quiet panic=-1 mitigations=off no_timer_check "
                  "maxcpus=1 no_ipi_broadcast=1")
HOST_ADDRESS = "10.0.2.2"
BOOT_TIMEOUT_S = 600


def download_kernel(root: Path) -> None:
    """Uses this machine's Debian mirror, with package lists of its own in `root`."""
    mirror = subprocess.check_output(
        ["apt-get", "indextargets", "--format", "$(REPO_URI)", "Label: Debian"],
        text=True).split()[0]
    (root / "sources.list").write_text(
        "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] "
        f"{mirror} {KERNEL_SUITE} main\n")
    (root / "lists").mkdir()
    options = [f"-oDir::Etc::SourceList={root}/sources.list", "-oDir::Etc::SourceParts=-",
               f"-oDir::State::Lists={root}/lists", "-oDir::State::Status=/dev/null",
               f"-oDir::Cache={root}"]
    subprocess.run(["apt-get", *options, "update", "-qq"], check=True)
    [version] = re.findall(r"Depends: linux-image-(\S+)", subprocess.check_output(
        ["apt-cache", *options, "depends", "linux-image-amd64"], text=True, env={"LC_ALL": "C"}))
    packages = [f"linux-{part}-{version}" for part in ("base", "binary", "modules")]
    subprocess.run(["apt-get", *options, "download", "-qq", *packages], cwd=root, check=True)


def unpack_packages(root: Path) -> None:
    """Downloads the guest's packages into `root`, without installing them on this machine."""
    subprocess.run(["apt-get", "update", "-qq"], check=True)
    download_kernel(root)
    subprocess.run(["apt-get", "download", "-qq", "busybox-static", "qemu-guest-agent"],
                   cwd=root, check=True)
    for package in root.glob("*.deb"):
        subprocess.run(["dpkg", "-x", package, root], check=True)
    (root / "lib").mkdir(exist_ok=True)
    (root / "usr/lib/modules").rename(root / "lib/modules")


def extract_boot_files(output_directory: Path) -> None:
    """Writes `kernel`, and in `initramfs/` the programs and the modules in their load order."""
    with tempfile.TemporaryDirectory(dir=output_directory.parent) as directory:
        unpack_packages(root := Path(directory))
        [kernel], initramfs = root.glob("lib/modules/*/vmlinuz"), root / "output/initramfs"
        version = kernel.parent.name
        subprocess.run(["depmod", "--basedir", root, version], check=True)
        commands = subprocess.check_output(
            ["modprobe", "--config", "/dev/null", "--dirname", root, "--set-version", version,
             "--all", "--show-depends", *MODULES], text=True)
        (initramfs / "modules").mkdir(parents=True)
        for index, path in enumerate(dict.fromkeys(re.findall(r"insmod (\S+)", commands))):
            (initramfs / f"modules/{index:02}.ko").write_bytes(
                lzma.decompress(Path(path).read_bytes()))
        (initramfs / "bin").mkdir()
        for program in ("bin/busybox", "usr/sbin/qemu-ga"):
            shutil.copy(root / program, initramfs / "bin")
        kernel.rename(root / "output/kernel")
        (root / "output").rename(output_directory)


def write_boot_files(directory: Path) -> None:
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    cached = CACHE_DIRECTORY / "-".join((KERNEL_SUITE, *MODULES))
    with open(CACHE_DIRECTORY / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not cached.exists():
            extract_boot_files(cached)
    shutil.copytree(cached, directory, dirs_exist_ok=True)
    Path(shutil.copy(INIT_SCRIPT, directory / "initramfs/init")).chmod(0o755)
    subprocess.run("find . | bin/busybox cpio -o -H newc >../initramfs.cpio", shell=True,
                   cwd=directory / "initramfs", check=True)


class Guest:
    """One virtual machine. Signals to `process` pause, resume or kill it as a whole."""

    def __init__(self, directory: Path, index: int, core_count: int, memory_mib: int,
                 has_instruction_clock: bool = False) -> None:
        self.console_file, self.lock = directory / f"console-{index}.log", threading.Lock()
        device_bytes = (directory / "device").stat().st_size
        self.socket, agent_socket = socket.socketpair()
        self.socket.settimeout(BOOT_TIMEOUT_S)
        self.replies = self.socket.makefile()
        timing = "-icount shift=0" if has_instruction_clock else "-accel tcg,thread=multi"
        # The paths are relative, so that no character of `directory` needs escaping.
        arguments = f"""
            -nodefaults -no-reboot -display none -machine q35,nvdimm=on {timing}
            -uuid {uuid.UUID(int=index + 1)}
            -cpu max,la57=off -smp {1 if has_instruction_clock else core_count}
            -m {memory_mib}M,slots=2,maxmem={memory_mib + 4 * (device_bytes >> 20)}M
            -kernel kernel -initrd initramfs.cpio -serial file:{self.console_file.name}
            -object memory-backend-file,id=pool,share=on,mem-path=device,size={device_bytes}
            -device nvdimm,memdev=pool
            -object memory-backend-file,id=alias,share=on,mem-path=device,size={device_bytes}
            -device nvdimm,memdev=alias
            -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap
            -virtfs local,path=shared,mount_tag=shared,security_model=none
            -nic user,model=virtio-net-pci,ipv6=off
            -chardev socket,id=agent,fd={agent_socket.fileno()}
            -device virtio-serial -device virtserialport,chardev=agent
        """.split()
        with agent_socket:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "qemu-system-x86_64", *arguments, "-append",
                 KERNEL_OPTIONS],
                cwd=directory, pass_fds=[agent_socket.fileno()])

    def call_agent(self, command: str, arguments: dict[str, Any]) -> Any:
        with self.lock:
            try:
                self.socket.sendall(
                    json.dumps({"execute": command, "arguments": arguments}).encode())
                reply = json.loads(self.replies.readline())
            except (OSError, ValueError) as error:
                raise ConnectionError(
                    f"the guest did not answer: {self.console_file.read_text()}") from error
        if "error" in reply:
            raise RuntimeError(f"{command} {arguments}: {reply['error']}")
        return reply["return"]

    def run_command(self, *arguments: object, timeout_s: float = 300) -> str:
        """Returns the standard output, and raises RuntimeError unless the exit code is 0."""
        program, *rest = map(str, arguments)
        process = self.call_agent("guest-exec",
                                  {"path": program, "arg": rest, "capture-output": True})
        deadline = time.monotonic() + timeout_s
        while not (status := self.call_agent("guest-exec-status", process))["exited"]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{arguments} did not end in {timeout_s} s")
            time.sleep(0.05)
        output, errors = (base64.b64decode(status.get(name, "")).decode(errors="replace")
                          for name in ("out-data", "err-data"))
        if status.get("exitcode") != 0:
            raise RuntimeError(f"{arguments} exited with {status.get('exitcode')}: "
                               f"{output}{errors}")
        return output

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self.replies.close()
        self.socket.close()


@contextmanager
def start_guests(directory: Path, guest_count: int, device_bytes: int, core_count: int = 2,
                 memory_mib: int = 1024,
                 instruction_clock_count: int = 0) -> Iterator[list[Guest]]:
    """Yields running guests that each have `directory`/device as their NVDIMM.

    The first `instruction_clock_count` have one core, whose clock counts 1 ns for each instruction.
    """
    write_boot_files(directory)
    (directory / "shared").mkdir()
    with open(directory / "device", "wb") as device:
        device.truncate(device_bytes)
    with ExitStack() as stack:
        guests = [stack.enter_context(closing(Guest(directory, index, core_count, memory_mib,
                                                    index < instruction_clock_count)))
                  for index in range(guest_count)]
        for guest in guests:
            guest.call_agent("guest-ping", {})
        yield guests
