"""Known issues: stalled, hung, signalled and exiting processes, and a changed node id.

Only `expect_promise` raises the expected exception, so a failed set-up fails the test.
"""

import os
import signal
import subprocess
import time

import pytest

from expected_failures import expect_promise, mark_known_issue
from known_issue_fixtures import run_with_timeout
from rack_driver import IS_SANITIZED, SOURCE_DIRECTORY
from test_tcp_fork_and_exit import LIBRARY


@pytest.mark.deadline
@mark_known_issue("An age omits at most a quarter of renew_deadline.")
def test_second_stall_of_all_nodes_does_not_count_against_a_lease(make_rack):
    rack = make_rack(2, "64MiB", None, renew_deadline="4s")
    observer, before = rack.get_node_status(0), rack.get_node_status(1)
    # Node 1 is silent for 3.5 s while node 0 runs, and twice for 1.5 s while it does not.
    os.kill(before["pid"], signal.SIGSTOP)
    time.sleep(2.9)
    for _ in range(2):
        os.kill(observer["pid"], signal.SIGSTOP)
        time.sleep(1.5)
        os.kill(observer["pid"], signal.SIGCONT)
        time.sleep(0.3)
    os.kill(before["pid"], signal.SIGCONT)
    after = rack.get_node_status(1)
    expect_promise((after["state"], after["incarnation"]) == ("live", before["incarnation"]),
                   f"node 1 was fenced: {after}")


@pytest.mark.deadline
@pytest.mark.skipif(IS_SANITIZED, reason="the client cannot load a sanitized library")
@mark_known_issue("An ending thread waits for at most 3 s.")
def test_thread_frees_no_openssl_state_during_a_slow_cleanup(make_rack, tmp_path):
    rack, program = make_rack(1, "16MiB", transport="tcp"), tmp_path / "client"
    subprocess.run(["cc", "-o", program, "-I", SOURCE_DIRECTORY / "include",
                    SOURCE_DIRECTORY / "tests/system/data/end_thread_during_openssl_cleanup.c",
                    "-DCLEANUP_DURATION_MS=20000", "-pthread", "-ldl", "-lcrypto"], check=True)
    exit_code = run_with_timeout([program, LIBRARY, rack.directory], 30)
    assert exit_code in (0, 2)
    expect_promise(exit_code == 0, "a thread freed OpenSSL's memory during the cleanup")
