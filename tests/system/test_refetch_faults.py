"""Faults of credential helpers, certificates and mirrors, mostly in the refetch of a page."""

import json
import os
import subprocess
from contextlib import suppress

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, generate_bytes, requires_containers)
from image_builder import build_image
from known_issue_fixtures import run_with_timeout
from ports import reserve_port
from registry_fixtures import Registry

pytestmark = requires_containers

DATA = generate_bytes(4096)
IMAGE = build_image([{"data": DATA}])
USERS = {"alice": "alice-password", "bob": "bob-password"}


@pytest.fixture(name="start_configured_rack")
def provide_rack_factory(make_rack, tmp_path):
    def start_configured_rack(settings=""):
        (tmp_path / "rackpool.toml").write_text(settings)
        return make_rack(2, "32MiB", None, config=tmp_path / "rackpool.toml")

    return start_configured_rack


def start_reader(path):
    return subprocess.Popen(["cat", path], stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def wait_for_exit(process, timeout_s):
    """Returns whether `process` has exited within `timeout_s`."""
    with suppress(subprocess.TimeoutExpired):
        process.wait(timeout_s)
    return process.returncode is not None


def assert_read_succeeds(reader):
    output, error = reader.communicate()
    assert (error, output == DATA) == (b"", True)


def install_credential_helper(directory, monkeypatch, script):
    """Returns an authentication file whose credential helper runs the shell `script`."""
    helper, auth_file = directory / "docker-credential-test", directory / "config.json"
    helper.write_text(f"#!/bin/sh\n{script}\n")
    helper.chmod(0o700)
    monkeypatch.setenv("PATH", str(directory), prepend=os.pathsep)
    auth_file.write_text('{"credsStore": "test"}')
    return auth_file


def format_helper_reply(user):
    return json.dumps({"Username": user, "Secret": USERS[user]})


def format_mirror_settings(registry, mirror_socket):
    return (f'[registry.hosts."{registry.host}"]\n'
            f'mirrors = ["127.0.0.1:{mirror_socket.getsockname()[1]}"]\n')


def test_read_retries_after_credential_helper_failure(start_configured_rack, tmp_path, monkeypatch):
    reply_file = tmp_path / "reply.json"
    reply_file.write_text(format_helper_reply("alice"))
    auth_file = install_credential_helper(tmp_path, monkeypatch, f"cat {reply_file}")
    permissions = {user: ["app"] for user in USERS}
    with Registry(tmp_path / "registry", dict(USERS), permissions) as registry:
        rack = start_configured_rack()
        root = rack.mount_image(registry.push_image("app", IMAGE), auth_file=auth_file)
        del registry.users["alice"]
        # The restart drops the cached token, as its expiry would.
        rack.inject_fault("restart", 0)
        evict_pages(rack)
        reply_file.unlink()
        reader = start_reader(root / "data")
        wait_for_exit(reader, 2)
        reply_file.write_text(format_helper_reply("bob"))
        assert_read_succeeds(reader)


def test_read_retries_while_ca_file_is_rewritten(start_configured_rack, tmp_path):
    with Registry(tmp_path / "registry", use_tls=True) as registry:
        rack = start_configured_rack(
            f'[registry.hosts."{registry.host}"]\nca_file = "{registry.ca_file}"\n')
        root = rack.mount_image(registry.push_image("app", IMAGE))
        evict_pages(rack)
        certificate = registry.ca_file.read_text()
        registry.ca_file.write_text("")
        reader = start_reader(root / "data")
        wait_for_exit(reader, 2)
        registry.ca_file.write_text(certificate)
        assert_read_succeeds(reader)


@pytest.mark.deadline
def test_queued_reads_succeed_beside_a_stalled_mirror(start_configured_rack, registry):
    # A node fetches 16 spans of a layer at a time, and a span has 8 MiB.
    files = {f"data{index}": generate_bytes(256, index).ljust(64 << 10) * 128
             for index in range(36)}
    with reserve_port("127.0.0.1") as mirror_socket:
        rack = start_configured_rack(
            '[images]\nretry_timeout = "3s"\n[registry]\nstall_timeout = "2s"\nmax_attempts = 1\n'
            + format_mirror_settings(registry, mirror_socket))
        root = rack.mount_image(registry.push_image("app", build_image([files])))
        evict_pages(rack, keeps_values=False)
        # From here on, the mirror accepts connections and sends no response.
        mirror_socket.listen(1024)
        readers = [subprocess.Popen(["head", "-c1", root / name], stdout=subprocess.DEVNULL,
                                    stderr=subprocess.PIPE) for name in files]
        errors = [reader.communicate()[1] for reader in readers]
    assert [error for error in errors if error] == []


def test_public_image_is_refetched_anonymously_beside_a_failed_mirror(start_configured_rack,
                                                                      tmp_path):
    with (Registry(tmp_path / "registry", dict(USERS), {"": ["app"], "alice": ["app"]}) as registry,
          reserve_port("127.0.0.1") as mirror_socket):
        rack = start_configured_rack(
            '[images]\nretry_timeout = "1s"\n[registry]\nmax_attempts = 1\n'
            + format_mirror_settings(registry, mirror_socket))
        root = rack.mount_image(registry.push_image("app", IMAGE),
                                auth_file=registry.write_auth_file("alice"))
        del registry.users["alice"]
        # The restart drops the cached token, as its expiry would.
        rack.inject_fault("restart", 0)
        evict_pages(rack)
        assert_read_succeeds(start_reader(root / "data"))


@pytest.mark.deadline
def test_blocked_credential_helper_delays_no_read(start_configured_rack, tmp_path, monkeypatch):
    block_file = tmp_path / "block"
    auth_file = install_credential_helper(
        tmp_path, monkeypatch,
        f"while [ -e {block_file} ]; do sleep 0.1; done; echo '{format_helper_reply('alice')}'")
    with Registry(tmp_path / "registry", USERS) as registry:
        rack = start_configured_rack()
        root = rack.mount_image(registry.push_image("app", IMAGE), auth_file=auth_file)
        evict_pages(rack)
        block_file.touch()
        reader = start_reader(root / "data")
        has_exited = wait_for_exit(reader, 2)
        block_file.unlink()
        assert_read_succeeds(reader)
    assert has_exited, "the read waited for the credential helper for 2 s"


@pytest.mark.deadline
def test_credential_helper_works_if_sigchld_is_ignored(make_rack, tmp_path, monkeypatch):
    auth_file = install_credential_helper(tmp_path, monkeypatch,
                                          f"echo '{format_helper_reply('alice')}'")
    with Registry(tmp_path / "registry", USERS) as registry:
        image = registry.push_image("app", build_image([{"file": b"text"}]))
        command = make_rack(1, "32MiB").build_command("pull", image, auth_file=auth_file)
        # The pull fails either at once or after the helper's timeout of 60 s.
        assert run_with_timeout(["env", "--ignore-signal=CHLD", *command], 3) == 0


@pytest.mark.parametrize("has_mount", [False, True])
def test_refetch_uses_another_holders_credentials_only_for_its_repository(start_configured_rack,
                                                                          tmp_path, has_mount):
    permissions = {user: [user] for user in USERS}
    with Registry(tmp_path / "registry", dict(USERS), permissions) as registry:
        rack = start_configured_rack()
        options = {user: dict(tenant=user, auth_file=registry.write_auth_file(user))
                   for user in USERS}
        rack.run_command("mount" if has_mount else "pull", registry.push_image("bob", IMAGE),
                         **options["bob"])
        root = rack.mount_image(registry.push_image("alice", IMAGE), **options["alice"])
        # Only a request with bob's credentials could now read alice's repository.
        permissions.update(alice=[], bob=["alice", "bob"])
        # The restart drops the cached tokens, as their expiry would.
        rack.inject_fault("restart", 0)
        evict_pages(rack)
        registry.reset_counters()
        assert_read_succeeds(start_reader(root / "data"))
        assert {request.path.split("/")[2] for request in registry.list_requests()
                if "/blobs/" in request.path and request.status < 300} == {"bob"}
