"""A tenant at its share of fs.mount-max does not affect the starts of other tenants' pods."""

import subprocess

import grpc

from container_fixtures import requires_containers
from containerd_fixtures import build_data_image, start_cluster  # noqa: F401
from image_builder import build_image

pytestmark = requires_containers

MOCK_LIMIT_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
FILE* fopen64(const char* path, const char* mode) {
  FILE* (*open_file)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  return open_file(strcmp(path, "/proc/sys/fs/mount-max") == 0 ? LIMIT_PATH : path, mode);
}
"""


def test_pull_beyond_the_mount_share_fails_no_other_tenants_start(cluster, tmp_path, monkeypatch):
    (tmp_path / "mount-max").write_text("40\n")
    subprocess.run(["gcc", "-shared", "-fPIC", f'-DLIMIT_PATH="{tmp_path}/mount-max"', "-xc", "-",
                    "-o", tmp_path / "preload.so"], input=MOCK_LIMIT_SOURCE.encode(), check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "preload.so"))
        cluster.start_rack(nodes=1)
    containerd, registry = cluster.start_containerd(0, version="2"), cluster.registry
    image, expected = build_data_image(1)
    reference = registry.push_image("app", image)
    pod = containerd.run_pod("alice")
    layers = [{f"file{index}": b"text"} for index in range(19)]
    containerd.pull_image(registry.push_image("other", build_image(layers)), True, "bob")
    image_id = containerd.pull_image(reference, True, "alice")
    try:
        containerd.pull_image(reference, True, "bob")
    except grpc.RpcError as error:
        assert "fs.mount-max" in error.details()
    assert containerd.run_container(pod, image_id, ["sha256sum", "/data"]) == expected
    containerd.pull_image(cluster.sandbox_image, True, "bob")
    containerd.run_pod("alice")
