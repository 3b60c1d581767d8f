"""Pods under a real kubelet, with the setup of docs/kubernetes.md."""

import itertools
import json
import os
import time

import pytest

from conftest import create_rack  # noqa: F401
from containerd_driver import VERSIONS
from containerd_fixtures import BASE_LAYER, SLEEP, USERS, Cluster, build_data_image
from image_builder import Entry, build_image, build_layer
from kubernetes_driver import NODE_NAME, TAINT_USER, Kubernetes, install_cni_plugin
from lazy_start_fixtures import (HASH_OTHER, HASH_PACKED, OTHER_OUTPUT, PACKED_OUTPUT,
                                 IndexedImages, get_index_count)
from outage_faults import inject_outage
from rack_driver import wait_until

HASH_DATA = ["sha256sum", "/data"]
HEALTH_ADDRESS = "127.0.0.1:9470"
TAINT_DEADLINE_S = 30
MAX_READ_WAIT_S = 5
# The shortest length of an outage. Set it to 600 for a long trial.
OUTAGE_DURATION_S = float(os.environ.get("RACKPOOL_OUTAGE_DURATION_S", 0))


class KubernetesCluster(Cluster):
    """Node 0 of the rack is the Kubernetes node."""

    def __init__(self, rack, directory):
        super().__init__(rack, directory)
        self.kubernetes = Kubernetes(directory / "kubernetes")
        # The root of a user namespace must be able to reach its container's root.
        self.directory.chmod(0o711)

    def start_cluster(self, version, always_pulls=True, **rack_options):
        self.start_rack(metrics_listen=HEALTH_ADDRESS, **rack_options)
        install_cni_plugin(self.directory / "c0" / "cni")
        self.containerd = self.start_containerd(0, version=version)
        self.kubernetes.start_control_plane(always_pulls)
        self.start_kubelet()
        self.kubernetes.start_taint_agent(f"http://{HEALTH_ADDRESS}/healthz")
        return self.kubernetes

    def start_kubelet(self):
        self.kubernetes.start_kubelet(
            self.containerd, self.rack.run_command("containerd-config", "--kubelet").stdout)

    def is_tainted(self):
        taints = self.kubernetes.get_field("node", NODE_NAME, ".spec.taints")
        return "rackpool/unavailable" in taints

    def create_alices_namespace(self, namespace):
        """Returns the part of a pod's specification that names Alice's pull secret."""
        self.kubernetes.run_kubectl("create", "namespace", namespace)
        self.kubernetes.wait_for_service_account(namespace)
        self.kubernetes.run_kubectl(
            "create", "secret", "docker-registry", "alice", f"--namespace={namespace}",
            f"--docker-server={self.registry.host}", "--docker-username=alice",
            f"--docker-password={USERS['alice']}")
        return {"imagePullSecrets": [{"name": "alice"}]}

    def run_pod(self, reference, command=HASH_DATA, namespace="default", **spec):
        pod = self.kubernetes.create_pod(reference, command, namespace, **spec)
        return self.kubernetes.wait_for_output(pod, namespace)


@pytest.fixture(name="cluster")
def create_cluster(create_rack, tmp_path):  # noqa: F811
    cluster = KubernetesCluster(create_rack(), tmp_path)
    yield cluster
    cluster.kubernetes.close()
    cluster.close()
    cluster.kubernetes.remove_cgroups()


@pytest.mark.parametrize("version", VERSIONS)
def test_pods_get_only_images_of_their_own_tenant(cluster, version):
    kubernetes, registry = cluster.start_cluster(version), cluster.registry
    image, expected = build_data_image(1)
    reference = registry.push_image("private", image)
    secrets = cluster.create_alices_namespace("team-a")
    assert cluster.run_pod(reference, namespace="team-a", **secrets) == expected
    assert cluster.count_layer_bytes(image, "containerd") == 0
    summary = kubernetes.run_kubectl("get", f"--raw=/api/v1/nodes/{NODE_NAME}/proxy/stats/summary")
    assert json.loads(summary.stdout)["node"]["runtime"]["imageFs"]["capacityBytes"] > 0

    own_layer = build_layer({"data": b"own"})
    own_layer.diff_id = image.layers[1].diff_id
    for other in (reference, registry.push_image("app", build_image([BASE_LAYER, own_layer]))):
        pod = kubernetes.create_pod(other, HASH_DATA)
        wait_until(lambda: "ImagePull" in kubernetes.get_field(
            "pod", pod, ".status.containerStatuses[0].state.waiting.reason"), 60, 0.2)


