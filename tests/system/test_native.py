"""Racks with --transport native on a shared file, through the command line."""

import pytest

from rack_driver import EXIT_OTHER, EXIT_USAGE, wait_until


@pytest.fixture
def native_rack(make_rack):
    return make_rack(transport="native", cache_mode=None)


def test_restarted_pool_process_keeps_values_and_incarnations(make_rack):
    rack = make_rack(transport="native", cache_mode=None, renew_deadline="20s")
    rack.put_value("key", b"before", node=0)
    incarnations = [node["incarnation"] for node in rack.get_status()["nodes"]]
    rack.run_command("fault", "kill", "--pool")
    assert rack.get_value("key", node=1) == b"before"
    writer = rack.spawn_command("put", "key", node=2)
    writer.stdin.write(b"after")
    writer.stdin.close()
    rack.run_command("fault", "restart", "--pool")
    assert writer.wait(timeout=60) == 0
    assert rack.get_value("key", node=1) == b"after"
    assert [node["incarnation"] for node in rack.get_status()["nodes"]] == incarnations
    rack.run_command("check")


@pytest.mark.parametrize("repair", ["resume", "kill"])
def test_paused_node_is_quarantined_until_its_host_confirms(native_rack, repair):
    rack = native_rack
    rack.put_value("key", b"saved", node=1)
    rack.inject_fault("pause", 1)
    wait_until(lambda: rack.get_node_status(1)["is_quarantined"])
    pool = rack.get_status()["pool"]
    assert pool["quarantined_bytes"] == pool["segment_bytes"]
    assert rack.get_metrics(0)["rackpool_pool_quarantined_bytes"] == pool["segment_bytes"]
    summary = rack.run_command("status").stdout.decode().replace(".0 ", " ")
    assert f"{pool['segment_bytes'] >> 20} MiB quarantined" in summary
    assert f"rackpool fence --host {rack.get_node_status(1)['host']}" in summary
    assert rack.get_value("key", node=2) == b"saved"
    rack.expect_error(EXIT_OTHER, "still has a process", "fence", node=1)

    rack.inject_fault(repair, 1)
    wait_until(lambda: not rack.get_node_status(1)["is_quarantined"])
    assert rack.get_status()["pool"]["quarantined_bytes"] == 0
    assert rack.get_value("key", node=0) == b"saved"
    rack.run_command("check")


def test_fence_refuses_what_is_not_cut_off(native_rack):
    native_rack.expect_error(EXIT_USAGE, "either --node or --pool-process", "fence")
    native_rack.expect_error(EXIT_OTHER, "renews its lease", "fence", node=0)
    native_rack.expect_error(EXIT_OTHER, "in use", "fence", "--pool-process")


def test_node_joins_through_the_pool_file_alone(create_rack, make_rack, tmp_path):
    pool_file = tmp_path / "memory"
    server, node = create_rack(), create_rack()
    server.run_command("pool", "--detach", transport="native", pool_file=pool_file, nodes=2,
                       pool_size="64MiB")
    node.expect_error(EXIT_OTHER, "in use", "pool", "--detach", transport="native",
                      pool_file=pool_file)
    node.run_command("node", "--detach", node=1, pool_file=pool_file)
    node.put_value("key", b"value", node=1)
    node.run_command("down")
    server.run_command("down")
    server.expect_error(EXIT_USAGE, "created with --transport native", "up", pool_file=pool_file)
    rack = make_rack(transport="native", cache_mode=None, pool_file=pool_file)
    assert rack.get_value("key") == b"value"


def test_native_pool_refuses_the_settings_of_a_simulation(create_rack):
    create_rack().expect_error(EXIT_USAGE, "simulates nothing", "up", transport="native",
                               cache_mode="adversarial")
