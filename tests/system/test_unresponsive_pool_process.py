"""A native pool process that is dead, or hangs as the first process of a container."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from known_issue_fixtures import run_with_timeout
from rack_driver import EXIT_UNAVAILABLE, needs_root, wait_until


@pytest.mark.deadline
def test_export_fails_in_time_without_native_pool_process(make_rack, tmp_path):
    rack = make_rack(1, "64MiB", None, transport="native")
    rack.put_value("key", b"saved")
    rack.run_command("fault", "kill", "--pool")
    command = rack.build_command("export", tmp_path / "backup")
    assert run_with_timeout(command, timeout_s=6) == EXIT_UNAVAILABLE


@pytest.mark.deadline
@needs_root
def test_standby_replaces_hung_pool_process_that_is_init(create_rack, tmp_path):
    options = {"transport": "native", "pool_file": tmp_path / "pool", "pool_size": "32MiB"}
    server, standby, log_path = create_rack(), create_rack(), tmp_path / "server.log"
    with log_path.open("w") as log:
        launcher = subprocess.Popen(["unshare", "--pid", "--fork", "--kill-child", "--mount-proc",
                                     *server.build_command("pool", "--standby", **options)],
                                    stdout=log, stderr=log)
    children = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
    try:
        wait_until(lambda: "listening on mailboxes" in log_path.read_text())
        standby.run_command("pool", "--standby", "--detach", **options)
        os.kill(int(children.read_text()), signal.SIGSTOP)
        wait_until(lambda: "listening on mailboxes" in standby.read_log("pool-process"),
                   timeout_s=4)
    finally:
        # `unshare` exits once every process of the namespace has exited.
        for pid in children.read_text().split():
            os.kill(int(pid), signal.SIGKILL)
        launcher.wait()