@pytest.mark.parametrize("version", VERSIONS)
def test_pod_without_a_pull_gets_no_image_of_another_tenant(cluster, version):
    kubernetes, registry = cluster.start_cluster(version, always_pulls=False), cluster.registry
    (private_image, private_output), (public_image, public_output) = map(build_data_image, (1, 2))
    private_reference = registry.push_image("private:v1", private_image)
    public_reference = registry.push_image("app:v1", public_image)
    secrets = cluster.create_alices_namespace("team-a")
    assert cluster.run_pod(private_reference, namespace="team-a", **secrets) == private_output
    assert cluster.run_pod(public_reference, namespace="team-a") == public_output
    kubernetes.run_kubectl("create", "namespace", "team-b")
    pull_count = cluster.rack.get_metrics()["rackpool_snapshotter_proxied_pulls_total"]

    def wait_for_refusal(pod, statuses="containerStatuses", namespace="team-b"):
        wait_until(lambda: f"{namespace} is not authorised" in kubernetes.get_field(
            "pod", pod, f".status.{statuses}[0].state", namespace), 60, 0.2)

    wait_for_refusal(kubernetes.create_pod(private_reference, HASH_DATA, "team-b"))
    assert cluster.run_pod(public_reference, namespace="team-b") == public_output
    pod = kubernetes.create_pod(public_reference, SLEEP, "team-b")
    kubernetes.wait_for_phase(pod, ["Running"], "team-b")
    kubernetes.run_kubectl("debug", pod, "--namespace=team-b", f"--image={private_reference}", "--",
                           *HASH_DATA)
    wait_for_refusal(pod, "ephemeralContainerStatuses")
    if version == "2":
        spec = {"volumes": [{"name": "volume", "image": {"reference": private_reference}}],
                "containers": [{"name": "main", "image": public_reference,
                                "command": ["sha256sum", "/volume/data"],
                                "volumeMounts": [{"name": "volume", "mountPath": "/volume"}]}]}
        wait_for_refusal(kubernetes.create_pod(None, None, "team-b", **spec))
        assert cluster.run_pod(None, None, "team-a", **spec)[:64] == private_output[:64]
    assert cluster.run_pod(private_reference, namespace="team-a") == private_output
    assert cluster.rack.get_metrics()["rackpool_snapshotter_proxied_pulls_total"] == pull_count
    if version == "2":
        # The kubelet's pull of a volume names the pod, so it authorises no other tenant.
        image, expected = build_data_image(3)
        spec["volumes"][0]["image"]["reference"] = registry.push_image("private:volume", image)
        assert cluster.run_pod(None, None, "team-a", **spec, **secrets)[:64] == expected[:64]
        wait_for_refusal(kubernetes.create_pod(None, None, "default", **spec), namespace="default")


def test_pod_starts_from_an_index_before_its_layer_is_available(cluster):
    images = IndexedImages(cluster)
    cluster.start_cluster("2", settings=images.settings)
    reference, secrets = images.push_image("private"), cluster.create_alices_namespace("team-a")
    images.hide_layer()
    assert cluster.run_pod(reference, HASH_PACKED, "team-a", **secrets) == PACKED_OUTPUT
    images.restore_layer()
    wait_until(lambda: get_index_count(cluster.rack, "confirmed") == 1, 120)
    assert cluster.run_pod(reference, HASH_OTHER, "team-a", **secrets) == OTHER_OUTPUT


def test_shared_private_image_and_revocation_need_a_pull(cluster):
    kubernetes = cluster.start_cluster("2", always_pulls=False)
    image, expected = build_data_image(1)
    reference = cluster.registry.push_image("private:v1", image)
    secrets = cluster.create_alices_namespace("team-a")
    cluster.create_alices_namespace("team-b")
    pulling = {"containers": [{"name": "main", "image": reference, "command": HASH_DATA,
                               "imagePullPolicy": "Always"}], **secrets}
    assert cluster.run_pod(reference, namespace="team-a", **secrets) == expected
    assert cluster.run_pod(reference, namespace="team-b", **secrets) != expected
    assert cluster.run_pod(reference, namespace="team-b", **pulling) == expected

    cluster.permissions["alice"].clear()
    assert cluster.run_pod(reference, namespace="team-b", **secrets) == expected
    pod = kubernetes.create_pod(reference, HASH_DATA, "team-b", **pulling)
    wait_until(lambda: "ImagePull" in kubernetes.get_field(
        "pod", pod, ".status.containerStatuses[0].state.waiting.reason", "team-b"), 60, 0.2)


