"""`rackpool optimize` records a start, and pushes a signed start index beside the image."""

import json
import signal
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    build_shell_layer, compute_sha256, create_registry, generate_bytes, push_shell_image,
    requires_containers, run_shell)
from image_builder import OCI_INDEX, build_image, build_index, build_layer
from rack_driver import list_processes, wait_until
from registry_fixtures import PUSHING_USER, Registry
from start_index_fixtures import (
    create_key_pair, get_blob_sizes, get_document, list_tagged_referrers, optimize_image)

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
from distant_registry import NetworkLimits, start_distant_registry  # noqa: E402

pytestmark = requires_containers

FILE_BYTES = 4 << 20
FILES = {"used": generate_bytes(FILE_BYTES, 1), "unused": generate_bytes(FILE_BYTES, 2)}
# The shell and its programs compress to less than this.
SHELL_BYTES = FILE_BYTES * 3 / 4
CONFIRMED = 'rackpool_image_start_indexes_total{outcome="confirmed"}'


@pytest.fixture(name="keys")
def create_keys(tmp_path):
    return create_key_pair(tmp_path)


@pytest.fixture(name="tool")
def prepare_command(create_rack, tmp_path, monkeypatch):
    """A rack that is not running. The command must leave no file, mount or process."""
    directory = tmp_path / "temporary"
    directory.mkdir()
    rack = create_rack()
    monkeypatch.setenv("TMPDIR", str(directory))
    yield rack
    assert list(directory.iterdir()) == []
    assert str(directory) not in Path("/proc/self/mounts").read_text()
    wait_until(lambda: list_processes(f"{rack.directory}\0optimize") == [])


def check_index_is_used(rack, tmp_path, settings, reference):
    (tmp_path / "rack.toml").write_text(settings)
    rack.start_nodes(nodes=1, cache_mode="fast", config=tmp_path / "rack.toml")
    output = run_shell(rack, reference, "sha256sum /used /unused")
    assert output.split()[::2] == [compute_sha256(data) for data in FILES.values()]
    wait_until(lambda: rack.get_metrics()[CONFIRMED] == 1)


@pytest.mark.parametrize("algorithm, compression",
                         [("ed25519", "gzip"), ("p256", "zstd"), ("ed25519", "none")])
def test_rack_that_trusts_the_key_confirms_the_index(tool, registry, tmp_path, algorithm,
                                                     compression):
    keys = create_key_pair(tmp_path, algorithm)
    image = build_image([build_shell_layer(), build_layer(FILES, compression)])
    reference = registry.push_image("team/app", image)
    result = optimize_image(tool, reference, keys, "sha256sum /used")
    assert compute_sha256(FILES["used"]) in result.stderr
    assert get_document(registry.host, "team/app", "manifests/latest") == image.manifest
    [referrer] = list_tagged_referrers(registry.host, "team/app", image.digest)
    assert result.stdout.decode() == f"{registry.host}/team/app@{referrer['digest']}\n"
    assert FILE_BYTES < get_blob_sizes(referrer)["pack"] < FILE_BYTES + SHELL_BYTES
    check_index_is_used(tool, tmp_path, keys.format_settings(f"{registry.host}/team"), reference)


def test_registry_with_the_referrers_api_gets_no_tag(tool, keys, tmp_path):
    image = build_image([build_shell_layer(), FILES])
    with start_distant_registry(NetworkLimits(0, 1e10, 1e10)) as registry:
        for digest, data in image.blobs.items():
            registry.paths_by_digest[digest] = tmp_path / digest
            (tmp_path / digest).write_bytes(data)
        registry.store_manifest("app", "1", image.manifest)
        optimize_image(tool, f"{registry.host}/app:1", keys, "sha256sum /used")
        assert [name for _, name in registry.manifests if ":" not in name] == ["1"]
        # A key in the settings themselves, as an editor on Windows saves them.
        settings = (f'[images.signer_keys]\n"{registry.host}" = """\n'
                    f'{keys.public_file.read_text()}"""\n').replace("\n", "\r\n")
        check_index_is_used(tool, tmp_path, settings, f"{registry.host}/app:1")


