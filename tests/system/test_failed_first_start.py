"""A first `up` that fails keeps the values that were saved while it ran, and can be repeated."""

import os
import re
import shutil
import signal
import socket
import subprocess
from contextlib import closing

import pytest

from rack_application import Application
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, RACKPOOL, Rack, wait_until


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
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


@pytest.mark.parametrize("has_pool_file", [False, True], ids=["memory", "pool-file"])
@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_failed_first_up_keeps_a_value_whose_writer_has_exited(create_rack, tmp_path, transport,
                                                               has_pool_file):
    # In these programs, node 1 fails once the test has opened and closed `gate`.
    for name in ("rackpool", "rackpool-pool"):
        shutil.copy(RACKPOOL.with_name(name), tmp_path)
    os.mkfifo(tmp_path / "gate")
    (tmp_path / "rackpool-node").write_text(
        f'#!/bin/sh\n[ "$2" = 1 ] && read line <"{tmp_path}/gate"\n[ "$2" = 1 ] && exit 1\n'
        f'exec "{RACKPOOL.with_name("rackpool-node")}" "$@"\n')
    (tmp_path / "rackpool-node").chmod(0o755)
    rack = create_rack()
    options = {"transport": transport, "pool_file": tmp_path / "pool" if has_pool_file else None}
    failing_rack = Rack(rack.directory, tmp_path / "rackpool")
    with failing_rack.spawn_command("up", nodes=2, pool_size="32MiB", **options) as process:
        with open(tmp_path / "gate", "w"):
            wait_until(lambda: rack.run_command("put", "key", input=b"saved",
                                                check=False).returncode == 0)
        error_output = process.communicate()[1]
    assert b"node 1 failed to start" in error_output
    rack.run_command("up", nodes=2, pool_size="32MiB", **options)
    assert rack.get_value("key") == b"saved"


@pytest.mark.skipif(IS_SANITIZED, reason="LeakSanitizer does not work under strace")
@pytest.mark.parametrize("has_hard_links", [True, False])
def test_interrupted_first_start_without_o_tmpfile_can_be_repeated(create_rack, tmp_path,
                                                                   has_hard_links):
    directory, trace_path = tmp_path / "nfs", tmp_path / "trace"
    directory.mkdir()
    rack, pool_file = create_rack(), directory / "pool"

    def run_up_without_o_tmpfile(*wrapper):
        result = subprocess.run(
            ["strace", "-o", trace_path, f"-P{directory}/.", f"-P{pool_file}",
             "--inject=openat:error=EOPNOTSUPP:when=1",
             *([] if has_hard_links else ["--inject=link:error=EPERM"]), *wrapper,
             *rack.build_command("up", nodes=1, pool_size="16MiB", pool_file=pool_file)])
        assert re.search(r"O_TMPFILE.*INJECTED", trace_path.read_text())
        return result.returncode

    # The size limit kills the command between the file's creation and its formatting.
    assert run_up_without_o_tmpfile("prlimit", "--core=0", "--fsize=1000000") == -signal.SIGXFSZ
    rack.run_command("down", check=False)
    assert run_up_without_o_tmpfile() == 0
    rack.put_value("key", b"saved")
    assert {path.name for path in directory.iterdir()} <= {"pool"}
