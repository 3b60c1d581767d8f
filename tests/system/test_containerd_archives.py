"""Unusual tar archives give the files that containerd unpacks from them."""

import os
import struct
import subprocess
import uuid

import pytest
from hypothesis import HealthCheck, given, settings, strategies as st

from container_fixtures import create_registry, requires_containers  # noqa: F401
from image_builder import build_image, build_layer
from test_overlayfs_equivalence import (  # noqa: F401
    EXAMPLE_COUNT, compare_with_containerd, start_containerd)

pytestmark = requires_containers

END = bytes(1024)
GNU_MAGIC = b"ustar  \0"
FIELD_OFFSETS = dict(name=0, mode=100, uid=108, gid=116, size=124, mtime=136, kind=156, link=157,
                     magic=257, major=329, minor=337, prefix=345, trailer=508)
ACCESS_ACL = "SCHILY.xattr.system.posix_acl_access"
DEFAULT_ACL = "SCHILY.xattr.system.posix_acl_default"


def encode_entry(name, data=b"", has_signed_checksum=False, **fields):
    """`fields` holds the bytes of header fields."""
    block = bytearray(512)
    for field, value in {"name": name, "mode": b"0000640", "size": b"%011o" % len(data),
                         "mtime": b"1750", "kind": b"0", "magic": b"ustar\x0000", **fields}.items():
        block[FIELD_OFFSETS[field]:FIELD_OFFSETS[field] + len(value)] = value
    block[148:156] = b" " * 8
    checksum = sum(struct.unpack("512b" if has_signed_checksum else "512B", block))
    block[148:155] = b"%06o\0" % checksum
    return bytes(block) + data + bytes(-len(data) % 512)


def encode_pax(records, kind=b"x", name=b"pax"):
    """`records` is a dictionary or a list of pairs."""
    data = b""
    for key, value in records.items() if isinstance(records, dict) else records:
        record = b" %s=%s\n" % (key.encode(), value)
        data += b"%06d" % (len(record) + 6) + record
    return encode_entry(name, data, kind=kind)


def encode_acl(*entries, version=2):
    return struct.pack("<I", version) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


MINIMAL_ACL = encode_acl((1, 7, 0), (4, 5, 0), (32, 1, 0))
NAMED_ACL = encode_acl((1, 7, 9), (2, 7, 1000), (4, 6, 0), (8, 5, 50), (16, 7, 0), (32, 7, 0))
FILE, NEXT_FILE = encode_entry(b"f", b"text"), encode_entry(b"next", b"more")
SPARSE_SIZES = {"GNU.sparse.size": b"9000", "GNU.sparse.numblocks": b"2"}

ARCHIVES = {
    "no padding": FILE[:516],
    "partial padding": FILE[:600],
    "one end block": FILE + END[:512],
    "data after the end": FILE + END + b"trailing",
    "PAX header without an entry": FILE + encode_pax({"path": b"x"}) + END,
    "40 global headers": encode_pax({"uid": b"7"}, b"g") * 40 + FILE,
    "global header in a directory": encode_pax({}, b"g", b"tmp/GlobalHead.1") + FILE,
    "global header on a file": FILE + NEXT_FILE + encode_pax({"path": b"f"}, b"g"),
    "PAX header before a global one": encode_pax({"uid": b"7"}) + encode_pax({}, b"g") + FILE,
    "40 PAX headers": encode_pax({"uid": b"7"}) * 39 + encode_pax({"gid": b"8"}) + FILE,
    "empty PAX values": encode_pax(dict.fromkeys(["size", "path", "uid", "mtime"], b"")) + FILE,
    "PAX size": encode_pax({"size": b"+2"}) + FILE + NEXT_FILE,
    "long path over PAX path": (encode_entry(b"L", b"long\0x", kind=b"L")
                                + encode_pax({"path": b"pax"}) + FILE),
    "regular file with a slash": encode_entry(b"f/", b"text") + NEXT_FILE,
    "legacy directory": encode_entry(b"d/", kind=b"\0", size=b"1000") + NEXT_FILE,
    "sizes without data": b"".join(encode_entry(b"n" + kind, kind=kind, size=b"1000", link=b"n6",
                                                major=b"1") for kind in b"6 1 2 3 4 5".split()),
    "no magic": encode_entry(b"f", b"text", magic=b"", prefix=b"unused", major=b"invalid"),
    "unknown ustar version": encode_entry(b"f", magic=b"ustar\0xx", prefix=b"a/b"),
    "star": encode_entry(b"f", prefix=b"p" * 131 + b"1750", trailer=b"tar\0"),
    "prefix of old Go": encode_entry(b"f", magic=GNU_MAGIC, prefix=b"a/b"),
    "GNU times": encode_entry(b"f", magic=GNU_MAGIC, prefix=b"00000001750"),
    "signed checksum": encode_entry(b"\xff\xfe", has_signed_checksum=True),
    "binary numbers": encode_entry(b"f", b"text", size=b"\x80" + bytes(10) + b"\4",
                                   uid=b"\x80\0\0\1\0\0\0\7", mtime=b"\xff" * 12),
    "unchanged ids": (encode_entry(b"d", kind=b"5", mode=b"2755", gid=b"7")
                      + encode_pax({"uid": b"-1", "gid": b"4294967295"}) + encode_entry(b"d/f")),
    "type bits in the mode": encode_entry(b"f", b"text", mode=b"0040755"),
    "large device numbers": encode_entry(b"c", kind=b"3", major=b"7770001", minor=b"7777777"),
    "whiteouts of any type": (encode_entry(b".wh.a", b"text", kind=b"Z")
                              + encode_entry(b".wh.b", kind=b"2") + FILE),
    "root of any type": encode_entry(b"", b"text") + encode_entry(b".", kind=b"V") + FILE,
    "AppleDouble file": encode_entry(b"._f", b"resource") + FILE,
    "sparse 0.0": encode_pax([*SPARSE_SIZES.items(), *[
        pair for offset in (b"1", b"8000")
        for pair in [("GNU.sparse.offset", offset), ("GNU.sparse.numbytes", b"2")]]]) + FILE,
    "sparse 0.1": encode_pax({**SPARSE_SIZES, "GNU.sparse.map": b"1,4,9000,0",
                              "GNU.sparse.name": b"sparse"}) + FILE + NEXT_FILE,
    "sparse 1.0": (encode_pax({"GNU.sparse.major": b"1", "GNU.sparse.minor": b"0",
                               "GNU.sparse.realsize": b"300000"})
                   + encode_entry(b"f", (b"200\n" + b"".join(
                       b"%d\n1\n" % (index * 1000) for index in range(200))).ljust(2048, b"\0")
                       + bytes(range(200))) + NEXT_FILE),
    "unknown sparse format": encode_pax({"GNU.sparse.major": b"2", **SPARSE_SIZES}) + FILE,
    "records of other tools": encode_pax({
        "SCHILY.acl.access": b"user::rw-,user:1000:rw-,group::rw-,mask::rw-,other::---",
        "SCHILY.acl.default": b"invalid", "SCHILY.realsize": b"9", "SUN.holesdata": b" 0 1",
        "LIBARCHIVE.xattr.security.capability": b"AQAAAgAgAAAAAAAAAAAAAAAAAAA",
        "RHT.security.selinux": b"label", "hdrcharset": b"unknown"}) + FILE,
    "device records": encode_pax({"SCHILY.devmajor": b"9"}) + encode_entry(b"c", kind=b"3",
                                                                           major=b"1"),
    "xattr names": encode_pax({"SCHILY.xattr.user.a%20b": b"1", "SCHILY.xattr.other.a": b"2",
                               "SCHILY.xattr.user." + "n" * 200: b""}) + FILE,
    "ACL mask": encode_pax({ACCESS_ACL: NAMED_ACL}) + FILE,
    "ACL that the mode expresses": encode_pax({ACCESS_ACL: MINIMAL_ACL}) + FILE,
    "default ACL": (encode_pax({DEFAULT_ACL: NAMED_ACL}) + encode_entry(b"d", kind=b"5")
                    + encode_entry(b"d/implied/f") + encode_entry(b"d/s", kind=b"2", link=b"f")
                    + encode_entry(b"d/fifo", kind=b"6")),
}


