"""Known issue: a node ignores the table of contents of an eStargz layer."""

import gzip
import json
import struct
import time

from container_fixtures import (create_registry, generate_bytes, requires_containers,  # noqa: F401
                                start_shell)
from expected_failures import expect_promise, mark_known_issue
from image_builder import (Entry, Layer, build_image, build_tar, compute_digest,
                           list_program_entries)
from slow_proxy import SlowProxy

pytestmark = requires_containers

BLOCK_BYTES, BYTES_PER_SECOND = 512, 1_500_000


def build_estargz_layer(entries):
    """Each entry must be a regular file of 1 byte to 4 MiB, which is one chunk."""
    blob, archive, records = bytearray(), bytearray(), []

    def append_member(data):
        blob.extend(gzip.compress(data, 1, mtime=0))
        archive.extend(data)

    for entry in entries:
        blocks, digest = build_tar([entry]), compute_digest(entry.data)
        append_member(blocks[:BLOCK_BYTES])
        records.append({"name": entry.name, "type": "reg", "size": len(entry.data),
                        "mode": entry.mode or 0o644, "offset": len(blob), "digest": digest,
                        "chunkDigest": digest})
        append_member(blocks[BLOCK_BYTES:][:len(entry.data) + -len(entry.data) % BLOCK_BYTES])
    table, table_offset = json.dumps({"version": 1, "entries": records}).encode(), len(blob)
    append_member(build_tar({"stargz.index.json": table}))
    # The footer is an empty gzip member, whose extra field has `table_offset`.
    blob.extend(b"\x1f\x8b\x08\x04\0\0\0\0\0\xff" + struct.pack("<H2sH", 26, b"SG", 22)
                + b"%016xSTARGZ" % table_offset + b"\x01\0\0\xff\xff" + bytes(8))
    return Layer(bytes(blob), compute_digest(blob), compute_digest(archive), len(blob),
                 "application/vnd.oci.image.layer.v1.tar+gzip",
                 {"containerd.io/snapshot/stargz/toc.digest": compute_digest(table)})


@mark_known_issue("Only a start index lets a container start before its layers have loaded.")
def test_estargz_image_starts_before_its_layer_has_loaded(make_rack, registry):
    layer = build_estargz_layer([
        *list_program_entries("sh"), Entry(".prefetch.landmark", b"\x0f"),
        *(Entry(f"unread{index}", generate_bytes(3_000_000, index)) for index in range(2))])
    registry.push_image("app", build_image([layer]))
    rack = make_rack(1, "64MiB", "fast")
    with SlowProxy(registry.port, BYTES_PER_SECOND) as proxy:
        start_time = time.monotonic()
        container = start_shell(rack, f"{proxy.host}/app", "true")
        start_duration_s = time.monotonic() - start_time
        container.communicate()
    assert container.returncode == 0
    download_duration_s = layer.size / BYTES_PER_SECOND
    expect_promise(start_duration_s < 0.75 * download_duration_s,
                   f"the start took {start_duration_s} s, and the layer {download_duration_s} s")
