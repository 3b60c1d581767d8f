#!/usr/bin/python3
"""Times zero-copy starts in a QEMU guest, against cached local files in the same guest.

One working set is read from a small and a large image. The guest has one emulated core, whose clock
counts 1 ns for each instruction and real time while it idles. So its times are independent of this
machine's load, but omit the cost of memory accesses and flushes. Each start's work is therefore
counted too. Needs root.
"""

import argparse
import json
import os
import pickle
import signal
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(SOURCE_DIRECTORY / "scripts")]

from guest_commands import (RACKPOOL, Host, build_reader, install_prerequisites,  # noqa: E402
                            run_on_hosts)
from guests import HOST_ADDRESS, start_guests  # noqa: E402
from harness import Report, format_range, format_seconds  # noqa: E402
from images import Image, list_regular_files  # noqa: E402
from loopback_registry import start_registry  # noqa: E402
from real_image import LayerPlan, build_image, plan_layers  # noqa: E402
from working_set import write_lists  # noqa: E402

REGISTRY_NAME = "registry.invalid"
# Where the data of an NVDIMM namespace starts.
NAMESPACE_OFFSET = 2 << 20
# The scenarios of zero_copy_guest.py run at once, each in the guest of the node with its index.
SCENARIO_COUNT = 3
COPY_BYTES = 2 << 20
TIMEOUT_S = 3600
# The column of each count that zero_copy_guest.py records.
WORK_COLUMNS = {"page_faults": "Page faults", "cache_growth_mb": "Page cache (MB)",
                "flushed_lines": "Lines flushed", "verified_bytes": "Bytes verified",
                "round_trips": "Round trips for pins", "targets": "Device-mapper targets"}


def build_images(directory: Path, options: argparse.Namespace) -> list[Image]:
    """Returns the small image, the large one, and an image whose command does not end."""
    small, large = (plan_layers(size * 1_000_000) for size in options.image_mb)
    (lists := directory / "top/bench").mkdir(parents=True)
    build_reader(lists)
    common_files = list_regular_files(small).items() & list_regular_files(large).items()
    write_lists(lists, dict(sorted(common_files)), options.working_set_mb * 1e6, seed=0)
    top = LayerPlan({}, extra_directory=lists.parent)
    # Its layer is in no other image.
    sandbox = LayerPlan(small[0].sizes_by_path, is_base=True, random_bytes=1)
    return [Image("small", "1", build_image([*small, top])),
            Image("large", "1", build_image([*large, top])),
            Image("sandbox", "1", build_image([sandbox], command=["sleep", "infinity"]))]


def write_settings(path: Path, mirror: str) -> None:
    path.write_text(f'[images]\nidle_timeout = "10s"\n'
                    '[snapshotter]\ncontainerd_socket = "/run/pooled/containerd.sock"\n'
                    f'[registry.hosts."{REGISTRY_NAME}"]\nmirrors = ["http://{mirror}"]\n'
                    "fall_back_to_registry = false\n"
                    f'[registry.hosts."{mirror}"]\nallow_plain_http = true\n')


def load_pool(directory: Path, images: list[Image], mirror: str) -> Path:
    """Returns a pool file with the images. Loading them under emulation would take far longer."""
    pool_bytes = (3 * images[1].contents.uncompressed_bytes >> 30) + 1 << 30
    write_settings(directory / "host.toml", mirror)
    command = [str(RACKPOOL), f"--rack={directory}/rack"]
    subprocess.run([*command, "up", "--transport=native", "--nodes=4", "--renew-deadline=60s",
                    "--tick-interval=100ms", f"--pool-size={pool_bytes}B",
                    f"--pool-file={directory}/pool", f"--config={directory}/host.toml"], check=True)
    try:
        for image in images:
            subprocess.run([*command, "pull", f"{REGISTRY_NAME}/{image.repository}:1"], check=True)
    finally:
        subprocess.run([*command, "down"], check=True)
    return directory / "pool"


def build_erofs_image(directory: Path, image: Image) -> Path:
    """Returns a plain EROFS image with a directory for each layer of `image`."""
    with tempfile.TemporaryDirectory(dir=directory) as root:
        for digest in image.contents.layer_digests:
            (layer_directory := Path(root, digest[7:23])).mkdir()
            subprocess.run(["tar", "-xzf", image.contents.layout / "blobs/sha256" / digest[7:],
                            "-C", layer_directory], check=True)
        subprocess.run(["mkfs.erofs", "--quiet", "-Enoinline_data", directory / "erofs", root],
                       check=True)
    return directory / "erofs"


def move_to_device(path: Path, namespace_offset: int) -> None:
    """Truncates `path` while it copies, so that memory holds no byte twice."""
    with path.open("r+b") as source, path.with_name("device").open("r+b") as device:
        for offset in reversed(range(0, path.stat().st_size, COPY_BYTES)):
            if (chunk := os.pread(source.fileno(), COPY_BYTES, offset)) != bytes(COPY_BYTES):
                os.pwrite(device.fileno(), chunk, NAMESPACE_OFFSET + namespace_offset + offset)
            source.truncate(offset)


