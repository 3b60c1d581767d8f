#!/usr/bin/env python3
"""Builds an OCI image of a given size from this machine's Debian packages, and pushes it.

The bottom layer has a shell, the core utilities and Python. Further layers of up to 400 MB have
the other packages in alphabetical order, so images of different sizes share layers. If the machine
has too few packages, files of random bytes make up the rest.
"""

import argparse
import fcntl
import hashlib
import json
import os
import random
import re
import stat
import struct
import subprocess
import tempfile
import zlib
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

BASE_PACKAGES = ("bash", "coreutils", "dash", "findutils", "grep", "python3", "sed", "util-linux")
DEFAULT_COMMAND = ("python3",)
LAYER_BYTES = 400_000_000
RANDOM_FILE_BYTES = 50_000_000
CHUNK_BYTES = 1 << 20
GZIP_HEADER = bytes([0x1F, 0x8B, 8, 0, 0, 0, 0, 0, 0, 3])
MEDIA_TYPE_PREFIX = "application/vnd.oci.image."
DEFAULT_CACHE_DIRECTORY = Path.home() / ".cache/rackpool/images"

Document = dict[str, Any]


@dataclass(frozen=True)
class RealImage:
    """`layout` is a directory in the OCI image layout, with one image."""

    layout: Path
    layer_digests: list[str]
    compressed_bytes: int
    uncompressed_bytes: int


@dataclass
class LayerPlan:
    # Absolute paths on this machine, and their sizes.
    sizes_by_path: dict[str, int]
    is_base: bool = False
    random_bytes: int = 0
    # A directory with further contents. Its name must change whenever they do.
    extra_directory: Path | None = None

    def count_bytes(self) -> int:
        return sum(self.sizes_by_path.values()) + self.random_bytes


def run_query(*arguments: str) -> str:
    return subprocess.run(["dpkg-query", *arguments], capture_output=True, check=True,
                          text=True, errors="surrogateescape").stdout


def list_packages(base_packages: Sequence[str] = BASE_PACKAGES) -> tuple[list[str], list[str]]:
    """Returns `base_packages` with their dependencies, and the other installed packages."""
    fields = "${db:Status-Status}\t${Package}\t${binary:Package}\t${Pre-Depends},${Depends}\n"
    rows = [line.split("\t") for line in run_query("-W", "-f", fields).splitlines()]
    installed = {row[1]: row for row in rows if row[0] == "installed"}
    base: set[str] = set()
    pending = list(base_packages)
    while pending:
        name = pending.pop()
        if name in installed and name not in base:
            base.add(name)
            pending += re.findall(r"(?:^|,)\s*([a-z0-9.+-]+)", installed[name][3])
    return ([installed[name][2] for name in sorted(base)],
            [installed[name][2] for name in sorted(installed.keys() - base)])


def list_package_files(packages: list[str]) -> Iterator[tuple[str, int]]:
    """Yields readable files under /usr and /opt, so none of the machine's configuration."""
    real_directories: dict[str, str] = {}
    for line in run_query("-L", *packages).splitlines():
        directory, name = os.path.split(line)
        if directory not in real_directories:
            real_directories[directory] = os.path.realpath(directory)
        directory = real_directories[directory]
        if not line.startswith("/") or not directory.startswith(("/usr/", "/opt/")):
            continue
        paths = [f"{directory}/{name}"]
        if name.endswith(".py"):
            paths.append(f"{directory}/__pycache__/{name[:-3]}.cpython-311.pyc")
        for path in paths:
            try:
                status = os.lstat(path)
            except OSError:
                continue
            if status.st_mode & stat.S_IROTH and not stat.S_ISDIR(status.st_mode):
                yield path, status.st_size


def plan_layers(target_bytes: int) -> list[LayerPlan]:
    base_packages, other_packages = list_packages()
    plans = [LayerPlan(dict(list_package_files(base_packages)), is_base=True)]
    remaining_bytes = target_bytes - plans[0].count_bytes()
    used_paths, layer_bytes = set(plans[0].sizes_by_path), LAYER_BYTES
    for path, size in list_package_files(other_packages) if remaining_bytes > 0 else ():
        if size > remaining_bytes or path in used_paths:
            continue
        if layer_bytes + size > LAYER_BYTES:
            plans.append(LayerPlan({}))
            layer_bytes = 0
        plans[-1].sizes_by_path[path] = size
        used_paths.add(path)
        layer_bytes, remaining_bytes = layer_bytes + size, remaining_bytes - size
        if remaining_bytes < target_bytes // 1000:
            return plans
    for offset in range(0, remaining_bytes, LAYER_BYTES):
        plans.append(LayerPlan({}, random_bytes=min(LAYER_BYTES, remaining_bytes - offset)))
    return plans


