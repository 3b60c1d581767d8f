"""The registry client against Debian's docker-registry."""

import http.server
import os
import random
import shutil
import subprocess
import threading
import tomllib

import pytest

from image_builder import build_image, build_index
from rack_driver import BUILD_DIRECTORY, EXIT_ACCESS_DENIED, EXIT_NOT_FOUND, EXIT_USAGE
from registry_fixtures import Registry, create_certificate

PROBE = BUILD_DIRECTORY / "bin/registry_probe"
LAYERS = [{"data": random.Random(1).randbytes(1_000_000)}, {"name": b"text"}]
USERS = {"alice": "pass:wörd", "bob": "other"}


def run_probe(reference, auth_file="/dev/null", certificates_directory="", **environment):
    result = subprocess.run([PROBE, reference, auth_file, certificates_directory], text=True,
                            capture_output=True, env={**os.environ, **environment})
    assert result.stderr == ""
    return result.stdout


@pytest.mark.parametrize("is_docker", [False, True])
def test_selects_platform_from_index(tmp_path, is_docker):
    expected = build_image(LAYERS, is_docker=is_docker)
    others = [build_image([{"other": b""}], architecture=architecture, os_name=os_name)
              for os_name, architecture in [("unknown", "unknown"), ("linux", "arm64")]]
    with Registry(tmp_path) as registry:
        reference = registry.push_image("team/app:v1", build_index([*others, expected], is_docker))
        assert run_probe(reference) == expected.digest
        layer_digests = {layer.digest for layer in expected.layers}
        assert registry.count_blob_bytes(layer_digests) == expected.layer_bytes + len(LAYERS)
        assert run_probe(f"{registry.host}/team/app:v2").startswith("not_found")
        assert run_probe(f"{registry.host}/absent").startswith("not_found")


@pytest.mark.parametrize("permissions", [None, {"alice": ["app"]}], ids=["basic", "bearer"])
def test_requires_right_credentials(tmp_path, permissions):
    image = build_image(LAYERS)
    with Registry(tmp_path, USERS, permissions) as registry:
        reference = registry.push_image("app", image)
        assert run_probe(reference, registry.write_auth_file("alice")) == image.digest
        assert run_probe(reference).startswith("access_denied")
        assert run_probe(reference, registry.write_auth_file("alice", "x")).startswith("access_de")
        if permissions:
            assert run_probe(reference, registry.write_auth_file("bob")).startswith("access_denied")


def test_verifies_certificate_against_private_authority(tmp_path):
    image = build_image(LAYERS)
    with Registry(tmp_path / "registry", USERS, use_tls=True) as registry:
        reference, auth_file = registry.push_image("app", image), registry.write_auth_file("bob")
        host_directory = tmp_path / "certs.d" / registry.host
        host_directory.mkdir(parents=True)
        create_certificate(host_directory, "unrelated")
        assert "certificate problem" in run_probe(reference, auth_file)
        assert "certificate problem" in run_probe(reference, auth_file, host_directory.parent)
        assert registry.list_requests() == []

        assert run_probe(reference, auth_file, SSL_CERT_FILE=registry.ca_file) == image.digest
        saved_on_windows = b"\xef\xbb\xbf" + registry.ca_file.read_bytes().replace(b"\n", b"\r\n")
        (host_directory / "ca.crt").write_bytes(saved_on_windows)
        assert run_probe(reference, auth_file, host_directory.parent) == image.digest


def test_refuses_certificate_of_other_host_name(tmp_path):
    with Registry(tmp_path, use_tls=True) as registry:
        reference = registry.push_image("app", build_image(LAYERS))
        registry.stop_server()
        create_certificate(tmp_path, "server", "DNS:registry.example")
        registry.start_server()
        assert "subject name" in run_probe(reference, SSL_CERT_FILE=registry.ca_file)


def test_presents_client_certificate(tmp_path):
    image = build_image(LAYERS)
    certificate, key = create_certificate(tmp_path, "client")
    with Registry(tmp_path / "registry", use_tls=True, client_ca_file=certificate) as registry:
        reference = registry.push_image("app", image)
        host_directory = tmp_path / "certs.d" / registry.host
        host_directory.mkdir(parents=True)
        shutil.copy(registry.ca_file, host_directory)
        assert "https:" in run_probe(reference, certificates_directory=host_directory.parent)
        shutil.copy(certificate, host_directory / "client.cert")
        shutil.copy(key, host_directory / "client.key")
        assert run_probe(reference, certificates_directory=host_directory.parent) == image.digest


