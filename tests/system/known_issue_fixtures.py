"""Compiles and runs the programs in known_issue_clients/ for the tests of known issues.

Those tests expect an AssertionError, so a timeout is a return value here, never an exception.
"""

import functools
import os
import select
import subprocess
from pathlib import Path

import pytest

from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, SOURCE_DIRECTORY

TIMED_OUT = "timed out"


class Client:
    def __init__(self, program, rack, arguments):
        self.process = subprocess.Popen([program, *map(str, arguments)], stdout=subprocess.PIPE,
                                        stdin=subprocess.PIPE, bufsize=0,
                                        env={**os.environ, "RACKPOOL_RACK": str(rack.directory)})

    def read_line(self, timeout_s=30):
        """Returns the next line, "exit code N" if there is none, or TIMED_OUT."""
        if not select.select([self.process.stdout], [], [], timeout_s)[0]:
            return TIMED_OUT
        return self.process.stdout.readline().decode().strip() or f"exit code {self.process.wait()}"

    def close_input(self):
        self.process.stdin.close()

    def kill_process(self):
        self.process.kill()
        self.process.wait()
        self.close_input()
        self.process.stdout.close()


@functools.cache
def compile_client(source_name, output_directory):
    program, library_directory = output_directory / Path(source_name).stem, BUILD_DIRECTORY / "lib"
    subprocess.run(["c++", "-std=c++20", "-O1", "-pthread", f"-I{SOURCE_DIRECTORY / 'include'}",
                    Path(__file__).parent / "known_issue_clients" / source_name, "-o", program,
                    f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lrackpool"],
                   check=True)
    return program


@pytest.fixture(name="start_client")
def provide_clients(request, create_rack, tmp_path_factory):
    """Returns a function that runs a scenario of the test module's CLIENT_SOURCE on a rack.

    It depends on `create_rack`, so that the clients are killed before the racks stop.
    """
    if IS_SANITIZED:
        pytest.skip("the clients are not linked with a sanitizer's runtime")
    program = compile_client(request.module.CLIENT_SOURCE, tmp_path_factory.getbasetemp())
    clients = []

    def start_client(rack, scenario, *arguments):
        clients.append(Client(program, rack, [scenario, *arguments]))
        return clients[-1]

    yield start_client
    for client in clients:
        client.kill_process()


def run_with_timeout(command, timeout_s):
    """Returns the exit code of `command`, or kills it and returns TIMED_OUT."""
    try:
        return subprocess.run(command, stdin=subprocess.DEVNULL, timeout=timeout_s).returncode
    except subprocess.TimeoutExpired:
        return TIMED_OUT
