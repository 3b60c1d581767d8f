"""`rackpool run` whose own processes are suspended or killed."""

import fcntl
import os
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell, start_shell)
from rack_driver import is_running, wait_until

pytestmark = requires_containers


def find_child_pid(parent_pid, name):
    """Returns the child of `parent_pid` whose command name is `name`, or None."""
    for path in Path(f"/proc/{parent_pid}/task").glob("*/children"):
        with suppress(OSError):
            for pid in path.read_text().split():
                if Path(f"/proc/{pid}/comm").read_text() == f"{name}\n":
                    return int(pid)
    return None


def test_container_ends_after_both_run_processes_are_killed(make_rack, registry):
    rack = make_rack(1, "64MiB")
    with start_shell(rack, push_shell_image(registry), "exec sleep 60") as process:
        container_pid = wait_until(lambda: find_child_pid(process.pid, "sleep"))
        os.kill(find_child_pid(process.pid, "rackpool"), signal.SIGKILL)
        process.kill()
    try:
        wait_until(lambda: not is_running(container_pid), timeout_s=3)
    finally:
        # The next `run` on a node deletes its abandoned containers.
        run_shell(rack, push_shell_image(registry), ":")


def test_terminal_output_has_no_carriage_return(make_rack, registry, tmp_path, monkeypatch):
    rack, image = make_rack(1, "64MiB"), push_shell_image(registry)
    # The wrapper suspends `run` while runc creates the container, as a busy scheduler can.
    (tmp_path / "runc").write_text(f"""#!/bin/sh
        case " $* " in *" --console-socket"*)
          trap 'sleep 0.3; kill -CONT $PPID' EXIT; kill -STOP $PPID
        esac
        {shutil.which("runc")} "$@"
        """)
    (tmp_path / "runc").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    assert rack.run_command("run", "-t", image, "--", "sh", "-c", "echo line").stdout == b"line\n"


@pytest.mark.parametrize("flags, subcommand, exit_code", [
    (["-t"], "create", 143), (["-t"], "start", 143), ([], "run", 143),
    (["-t"], "start", 42), ([], "run", 42)])
def test_signal_before_the_exit_of_runc_is_not_lost(make_rack, registry, tmp_path, monkeypatch,
                                                    flags, subcommand, exit_code):
    """With `exit_code` 42, the command has installed its handler before the signal."""
    rack, image = make_rack(1, "64MiB"), push_shell_image(registry)
    (tmp_path / "runc").write_text(f"""#!/bin/sh
        {shutil.which("runc")} "$@" || exit
        [ "$3" = {subcommand} ] || exit 0
        [ "$3" = create ] || until [ -e {tmp_path}/ready ]; do sleep 0.01; done
        kill -TERM $PPID
        """)
    (tmp_path / "runc").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    handler = "trap 'exit 42' TERM;" if exit_code == 42 else ""
    result = rack.run_command("run", *flags, image, "--", "sh", "-c",
                              f"{handler} : >/volume/ready; sleep 10 & wait",
                              volume=f"{tmp_path}:/volume", check=False)
    assert result.returncode == exit_code, result.stderr
    assert (tmp_path / "ready").exists() == (subcommand != "create")


@pytest.mark.parametrize("flags", [[], ["-t"]])
def test_signal_during_a_blocked_execve_ends_the_container(make_rack, registry, tmp_path, flags):
    rack, image = make_rack(1, "64MiB"), push_shell_image(registry)
    program_path = tmp_path / "program"
    program_path.write_text("#!/bin/sh\n")
    program_path.chmod(0o755)
    with program_path.open() as program:
        # The lease blocks `execve`. The default action of its notification, SIGURG, is to ignore.
        fcntl.fcntl(program, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(program, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with rack.spawn_command("run", *flags, image, "--", "/volume/program",
                                volume=f"{tmp_path}:/volume") as process:
            wait_until(lambda: fcntl.fcntl(program, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
            # The signal is to follow the exit of the last runc command.
            time.sleep(1)
            process.terminate()
            assert process.wait(timeout=30) == 128 + signal.SIGTERM
