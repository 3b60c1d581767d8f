"""The C interface works in the handlers that run after a thread's thread-local objects are gone."""

import subprocess

import pytest

from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, SOURCE_DIRECTORY

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="the client cannot load a sanitized library")


@pytest.mark.parametrize("transport", ["file", "tcp"])
@pytest.mark.parametrize("handler", ["atexit", "thread_key"])
def test_failed_call_in_an_exit_handler_keeps_pending_puts(make_rack, tmp_path, handler, transport):
    rack, program = make_rack(1, "16MiB", transport=transport), tmp_path / "client"
    library_directory = BUILD_DIRECTORY / "lib"
    subprocess.run(["cc", "-o", program, "-I", SOURCE_DIRECTORY / "include",
                    SOURCE_DIRECTORY / "tests/system/data/fail_call_at_exit.c", "-pthread",
                    f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lrackpool"],
                   check=True)
    assert subprocess.run([program, rack.directory, handler], timeout=60).returncode == 0
    assert rack.get_value("pending") == b"1"
