"""Known issues: pods that start with containerd alone, and fail with RackPool."""

import json
import re
import subprocess

from container_fixtures import requires_containers
from containerd_fixtures import USERS, build_data_image, start_cluster  # noqa: F401
from expected_failures import expect_promise, mark_known_issue
from ports import reserve_port
from rack_driver import SOURCE_DIRECTORY
from registry_fixtures import Registry, encode_auth
from test_containerd_registry_settings import write_hosts_file
from test_known_issues_containerd import get_rpc_error


@requires_containers
@mark_known_issue("The proxy forwards only the registry's credentials to containerd.")
def test_proxy_pulls_from_a_private_mirror_of_a_private_registry(cluster, tmp_path):
    with (Registry(tmp_path / "mirror", USERS, use_tls=True) as mirror,
          reserve_port("127.0.0.1") as closed_port):
        registry_host = f"127.0.0.1:{closed_port.getsockname()[1]}"
        mirror.push_image("app:v1", build_data_image(1)[0])
        write_hosts_file(tmp_path / "certs.d", registry_host,
                         f'[host."https://{mirror.host}"]\nca = "{mirror.ca_file}"\n')
        auths = {mirror.host: encode_auth("alice", USERS["alice"]),
                 registry_host: encode_auth("bob", USERS["bob"])}
        (tmp_path / "auth.json").write_text(
            json.dumps({"auths": {host: {"auth": auth} for host, auth in auths.items()}}))
        rack = cluster.start_rack(
            f'auth_file = "{tmp_path}/auth.json"\n'
            f'[registry]\ncertificates_directory = "{tmp_path}/certs.d"\n', nodes=1)
        containerd = cluster.start_containerd(0, version="1.6")
        containerd.stop_process()
        with open(containerd.directory / "base.toml", "a") as config:
            config.write(f'  registry.config_path = "{tmp_path}/certs.d"\n')
            for host, auth in auths.items():
                config.write(f'  registry.configs."{host}".auth.auth = "{auth}"\n')
        containerd.write_config(rack.get_node_status(0)["snapshotter_socket"])
        containerd.start_process()
        # Like the kubelet's request for a pod without a secret, it has no field `auth`.
        error = get_rpc_error(containerd.proxy.call_method, "PullImage", "PullImageRequest", "Id",
                              image={"image": f"{registry_host}/app:v1"},
                              sandbox_config={"metadata": {"namespace": "team"}})
    assert error is None or "401" in error or "authorization failed" in error, error
    expect_promise(error is None, error)


@mark_known_issue("The installer removes every name of a digest that has been pulled.")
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
