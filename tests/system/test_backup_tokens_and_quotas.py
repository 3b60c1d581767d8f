"""An export of all tenants carries tokens and own quotas, and an import undoes no revocation."""

import hashlib
import json
import mmap

import pytest

from rack_driver import EXIT_CORRUPT


def create_token(rack, tenant="acme"):
    password = rack.run_command("token", "create", tenant=tenant).stdout.strip()
    return hashlib.sha256(password).hexdigest()[:12]


def list_tokens(rack, tenant="acme"):
    return rack.run_command("token", "list", tenant=tenant).stdout.decode().split()


def export_all_tenants(rack):
    return rack.run_command("export", "--all-tenants", "-").stdout


def import_all_tenants(rack, backup):
    return rack.run_command("import", "--all-tenants", "-", input=backup).stderr


def get_quota(rack, tenant):
    return json.loads(rack.run_command("quota", "--json", tenant=tenant).stdout)


@pytest.mark.parametrize("revokes_all", [False, True])
def test_import_restores_no_revoked_token_and_keeps_later_ones(make_rack, revokes_all):
    rack = make_rack(1, "32MiB")
    revoked_id, other_id = create_token(rack), create_token(rack, "other")
    backup = export_all_tenants(rack)
    rack.run_command("token", "revoke", *([] if revokes_all else [revoked_id]), tenant="acme")
    later_id = create_token(rack)
    messages = import_all_tenants(rack, backup)
    assert (list_tokens(rack), list_tokens(rack, "other")) == ([later_id], [other_id])
    assert f"Skipped revoked token {revoked_id} of tenant 'acme'" in messages
    assert "Restored token" not in messages


def test_new_pool_lists_its_restored_tokens_and_learns_of_revocations(make_rack, tmp_path):
    source, target = make_rack(1, "32MiB"), make_rack(1, "32MiB")
    token_ids = [create_token(source) for _ in range(3)]
    older_backup = export_all_tenants(source)
    source.run_command("token", "revoke", token_ids[0], tenant="acme")
    source.run_command("export", "--all-tenants", tmp_path / "backup")
    messages = target.run_command("import", "--all-tenants", tmp_path / "backup").stderr
    assert list_tokens(target) == token_ids[1:]
    assert [f"Restored token {token_id} of tenant 'acme'" in messages
            for token_id in token_ids] == [False, True, True]
    target.run_command("token", "revoke", token_ids[1], tenant="acme")
    import_all_tenants(target, older_backup)
    assert list_tokens(target) == token_ids[2:]


def test_newer_backup_revokes_the_tokens_of_an_older_one(make_rack):
    source, target = make_rack(1, "32MiB"), make_rack(1, "32MiB")
    revoked_id = create_token(source)
    import_all_tenants(target, export_all_tenants(source))
    source.run_command("token", "revoke", tenant="acme")
    later_id = create_token(source)
    assert f"Revoked token {revoked_id}" in import_all_tenants(target, export_all_tenants(source))
    assert list_tokens(target) == [later_id]


def damage_every_copy(rack, text):
    with open(rack.directory / "pool", "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        assert memory.find(text, 0) >= 0
        while (position := memory.find(text, 0)) >= 0:
            memory[position + len(text) - 1] ^= 1


@pytest.mark.parametrize("imports_rescue_first", [False, True])
def test_incomplete_export_revokes_only_revoked_tokens(make_rack, imports_rescue_first):
    source, target = make_rack(1, "32MiB"), make_rack(1, "32MiB")
    damaged_id, revoked_id, valid_id = [create_token(source) for _ in range(3)]
    unlisted_id = create_token(source, "unlisted")
    backup = export_all_tenants(source)
    source.run_command("token", "revoke", revoked_id, tenant="acme")
    # The key of the first token, and that of the last one's list.
    damage_every_copy(source, b"#" + bytes.fromhex(damaged_id))
    damage_every_copy(source, b"\0tokensunlisted")
    rescue = source.run_command("export", "--all-tenants", "-", check=False)
    assert rescue.returncode == EXIT_CORRUPT and "can lack revocations" in rescue.stderr
    for export in [rescue.stdout, backup] if imports_rescue_first else [backup, rescue.stdout]:
        import_all_tenants(target, export)
    assert sorted(list_tokens(target)) == sorted([damaged_id, valid_id])
    assert list_tokens(target, "unlisted") == [unlisted_id]


def test_token_limit_of_one_tenant_skips_no_other_tenant(make_rack):
    source, target = make_rack(1, "32MiB"), make_rack(1, "32MiB", "fast")
    create_token(source)
    other_id = create_token(source, "other")
    source.run_command("quota", tenant="other", keys=7)
    for _ in range(100):
        create_token(target)
    target.expect_error(5, 'tenant "acme"', "import", "--all-tenants", "-",
                        input=export_all_tenants(source))
    assert list_tokens(target, "other") == [other_id]
    assert get_quota(target, "other")["max_key_count"] == 7


def test_import_restores_own_quotas(make_rack):
    source, target = make_rack(1, "32MiB"), make_rack(1, "32MiB")
    source.put_value("key", b"value", tenant="acme")
    source.run_command("quota", tenant="acme", size="2MiB")
    source.run_command("quota", tenant="empty", keys=7)
    source.run_command("quota", tenant="reset", keys=7)
    source.run_command("quota", "--reset", tenant="reset")
    export = source.run_command("export", "--all-tenants", "-")
    assert export.stderr == "Exported values: 1\n"
    assert "Restored the quota of tenant 'empty'" in import_all_tenants(target, export.stdout)
    assert get_quota(target, "acme")["max_bytes"] == 2 << 20
    assert get_quota(target, "empty")["max_key_count"] == 7
    assert not get_quota(target, "reset")["has_own_key_limit"]
    tenants = json.loads(target.run_command("tenants", "--json").stdout)
    assert [entry["tenant"] for entry in tenants] == ["acme"]

    unlimited_rack = make_rack(1, "32MiB", tenant_quota_percent=100)
    assert "Skipped the quota of tenant 'acme'" in import_all_tenants(unlimited_rack, export.stdout)
    assert unlimited_rack.get_value("key", tenant="acme") == b"value"
