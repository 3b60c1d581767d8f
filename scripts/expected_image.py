"""Copies an image, and computes its expected contents independently of RackPool."""

import hashlib
import json
import posixpath
import re
import shutil
import subprocess
import tarfile
from dataclasses import dataclass
from pathlib import Path

from loopback_registry import Registry

SKOPEO_COPY = ["skopeo", "--insecure-policy", "copy", "--quiet"]
SKOPEO_TRANSPORTS = ("docker://", "oci:", "oci-archive:", "docker-archive:", "dir:")
# The runtime mounts other file systems over these.
HIDDEN_PREFIXES = ("/dev/", "/proc/", "/sys/")


def copy_image(source: str, reference: str) -> None:
    """Pushes the image `source`, a reference or a skopeo source, to the loopback `reference`."""
    if not source.startswith(SKOPEO_TRANSPORTS):
        source = f"docker://{source}"
    is_loopback = re.match(r"docker://(localhost|127\.[\d.]+|\[::1\])[:/]", source)
    subprocess.run([*SKOPEO_COPY, f"--src-tls-verify={not is_loopback}", "--dest-tls-verify=false",
                    source, f"docker://{reference}"], check=True)


@dataclass
class ExpectedImage:
    digests_by_path: dict[str, str]
    # What one pull downloads.
    blob_bytes: int
    layer_count: int
    layer_bytes: int


def apply_layer(archive_path: Path, digests_by_path: dict[str, str]) -> dict[str, str]:
    """Returns the SHA-256 of each regular file after the layer `archive_path` is applied."""
    added: dict[str, str] = {}
    # Lower files at or under `removed` paths are hidden, and those under `emptied` paths.
    removed, emptied, directories = set(), set(), set()
    with tarfile.open(archive_path) as archive:
        for entry in archive:
            path = posixpath.normpath("/" + entry.name.lstrip("/"))
            parent, name = posixpath.split(path)
            if name == ".wh..wh..opq":
                emptied.add(parent)
            elif name.startswith(".wh."):
                removed.add(posixpath.join(parent, name[4:]))
            elif entry.isdir():
                directories.add(path)
            else:
                removed.add(path)
                target = posixpath.normpath("/" + entry.linkname.lstrip("/"))
                if entry.islnk() and (digest := added.get(target, digests_by_path.get(target))):
                    added[path] = digest
                elif entry.isreg() and (file := archive.extractfile(entry)):
                    hasher = hashlib.sha256()
                    while chunk := file.read(1 << 20):
                        hasher.update(chunk)
                    added[path] = hasher.hexdigest()
                else:
                    added.pop(path, None)
    hidden_parents = removed | emptied
    return {path: digest for path, digest in digests_by_path.items()
            if path not in removed and path not in directories
            and hidden_parents.isdisjoint(map(str, Path(path).parents))} | added


def load_expected_image(reference: str, registry: Registry, directory: Path) -> ExpectedImage:
    """Pulls `reference` with skopeo into the temporary `directory`, and hashes its files."""
    subprocess.run([*SKOPEO_COPY, "--src-tls-verify=false", "--dest-decompress",
                    f"docker://{reference}", f"dir:{directory}"], check=True)
    manifest = json.loads((directory / "manifest.json").read_text())
    layers = [directory / layer["digest"].removeprefix("sha256:") for layer in manifest["layers"]]
    digests_by_path: dict[str, str] = {}
    for layer in layers:
        digests_by_path = apply_layer(layer, digests_by_path)
    layer_bytes = sum(layer.stat().st_size for layer in layers)
    shutil.rmtree(directory)
    return ExpectedImage(drop_hidden_files(digests_by_path), registry.count_blob_bytes(),
                         len(layers), layer_bytes)


def drop_hidden_files(digests_by_path: dict[str, str]) -> dict[str, str]:
    return {path: digest for path, digest in digests_by_path.items()
            if not path.startswith(HIDDEN_PREFIXES)}
