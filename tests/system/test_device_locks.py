"""The locks of a pool of several devices exclude, and precede, those of the next pool."""

import os
import signal
from pathlib import Path

from rack_driver import is_running
from test_lock_command import get_supervisor_pid, start_holder


def get_token(rack):
    return int(rack.run_command("lock", "name", "--", "printenv", "RACKPOOL_FENCING_TOKEN").stdout)


def test_down_waits_for_the_extensions_of_devices(create_rack):
    rack = create_rack().start_nodes(1, "32MiB", devices=2)
    holder, pid = start_holder(rack)
    os.kill(get_supervisor_pid(holder), signal.SIGSTOP)
    rack.inject_fault("kill", 0)
    rack.run_command("down", reap_timeout=0)
    assert not is_running(pid)
    holder.communicate(timeout=30)


def test_tokens_exceed_those_of_devices_whose_clock_was_ahead(create_rack, monkeypatch, tmp_path):
    monkeypatch.setenv("RACKPOOL_STATE_DIRECTORY", str(tmp_path))
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    rack = create_rack()
    with monkeypatch.context() as patch:
        for name, value in {"LD_PRELOAD": str(library), "FAKETIME": "+10m",
                            "FAKETIME_DONT_FAKE_MONOTONIC": "1"}.items():
            patch.setenv(name, value)
        rack.start_nodes(1, "32MiB", devices=2)
    earlier_token = get_token(rack)
    rack.run_command("down")
    assert get_token(rack.start_nodes(1, "32MiB")) > earlier_token
