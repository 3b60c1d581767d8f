"""rackpool pool, node and credentials. Each rack directory stands for one machine."""

import json
import shutil

import pytest

from rack_driver import EXIT_NOT_FOUND, EXIT_OTHER, EXIT_UNAVAILABLE, EXIT_USAGE, wait_until


def start_pool_process(machine, listen="127.0.0.1:0", **options):
    """Returns the address on which it listens."""
    machine.run_command("pool", "--detach", listen=listen, nodes=2, pool_size="64MiB",
                        cache_mode="adversarial", **options)
    return (machine.directory / "pool.address").read_text().strip()


@pytest.mark.parametrize("has_own_credentials", [False, True])
def test_nodes_on_separate_machines_share_one_pool(create_rack, tmp_path, has_own_credentials):
    pool, first, second, operator = (create_rack() for _ in range(4))
    credentials = tmp_path / "credentials"
    if has_own_credentials:
        pool.run_command("credentials", credentials)
        address = start_pool_process(pool, credentials=credentials)
    else:
        address = start_pool_process(pool)
        shutil.copytree(pool.directory / "credentials", credentials)
    first.run_command("node", "--detach", node=0, pool_address=address, credentials=credentials)
    settings = tmp_path / "node.toml"
    settings.write_text(f'node.id = 1\npool.address = "{address}"\n'
                        'pool.credentials = "credentials"')
    foreground_node = second.spawn_command("node", config=settings)
    pool.wait_for_state(1, "live")
    first.put_value("key", b"value")
    # A machine's only node is its default node.
    wait_until(lambda: second.run_command("get", "key", check=False).stdout == b"value")
    assert second.get_node_status(1)["pid"] == foreground_node.pid
    second.expect_error(EXIT_OTHER, "already running", "node", config=settings)

    operator.inject_fault("cut", 1, config=settings)
    first.wait_for_state(1, "fenced")
    operator.inject_fault("heal", 1, pool_address=address, credentials=credentials)
    first.wait_for_state(1, "live")
    status = json.loads(operator.run_command("status", "--json", config=settings).stdout)
    assert len(status["nodes"]) == 2
    assert b"Values: 1" in operator.run_command("check", config=settings).stdout

    foreground_node.terminate()
    foreground_node.communicate()
    assert (foreground_node.returncode, pool.get_node_status(1)["state"]) == (0, "absent")
    for machine in (first, second, pool):
        machine.run_command("down")
        machine.assert_removed()
    assert any(credentials.iterdir())


def test_values_survive_a_restart_of_the_pool_process(make_rack):
    rack = make_rack(transport="tcp")
    rack.put_value("key", b"value")
    pid = rack.get_status()["pool"]["pid"]
    rack.run_command("fault", "kill", "--pool")
    rack.run_command("fault", "restart", "--pool")
    assert rack.get_status()["pool"]["pid"] not in (pid, None)
    for node in range(3):
        wait_until(
            lambda: rack.run_command("get", "key", node=node, check=False).stdout == b"value")
    rack.run_command("check")


def test_foreground_pool_process_reuses_the_pool_until_its_memory_is_gone(create_rack):
    machine = create_rack()
    address = start_pool_process(machine)
    machine.run_command("node", "--detach")
    machine.put_value("key", b"value")
    machine.run_command("fault", "kill", "--pool")
    for loses_snapshot, expected in ((False, (0, b"value")), (True, (0, b"value")),
                                     (False, (EXIT_NOT_FOUND, b""))):
        pool_process = machine.spawn_command("pool", listen=address, pool_size="64MiB")
        assert pool_process.stdout.readline().decode() == f"listening on {address}\n"
        result = wait_until(
            lambda: (reply := machine.run_command("get", "key", check=False)).returncode
            != EXIT_UNAVAILABLE and reply)
        assert (result.returncode, result.stdout) == expected
        pool_process.terminate()
        pool_process.communicate()
        # As after a reboot, only the link to the pool file and its snapshot remain.
        (machine.directory / "pool").resolve().unlink()
        if loses_snapshot:
            shutil.rmtree(machine.directory / "nodes/pool.snapshot")


def test_node_waits_for_the_pool_and_joins_its_replacement(create_rack, tmp_path):
    pool, machine, credentials = create_rack(), create_rack(), tmp_path / "credentials"
    pool.run_command("credentials", credentials)
    address = start_pool_process(pool, credentials=credentials)
    machine.run_command("node", "--detach", pool_address=address, credentials=credentials)
    machine.put_value("key", b"of the first pool")
    pool.run_command("down")
    second_node = machine.spawn_command("node", node=1, pool_address=address,
                                        credentials=credentials)
    assert any(b"cannot join yet" in line for line in second_node.stderr)
    start_pool_process(pool, listen=address, credentials=credentials)
    for node in range(2):
        wait_until(lambda: machine.run_command("get", "key", node=node, check=False).returncode
                   == EXIT_NOT_FOUND)
    assert "the pool was replaced" in machine.read_log(0)
    machine.run_command("down")
    second_node.communicate()


def test_bad_process_arguments_are_refused(create_rack, tmp_path):
    pool, machine = create_rack(), create_rack()
    pool.expect_error(EXIT_USAGE, "credentials", "pool", "--detach", listen="0.0.0.0:0")
    pool.expect_error(EXIT_USAGE, "requires --detach", "pool", listen="127.0.0.1:0")
    pool.assert_removed()
    address = start_pool_process(pool)
    pool.expect_error(EXIT_OTHER, "already running", "pool", "--detach", listen="127.0.0.1:0")
    machine.expect_error(EXIT_USAGE, "unknown node 2", "node", node=2, pool_address=address,
                         credentials=pool.directory / "credentials")
    machine.expect_error(EXIT_USAGE, "HOST:PORT", "node", pool_address="127.0.0.1")
    machine.assert_removed()