@pytest.fixture(name="compare_archives")
def create_comparison(rack, registry, containerd, tmp_path):
    """Returns a function that compares an image's trees, and says whether containerd accepts it."""
    def compare_archives(archives):
        name = uuid.uuid4().hex
        reference = registry.push_image(name, build_image(map(build_layer, archives)))
        return compare_with_containerd(rack, containerd, reference, tmp_path / name)
    return compare_archives


def test_unusual_archives_match_containerd(compare_archives):
    failures = {}
    for name, archive in ARCHIVES.items():
        try:
            assert compare_archives([archive]), "containerd refuses it"
        except AssertionError as error:
            failures[name] = str(error).splitlines()[0]
    assert not failures, "\n".join(map(str, failures.items()))


@pytest.mark.parametrize("options", [["--format=gnu"], ["--format=pax", "--sparse-version=0.0"],
                                     ["--format=pax", "--sparse-version=0.1"], ["--format=pax"]])
def test_sparse_files_of_gnu_tar(rack, registry, tmp_path, options):
    with open(tmp_path / "sparse", "wb") as file:
        for index in range(60):
            file.seek(index * 100_000)
            file.write(b"region %d" % index)
        file.truncate(7_000_000)
    (tmp_path / "next").write_bytes(b"text")
    names = ["sparse", "next"]
    archive = subprocess.check_output(["tar", "--create", "--sparse", *options, *names],
                                      cwd=tmp_path)
    assert len(archive) < 1_000_000
    root = rack.mount_image(registry.push_image("app", build_image([archive])))
    assert all((root / name).read_bytes() == (tmp_path / name).read_bytes() for name in names)


def encode_entry_with_acls(path, kind, mode, records):
    if kind != b"5":
        records.pop(DEFAULT_ACL, None)
        path += b"/leaf"
    return encode_pax(records) + encode_entry(path, kind=kind, mode=mode, link=b"target")


def test_generated_acls_match_containerd(compare_archives):
    acls = st.sampled_from([NAMED_ACL, NAMED_ACL, MINIMAL_ACL, b"", encode_acl(),
                            encode_acl((1, 0, 0), (4, 7, 0), (16, 1, 0), (32, 0, 0)),
                            encode_acl((1, 7, 0), version=1)])
    entries = st.builds(
        encode_entry_with_acls, st.sampled_from([b"a", b"a", b"a/b", b"a/b/c"]),
        st.sampled_from([b"5", b"5", b"0", b"2", b"6"]), st.sampled_from([b"640", b"2775", b"0"]),
        st.fixed_dictionaries({}, optional={ACCESS_ACL: acls, DEFAULT_ACL: acls}))

    @settings(max_examples=EXAMPLE_COUNT, deadline=None, database=None,
              derandomize="RACKPOOL_EXAMPLE_COUNT" not in os.environ,
              suppress_health_check=list(HealthCheck))
    @given(st.lists(st.lists(entries, min_size=2, max_size=6).map(b"".join),
                    min_size=1, max_size=3))
    def compare_image(archives):
        assert compare_archives(archives)

    compare_image()
