"""Known issues: a command that fails destroys saved data."""

import socket
from contextlib import closing

import pytest

from rack_application import Application
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, wait_until


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A failed `up` deletes a new pool that applications can already join.")
def test_failed_first_up_keeps_a_confirmed_put(create_rack):
    rack, node_count = create_rack(), 8
    with (socket.create_server(("127.0.0.77", 0)) as listener,
          closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)) as application):
        # The reply shows that the application has loaded the library.
        assert application.call("join") != "ok"
        # Node N listens on the base port plus N, so the last node's port is in use.
        host, port = listener.getsockname()
        with rack.spawn_command("up", nodes=node_count, pool_size="64MiB",
                                metrics_listen=f"{host}:{port - node_count + 1}") as process:
            wait_until(lambda: process.poll() is not None or application.call("join") == "ok",
                       interval_s=0)
            is_confirmed = (process.poll() is None and application.call("open_session") == "ok"
                            and application.call("put", "key", "saved") == "ok")
            process.communicate()
    assert process.returncode != 0
    rack.run_command("up", nodes=node_count, pool_size="64MiB")
    assert not is_confirmed or rack.get_value("key", check=False) == b"saved"