def test_debug_container_gets_no_image_of_another_tenant(cluster):
    kubernetes, registry = cluster.start_cluster("2"), cluster.registry
    private_reference = registry.push_image("private:v1", build_data_image(1)[0])
    cluster.containerd.pull_image(private_reference, True, "team-a", username="alice",
                                  password=USERS["alice"])
    public_reference = registry.push_image("app:v1", build_data_image(2)[0])
    pod = kubernetes.create_pod(public_reference, SLEEP)
    kubernetes.wait_for_phase(pod, ["Running"])

    def add_debug_container(reference, *options):
        return kubernetes.run_kubectl("debug", pod, f"--image={reference}", *options, "--",
                                      *HASH_DATA, check=False)

    for options in ([], ["--image-pull-policy=IfNotPresent"], ["--image-pull-policy=Never"]):
        assert "needs imagePullPolicy" in add_debug_container(private_reference, *options).stderr
    for name, reference, expected_state in [("private", private_reference, "ImagePull"),
                                            ("public", public_reference, "Completed")]:
        add_debug_container(reference, f"--container={name}",
                            "--image-pull-policy=Always").check_returncode()
        path = f'.status.ephemeralContainerStatuses[?(@.name=="{name}")].state'
        wait_until(lambda: expected_state in kubernetes.get_field("pod", pod, path), 60, 0.2)


def test_failed_node_receives_no_pods_until_it_recovers(cluster):
    kubernetes, rack = cluster.start_cluster("2"), cluster.rack
    for seed, (fault, recovery) in enumerate([("kill", "restart"), ("pause", "resume")]):
        image, expected = build_data_image(seed)
        reference = cluster.registry.push_image(f"app:{seed}", image)
        running_pod = kubernetes.create_pod(reference, SLEEP)
        kubernetes.wait_for_phase(running_pod, ["Running"])
        fault_time = time.monotonic()
        rack.inject_fault(fault, 0)
        wait_until(cluster.is_tainted, TAINT_DEADLINE_S, 0.2)
        print(f"{fault}: tainted after {time.monotonic() - fault_time:.1f} s")
        new_pod = kubernetes.create_pod(reference, HASH_DATA)
        wait_until(lambda: "untolerated taint" in kubernetes.get_field(
            "pod", new_pod, ".status.conditions[0].message"), interval_s=0.2)
        rack.inject_fault(recovery, 0)
        assert kubernetes.wait_for_output(new_pod) == expected
        assert kubernetes.run_kubectl("exec", running_pod, "--", *HASH_DATA).stdout == expected

    kubernetes.run_kubectl("create", "--filename=-",
                           input='{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "b"}}')
    for arguments in (["taint", "node", "b", "rackpool/unavailable:NoSchedule"],
                      ["taint", "node", NODE_NAME, "other:NoSchedule"],
                      ["label", "node", NODE_NAME, "a=b"],
                      ["taint", "node", NODE_NAME, "rackpool/unavailable:NoExecute"],
                      *(["patch", "node", NODE_NAME, f"--patch={json.dumps(patch)}"] for patch in (
                          {"metadata": {"finalizers": ["example.com/keep"]}},
                          {"metadata": {"labels": None}},
                          {"spec": {"providerID": "example://other"}},
                          {"spec": {"podCIDR": "198.51.100.0/24"}}))):
        result = kubernetes.run_kubectl(*arguments, user=TAINT_USER, check=False)
        assert "may change only" in result.stderr