def test_redirect_does_not_obtain_client_certificate_of_its_target(tmp_path):
    class RedirectHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(307)
            self.send_header("Location", f"https://{registry.host}{self.path}")
            self.end_headers()

    image = build_image(LAYERS)
    certificate, key = create_certificate(tmp_path, "client")
    with (Registry(tmp_path / "registry", use_tls=True, client_ca_file=certificate) as registry,
          http.server.HTTPServer(("127.0.0.1", 0), RedirectHandler) as server):
        registry.push_image("app", image)
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        redirecting_host = f"127.0.0.1:{server.server_port}"
        outputs = []
        for host in (registry.host, redirecting_host):
            host_directory = tmp_path / "certs.d" / host
            host_directory.mkdir(parents=True)
            shutil.copy(registry.ca_file, host_directory)
            shutil.copy(certificate, host_directory / "client.cert")
            shutil.copy(key, host_directory / "client.key")
            outputs.append(run_probe(f"{redirecting_host}/app",
                                     certificates_directory=host_directory.parent))
        server.shutdown()
    assert outputs[0].startswith("io_error") and outputs[1] == image.digest


def test_command_uses_credential_helper_and_configured_authority(tmp_path, make_rack, monkeypatch):
    with Registry(tmp_path / "registry", USERS, use_tls=True) as registry:
        reference = registry.push_image("app", build_image(LAYERS))
        config = tmp_path / "rackpool.toml"
        config.write_text(f'[registry.hosts."{registry.host}"]\nca_file = "{registry.ca_file}"\n')
        rack = make_rack(nodes=1, config=config)
        helper = tmp_path / "docker-credential-test"
        helper.write_text('#!/bin/sh\necho \'{"Username": "bob", "Secret": "%s"}\'' % USERS["bob"])
        helper.chmod(0o700)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
        (tmp_path / "config.json").write_text('{"credsStore": "test"}')
        rack.expect_error(EXIT_ACCESS_DENIED, "access denied", "pull", reference)
        rack.run_command("pull", reference, auth_file=tmp_path / "config.json")


def test_command_pulls_short_name_through_mirror(tmp_path, make_rack):
    image = build_image(LAYERS)
    with Registry(tmp_path / "mirror") as mirror:
        mirror.push_image("library/app", image)
        config = tmp_path / "rackpool.toml"
        config.write_text(f'[registry.hosts."docker.io"]\nmirrors = ["{mirror.host}"]\n'
                          "fall_back_to_registry = false\n")
        rack = make_rack(nodes=1, config=config)
        # Without this setting, the second pull would contact the real registry.
        settings = (rack.directory / "nodes/0/settings.toml").read_text()
        hosts = tomllib.loads(settings)["registry"]["hosts"]
        assert hosts["docker.io"]["fall_back_to_registry"] in (False, "false")
        rack.run_command("pull", "app")
        assert sum(request.body_bytes for request in mirror.list_requests()) > image.layer_bytes
        rack.expect_error(EXIT_NOT_FOUND, "docker.io/library/absent:latest", "pull", "absent")


def test_registry_without_fallback_or_mirrors_is_not_contacted(tmp_path, make_rack):
    with Registry(tmp_path / "registry") as registry:
        reference = registry.push_image("app", build_image(LAYERS))
        config = tmp_path / "rackpool.toml"
        config.write_text(f'[registry.hosts."{registry.host}"]\nfall_back_to_registry = false\n')
        make_rack(nodes=1, config=config).expect_error(EXIT_USAGE, "no mirrors", "pull", reference)


@pytest.mark.parametrize("host", ["*", "*.example", "_default"])
def test_wildcard_host_table_is_refused(tmp_path, create_rack, host):
    config = tmp_path / "rackpool.toml"
    config.write_text(f'[registry.hosts."{host}"]\nfall_back_to_registry = false\n')
    create_rack().expect_error(EXIT_USAGE, "is not HOST", "up", config=config, pool_size="16MiB")
