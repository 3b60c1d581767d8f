"""list, tenants, erase --all, export and import."""

import json
import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from container_fixtures import create_registry  # noqa: F401
from image_builder import build_image
from rack_driver import (EXIT_CORRUPT, EXIT_FULL, EXIT_NOT_FOUND, EXIT_OTHER, EXIT_UNAVAILABLE,
                         EXIT_USAGE)

MIB = 1 << 20
VALUES = {
    "red": {b"user/1": b"one", b"user/2": b"", b'"quoted"\n': b"x" * 5000, b"\xff\xfe": b"binary",
            "é".encode(): b"accent", b"k" * 1024: random.Random(1).randbytes(MIB)},
    "blue": {b"user/1": b"another", b"large": random.Random(2).randbytes(300_000)},
}
FORMAT_1_EXPORT = (
    "5261636b506f6f6c206578706f72740a04000000000000004ac31a3a209ac3fe016f6c641200000000000000"
    "54d64acc76f117e4030300050000006f6c646b657976616c75650000000000000000fbb91b12599ef36c")


@pytest.fixture(name="source")
def fill_rack(rack):
    for node, (tenant, values) in enumerate(VALUES.items()):
        for key, value in values.items():
            rack.put_value(key, value, tenant=tenant, node=node)
    return rack


def list_sizes(rack, tenant, **options):
    entries = json.loads(rack.run_command("list", "--json", tenant=tenant, **options).stdout)
    sizes = {(entry["key"].encode() if entry["key"] else bytes.fromhex(entry["key_hex"])):
             entry["size_bytes"] for entry in entries}
    assert len(sizes) == len(entries)
    return sizes


def list_tenants(rack):
    return json.loads(rack.run_command("tenants", "--json").stdout)


def read_all_values(rack):
    return {entry["tenant"]: {key: rack.get_value(key, tenant=entry["tenant"], node=1)
                              for key in list_sizes(rack, entry["tenant"])}
            for entry in list_tenants(rack)}


def test_list_shows_the_keys_of_one_tenant(source):
    assert list_sizes(source, "red") == {key: len(value) for key, value in VALUES["red"].items()}
    assert list_sizes(source, "red", prefix="user/") == {b"user/1": 3, b"user/2": 0}
    assert list_sizes(source, "re") == {}
    assert source.run_command("list", tenant="red", prefix='"').stdout == b'"quoted"\\x0a\n'


def test_tenants_counts_the_values_of_every_node(source):
    source.inject_fault("kill", 1)
    assert list_tenants(source) == [
        {"tenant": tenant, "key_count": len(values), "value_bytes": sum(map(len, values.values())),
         "image_bytes": 0} for tenant, values in VALUES.items()]
    assert source.run_command("tenants").stdout.split(b"\n")[1].split()[:2] == [b"red", b"6"]


def test_tenants_counts_an_image_on_two_nodes_once(rack, registry):
    reference = registry.push_image("app", build_image([{"a": random.Random(3).randbytes(MIB)}]))
    for node in (0, 1):
        rack.run_command("pull", reference, tenant="green", node=node)
    assert list_tenants(rack) == [
        {"tenant": "green", "key_count": 0, "value_bytes": 0, "image_bytes": MIB}]


def test_erase_all_affects_one_tenant(source):
    source.expect_error(EXIT_USAGE, "tenant", "erase", "--all", "--tenant", "")
    source.expect_error(EXIT_USAGE, "excludes", "erase", "--all", "user/1", tenant="blue")
    source.expect_error(EXIT_USAGE, "KEY is required", "erase", tenant="blue")
    source.run_command("erase", "--all", tenant="red")
    assert read_all_values(source) == {"blue": VALUES["blue"]}


def test_commands_without_a_rack_fail(create_rack):
    for arguments in (["list"], ["tenants"], ["erase", "--all"], ["export", "-"]):
        create_rack().expect_error(EXIT_UNAVAILABLE, "no rack is up", *arguments)


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_a_pipe_moves_all_values_to_another_pool(source, make_rack, transport):
    target = make_rack(pool_size="512MiB", index_capacity=2_000_000, transport=transport)
    stream = source.run_command("export", "--all-tenants", "-").stdout
    target.expect_error(EXIT_USAGE, "--all-tenants", "import", "-", input=stream)
    target.run_command("import", "-", input=stream, tenant="blue")
    assert read_all_values(target) == {"blue": VALUES["blue"]}
    target.run_command("import", "--all-tenants", "-", input=stream)
    assert read_all_values(target) == VALUES


def test_a_tenant_is_restored_or_copied(source, tmp_path):
    source.run_command("export", tmp_path / "backup", tenant="blue")
    assert (tmp_path / "backup").stat().st_mode & 0o777 == 0o600
    source.put_value("user/1", b"newer", tenant="blue")
    source.put_value("added", b"kept", tenant="blue")
    source.run_command("import", tmp_path / "backup")
    source.run_command("import", tmp_path / "backup", tenant="green")
    assert read_all_values(source) == {"red": VALUES["red"], "green": VALUES["blue"],
                                       "blue": {**VALUES["blue"], b"added": b"kept"}}


