"""What a fence agent's success proves about the host that it was run for."""

import pytest

from rack_driver import wait_until
from test_native_failover import (  # noqa: F401
    add_dead_server, is_serving, pool_file, start_standby, write_agent)


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="A frozen host and one that is off look the same in the pool.")
def test_wrong_plug_releases_nothing(add_dead_server, start_standby, tmp_path):  # noqa: F811
    """The silent host has plug 1, so it still has power and may resume."""
    add_dead_server(b"victim")
    standby = start_standby(config=write_agent(tmp_path, "true", 'fence_host_map = ["victim:2"]'))
    wait_until((tmp_path / "input").exists)
    wait_until(lambda: is_serving(standby) or "will run again" in standby.read_log("pool-process"))
    assert not is_serving(standby)
