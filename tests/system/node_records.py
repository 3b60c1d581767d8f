"""Reading and damaging the database of a node's image records and leases."""

import collections
import contextlib
import ctypes
import re
import sqlite3
import tempfile
from pathlib import Path

ImageRow = collections.namedtuple("ImageRow", "tenant reference manifest_digest record")
LeaseRow = collections.namedtuple("LeaseRow", "tenant chain_id holder holder_id holder_data")


def get_database_path(rack, node=0):
    return rack.directory / f"nodes/{node}/images/records.db"


def read_database_files(path):
    return {suffix: file.read_bytes() for suffix in ("", "-wal")
            if (file := Path(f"{path}{suffix}")).exists()}


def read_database_bytes(rack, node=0):
    """Includes the free pages and the log."""
    return b"".join(read_database_files(get_database_path(rack, node)).values())


def query_database(path, sql):
    """Queries a copy, because a running node has the database locked."""
    files = read_database_files(path)
    # A checkpoint between the reads of the two files changes the first.
    while files.get("") != (latest_files := read_database_files(path)).get(""):
        files = latest_files
    with tempfile.TemporaryDirectory() as directory:
        for suffix, contents in files.items():
            Path(directory, "copy" + suffix).write_bytes(contents)
        with contextlib.closing(sqlite3.connect(Path(directory, "copy"))) as connection:
            if not connection.execute("SELECT * FROM sqlite_schema").fetchall():
                return []
            return connection.execute(sql).fetchall()


def list_image_records(rack, node=0):
    return [ImageRow(*(column.decode() for column in row[:3]), row[3])
            for row in query_database(get_database_path(rack, node), "SELECT * FROM images")]


def list_leases(rack, holder, node=0):
    rows = query_database(get_database_path(rack, node),
                          "SELECT tenant, chain_id, holder, holder_id, holder_data FROM leases")
    return [LeaseRow(*(column.decode() for column in row[:3]), row[3], row[4].decode())
            for row in rows if row[2].decode() == holder]


def edit_database(rack, sql, *parameters, node=0):
    """The node must be stopped. Returns the number of changed rows."""
    with contextlib.closing(sqlite3.connect(get_database_path(rack, node))) as connection:
        with connection:
            return connection.execute(sql, parameters).rowcount


def damage_image_record(rack, reference, node=0):
    """Damages each record whose reference starts with `reference`. The node must be stopped."""
    assert edit_database(rack, "UPDATE images SET record = zeroblob(length(record)) "
                         "WHERE instr(reference, ?) = 1", reference.encode(), node=node) > 0


def compute_checksum(contents):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_int64
    return function(contents, ctypes.c_size_t(len(contents)))


def remove_config_digests(rack):
    """Gives each record the form of a migrated one. The node must be stopped."""
    for row in list_image_records(rack):
        # These members of the CBOR map are adjacent, and its first byte has the member count.
        prefix, suffix = re.split(rb"(?s)\x68checksum.{5,9}\x6dconfig_digest\x78\x47.{71}",
                                  row.record)
        checksum = compute_checksum(bytes([prefix[0] - 2]) + prefix[1:] + suffix)
        record = (bytes([prefix[0] - 1]) + prefix[1:] + b"\x68checksum\x1b"
                  + checksum.to_bytes(8, "big", signed=True) + suffix)
        assert edit_database(rack, "UPDATE images SET record = ? WHERE record = ?", record,
                             row.record) == 1


def replace_holder_data(rack, lease, holder_data):
    """`lease` is on a chain. Its checksum follows compute_checksum in lease_table.cc."""
    text = (f"{len(lease.tenant)} {lease.tenant}{lease.chain_id.removeprefix('sha256:')}"
            f"{lease.holder}{lease.holder_id}  {'0' * 64}0{holder_data}").encode()
    assert edit_database(rack, "UPDATE leases SET holder_data = ?, checksum = ? "
                         "WHERE holder_id = ?", holder_data.encode(),
                         compute_checksum(text), lease.holder_id) == 1


def damage_log(database_path):
    """Damages the first frame. The node must be stopped. Returns the log's original bytes."""
    path = Path(f"{database_path}-wal")
    original = path.read_bytes()
    path.write_bytes(original[:100] + bytes([original[100] ^ 1]) + original[101:])
    return original
