#!/usr/bin/python3
"""Times zero-copy starts in a QEMU guest, against cached local files in the same guest.

One working set is read from a small and a large image. The guest has one emulated core, whose clock
counts 1 ns for each instruction and real time while it idles. So its times are independent of this
machine's load, but omit the cost of memory accesses and flushes. Each start's work is therefore
counted too. Needs root. Prints a JSON line for each start, and then the medians.
"""

import argparse
import json
import os
import pickle
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(SOURCE_DIRECTORY / "scripts")]

from guest_commands import RACKPOOL, Host, build_reader, install_prerequisites  # noqa: E402
from guests import HOST_ADDRESS, start_guests  # noqa: E402
from images import Image, list_regular_files  # noqa: E402
from loopback_registry import start_registry  # noqa: E402
from real_image import LayerPlan, build_image, plan_layers  # noqa: E402
from working_set import write_lists  # noqa: E402

REGISTRY_NAME = "registry.invalid"
# Where the data of an NVDIMM namespace starts.
NAMESPACE_OFFSET = 2 << 20
TIMEOUT_S = 3600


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
    subprocess.run([*command, "up", "--transport=native", "--nodes=2", "--renew-deadline=60s",
                    "--tick-interval=100ms", f"--pool-size={pool_bytes}B",
                    f"--pool-file={directory}/pool", f"--config={directory}/host.toml"], check=True)
    try:
        for image in images:
            subprocess.run([*command, "pull", f"{REGISTRY_NAME}/{image.repository}:1"], check=True)
    finally:
        subprocess.run([*command, "down"], check=True)
    return directory / "pool"


def run_guests(directory: Path, options: argparse.Namespace) -> str:
    images = build_images(directory, options)
    with start_registry(directory / "registry") as registry:
        for image in images:
            registry.link_image(image.contents.layout, image.repository, image.tag)
        pool = load_pool(directory, images, registry.host)
        device_bytes = (pool.stat().st_size >> 27) + 2 << 27
        with start_guests(directory, 2, device_bytes, core_count=1, instruction_clock_index=1,
                          memory_mib=2048 + 5 * options.image_mb[0]) as guests:
            subprocess.run(["dd", f"if={pool}", f"of={directory}/device", f"bs={NAMESPACE_OFFSET}",
                            "seek=1", "conv=notrunc,sparse", "status=none"], check=True)
            pool.unlink()
            shared_directory = directory / "shared"
            mirror = registry.host.replace("127.0.0.1", HOST_ADDRESS)
            write_settings(shared_directory / "node.toml", mirror)
            (shared_directory / "images.pickle").write_bytes(pickle.dumps(images))
            for digest in images[0].contents.layer_digests:
                archive = shutil.copy(images[0].contents.layout / "blobs/sha256" / digest[7:],
                                      shared_directory / f"{digest[7:23]}.tar.gz")
                subprocess.run(["gunzip", archive], check=True)
            server, measured = (Host(guest, 0, shared_directory) for guest in guests)
            server.node = 1
            for host in (server, measured):
                host.create_devices()
            server.run_script(f"{RACKPOOL} pool --detach --transport native "
                              "--pool-file /dev/dax0.0")
            for host in (server, measured):
                host.start_node()
            for image in images:
                server.run_script(f"{RACKPOOL} pull --node 1 {REGISTRY_NAME}/{image.repository}:1")
            print("The verifying node:", json.dumps(server.read_dax_counters(1)), flush=True)
            server.stop_node("TERM")
            measured.guest.run_command(
                "env", f"PYTHONPATH={SOURCE_DIRECTORY}/scripts:{SOURCE_DIRECTORY}/tests/system",
                f"RACKPOOL_BUILD_DIRECTORY={RACKPOOL.parents[1]}", f"PATH={os.defpath}:/usr/sbin",
                "/usr/bin/python3", Path(__file__).resolve().with_name("zero_copy_guest.py"),
                REGISTRY_NAME, mirror, options.repeat_count, *options.launchers,
                timeout_s=TIMEOUT_S)
            return (shared_directory / "starts.jsonl").read_text()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--image-mb", type=int, nargs=2, default=[600, 6000])
    parser.add_argument("--working-set-mb", type=int, default=384)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--launchers", nargs="+", choices=["run", "containerd"],
                        default=["run", "containerd"])
    options = parser.parse_args()
    install_prerequisites()
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="zero-copy-") as directory:
        print(output := run_guests(Path(directory), options))
    rows_by_name = defaultdict(list)
    for row in map(json.loads, output.splitlines()):
        rows_by_name[row.pop("name")].append(row)
    for name, rows in rows_by_name.items():
        medians = {key: statistics.median(row[key] for row in rows) for key in rows[0]}
        print(f"{name}:", ", ".join(f"{key} {value:g}" for key, value in medians.items()))


if __name__ == "__main__":
    main()