def test_a_truncated_or_damaged_file_changes_nothing(source, make_rack, tmp_path):
    target, path = make_rack(), tmp_path / "backup"
    intact = source.run_command("export", "--all-tenants", "-").stdout
    first_block_end = 33 + 16 + int.from_bytes(intact[33:41], "little")
    cases = [(intact[:size], "is truncated")
             for size in (0, 7, 20, 33, first_block_end, len(intact) // 2, len(intact) - 16)]
    cases += [(intact[:offset] + bytes([intact[offset] ^ 1]) + intact[offset + 1:], "is damaged")
              for offset in (24, 32, 40, len(intact) // 2, len(intact) - 1)]
    cases += [(intact[:33] + intact[first_block_end:], "wrong checksum"),
              (intact + intact, "more bytes follow"), (b"key,value\n", "not a RackPool export")]
    for contents, message in cases:
        path.write_bytes(contents)
        target.expect_error(EXIT_CORRUPT, message, "import", "--all-tenants", path)
    target.expect_error(EXIT_NOT_FOUND, "cannot open", "import", tmp_path / "missing")
    assert list_tenants(target) == []
    target.expect_error(EXIT_CORRUPT, "standard input is truncated", "import", "--all-tenants", "-",
                        input=intact[:-1])


def test_a_failed_export_keeps_the_earlier_file(source, tmp_path):
    path = tmp_path / "backup"
    path.write_bytes(b"earlier")
    result = subprocess.run(["sh", "-c", 'trap "" XFSZ; ulimit -f 64; exec "$@"', "sh",
                             *source.build_command("export", "--all-tenants", path)],
                            capture_output=True)
    assert (result.returncode, b"File too large" in result.stderr) == (EXIT_OTHER, True)
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [b"earlier"]
    source.expect_error(EXIT_OTHER, "No space left", "export", "/dev/full", tenant="red")


def test_the_intact_values_of_a_damaged_pool_are_exported(source, make_rack, tmp_path):
    # Enough for the thread that finds the damage to have intact values too.
    green_values = {b"%d" % index: b"intact" for index in range(100)}
    for key, value in green_values.items():
        source.put_value(key, value, tenant="green")
    with open(source.directory / "pool", "r+b") as pool:
        pool.seek(pool.read().rindex(VALUES["blue"][b"large"]))
        pool.write(b"damage")
    (tmp_path / "earlier").write_bytes(b"earlier")
    for name in ("earlier", "new"):
        source.expect_error(EXIT_CORRUPT, "1 damaged", "export", "--all-tenants", tmp_path / name)
    assert (tmp_path / "earlier").read_bytes() == b"earlier"
    target = make_rack()
    target.run_command("import", "--all-tenants", tmp_path / "new")
    assert read_all_values(target) == {"red": VALUES["red"], "blue": {b"user/1": b"another"},
                                       "green": green_values}


def test_an_import_into_too_small_a_pool_fails(rack, make_rack):
    for index in range(40):
        rack.put_value(f"key-{index}", bytes(MIB))
    make_rack(nodes=1, pool_size="32MiB").expect_error(
        EXIT_FULL, "Imported values: ", "import", "-", input=rack.run_command("export", "-").stdout)


def test_an_export_beside_writers_has_every_key_once(rack, make_rack):
    def write_keys(round_index):
        for index in range(20):
            rack.put_value(f"key-{index}", bytes([round_index]) * 100_000, node=index % 3)

    write_keys(0)
    with ThreadPoolExecutor(3) as executor:
        writers = executor.map(write_keys, range(1, 7))
        exports = [rack.run_command("export", "-") for _ in range(5)]
        list(writers)
    assert {export.stderr for export in exports} == {"Exported values: 20\n"}
    target = make_rack()
    target.run_command("import", "-", input=exports[2].stdout)
    values = read_all_values(target)["default"].values()
    assert [(len(value), len(set(value))) for value in values] == [(100_000, 1)] * 20


def test_an_export_that_a_signal_ends_leaves_no_file(source, tmp_path):
    command = source.build_command("export", tmp_path / "backup", tenant="red")
    result = subprocess.run(["prlimit", "--fsize=100000", "--core=0", *command])
    assert result.returncode == -signal.SIGXFSZ
    assert list(tmp_path.glob("backup*")) == []


def test_an_export_of_nothing_keeps_the_earlier_backup(source, make_rack, tmp_path):
    path = tmp_path / "backup"
    source.run_command("export", path, tenant="blue")
    backup = path.read_bytes()
    source.expect_error(EXIT_NOT_FOUND, "'bleu' has no values", "export", path, tenant="bleu")
    source.expect_error(EXIT_NOT_FOUND, "'default' has no values", "export", tmp_path / "new")
    make_rack(nodes=1).expect_error(EXIT_NOT_FOUND, "no values", "export", "--all-tenants", path)
    source.put_value("key", b"of the default tenant")
    source.expect_error(EXIT_USAGE, "export of tenant 'blue'", "export", path)
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [backup]
    source.run_command("export", path, tenant="red")


def test_an_import_of_nothing_fails(source, tmp_path):
    source.run_command("export", "--all-tenants", tmp_path / "backup")
    source.expect_error(EXIT_NOT_FOUND, "no values of tenant 'bleu'", "import", tmp_path / "backup",
                        tenant="bleu")


def test_an_export_of_format_1_is_imported(rack):
    stream = bytes.fromhex(FORMAT_1_EXPORT)
    rack.expect_error(EXIT_CORRUPT, "more bytes follow", "import", "-", input=stream + bytes(16))
    rack.run_command("import", "-", input=stream)
    assert read_all_values(rack) == {"old": {b"key": b"value"}}
