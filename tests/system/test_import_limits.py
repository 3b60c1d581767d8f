"""A backup of a pool that was at a limit imports whole into a pool of the same settings."""

import itertools
import random
import subprocess
from ctypes import byref, c_size_t

import pytest

from rack_driver import IS_SANITIZED
from test_consistent_export import Key, Ledger

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")


def fill_pool(rack, tenants, value_sizes):
    """Writes for each tenant in turn, until each has been refused.

    It draws from a list of `value_sizes` at random, and cycles through a tuple.
    """
    generator, sizes = random.Random(1), itertools.cycle(value_sizes)
    with Ledger(rack) as client:
        def put_value(tenant, name):
            is_cyclic = isinstance(value_sizes, tuple)
            value = bytes(next(sizes) if is_cyclic else generator.choice(value_sizes))
            return client.library.rackpool_put(client.session, byref(Key(tenant, name, len(name))),
                                               value, c_size_t(len(value)), None, None) == 0

        for index in itertools.count():
            tenants = [tenant for tenant in tenants if put_value(tenant, b"%d" % index)]
            if not tenants:
                return


@pytest.mark.parametrize("tenants, value_sizes, options", [
    pytest.param([b"a", b"b"], [3000], {"tenant_quota_percent": 25}, id="byte-quota"),
    pytest.param([b"a", b"b"], [8], {"tenant_quota_percent": 25}, id="key-quota"),
    pytest.param([b"a"], [1000], {"index_capacity": 100_000}, id="default-quota"),
    pytest.param([b"a", b"b"], [100, 5000, 30_000], {}, id="full-pool"),
    pytest.param([b"a", b"b"], [1 << 20, *[60_000] * 15], {}, id="large-and-small"),
    pytest.param([b"a", b"b"], [1 << 20, 60_000, 60_000, 500_000, 300_000], {}, id="many-sizes"),
    pytest.param([b"a", b"b"], (1 << 20, 60_000, 60_000, 500_000, 300_000), {}, id="tight-packing"),
    pytest.param([b"a", b"b"], [8], {"index_capacity": 100_000}, id="overfull-index"),
])
def test_a_backup_at_a_limit_imports_whole_and_repeatably(make_rack, tmp_path, tenants, value_sizes,
                                                          options):
    source = make_rack(nodes=1, pool_size="64MiB", **options)
    fill_pool(source, tenants, value_sizes)
    source.run_command("export", "--all-tenants", tmp_path / "backup")
    expected_usage = source.run_command("tenants", "--json").stdout
    target = make_rack(nodes=1, pool_size="64MiB", **options)
    for _ in range(2):
        target.run_command("import", "--all-tenants", tmp_path / "backup")
        assert target.run_command("tenants", "--json").stdout == expected_usage


def test_a_backup_of_a_full_pool_imports_from_a_pipe(make_rack):
    source = make_rack(nodes=1, pool_size="64MiB")
    fill_pool(source, [b"a", b"b"], (1 << 20, 60_000, 60_000, 500_000, 300_000))
    backup = source.run_command("export", "--all-tenants", "-").stdout
    make_rack(nodes=1, pool_size="64MiB").run_command("import", "--all-tenants", "-", input=backup)


def test_a_backup_with_three_large_sizes_imports_whole(make_rack, tmp_path):
    source = make_rack(nodes=1, pool_size="64MiB")
    fill_pool(source, [b"a"], (850_000, 610_000, 550_000))
    source.run_command("export", "--all-tenants", tmp_path / "backup")
    target = make_rack(nodes=1, pool_size="64MiB")
    target.run_command("import", "--all-tenants", tmp_path / "backup")


@pytest.mark.parametrize("limit", ["prlimit --fsize=3000000", "env TMPDIR=/missing"])
def test_a_pipe_imports_whole_without_temporary_space(make_rack, limit):
    source = make_rack(nodes=1, pool_size="32MiB")
    fill_pool(source, [b"a"], [100, 5000, 30_000, 300_000])
    backup = source.run_command("export", "--all-tenants", "-").stdout
    target = make_rack(nodes=1, pool_size="128MiB", transport="tcp")
    subprocess.run([*limit.split(), *target.build_command("import", "--all-tenants", "-")],
                   input=backup, check=True)
    assert (target.run_command("tenants", "--json").stdout
            == source.run_command("tenants", "--json").stdout)


def test_a_backup_of_a_small_full_pool_imports_whole(make_rack, tmp_path):
    exit_codes = []
    for pool_size, size_step in itertools.product(["32MiB", "36MiB"], [1, 7]):
        source = make_rack(nodes=1, pool_size=pool_size)
        fill_pool(source, [b"a", b"b"], list(range(5000, 10_000, size_step)))
        source.run_command("export", "--all-tenants", tmp_path / "backup")
        target = make_rack(nodes=1, pool_size=pool_size)
        result = target.run_command("import", "--all-tenants", tmp_path / "backup", check=False)
        exit_codes.append(result.returncode)
    assert not any(exit_codes)