def test_platform_manifest_of_a_multi_platform_image_gets_the_index(tool, registry, keys, tmp_path):
    image = build_image([build_shell_layer(), FILES], is_docker=True)
    other_image = build_image([{"arm": b""}], architecture="arm64", is_docker=True)
    reference = registry.push_image("app", build_index([other_image, image], is_docker=True))
    optimize_image(tool, reference, keys, "true")
    [referrer] = list_tagged_referrers(registry.host, "app", image.digest)
    manifest = json.loads(get_document(registry.host, "app", f"manifests/{referrer['digest']}"))
    assert manifest["subject"] == {"mediaType": image.media_type, "digest": image.digest,
                                   "size": len(image.manifest)}
    check_index_is_used(tool, tmp_path, keys.format_settings(f"{registry.host}/app/"), reference)


def test_repeated_command_replaces_only_its_own_referrer(tool, registry, keys, tmp_path):
    image = build_image([build_shell_layer(), FILES])
    reference, foreign = registry.push_image("app", image), build_image([])
    registry.push_image("app:foreign", foreign)
    entry = {"mediaType": foreign.media_type, "digest": foreign.digest, "artifactType": "a/sbom",
             "size": len(foreign.manifest), "annotations": {"Mixed.Case": "kept"}}
    urllib.request.urlopen(urllib.request.Request(
        f"http://{registry.host}/v2/app/manifests/{image.digest.replace(':', '-')}", method="PUT",
        headers={"Content-Type": OCI_INDEX}, data=json.dumps(
            {"schemaVersion": 2, "mediaType": OCI_INDEX, "manifests": [entry]}).encode())).close()
    optimize_image(tool, reference, create_key_pair(tmp_path, "p256"), "true")
    optimize_image(tool, reference, keys, "true")
    first_list = list_tagged_referrers(registry.host, "app", image.digest)
    optimize_image(tool, reference, keys, "sha256sum /used")
    second_list = list_tagged_referrers(registry.host, "app", image.digest)
    assert (len(first_list), first_list[0]) == (3, entry)
    assert (len(second_list), second_list[:2]) == (3, first_list[:2])
    assert get_blob_sizes(first_list[2])["pack"] < FILE_BYTES
    assert get_blob_sizes(second_list[2])["pack"] > FILE_BYTES


def test_referrer_that_the_registry_has_deleted_is_dropped(tool, registry, keys, tmp_path):
    image = build_image([build_shell_layer()])
    reference = registry.push_image("app", image)
    optimize_image(tool, reference, create_key_pair(tmp_path, "p256"), "true")
    subprocess.run(["docker-registry", "garbage-collect", "--delete-untagged",
                    registry.directory / "config.yml"], check=True, capture_output=True)
    result = optimize_image(tool, reference, keys, "true")
    [referrer] = list_tagged_referrers(registry.host, "app", image.digest)
    assert result.stdout.decode() == f"{registry.host}/app@{referrer['digest']}\n"


@pytest.mark.parametrize("flags", [["--idle-timeout=200ms", "--max-duration=1h"],
                                   ["--idle-timeout=1h", "--max-duration=200ms"]])
def test_server_that_never_exits_is_removed(tool, registry, keys, tmp_path, flags):
    image = build_image([build_shell_layer()])
    script = f"trap '' TERM; while :; do sleep 1; done # {tmp_path}"
    optimize_image(tool, registry.push_image("app", image), keys, script, *flags)
    assert len(list_tagged_referrers(registry.host, "app", image.digest)) == 1
    wait_until(lambda: list_processes(script) == [])


def test_container_gets_the_options_of_run(tool, registry, keys, tmp_path):
    (tmp_path / "input").write_text("volume\n")
    result = optimize_image(tool, push_shell_image(registry), keys, "echo $NAME $PWD $(id -u) "
                            "$(cat /input)", env="NAME=value", user="app", workdir="/tmp",
                            volume=f"{tmp_path}/input:/input:ro")
    assert "value /tmp 1000 volume\n" in result.stderr


def list_pushes(registry):
    return [request.path for request in registry.list_requests() if request.method == "PUT"]


