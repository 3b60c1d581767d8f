"""Known issues: exiting processes.

Only `expect_promise` raises the expected exception, so a failed set-up fails the test.
"""

import subprocess

import pytest

from expected_failures import expect_promise, mark_known_issue
from known_issue_fixtures import run_with_timeout
from rack_driver import IS_SANITIZED, SOURCE_DIRECTORY
from test_tcp_fork_and_exit import LIBRARY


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
