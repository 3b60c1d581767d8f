"""The documented procedures, with the printed settings, on each version of containerd."""

import os
import re
import subprocess
import tomllib
from contextlib import closing

import pytest

from containerd_driver import VERSIONS, Containerd, build_environment
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, POOL_LAYERS, SLEEP, USERS, build_data_image, expect_rpc_error, hash_data,
    start_cluster)
from image_builder import build_image, build_layer
from rack_driver import (
    EXIT_OTHER, EXIT_USAGE, SOURCE_DIRECTORY, list_processes, needs_root, wait_until)

pytestmark = needs_root
for_each_version = pytest.mark.parametrize("version", VERSIONS)


def load_printed_config(rack, **options):
    return tomllib.loads(rack.run_command("containerd-config", **options).stdout.decode())


def test_printed_setup_requires_a_pull_for_ephemeral_containers(make_rack):
    """tests/kubernetes evaluates the policy on an API server."""
    config = make_rack(1, "32MiB").run_command("containerd-config").stdout.decode()
    command = re.search(r"kubectl apply --filename /usr/share/rackpool/(\S+)", config)
    assert command and command[0] in (SOURCE_DIRECTORY / "docs/kubernetes.md").read_text()
    assert f"/files/{command[1]}" in (SOURCE_DIRECTORY / "cmake/install.cmake").read_text()
    policy, binding = (
        SOURCE_DIRECTORY / "packaging/chart/files" / command[1]).read_text().split("\n---\n")
    assert "resources: [pods/ephemeralcontainers]" in policy
    assert "imagePullPolicy == 'Always'" in policy
    policy_name = re.search(r"metadata: {name: (\S+)}", policy)[1]
    assert f"policyName: {policy_name}, validationActions: [Deny]" in binding


@for_each_version
def test_printed_setup_serves_layers_from_pool_and_separates_tenants(cluster, version):
    rack = cluster.start_rack(nodes=2)
    containerd = cluster.start_containerd(1, version=version)
    socket_path = rack.get_node_status(1)["snapshotter_socket"]
    kubelet_config = rack.run_command("containerd-config", "--kubelet", node=1).stdout.decode()
    assert f'imageServiceEndpoint: "unix://{socket_path}"\n' in kubelet_config
    config = (containerd.directory / "config.toml").read_text()
    assert all(f"# {line}\n" in config for line in kubelet_config.splitlines())
    assert "AlwaysPullImages" in config

    image, expected = build_data_image(1)
    reference = cluster.registry.push_image("private", image)
    containerd.pull_image(reference, True, "team-a", username="alice", password=USERS["alice"])
    assert hash_data(containerd, reference, "team-a") == expected
    # The third layer is that of the sandbox image, which containerd pulls without the proxy.
    assert rack.get_metrics(1)[POOL_LAYERS] == 3
    assert cluster.count_layer_bytes(image, "containerd") == 0
    [usage] = containerd.proxy.call_method("ImageFsInfo", "Empty",
                                           "ImageFsInfoResponse").image_filesystems
    assert (rack.directory / "nodes/1/snapshots").samefile(usage.fs_id.id)

    own_layer = build_layer({"data": b"own"})
    own_layer.diff_id = image.layers[1].diff_id
    wrong_reference = cluster.registry.push_image("app", build_image([BASE_LAYER, own_layer]))
    assert "diffID" in expect_rpc_error(None, containerd.pull_image, wrong_reference, True,
                                        "team-b")

    for seed, snapshotter in enumerate(["rackpool", "overlayfs"], 2):
        reference = cluster.registry.push_image(f"other:{seed}", build_data_image(seed)[0])
        containerd.run_ctr("images", "pull", "--plain-http", "--snapshotter", snapshotter,
                           reference)


def test_printed_setup_keeps_image_verifiers(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="2")
    verifier = containerd.directory / "verifiers" / "verify"
    verifier.write_text('#!/bin/sh\ncase "$*" in */other*) echo unsigned; exit 1;; esac\n')
    verifier.chmod(0o755)
    image, expected = build_data_image(1)
    accepted, rejected = (cluster.registry.push_image(name, image) for name in ("app", "other"))
    for uses_proxy in (True, False):
        assert "unsigned" in expect_rpc_error(None, containerd.pull_image, rejected, uses_proxy)
        containerd.pull_image(accepted, uses_proxy)
    assert "/other" not in containerd.run_ctr("images", "list")
    assert hash_data(containerd, accepted) == expected
    assert cluster.count_layer_bytes(image, "containerd") == 0


