"""Known issues: pulls, the processes and terminal of `run`, and images under containerd."""

import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import pytest

import registry_fixtures
from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell, start_shell)
from containerd_fixtures import USERS
from image_builder import build_image
from known_issue_fixtures import run_with_timeout
from outage_faults import enter_network_namespace
from ports import reserve_port
from rack_driver import is_running, wait_until
from registry_fixtures import Registry
from test_known_issues_refetch import format_helper_reply, install_credential_helper

pytestmark = requires_containers


def find_child_pid(parent_pid, name):
    """Returns the child of `parent_pid` whose command name is `name`, or None."""
    for path in Path(f"/proc/{parent_pid}/task").glob("*/children"):
        with suppress(OSError):
            for pid in path.read_text().split():
                if Path(f"/proc/{pid}/comm").read_text() == f"{name}\n":
                    return int(pid)
    return None


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Only the background process of `run` deletes its container.")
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


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="runc starts the command before `run` has cleared ONLCR.")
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


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="After a refused connection to port 80, a pull does not try HTTPS.")
def test_pull_reaches_port_443_if_plain_http_is_allowed(make_rack, tmp_path, monkeypatch):
    monkeypatch.setattr(registry_fixtures, "reserve_port", lambda host: reserve_port(host, 443))
    with enter_network_namespace(), Registry(tmp_path / "registry", use_tls=True) as registry:
        registry.push_image("app", build_image([{"file": b"text"}]))
        config = tmp_path / "rackpool.toml"
        config.write_text('[registry]\nmax_attempts = 2\n[registry.hosts."127.0.0.1"]\n'
                          f'ca_file = "{registry.ca_file}"\nallow_plain_http = true\n')
        make_rack(1, "32MiB", config=config).run_command("pull", "127.0.0.1/app")


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="With SIGCHLD ignored, waitpid for the helper fails with ECHILD.")
def test_credential_helper_works_if_sigchld_is_ignored(make_rack, tmp_path, monkeypatch):
    auth_file = install_credential_helper(tmp_path, monkeypatch,
                                          f"echo '{format_helper_reply('alice')}'")
    with Registry(tmp_path / "registry", USERS) as registry:
        image = registry.push_image("app", build_image([{"file": b"text"}]))
        command = make_rack(1, "32MiB").build_command("pull", image, auth_file=auth_file)
        # The pull fails either at once or after the helper's timeout of 60 s.
        assert run_with_timeout(["env", "--ignore-signal=CHLD", *command], 3) == 0
