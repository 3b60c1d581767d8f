"""The Helm chart, installed on a node that already runs pods on overlayfs."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from conftest import create_rack  # noqa: F401
from containerd_fixtures import BASE_LAYER, SLEEP, build_data_image
from host_driver import CONTAINERD_CONFIG, CONTAINERD_SOCKET, UNIT_DIRECTORY, Host
from image_builder import build_image, list_program_entries
from kubernetes_driver import CHART_DIRECTORY, NODE_NAME
from rack_driver import RACKPOOL, SOURCE_DIRECTORY, wait_until
from test_kubelet import HASH_DATA, KubernetesCluster

NAMESPACE = "--namespace=rackpool"
TIMEOUT_S = 180
POOL_ADDRESS = "127.0.0.1:7470"
INSTALLED_RACKPOOL = "/opt/rackpool/current/bin/rackpool"


def render_chart(*options):
    return subprocess.run(["helm", "template", "rackpool", CHART_DIRECTORY, NAMESPACE,
                           "--kube-version=1.34.0", *options], capture_output=True, text=True)


class ChartCluster(KubernetesCluster):
    """`rack` has only the pool process. The chart brings the node."""

    def __init__(self, rack, directory):
        super().__init__(rack, directory)
        self.host = Host(self.kubernetes.directory, self.kubernetes.cgroup_name)

    def start_cluster(self, version):
        kubernetes, credentials = self.kubernetes, self.directory / "credentials"
        subprocess.run([RACKPOOL, "credentials", credentials], check=True)
        (self.directory / "pool.toml").write_text(
            f'[pool]\nnodes = 2\nsize = "1GiB"\nlisten = "{POOL_ADDRESS}"\n'
            f'credentials = "{credentials}"\n')
        kubernetes.start_process(RACKPOOL, "pool", f"--rack={self.rack.directory}",
                                 f"--config={self.directory}/pool.toml")
        self.host.start_manager(version, self.sandbox_image)
        kubernetes.start_control_plane(always_pulls=False, has_chart=True)
        self.host.start_service("kubelet", shutil.which("kubelet"),
                                *kubernetes.configure_kubelet(CONTAINERD_SOCKET))
        kubernetes.start_controllers()
        kubernetes.run_kubectl("create", "namespace", "rackpool")
        kubernetes.run_kubectl("create", "secret", "generic", "rackpool-credentials", NAMESPACE,
                               f"--from-file={credentials}/ca.pem",
                               f"--from-file={credentials}/node.pem")
        return kubernetes

    def push_layout(self, layout, tag):
        reference = f"{self.registry.host}/other:{tag}"
        self.registry.users["builder"], self.permissions["builder"] = "password", ["other"]
        subprocess.run(["skopeo", "copy", "--quiet", "--dest-tls-verify=false",
                        "--dest-creds=builder:password", f"oci:{layout}", f"docker://{reference}"],
                       check=True)
        return reference

    def apply_chart(self, waits=True, **values):
        (self.directory / "values.json").write_text(json.dumps(values))
        subprocess.run(
            ["helm", "upgrade", "--install", "--reuse-values", "rackpool", CHART_DIRECTORY,
             NAMESPACE, f"--kubeconfig={self.kubernetes.get_kubeconfig()}",
             f"--values={self.directory}/values.json"], check=True)
        if waits:
            self.kubernetes.run_kubectl("rollout", "status", "daemonset/rackpool", NAMESPACE)

    def wait_for_pod_message(self, text):
        wait_until(lambda: text in self.kubernetes.run_kubectl(
            "get", "pods", NAMESPACE, "--output=json").stdout, TIMEOUT_S, 0.5)

    def run_installed_rackpool(self, *arguments):
        return subprocess.check_output([INSTALLED_RACKPOOL, *arguments], text=True).strip()

    def start_sleeping_pod(self, reference, namespace="default", **spec):
        pod = self.kubernetes.create_pod(reference, SLEEP, namespace, **spec)
        self.kubernetes.wait_for_phase(pod, ["Running"], namespace)
        return pod

    def hash_data_in_pod(self, pod):
        """The pod has never been restarted, because its policy is Never."""
        return self.kubernetes.run_kubectl("exec", pod, "--", *HASH_DATA).stdout


@pytest.fixture(name="layouts", scope="module")
def build_layouts(tmp_path_factory):
    """Two images whose programs are installed as different versions."""
    directory = tmp_path_factory.mktemp("images")
    builder = SOURCE_DIRECTORY / "scripts/build_image.py"
    subprocess.run([builder, directory / "first"], check=True)
    for name in ("scripts", "packaging"):
        shutil.copytree(SOURCE_DIRECTORY / name, directory / name)
    (directory / "build").symlink_to(SOURCE_DIRECTORY / "build")
    with open(directory / "packaging/kubernetes/rackpool-host.sh", "a") as script:
        script.write("# The second version.\n")
    subprocess.run([directory / "scripts/build_image.py", directory / "second"], check=True)
    return directory / "first", directory / "second"


@pytest.fixture(name="cluster")
def create_cluster(create_rack, tmp_path):  # noqa: F811
    cluster = ChartCluster(create_rack(), tmp_path)
    yield cluster
    try:
        print(cluster.kubernetes.run_kubectl("describe", "pods", NAMESPACE, check=False).stdout)
        cluster.host.close()
    finally:
        cluster.kubernetes.close()
        cluster.close()
        cluster.kubernetes.remove_cgroups()


def install_chart(cluster, layout):
    cluster.apply_chart(
        image=cluster.push_layout(layout, "first"), pool={"address": POOL_ADDRESS},
        settings=f'[registry.hosts."{cluster.registry.host}"]\n', gateway={"enabled": True},
        metrics={"maxTenants": 5}, apiServer="https://127.0.0.1:6443")


@pytest.mark.parametrize("version", ["1.6", "2"])
def test_node_is_installed_upgraded_and_returned_to_overlayfs(cluster, layouts, version):
    kubernetes, host, registry = cluster.start_cluster(version), cluster.host, cluster.registry
    (old_image, old_output), (new_image, new_output) = map(build_data_image, (1, 2))
    old_reference = registry.push_image("app:old", old_image)
    new_reference = registry.push_image("app:new", new_image)
    private_reference = registry.push_image("private:v1", old_image)
    secrets = cluster.create_alices_namespace("team-a")
    assert cluster.run_pod(private_reference, namespace="team-a", **secrets) == old_output
    overlayfs_pod = cluster.start_sleeping_pod(old_reference)
    overlayfs_config = CONTAINERD_CONFIG.read_text()

    install_chart(cluster, layouts[0])
    assert cluster.hash_data_in_pod(overlayfs_pod) == old_output
    assert cluster.run_pod(private_reference, namespace="team-a", **secrets) == old_output
    registry.reset_counters()
    pooled_pod = cluster.start_sleeping_pod(new_reference)
    assert cluster.count_layer_bytes(new_image, "containerd") == 0
    assert "team-a" in cluster.run_installed_rackpool("images", "--all-tenants")

    # A new pod with the same programs and settings restarts nothing.
    pids = {unit: host.get_pid(unit) for unit in ("containerd", "kubelet", "rackpool-node")}
    kubernetes.run_kubectl("rollout", "restart", "daemonset/rackpool", NAMESPACE)
    kubernetes.run_kubectl("rollout", "status", "daemonset/rackpool", NAMESPACE)
    assert {unit: host.get_pid(unit) for unit in pids} == pids

    first_program = Path(f"/proc/{pids.pop('rackpool-node')}/exe").readlink()
    cluster.apply_chart(image=cluster.push_layout(layouts[1], "second"))
    assert Path(f"/proc/{host.get_pid('rackpool-node')}/exe").readlink() != first_program
    assert {unit: host.get_pid(unit) for unit in pids} == pids
    assert cluster.hash_data_in_pod(pooled_pod) == new_output
    assert cluster.hash_data_in_pod(overlayfs_pod) == old_output
    assert cluster.run_pod(old_reference) == old_output

    cluster.apply_chart(waits=False, removedNodes=[NODE_NAME])
    cluster.wait_for_pod_message("drain it first")
    assert cluster.hash_data_in_pod(pooled_pod) == new_output
    kubernetes.run_kubectl("drain", NODE_NAME, "--ignore-daemonsets", "--force",
                           "--pod-selector=app.kubernetes.io/name!=rackpool-remove")
    wait_until(lambda: kubernetes.run_kubectl(
        "get", "jobs", NAMESPACE, "--output=jsonpath={.items[0].status.succeeded}").stdout == "1",
        TIMEOUT_S, 0.5)
    kubernetes.run_kubectl("uncordon", NODE_NAME)
    assert cluster.run_pod(new_reference) == new_output
    assert cluster.count_layer_bytes(new_image, "containerd") > 0
    assert CONTAINERD_CONFIG.read_text() == overlayfs_config
    assert [*Path("/opt/rackpool").iterdir(), *UNIT_DIRECTORY.rglob("*rackpool*"),
            *Path("/etc/kubernetes").rglob("*rackpool*")] == []
    assert "/var/lib/rackpool/" not in Path("/proc/mounts").read_text()

    cluster.apply_chart(removedNodes=[])
    # The removal has freed the id.
    assert Path("/var/lib/rackpool/nodes/0").is_dir()
    registry.reset_counters()
    assert cluster.run_pod(new_reference) == new_output
    assert cluster.count_layer_bytes(new_image, "containerd") == 0


def test_installed_node_has_a_gateway_a_taint_and_a_rollback(cluster, layouts):
    kubernetes, host = cluster.start_cluster("2"), cluster.host
    install_chart(cluster, layouts[0])
    client = cluster.registry.push_image(
        "app:client", build_image([BASE_LAYER, list_program_entries("redis-cli")]))
    password = cluster.run_installed_rackpool("token", "create", "--tenant", "acme")
    address = kubernetes.get_field("service", "rackpool-gateway", ".spec.clusterIP", "rackpool")

    def run_client(*command):
        # The CNI plugin connects nothing.
        return cluster.run_pod(client, ["redis-cli", "-h", address, "--no-auth-warning", "--user",
                                        "acme", "--pass", password, *command], hostNetwork=True)

    assert run_client("set", "greeting", "hello") == "OK\n"
    assert cluster.run_installed_rackpool("get", "--tenant", "acme", "greeting") == "hello"

    dashboard = kubernetes.get_field("configmap", "rackpool-dashboard", r".data.rackpool\.json",
                                     "rackpool")
    # A tenant's values are counted at their sealing, and its name is found by a scan.
    wait_until(lambda: set(re.findall(r"rackpool_\w+", dashboard)) <= set(
        re.findall(r"^\w+", cluster.run_installed_rackpool("metrics"), re.MULTILINE)))

    host.run_systemctl("stop", "rackpool-node")
    wait_until(cluster.is_tainted, 60, 0.2)
    host.run_systemctl("start", "rackpool-node")
    wait_until(lambda: not cluster.is_tainted(), 60, 0.2)
    kubernetes.run_kubectl("create", "--filename=-",
                           input='{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "b"}}')
    for arguments in (["taint", "node", "b", "rackpool/unavailable:NoSchedule"],
                      ["label", "node", NODE_NAME, "a=b"]):
        result = subprocess.run(["kubectl", "--kubeconfig=/opt/rackpool/kubeconfig",
                                 f"--cache-dir={cluster.directory}/cache", *arguments],
                                capture_output=True, text=True)
        assert "may change only" in result.stderr
    kubernetes.run_kubectl("delete", "node", "b")

    cluster.apply_chart(waits=False, settings="[no_such_table]\nkey = 1\n", startTimeoutSeconds=5)
    cluster.wait_for_pod_message("was rolled back")
    # The next pod replaces this one while the node is down, before the rollback.
    cluster.apply_chart(waits=False, settings="[other_table]\nkey = 1\n", startTimeoutSeconds=15)
    wait_until(lambda: "other_table" in Path("/opt/rackpool/current/rackpool.toml").read_text(),
               TIMEOUT_S, 0.2)
    cluster.apply_chart(settings=f'[registry.hosts."{cluster.registry.host}"]\n',
                        startTimeoutSeconds=60)
    assert run_client("get", "greeting") == "hello\n"


def test_monitoring_objects_have_valid_queries(tmp_path):
    values = "--set=image=example,pool.address=example:7470"
    assert "monitoring.coreos.com" not in render_chart(values).stdout
    text = render_chart(values, "--api-versions=monitoring.coreos.com/v1").stdout
    assert "kind: ServiceMonitor" in text
    rules = json.loads(re.search(r'^spec: ({"groups".*)', text, re.MULTILINE)[1])
    assert ([rule["alert"] for rule in rules["groups"][0]["rules"]] ==
            re.findall(r"alert: (\w+)", (CHART_DIRECTORY / "files/alerts.yml").read_text()))
    dashboard = json.loads((CHART_DIRECTORY / "files/dashboard.json").read_text())
    rules["groups"].append({"name": "dashboard", "rules": [
        {"record": f"panel{panel['id']}{target['refId']}",
         "expr": target["expr"].replace("$__rate_interval", "5m")}
        for panel in dashboard["panels"] for target in panel["targets"]]})
    (tmp_path / "rules.json").write_text(json.dumps(rules))
    subprocess.run(["promtool", "check", "rules", tmp_path / "rules.json"], check=True)


@pytest.mark.parametrize("values, missing", [("image=a", "pool.address"),
                                             ("pool.address=a:1", "image")])
def test_missing_value_is_named(values, missing):
    assert f"set {missing} to" in render_chart(f"--set={values}").stderr