def write_generated_files(plan: LayerPlan, layer_index: int, root: Path) -> None:
    """Writes the part of a layer that no package lists."""
    if plan.is_base:
        for name, mode in (("etc", 0o755), ("root", 0o700), ("tmp", 0o1777)):
            (root / name).mkdir()
            (root / name).chmod(mode)
        for name in ("bin", "lib", "lib64", "sbin"):
            (root / name).symlink_to(f"usr/{name}")
        for name in ("passwd", "group"):
            master = Path(f"/usr/share/base-passwd/{name}.master")
            (root / "etc" / name).write_bytes(master.read_bytes())
    generator = random.Random(layer_index)
    for offset in range(0, plan.random_bytes, RANDOM_FILE_BYTES):
        (root / "data").mkdir(exist_ok=True)
        (root / f"data/random-{layer_index}-{offset}").write_bytes(
            generator.randbytes(min(RANDOM_FILE_BYTES, plan.random_bytes - offset)))


def compress_chunk(chunk: bytes) -> bytes:
    compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS)
    return compressor.compress(chunk) + compressor.flush(zlib.Z_SYNC_FLUSH)


def compress_stream(source: IO[bytes], output: IO[bytes], executor: Executor) -> tuple[str, int]:
    """Writes one gzip member, as pigz does. Returns the digest and the size of `source`."""
    hasher, checksum, size = hashlib.sha256(), 0, 0
    pending: deque[Future[bytes]] = deque()
    output.write(GZIP_HEADER)
    while chunk := source.read(CHUNK_BYTES):
        pending.append(executor.submit(compress_chunk, chunk))
        hasher.update(chunk)
        checksum, size = zlib.crc32(chunk, checksum), size + len(chunk)
        if len(pending) > 32:
            output.write(pending.popleft().result())
    output.writelines(future.result() for future in pending)
    output.write(zlib.compress(b"", wbits=-zlib.MAX_WBITS))
    output.write(struct.pack("<II", checksum, size % 2**32))
    return f"sha256:{hasher.hexdigest()}", size


def store_blob(source: Path, cache_directory: Path, kind: str) -> Document:
    """Moves `source` into the cache and returns its descriptor."""
    with source.open("rb") as file:
        digest = hashlib.file_digest(file, "sha256").hexdigest()
    size = source.replace(cache_directory / "blobs/sha256" / digest).stat().st_size
    return {"mediaType": MEDIA_TYPE_PREFIX + kind, "digest": f"sha256:{digest}", "size": size}


def store_document(document: Document, cache_directory: Path, kind: str) -> Document:
    (cache_directory / "new.json").write_text(json.dumps(document))
    return store_blob(cache_directory / "new.json", cache_directory, kind)