@for_each_version
@pytest.mark.parametrize("is_merged", [False, True])
def test_containerd_loads_printed_setup(make_rack, tmp_path, version, is_merged):
    rack, environment = make_rack(nodes=1), build_environment(version)
    default_file, config_file = tmp_path / "default.toml", tmp_path / "config.toml"
    default_config = subprocess.check_output(["containerd", "config", "default"], env=environment)
    default_file.write_bytes(b"\xef\xbb\xbf" + default_config.replace(b"\n", b"\r\n"))
    config = subprocess.check_output(
        rack.build_command("containerd-config", merge=default_file if is_merged else None),
        env=environment)
    config_file.write_bytes(config)
    assert config == subprocess.check_output(
        rack.build_command("containerd-config", merge=config_file), env=environment)
    dump = subprocess.run(["containerd", "--config", config_file, "config", "dump"],
                          env=environment, capture_output=True, text=True, check=True)
    plugins = tomllib.loads(dump.stdout)["plugins"]
    cri = (plugins["io.containerd.cri.v1.images"] if version == "2"
           else plugins["io.containerd.grpc.v1.cri"]["containerd"])
    assert (cri["snapshotter"], dump.stderr) == ("rackpool", "")


def test_containerd_2_0_gets_labels_from_cri(make_rack):
    config = load_printed_config(make_rack(nodes=1), containerd_version="v2.0.5")
    assert config["plugins"]["io.containerd.cri.v1.images"] == {
        "snapshotter": "rackpool", "disable_snapshot_annotations": False}


def test_unusable_setups_are_refused(make_rack, create_rack, tmp_path):
    rack, base_file = make_rack(nodes=1), tmp_path / "config.toml"
    for version in ("1.5.9", "3.0", "latest"):
        rack.expect_error(EXIT_USAGE, "supports containerd 1.6", "containerd-config",
                          containerd_version=version)
    for text, message in [("version = 2", "containerd config migrate"), ("\n[", "config.toml:2"),
                          ('version = 3\ngrpc.address = "/a"', "snapshotter.containerd_socket")]:
        base_file.write_text(text)
        rack.expect_error(EXIT_USAGE, message, "containerd-config", containerd_version="2.1",
                          merge=base_file)
    create_rack("a,b").start_nodes(nodes=1).expect_error(EXIT_USAGE, "comma", "containerd-config")


@for_each_version
def test_down_refuses_under_running_containers(cluster, version):
    rack = cluster.start_rack(nodes=2)
    image, expected = build_data_image(1)
    reference = cluster.registry.push_image("app", image)
    containerd = cluster.start_containerd(1, version=version)
    containerd.pull_image(reference, True)
    container_id = containerd.start_container(containerd.run_pod(), reference, SLEEP)
    for arguments in ([], ["--purge"]):
        rack.expect_error(EXIT_OTHER, "containerd has 2 running containers", "down", *arguments)
    assert containerd.execute_script(container_id, "sha256sum /data") == expected

    containerd.stop_process()
    rack.inject_fault("kill", 1)
    rack.expect_error(EXIT_OTHER, "--force", "down")
    containerd.start_process()
    rack.run_command("down", "--force", reap_timeout=0)
    wait_until(lambda: containerd.has_exited(container_id))
    # containerd fails to stop a pod while it is still handling the exit of that pod's sandbox.
    wait_until(lambda: all(pod.state != 0 for pod in containerd.runtime.call_method(
        "ListPodSandbox", "Empty", "PodList").items))


def test_fixture_kills_a_shim_that_containerd_does_not_know(cluster, tmp_path):
    (tmp_path / "config.json").write_text("{}")
    (tmp_path / "log").touch()
    with closing(Containerd(cluster.directory / "overlayfs", cluster.sandbox_image)) as containerd:
        subprocess.run(["containerd-shim-runc-v2", "-namespace", "k8s.io", "-id", "orphan",
                        "-address", containerd.socket_path, "start"],
                       cwd=tmp_path, stdin=subprocess.DEVNULL, check=True)
        wait_until(lambda: list_processes(str(containerd.socket_path)))
    assert list_processes(str(containerd.socket_path)) == []
    os.unlink((tmp_path / "address").read_text().removeprefix("unix://"))


