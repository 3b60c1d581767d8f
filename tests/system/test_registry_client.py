"""The registry client against Debian's docker-registry."""

import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest

from image_builder import build_image, build_index
from registry_fixtures import Registry, create_certificate

PROBE = Path(os.environ.get("RACKPOOL_BUILD_DIRECTORY", "build")) / "bin/registry_probe"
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
