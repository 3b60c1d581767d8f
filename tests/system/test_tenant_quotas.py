"""A tenant's own quota, and the metrics of tenants."""

import json

from rack_driver import EXIT_FULL, EXIT_USAGE, wait_until

MEBIBYTE = 2**20
VALUE = bytes(100_000)


def get_quota(rack, tenant, *arguments, **options):
    return json.loads(rack.run_command("quota", "--json", *arguments, tenant=tenant,
                                       **options).stdout)


def fill_tenant(rack, tenant, value, first_key=0, node=0):
    """Returns the first key that is refused, and the error."""
    for key in range(first_key, first_key + 200):
        result = rack.run_command("put", key, input=value, tenant=tenant, node=node, check=False)
        if result.returncode != 0:
            assert result.returncode == EXIT_FULL
            return key, result.stderr
    raise AssertionError("200 puts succeeded")


def test_own_byte_limit_is_lowered_raised_beyond_the_pools_and_reset(make_rack):
    rack = make_rack(2, "64MiB", tenant_quota_percent=7)
    default_quota = get_quota(rack, "acme")
    assert get_quota(rack, "acme", size="1MiB")["max_bytes"] == MEBIBYTE
    key_count, message = fill_tenant(rack, "acme", VALUE, node=1)
    assert 8 <= key_count <= 11 and "whose quota is 1048576 bytes" in message
    assert fill_tenant(rack, "other", VALUE)[0] > 30

    assert get_quota(rack, "acme", size="8MiB")["max_bytes"] > default_quota["max_bytes"]
    key_count, _ = fill_tenant(rack, "acme", VALUE, key_count, node=1)
    assert 70 <= key_count <= 84
    quota = get_quota(rack, "acme", "--reset")
    assert (quota["max_bytes"], quota["has_own_byte_limit"]) == (default_quota["max_bytes"], False)
    assert "whose quota is 7%" in fill_tenant(rack, "acme", VALUE, key_count)[1]
    assert rack.get_value("0", tenant="acme") == VALUE


def test_own_key_limit_survives_a_restore(create_rack, tmp_path):
    rack = create_rack().start_nodes(1, "32MiB", pool_file=tmp_path / "pool")
    get_quota(rack, "acme", size="10MiB")
    quota = get_quota(rack, "acme", keys=5)
    assert (quota["max_bytes"], quota["max_key_count"]) == (10 * MEBIBYTE, 5)
    rack.run_command("down")
    rack.run_command("restore", tmp_path / "pool")
    rack.start_nodes(pool_file=tmp_path / "pool")
    key_count, message = fill_tenant(rack, "acme", b"value")
    assert key_count == 5 and "whose quota is 5 keys" in message
    rack.put_value("0", b"replaced", tenant="acme")
    assert rack.run_command("quota", tenant="acme").stdout.split(b"\n")[2].split() == [
        b"Keys", b"5", b"5", b"tenant"]
    rack.run_command("check")


def test_unusable_limits_are_refused(make_rack):
    rack = make_rack(1, "32MiB", tenant_quota_percent=100)
    rack.expect_error(EXIT_USAGE, "a limit must be positive", "quota", keys=0)
    rack.expect_error(EXIT_USAGE, "tenant_quota_percent is 100", "quota", keys=1)


def test_metrics_name_only_the_configured_number_of_tenants(create_rack, tmp_path):
    (tmp_path / "settings.toml").write_text("[metrics]\nmax_tenants = 2\n")
    rack = create_rack().start_nodes(2, "32MiB", config=tmp_path / "settings.toml")
    for tenant, key_limit in [(b'a"\n\xff%', 2), (b"b", 4), (b"c", 8)]:
        rack.run_command("quota", b"--tenant", tenant, keys=key_limit)
        rack.run_command("put", b"--tenant", tenant, "key")

    def list_series():
        return {name: value for name, value in rack.get_metrics(1).items()
                if name.startswith(("rackpool_tenant_keys", "rackpool_tenant_max_keys",
                                    "rackpool_pool_max_quota"))}

    wait_until(lambda: list_series() == {
        "rackpool_pool_max_quota_usage_ratio": 0.5,
        'rackpool_tenant_keys{tenant="a\\"%0A%FF%25"}': 1, 'rackpool_tenant_keys{tenant="b"}': 1,
        'rackpool_tenant_max_keys{tenant="a\\"%0A%FF%25"}': 2,
        'rackpool_tenant_max_keys{tenant="b"}': 4})


def test_metrics_name_no_tenant_by_default(make_rack):
    rack = make_rack(1, "32MiB")
    rack.put_value("key", b"value", tenant="acme")
    wait_until(lambda: rack.get_metrics().get("rackpool_pool_max_quota_usage_ratio"))
    assert "acme" not in str(rack.get_metrics())