def test_forced_down_leaves_no_shim(cluster):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="2")
    for pod in [containerd.run_pod() for _ in range(3)] * 3:
        containerd.start_container(pod, cluster.sandbox_image, SLEEP)
    assert len(list_processes(str(containerd.socket_path))) == 3
    rack.run_command("down", "--force", reap_timeout=0)
    wait_until(lambda: not list_processes(str(containerd.socket_path)))


@for_each_version
@pytest.mark.parametrize("keeps_rackpool", [True, False])
def test_emptying_containerd_repairs_it_after_purge(cluster, version, keeps_rackpool):
    rack = cluster.start_rack(nodes=1)
    image, expected = build_data_image(1)
    reference = cluster.registry.push_image("app", image)
    containerd = cluster.start_containerd(0, version=version)
    containerd.pull_image(reference, True)
    assert hash_data(containerd, reference) == expected
    rack.run_command("down", "--purge", "--force", reap_timeout=0)
    containerd.stop_process()
    if keeps_rackpool:
        cluster.start_rack(nodes=1)
    else:
        containerd.write_config(None)
    containerd.start_process()
    expect_rpc_error(None, containerd.run_pod)
    containerd.remove_pods_and_images()
    containerd.stop_process()
    containerd.start_process()
    containerd.pull_image(reference, keeps_rackpool)
    assert hash_data(containerd, reference) == expected


@pytest.mark.parametrize("version, format_version, plugin", [
    ("1.7", 2, "io.containerd.grpc.v1.cri"), ("2.1", 3, "io.containerd.cri.v1.runtime")])
def test_merge_refuses_a_runtime_with_its_own_snapshotter(make_rack, tmp_path, version,
                                                          format_version, plugin):
    rack, base_file = make_rack(nodes=1), tmp_path / "config.toml"
    setting = f'plugins."{plugin}".containerd.runtimes.kata.snapshotter = "devmapper"'
    (tmp_path / "kata.toml").write_text(setting)
    for text in (setting, 'imports = ["kata.toml"]'):
        base_file.write_text(f"version = {format_version}\n{text}")
        rack.expect_error(EXIT_USAGE, "devmapper", "containerd-config",
                          containerd_version=version, merge=base_file)


@pytest.mark.parametrize("version, format_version, setting", [
    ("1.7", 2, 'plugins."io.containerd.grpc.v1.cri".sandbox_image = "pause"'),
    ("2.1", 3, 'plugins."io.containerd.cri.v1.images".snapshotter = "overlayfs"')])
def test_merge_refuses_an_import_that_would_undo_it(make_rack, tmp_path, version, format_version,
                                                    setting):
    rack, base_file = make_rack(nodes=1), tmp_path / "config.toml"
    base_file.write_text(f'version = {format_version}\nimports = ["*.toml"]\n{setting}')
    (tmp_path / "debug.toml").write_text('imports = ["*.conf"]\ndebug.level = "info"')
    rack.run_command("containerd-config", containerd_version=version, merge=base_file)
    (tmp_path / "cri.conf").write_text(setting)
    rack.expect_error(EXIT_USAGE, f"imports {tmp_path}/cri.conf", "containerd-config",
                      containerd_version=version, merge=base_file)


@for_each_version
def test_merged_config_with_an_accepted_import_uses_the_pool(cluster, version):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version=version)
    base_file, imported_file = (containerd.directory / name for name in ("base.toml", "debug.toml"))
    imported_file.write_text('version = 2\ndebug.level = "debug"\n')
    base_file.write_text(f'imports = ["{imported_file}"]\n{base_file.read_text()}')
    containerd.write_config(rack.get_node_status(0)["snapshotter_socket"])
    containerd.stop_process()
    containerd.start_process()
    image, expected = build_data_image(1)
    reference = cluster.registry.push_image("app", image)
    containerd.pull_image(reference, True, "team-a")
    assert hash_data(containerd, reference) == expected
    assert cluster.count_layer_bytes(image, "containerd") == 0
    assert "level=debug" in (containerd.directory / "containerd.log").read_text()