def test_failed_start_pushes_nothing(tool, registry, keys):
    result = optimize_image(tool, push_shell_image(registry), keys, "exit 9", check=False)
    assert (result.returncode, result.stdout, list_pushes(registry)) == (1, b"", [])
    assert "failed with exit code 9" in result.stderr


def test_signal_removes_the_container_and_pushes_nothing(tool, registry, keys, tmp_path):
    script = f"echo ready; sleep 1000 # {tmp_path}"
    process = tool.spawn_command("optimize", "-q", push_shell_image(registry), "--", "sh", "-c",
                                 script, signing_key=keys.private_file, idle_timeout="1h")
    assert process.stderr.readline() == b"ready\n"
    process.terminate()
    process.communicate()
    assert (process.returncode, list_pushes(registry)) == (-signal.SIGTERM, [])
    wait_until(lambda: list_processes(script) == [])


def test_push_uses_the_credentials_and_the_authority(tool, keys, tmp_path):
    with Registry(tmp_path / "registry", {"ci": "secret"}, use_tls=True) as registry:
        (tmp_path / "ci.toml").write_text(
            f'[registry.hosts."{registry.host}"]\nca_file = "{registry.ca_file}"\n')
        arguments = [tool, push_shell_image(registry), keys, "true"]
        assert optimize_image(*arguments, config=tmp_path / "ci.toml", check=False).returncode == 7
        optimize_image(*arguments, config=tmp_path / "ci.toml",
                       auth_file=registry.write_auth_file("ci"))
        assert "/manifests/sha256-" in list_pushes(registry)[-1]


def test_token_without_push_permission_fails_before_the_download(tool, keys, tmp_path):
    image, users = build_image([build_shell_layer()]), {"ci": "secret", PUSHING_USER: "secret"}
    with Registry(tmp_path / "registry", users, dict.fromkeys(users, ["app"])) as registry:
        arguments = [tool, registry.push_image("app", image), keys, "true"]
        result = optimize_image(*arguments, auth_file=registry.write_auth_file("ci"), check=False)
        assert (result.returncode, registry.count_blob_bytes({image.layers[0].digest})) == (7, 0)
        assert f"cannot push to {registry.host}/app: access denied" in result.stderr
        optimize_image(*arguments, auth_file=registry.write_auth_file(PUSHING_USER))


def test_damaged_layer_is_refused(tool, registry, keys):
    layer = build_layer({"file": b"contents"}, "none")
    layer.blob = layer.blob.replace(b"contents", b"CONTENTS")
    result = optimize_image(tool, push_shell_image(registry, layer), keys, "true", check=False)
    assert result.returncode == 6 and "digest mismatch" in result.stderr


def test_unusable_keys_are_refused_with_their_cause(tool, keys, tmp_path):
    other_keys, encrypted_file = create_key_pair(tmp_path, "p384"), tmp_path / "encrypted.pem"
    subprocess.run(["openssl", "pkey", "-in", keys.private_file, "-aes256", "-passout", "pass:word",
                    "-out", encrypted_file], check=True)
    for path, message in [(keys.public_file, "no unencrypted private key"),
                          (encrypted_file, "no unencrypted private key"),
                          (other_keys.private_file, "neither Ed25519 nor ECDSA P-256"),
                          (tmp_path / "missing", "--signing-key")]:
        tool.expect_error(2, message, "optimize", "127.0.0.1:1/app", signing_key=path)
    for line, message in [(f'"r.example" = "{keys.private_file}"', "only public keys"),
                          ('"r.example" = "missing.pem"', "missing.pem"),
                          (f'r.example = "{keys.public_file}"', "HOST/REPOSITORY_PREFIX"),
                          (f'"r.example" = "{other_keys.public_file}"', "neither Ed25519"),
                          (f'"r.example/*" = "{keys.public_file}"', "is not HOST or")]:
        (tmp_path / "rack.toml").write_text(f"[images.signer_keys]\n{line}\n")
        result = tool.run_command("up", config=tmp_path / "rack.toml", pool_size="64MiB",
                                  check=False)
        assert result.returncode != 0 and message in result.stderr, result.stderr
