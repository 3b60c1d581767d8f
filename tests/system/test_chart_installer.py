"""Single steps of the chart's installer. tests/kubernetes runs the whole installer."""

import re
import subprocess

import pytest

from containerd_driver import VERSIONS, Containerd
from containerd_fixtures import build_data_image, start_cluster  # noqa: F401
from expected_failures import expect_promise
from rack_driver import SOURCE_DIRECTORY, needs_root

LOCAL_TAG = "registry.invalid/pause:1"


def read_installer_functions():
    script = (SOURCE_DIRECTORY / "packaging/kubernetes/rackpool-host.sh").read_text()
    return script[:script.rindex("case ${1:-} in")]


def run_installer_functions(containerd, commands):
    """Runs the shell text `commands` against `containerd`, which stands for the host's service."""
    return subprocess.run(
        ["bash", "-c", f"""{read_installer_functions()}
            root={containerd.directory}/installer
            containerd_config={containerd.directory}/config.toml
            get_main_pid() {{ echo {containerd.process.pid}; }}
            {commands}"""],
        env={**containerd.environment, "CONTAINERD_ADDRESS": str(containerd.socket_path)},
        stderr=subprocess.PIPE, text=True)


def start_with_local_sandbox_tag(cluster, version, discards_blobs=False):
    """Returns a containerd on overlayfs, whose sandbox image is a local tag of a pulled one."""
    containerd = Containerd(cluster.directory / "c0", LOCAL_TAG, version=version)
    cluster.containerds.append(containerd)
    if discards_blobs:
        containerd.stop_process()
        with open(containerd.directory / "config.toml", "a") as config:
            config.write("  containerd.discard_unpacked_layers = true\n")
        containerd.start_process()
    containerd.pull_image(cluster.sandbox_image)
    containerd.run_ctr("images", "tag", cluster.sandbox_image, LOCAL_TAG)
    return containerd


def test_installer_keeps_a_local_tag_of_a_pulled_image(tmp_path):
    script = (SOURCE_DIRECTORY / "packaging/kubernetes/rackpool-host.sh").read_text()
    function = re.search(r"(?ms)^remove_pulled_images\(\) \{$.*?^\}$", script)[0]
    digest, local_tag = "sha256:" + 64 * "1", "registry.k8s.io/pause:3.10"
    names = ["mirror.example/pause:3.10", f"mirror.example/pause@{digest}", local_tag]
    (tmp_path / "images").write_text(
        "REF TYPE DIGEST\n" + "".join(f"{name} manifest {digest}\n" for name in names))
    (tmp_path / "ctr").write_text('#!/bin/sh\necho "$@"\n')
    (tmp_path / "ctr").chmod(0o755)
    removed_names = subprocess.check_output(
        ["bash", "-ec", "root=.; PATH=.:$PATH; run_ctr() { cat images; }; write_file() { :; }\n"
         f"{function}\nremove_pulled_images"], cwd=tmp_path, text=True).split()
    assert names[0] in removed_names
    expect_promise(local_tag not in removed_names, f"{local_tag} cannot be pulled again")


@needs_root
@pytest.mark.parametrize("version", VERSIONS)
def test_pod_starts_on_a_local_sandbox_tag_after_the_installation(cluster, version):
    rack = cluster.start_rack(nodes=1)
    containerd = start_with_local_sandbox_tag(cluster, version)
    containerd.pull_image(cluster.registry.push_image("app", build_data_image(1)[0]))
    result = run_installer_functions(containerd, "check_sandbox_image; remove_pulled_images")
    assert result.returncode == 0, result.stderr
    names = containerd.run_ctr("images", "list", "--quiet").split()
    assert [name.partition(":")[0] for name in names] == ["registry.invalid/pause", "sha256"]
    containerd.stop_process()
    containerd.write_config(rack.get_node_status(0)["snapshotter_socket"])
    containerd.start_process()
    containerd.run_pod()


@needs_root
def test_installer_refuses_a_local_sandbox_tag_without_blobs(cluster):
    containerd = start_with_local_sandbox_tag(cluster, "1.7", discards_blobs=True)
    # This waits for a garbage collection.
    containerd.run_ctr("images", "tag", LOCAL_TAG, "registry.invalid/other:1")
    containerd.run_ctr("images", "remove", "--sync", "registry.invalid/other:1")
    result = run_installer_functions(containerd, "check_sandbox_image")
    assert result.returncode == 1 and f"{LOCAL_TAG} is a local tag" in result.stderr
    digest_name = f"{LOCAL_TAG.partition(':')[0]}@{cluster.sandbox_contents.digest}"
    containerd.run_ctr("images", "tag", LOCAL_TAG, digest_name)
    assert run_installer_functions(containerd, "check_sandbox_image").returncode == 0


@needs_root
def test_installer_keeps_an_imported_image_with_a_digest_name(cluster, tmp_path):
    containerd = start_with_local_sandbox_tag(cluster, "1.6")
    containerd.run_ctr("images", "export", str(tmp_path / "archive"), LOCAL_TAG)
    containerd.remove_pods_and_images()
    containerd.run_ctr("images", "import", "--digests", "--base-name", "registry.invalid/pause",
                       str(tmp_path / "archive"))
    names = containerd.run_ctr("images", "list", "--quiet").split()
    assert any(name.startswith("registry.invalid/pause@") for name in names)
    assert run_installer_functions(containerd, "remove_pulled_images").returncode == 0
    assert set(names) <= set(containerd.run_ctr("images", "list", "--quiet").split())


def test_refused_removal_keeps_the_kubeconfig_of_the_taint_service(tmp_path):
    (tmp_path / "state").mkdir()
    (tmp_path / "kubeconfig").write_text("installed")
    script = read_installer_functions().replace("root=/opt/rackpool", f"root={tmp_path}")
    result = subprocess.run(
        ["bash", "-c", f"""{script}
            POD_UID=job API_SERVER=server NODE_NAME=node
            check_host() {{ :; }}
            get_kubelet_flag() {{ :; }}
            kubectl() {{ grep /pods/job/ "$KUBECONFIG" >&2; }}
            uninstall_host"""], stderr=subprocess.PIPE, text=True)
    assert "/pods/job/" in result.stderr and "drain it first" in result.stderr
    assert (tmp_path / "kubeconfig").read_text() == "installed"