def build_layer(plan: LayerPlan, layer_index: int, cache_directory: Path,
                executor: Executor) -> Document:
    """Returns the layer's descriptor, diffID and uncompressed size."""
    key = hashlib.sha256(ascii((plan, layer_index)).encode()).hexdigest()
    record = cache_directory / f"layer-{key}.json"
    if record.exists():
        return dict(json.loads(record.read_text()))
    with tempfile.TemporaryDirectory(dir=cache_directory) as directory:
        root, names_file, blob = (Path(directory, name) for name in ("root", "names", "blob"))
        root.mkdir()
        write_generated_files(plan, layer_index, root)
        parents = {os.path.dirname(path) for path in plan.sizes_by_path}
        directories = {str(ancestor) for parent in map(Path, parents)
                       for ancestor in (parent, *parent.parents[:-1])}
        paths = sorted(directories | plan.sizes_by_path.keys(), key=lambda path: path.split("/"))
        names_file.write_bytes(b"".join(os.fsencode(path[1:]) + b"\0" for path in paths))
        command = ["tar", "-c", "--owner=0", "--group=0", "--numeric-owner", "--sort=name"]
        for source in filter(None, (root, plan.extra_directory)):
            command += ["-C", str(source), *sorted(os.listdir(source))]
        if paths:
            command += ["-C", "/", "--no-recursion", "--null", "-T", str(names_file)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as tar, blob.open("wb") as output:
            assert tar.stdout
            diff_id, size = compress_stream(tar.stdout, output, executor)
        if tar.returncode != 0:
            raise subprocess.CalledProcessError(tar.returncode, command)
        layer = {"descriptor": store_blob(blob, cache_directory, "layer.v1.tar+gzip"),
                 "diff_id": diff_id, "size": size}
        names_file.write_text(json.dumps(layer))
        names_file.replace(record)
    return layer


def write_layout(layers: list[Document], cache_directory: Path,
                 command: Sequence[str] = DEFAULT_COMMAND) -> Path:
    config = {
        "architecture": "amd64", "os": "linux",
        "config": {"Env": ["PATH=/usr/sbin:/usr/bin", "LANG=C.UTF-8"], "Cmd": command},
        "rootfs": {"type": "layers", "diff_ids": [layer["diff_id"] for layer in layers]},
    }
    manifest = store_document({
        "schemaVersion": 2, "mediaType": MEDIA_TYPE_PREFIX + "manifest.v1+json",
        "config": store_document(config, cache_directory, "config.v1+json"),
        "layers": [layer["descriptor"] for layer in layers],
    }, cache_directory, "manifest.v1+json")
    layout = cache_directory / f"image-{manifest['digest'][7:23]}"
    if not (layout / "blobs").exists():
        layout.mkdir(exist_ok=True)
        (layout / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')
        manifest["annotations"] = {"org.opencontainers.image.ref.name": "latest"}
        index = {"schemaVersion": 2, "manifests": [manifest]}
        (layout / "index.json").write_text(json.dumps(index))
        (layout / "blobs").symlink_to("../blobs")
    return layout


def build_image(plans: Sequence[LayerPlan], cache_directory: Path = DEFAULT_CACHE_DIRECTORY,
                command: Sequence[str] = DEFAULT_COMMAND) -> RealImage:
    cache_directory = cache_directory.absolute()
    (cache_directory / "blobs/sha256").mkdir(parents=True, exist_ok=True)
    thread_count = len(os.sched_getaffinity(0))
    with (open(cache_directory / "lock", "w") as lock,
          ThreadPoolExecutor(thread_count) as compressors,
          ThreadPoolExecutor(thread_count) as builders):
        fcntl.flock(lock, fcntl.LOCK_EX)
        layers = list(builders.map(
            lambda index: build_layer(plans[index], index, cache_directory, compressors),
            range(len(plans))))
        return RealImage(write_layout(layers, cache_directory, command),
                         [layer["descriptor"]["digest"] for layer in layers],
                         sum(layer["descriptor"]["size"] for layer in layers),
                         sum(layer["size"] for layer in layers))


def build_real_image(target_bytes: int = 0,
                     cache_directory: Path = DEFAULT_CACHE_DIRECTORY) -> RealImage:
    """Returns an image with about `target_bytes` of files, and at least the bottom layer."""
    return build_image(plan_layers(target_bytes), cache_directory)


def push_image(image: RealImage, reference: str) -> str:
    """Pushes `image` to a registry that speaks plain HTTP, and returns `reference`."""
    subprocess.run(["skopeo", "--insecure-policy", "copy", "--quiet", "--dest-tls-verify=false",
                    "--preserve-digests", f"oci:{image.layout}", f"docker://{reference}"],
                   check=True)
    return reference


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bytes", type=float, default=0, help="total file size, such as 1.7e9")
    parser.add_argument("--cache-directory", type=Path, default=DEFAULT_CACHE_DIRECTORY)
    parser.add_argument("--push", metavar="REFERENCE", help="such as 127.0.0.1:5000/python:latest")
    options = parser.parse_args()
    image = build_real_image(int(options.bytes), options.cache_directory)
    if options.push:
        push_image(image, options.push)
    print(json.dumps(vars(image), default=str))


if __name__ == "__main__":
    main()
