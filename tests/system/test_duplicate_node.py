"""Two daemons with one node id."""

from rack_driver import EXIT_OTHER


def get_pool_options(rack):
    return {"pool_address": (rack.directory / "pool.address").read_text().strip(),
            "credentials": rack.directory / "credentials"}


def test_id_of_a_live_node_is_refused_with_the_reason(make_rack, create_rack):
    rack = make_rack(transport="tcp")
    create_rack().expect_error(EXIT_OTHER, "node id 1 is in use by a live node", "node", "--detach",
                               node=1, **get_pool_options(rack))
    assert "fenced" not in rack.read_all_logs()


def test_id_of_a_paused_node_is_taken_after_its_fence(make_rack, create_rack):
    rack = make_rack(transport="tcp")
    rack.put_value("key", b"value")
    rack.inject_fault("pause", 1)
    successor = create_rack()
    successor.run_command("node", "--detach", node=1, **get_pool_options(rack))
    assert successor.get_value("key", node=1) == b"value"
