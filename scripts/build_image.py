#!/usr/bin/python3
"""Builds the chart's container image from the programs in build/, as an OCI layout.

Usage: scripts/build_image.py [OUTPUT_DIRECTORY]   (default: build/image)

It needs the Debian packages busybox-static and patchelf. The installer copies the programs to hosts
of any distribution, so they get their own libraries and dynamic linker, at one absolute path.
"""

import gzip
import hashlib
import io
import json
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
PACKAGING_DIRECTORY = SOURCE_DIRECTORY / "packaging"
MEDIA_TYPE_PREFIX = "application/vnd.oci.image."
ENTRYPOINT_COMMANDS = "sh cp find mkdir mv nsenter rm sleep sync".split()
SEARCH_PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin:/opt/bin"


def create_bundle(root: Path) -> None:
    """Creates opt/rackpool/versions/ID under `root`, where ID is a hash of the contents."""
    bundle = root / "bundle"
    subprocess.run(["cmake", "--install", SOURCE_DIRECTORY / "build", "--prefix", bundle,
                    "--strip"], stdout=subprocess.DEVNULL, check=True)
    for name in ("include", "lib", "share"):
        shutil.rmtree(bundle / name)
    programs = [path for path in (bundle / "bin").iterdir() if path.read_bytes()[:4] == b"\x7fELF"]
    (bundle / "lib").mkdir()
    (bundle / "share").mkdir()
    libraries = subprocess.check_output(["ldd", *programs], text=True)
    for library in set(re.findall(r"(/\S+) \(0x", libraries)):
        shutil.copy(library, bundle / "lib")
    shutil.copy(PACKAGING_DIRECTORY / "kubernetes/rackpool-host.sh", bundle / "bin/rackpool-host")
    shutil.copy(PACKAGING_DIRECTORY / "systemd/rackpool-node.service", bundle / "share")

    contents_hash = hashlib.sha256()
    for path in sorted(bundle.glob("*/*")):
        contents_hash.update(path.read_bytes())
    host_path = Path("/opt/rackpool/versions", contents_hash.hexdigest()[:16])
    for program in programs:
        # Unlike DT_RUNPATH, DT_RPATH also applies to the libraries' own dependencies.
        subprocess.run(["patchelf", "--set-interpreter", host_path / "lib/ld-linux-x86-64.so.2",
                        "--force-rpath", "--set-rpath", host_path / "lib", program], check=True)
    (root / host_path.parent.relative_to("/")).mkdir(parents=True)
    bundle.rename(root / host_path.relative_to("/"))
    (root / "bin").mkdir()
    (root / "bin/rackpool").symlink_to(host_path / "bin/rackpool")


def reset_metadata(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid = entry.gid = entry.mtime = 0
    entry.uname = entry.gname = ""
    entry.mode = 0o755 if entry.mode & 0o100 else 0o644
    return entry


def build_layer() -> bytes:
    """Returns a tar archive that depends only on the files' contents."""
    archive = io.BytesIO()
    with tempfile.TemporaryDirectory() as directory, tarfile.open(None, "w", archive) as writer:
        root = Path(directory)
        create_bundle(root)
        shutil.copy("/bin/busybox", root / "bin")
        for name in ENTRYPOINT_COMMANDS:
            (root / "bin" / name).symlink_to("busybox")
        shutil.copy(PACKAGING_DIRECTORY / "kubernetes/entrypoint.sh", root)
        for path in sorted(root.iterdir()):
            writer.add(path, path.name, filter=reset_metadata)
    return archive.getvalue()


def write_blob(layout: Path, media_type: str, contents: bytes) -> dict[str, Any]:
    """Returns the blob's descriptor."""
    digest = hashlib.sha256(contents).hexdigest()
    (layout / "blobs/sha256" / digest).write_bytes(contents)
    return {"mediaType": MEDIA_TYPE_PREFIX + media_type, "digest": f"sha256:{digest}",
            "size": len(contents)}


def write_layout(layout: Path, layer: bytes) -> None:
    (layout / "blobs/sha256").mkdir(parents=True, exist_ok=True)
    config = {
        "architecture": "amd64", "os": "linux",
        "config": {"Entrypoint": ["/entrypoint.sh"], "Env": [f"PATH={SEARCH_PATH}"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]}}
    manifest = {
        "schemaVersion": 2, "mediaType": MEDIA_TYPE_PREFIX + "manifest.v1+json",
        "config": write_blob(layout, "config.v1+json", json.dumps(config).encode()),
        "layers": [write_blob(layout, "layer.v1.tar+gzip", gzip.compress(layer, 6, mtime=0))]}
    descriptor = write_blob(layout, "manifest.v1+json", json.dumps(manifest).encode())
    (layout / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": [descriptor]}))
    (layout / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')


if __name__ == "__main__":
    output_directory = Path(sys.argv[1]) if len(sys.argv) > 1 else SOURCE_DIRECTORY / "build/image"
    write_layout(output_directory, build_layer())
    print(f"oci:{output_directory}")
