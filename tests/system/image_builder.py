"""Builds OCI and Docker images in memory from descriptions of their layers."""

import gzip
import hashlib
import io
import json
import os
import re
import shutil
import subprocess
import tarfile
from dataclasses import dataclass, field

OCI_INDEX = "application/vnd.oci.image.index.v1+json"
OCI_MANIFEST = "application/vnd.oci.image.manifest.v1+json"
DOCKER_INDEX = "application/vnd.docker.distribution.manifest.list.v2+json"
DOCKER_MANIFEST = "application/vnd.docker.distribution.manifest.v2+json"
DEFAULT_MTIME = 1_600_000_000


def compute_digest(data):
    return "sha256:" + hashlib.sha256(data).hexdigest()


@dataclass
class Entry:
    """One tar entry. `kind` is a tarfile type; `mode` defaults to 0755 for a directory."""

    name: str
    data: bytes = b""
    kind: bytes = tarfile.REGTYPE
    mode: int | None = None
    uid: int = 0
    gid: int = 0
    mtime: float = DEFAULT_MTIME
    link_target: str = ""
    xattrs: dict = field(default_factory=dict)
    device: tuple = (0, 0)


def make_directory(name, **fields):
    return Entry(name, kind=tarfile.DIRTYPE, **fields)


def make_symlink(name, target, **fields):
    return Entry(name, kind=tarfile.SYMTYPE, link_target=target, **{"mode": 0o777, **fields})


def make_hard_link(name, target, **fields):
    return Entry(name, kind=tarfile.LNKTYPE, link_target=target, **fields)


def make_whiteout(name):
    parent, base_name = os.path.split(name)
    return Entry(os.path.join(parent, ".wh." + base_name))


def make_opaque_marker(directory):
    return Entry(os.path.join(directory, ".wh..wh..opq"))


def list_program_entries(*programs):
    """Returns entries for this machine's `programs`, in /bin, and for their shared libraries."""
    sources = {f"bin/{os.path.basename(name)}": shutil.which(name) for name in programs}
    libraries = subprocess.run(["ldd", *sources.values()], capture_output=True, text=True).stdout
    sources.update({path[1:]: path for path in re.findall(r"(/\S+) \(0x", libraries)})
    entries = []
    for name, path in sorted(sources.items()):
        with open(path, "rb") as file:
            entries.append(Entry(name, file.read(), mode=0o755))
    return entries


def build_tar(entries, tar_format=tarfile.PAX_FORMAT):
    """`entries` is a list of Entry, or a dictionary from file name to contents."""
    if isinstance(entries, dict):
        entries = [Entry(name, data) for name, data in entries.items()]
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w", format=tar_format) as archive:
        for entry in entries:
            header = tarfile.TarInfo(entry.name)
            default_mode = 0o755 if entry.kind == tarfile.DIRTYPE else 0o644
            header.mode = default_mode if entry.mode is None else entry.mode
            header.type, header.size, header.mtime = entry.kind, len(entry.data), entry.mtime
            header.uid, header.gid, header.linkname = entry.uid, entry.gid, entry.link_target
            header.devmajor, header.devminor = entry.device
            header.pax_headers = {
                "SCHILY.xattr." + name: value.decode(errors="surrogateescape")
                for name, value in entry.xattrs.items()
            }
            archive.addfile(header, io.BytesIO(entry.data))
    return output.getvalue()


@dataclass
class Layer:
    """Tests may change any field after `build_layer`, to describe the blob wrongly."""

    blob: bytes
    digest: str
    diff_id: str
    size: int
    media_type: str
    annotations: dict = field(default_factory=dict)


def build_layer(content, compression="gzip"):
    """`content` is a tar archive or what `build_tar` accepts. `compression`: gzip, zstd or none."""
    archive = content if isinstance(content, bytes) else build_tar(content)
    if compression == "gzip":
        blob = gzip.compress(archive, compresslevel=1, mtime=0)
    elif compression == "zstd":
        blob = subprocess.run(["zstd", "-c"], input=archive, capture_output=True, check=True).stdout
    else:
        blob = archive
    suffix = {"gzip": "+gzip", "zstd": "+zstd", "none": ""}[compression]
    return Layer(blob, compute_digest(blob), compute_digest(archive), len(blob),
                 "application/vnd.oci.image.layer.v1.tar" + suffix)


@dataclass
class Image:
    """An image or an index: its manifest and all that the manifest refers to."""

    manifest: bytes
    media_type: str
    blobs: dict = field(default_factory=dict)
    children: list = field(default_factory=list)
    layers: list = field(default_factory=list)
    platform: dict | None = None

    @property
    def digest(self):
        return compute_digest(self.manifest)

    @property
    def layer_bytes(self):
        """The compressed size of the distinct layers."""
        return sum({layer.digest: len(layer.blob) for layer in self.layers}.values())


def describe_layer(layer, is_docker):
    media_type = layer.media_type
    if is_docker:
        media_type = "application/vnd.docker.image.rootfs.diff.tar.gzip"
    annotations = {"annotations": layer.annotations} if layer.annotations else {}
    return {"mediaType": media_type, "digest": layer.digest, "size": layer.size, **annotations}


def build_image(layers, config=None, architecture="amd64", os_name="linux", is_docker=False):
    """Each of `layers` is a Layer or what `build_layer` accepts. `config` holds Cmd, Env, ..."""
    layers = [layer if isinstance(layer, Layer) else build_layer(layer) for layer in layers]
    platform = {"architecture": architecture, "os": os_name}
    config_blob = json.dumps({
        **platform,
        "config": {"Env": ["PATH=/usr/bin:/bin"], **(config or {})},
        "rootfs": {"type": "layers", "diff_ids": [layer.diff_id for layer in layers]},
    }).encode()
    config_type = ("application/vnd.docker.container.image.v1+json" if is_docker
                   else "application/vnd.oci.image.config.v1+json")
    media_type = DOCKER_MANIFEST if is_docker else OCI_MANIFEST
    manifest = json.dumps({
        "schemaVersion": 2,
        "mediaType": media_type,
        "config": {"mediaType": config_type, "digest": compute_digest(config_blob),
                   "size": len(config_blob)},
        "layers": [describe_layer(layer, is_docker) for layer in layers],
    }).encode()
    blobs = {layer.digest: layer.blob for layer in layers}
    blobs[compute_digest(config_blob)] = config_blob
    return Image(manifest, media_type, blobs, layers=layers, platform=platform)


def build_index(children, is_docker=False):
    media_type = DOCKER_INDEX if is_docker else OCI_INDEX
    entries = [
        {"mediaType": child.media_type, "digest": child.digest, "size": len(child.manifest),
         **({"platform": child.platform} if child.platform else {})}
        for child in children
    ]
    manifest = json.dumps({"schemaVersion": 2, "mediaType": media_type, "manifests": entries})
    return Image(manifest.encode(), media_type, children=list(children))