def run_guests(directory: Path, options: argparse.Namespace) -> str:
    images = build_images(directory, options)
    with start_registry(directory / "registry") as registry:
        for image in images:
            registry.link_image(image.contents.layout, image.repository, image.tag)
        pool = load_pool(directory, images, registry.host)
        erofs = build_erofs_image(directory, images[0])
        pool_bytes, erofs_bytes = ((path.stat().st_size >> 27) + 1 << 27 for path in (pool, erofs))
        device_bytes = pool_bytes + erofs_bytes + (1 << 27)
        with start_guests(directory, SCENARIO_COUNT + 1, device_bytes, core_count=6,
                          instruction_clock_count=SCENARIO_COUNT,
                          memory_mib=2048 + 5 * options.image_mb[0]) as guests:
            move_to_device(pool, 0)
            move_to_device(erofs, pool_bytes)
            shared_directory = directory / "shared"
            mirror = registry.host.replace("127.0.0.1", HOST_ADDRESS)
            write_settings(shared_directory / "node.toml", mirror)
            (shared_directory / "images.pickle").write_bytes(pickle.dumps(images))
            hosts = [Host(guest, 0, shared_directory) for guest in guests]
            for node, host in enumerate(hosts):
                host.node = node
            *measured_hosts, server = hosts
            run_on_hosts(hosts, Host.create_devices)
            run_on_hosts(hosts, Host.cache_programs)
            server.run_script(f"{RACKPOOL} pool --detach --transport native "
                              "--pool-file /dev/dax0.0")
            run_on_hosts(hosts, Host.start_node)
            for image in images:
                server.run_script(f"{RACKPOOL} pull --node {server.node} "
                                  f"{REGISTRY_NAME}/{image.repository}:1")
            print("The verifying node:", server.read_dax_counters(server.node), flush=True)
            server.stop_node("TERM")

            def run_scenario(host: Host) -> str:
                host.run_script(
                    f"dmsetup create --noudevsync --readonly erofs --table "
                    f"'0 {erofs_bytes >> 9} linear /dev/pmem1 {pool_bytes >> 9}'; dmsetup mknodes")
                host.guest.run_command(
                    "env", f"PYTHONPATH={SOURCE_DIRECTORY}/scripts:{SOURCE_DIRECTORY}/tests/system",
                    f"RACKPOOL_BUILD_DIRECTORY={RACKPOOL.parents[1]}",
                    f"PATH={os.defpath}:/usr/sbin", "/usr/bin/python3",
                    Path(__file__).resolve().with_name("zero_copy_guest.py"), host.node,
                    REGISTRY_NAME, mirror, options.repeat_count, options.idle_s,
                    timeout_s=TIMEOUT_S)
                return (shared_directory / f"starts-{host.node}.jsonl").read_text()

            return "".join(run_on_hosts(measured_hosts, run_scenario))


def write_report(output: str, options: argparse.Namespace) -> None:
    values: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for row in map(json.loads, output.splitlines()):
        for key in row.keys() - {"name"}:
            values[row["name"]][key].append(row[key])
    report = Report(options.output)

    def add_ratio(title: str, name: str, max_ratio: float, peer_title: str, peer_name: str,
                  key: str = "seconds") -> None:
        report.add_ratio(title, values[name][key], values[peer_name][key], max_ratio, peer_title)

    for launcher, first in (("run", "first"), ("containerd", "pull and first")):
        name, local = f"{launcher}, large, {first}", ("cached local files", f"{launcher}, local")
        add_ratio(f"{launcher}: {first} start", name, 1.15, *local)
        add_ratio(f"{launcher}: its processor time", name, 1.5, *local, key="processor_s")
        add_ratio(f"{launcher}: ten times the image size", name, 1.1,
                  "the small image's start", f"{launcher}, small, {first}")
        growth_mb = median(values[name]["cache_growth_mb"])
        share = growth_mb / options.working_set_mb
        report.add_target(f"{launcher}: page cache", "Under 5% of the bytes read",
                          f"{share:.1%}: {growth_mb} MB", share < 0.05)
    add_ratio("run: another image beside a first start", "run, other image beside a first start",
              1.2, "its time beside a second start", "run, other image beside a second start")
    for case in ("after the idle timeout", f"after {options.idle_s} idle seconds"):
        add_ratio(f"run: start {case}", f"run, large, {case}",
                  1.2, "a second start", "run, large, second")
    report.add_table(
        "Time and work of each start",
        "The local files are the small image's, on tmpfs. The plain EROFS image has them too, "
        "and is mounted with `dax=always` outside the timing: it is the kernel's cost without "
        "RackPool. The idle timeout, which unmounts an image, is shortened to 10 s.",
        ["Start", "Time", "Processor time", *WORK_COLUMNS.values()],
        [[name, format_range(row["seconds"]), format_seconds(median(row["processor_s"])),
          *(median(row[key]) for key in WORK_COLUMNS)] for name, row in values.items()])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true", help="use small images, and start once")
    parser.set_defaults(image_mb=[600, 6000], working_set_mb=384, repeat_count=3, idle_s=600)
    options = parser.parse_args()
    if options.quick:
        options.image_mb, options.working_set_mb, options.repeat_count = [150, 1500], 32, 1
        options.idle_s = 15
    install_prerequisites()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="zero-copy-") as directory:
        print(output := run_guests(Path(directory), options))
    write_report(output, options)


if __name__ == "__main__":
    main()