@pytest.mark.parametrize("transport, outage", [("tcp", "pool_paused"), ("file", "cut")])
def test_pods_run_and_start_during_an_outage_of_the_pool(cluster, transport, outage):
    kubernetes, rack = cluster.start_cluster("2", transport=transport), cluster.rack
    seeds = itertools.count()

    def push_new_image():
        image, expected = build_data_image(seed := next(seeds))
        return cluster.registry.push_image(f"app:{seed}", image), expected, image

    def run_new_image():
        reference, expected, image = push_new_image()
        assert cluster.run_pod(reference) == expected
        return image

    reference, expected, _ = push_new_image()
    running_pod = kubernetes.create_pod(reference, SLEEP)
    kubernetes.wait_for_phase(running_pod, ["Running"])
    with inject_outage(rack, outage):
        start_time = time.monotonic()
        assert kubernetes.run_kubectl("exec", running_pod, "--", *HASH_DATA).stdout == expected
        assert time.monotonic() - start_time < MAX_READ_WAIT_S
        run_new_image()
        assert rack.get_metrics()["rackpool_mount_read_failures_total"] == 0
        kubernetes.stop_process("kubelet")
        rack.inject_fault("restart", 0)
        cluster.start_kubelet()
        assert cluster.run_pod(reference) == expected
        run_new_image()
        while time.monotonic() - start_time < OUTAGE_DURATION_S:
            time.sleep(10)
            run_new_image()
    wait_until(lambda: rack.get_metrics()["rackpool_node_degraded"] == 0)
    assert cluster.count_layer_bytes(run_new_image(), "containerd") == 0
    assert rack.get_metrics()["rackpool_mount_read_failures_total"] == 0
    assert "tainted" not in (kubernetes.directory / "env.log").read_text()


@pytest.mark.parametrize("version", VERSIONS)
def test_node_is_purged_and_then_switched_back_to_overlayfs(cluster, version):
    kubernetes, rack = cluster.start_cluster(version), cluster.rack
    image, expected = build_data_image(1)
    reference = cluster.registry.push_image("app", image)
    for keeps_rackpool in (True, False):
        kubernetes.wait_for_phase(kubernetes.create_pod(reference, SLEEP), ["Running"])
        assert "running containers" in rack.run_command("down", check=False).stderr
        kubernetes.run_kubectl("drain", NODE_NAME, "--ignore-daemonsets", "--force")
        kubernetes.stop_process("kubelet")
        cluster.containerd.remove_pods_and_images()
        cluster.containerd.stop_process()
        rack.run_command("down", "--purge", reap_timeout=0)
        if keeps_rackpool:
            cluster.start_rack(metrics_listen=HEALTH_ADDRESS)
            cluster.containerd.start_process()
            cluster.start_kubelet()
        else:
            cluster.containerd.write_config(None)
            cluster.containerd.start_process()
            kubernetes.start_kubelet(cluster.containerd, None)
        kubernetes.run_kubectl("uncordon", NODE_NAME)
        assert cluster.run_pod(reference) == expected


def test_pod_in_user_namespace_copies_no_file(cluster):
    kubernetes = cluster.start_cluster("2")
    image, expected = build_data_image(1, 50_000_000)
    reference = cluster.registry.push_image(
        "app", build_image([*image.layers, [Entry("owned", uid=7)]]))
    for _ in range(2):
        pod = kubernetes.create_pod(reference, SLEEP, hostUsers=False)
        kubernetes.wait_for_phase(pod, ["Running"])
        script = "sha256sum /data; echo >>/owned; stat -c %u / /data /owned; cat /proc/self/uid_map"
        output = kubernetes.run_kubectl("exec", pod, "--", "sh", "-ec", script).stdout
        assert output.startswith(expected + "0\n0\n7\n") and output.split()[-2] != "0"
    assert sum(path.lstat().st_size for path in cluster.rack.directory.glob(
        "nodes/0/snapshots/data/*/fs/**/*")) < 1_000_000


def test_images_of_finished_jobs_give_way_to_running_pod(cluster):
    kubernetes = cluster.start_cluster("2", nodes=1, pool_size="256MiB")
    images = [build_data_image(seed, 100_000_000) for seed in range(5)]
    references = [cluster.registry.push_image(f"app:{index}", image)
                  for index, (image, _) in enumerate(images)]
    for index in range(3):
        assert cluster.run_pod(references[index]) == images[index][1]
    pod = kubernetes.create_pod(references[3], SLEEP)
    kubernetes.wait_for_phase(pod, ["Running"])
    assert cluster.run_pod(references[4]) == images[4][1]
    assert kubernetes.run_kubectl("exec", pod, "--", *HASH_DATA).stdout == images[3][1]
    data_layer = images[3][0].layers[1]
    assert cluster.registry.count_blob_bytes([data_layer.digest]) <= 1.05 * data_layer.size
