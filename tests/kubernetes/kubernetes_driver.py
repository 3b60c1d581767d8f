"""A Kubernetes cluster of one node. It needs the namespaces that run.sh creates."""

import json
import subprocess
import uuid
from pathlib import Path

from rack_driver import SOURCE_DIRECTORY, wait_until
from registry_fixtures import create_certificate

NODE_NAME, NODE_ADDRESS = "node", "192.0.2.1"
TAINT_USER = f"rackpool:{NODE_NAME}"
PACKAGING_DIRECTORY = SOURCE_DIRECTORY / "packaging" / "kubernetes"
START_TIMEOUT_S = 90
CNI_PLUGIN = """#!/bin/sh
cat >/dev/null
echo '{"cniVersion": "0.3.1", "supportedVersions": ["0.3.1"],
       "interfaces": [{"name": "eth0", "sandbox": "'"$CNI_NETNS"'"}],
       "ips": [{"version": "4", "interface": 0, "address": "192.0.2.2/32"}]}'
"""


def install_cni_plugin(directory):
    """The plugin reports an address and connects nothing."""
    directory.mkdir(parents=True)
    for name in ("stub", "loopback"):
        (directory / name).write_text(CNI_PLUGIN)
        (directory / name).chmod(0o755)
    (directory / "stub.conf").write_text('{"cniVersion": "0.3.1", "name": "stub", "type": "stub"}')


class Kubernetes:
    def __init__(self, directory):
        self.directory, self.processes = directory, {}
        self.cgroup_name = f"rackpool-test-{uuid.uuid4().hex}"
        directory.mkdir()

    def start_control_plane(self):
        certificate, key = create_certificate(self.directory, "server")
        groups = {"admin": "system:masters", TAINT_USER: "rackpool:nodes"}
        (self.directory / "tokens.csv").write_text(
            "".join(f"{user},{user},{user},{group}\n" for user, group in groups.items()))
        for user in groups:
            self.get_kubeconfig(user).write_text(json.dumps({
                "apiVersion": "v1", "kind": "Config", "current-context": "test",
                "clusters": [{"name": "test", "cluster": {
                    "server": "https://127.0.0.1:6443", "certificate-authority": str(certificate)}}],
                "users": [{"name": "test", "user": {"token": user}}],
                "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}))
        self.start_process("etcd", f"--data-dir={self.directory}/etcd", "--unsafe-no-fsync")
        self.start_process(
            "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--authorization-mode=RBAC",
            f"--advertise-address={NODE_ADDRESS}", f"--token-auth-file={self.directory}/tokens.csv",
            f"--tls-cert-file={certificate}", f"--tls-private-key-file={key}",
            f"--service-account-key-file={certificate}", "--service-account-issuer=test",
            f"--service-account-signing-key-file={key}",
            "--enable-admission-plugins=AlwaysPullImages",
            "--kubelet-preferred-address-types=InternalIP",
            # These two depend on the controller manager, which does not run.
            "--disable-admission-plugins=ServiceAccount,TaintNodesByCondition")
        wait_until(lambda: self.run_kubectl("get", "--raw=/readyz", check=False).stdout == "ok",
                   START_TIMEOUT_S, 0.5)
        self.start_process("kube-scheduler", f"--kubeconfig={self.get_kubeconfig()}",
                           "--leader-elect=false", "--secure-port=0")
        self.run_kubectl("apply", f"--filename={PACKAGING_DIRECTORY}/node-taint-rbac.yml")

    def start_kubelet(self, containerd, rackpool_config):
        """`rackpool_config` is the output of `containerd-config --kubelet`, or None."""
        drop_in = self.directory / "kubelet.d" / "rackpool.conf"
        drop_in.parent.mkdir(exist_ok=True)
        drop_in.unlink(missing_ok=True)
        if rackpool_config:
            drop_in.write_bytes(rackpool_config)
        (self.directory / "kubelet.json").write_text(json.dumps({
            "apiVersion": "kubelet.config.k8s.io/v1beta1", "kind": "KubeletConfiguration",
            "containerRuntimeEndpoint": f"unix://{containerd.socket_path}",
            "protectKernelDefaults": True, "makeIPTablesUtilChains": False, "failSwapOn": False,
            "cgroupRoot": f"/{self.cgroup_name}", "cgroupsPerQOS": False,
            "enforceNodeAllocatable": ["none"], "evictionHard": {"memory.available": "1Mi"},
            "imageGCHighThresholdPercent": 100, "volumePluginDir": str(self.directory / "volumes"),
            "authentication": {"anonymous": {"enabled": True}},
            "authorization": {"mode": "AlwaysAllow"}}))
        self.start_process("kubelet", f"--config={self.directory}/kubelet.json",
                           f"--config-dir={drop_in.parent}", f"--kubeconfig={self.get_kubeconfig()}",
                           f"--root-dir=/var/lib/{self.cgroup_name}",
                           f"--hostname-override={NODE_NAME}", f"--node-ip={NODE_ADDRESS}")
        wait_until(lambda: self.get_field("node", NODE_NAME,
                                          '.status.conditions[?(@.type=="Ready")].status') == "True",
                   START_TIMEOUT_S, 0.5)

    def start_taint_agent(self, health_url):
        self.start_process("env", f"KUBECONFIG={self.get_kubeconfig(TAINT_USER)}",
                           f"HOME={self.directory}", f"NODE_NAME={NODE_NAME}",
                           f"HEALTH_URL={health_url}", PACKAGING_DIRECTORY / "rackpool-node-taint.sh")

    def start_process(self, program, *arguments):
        with open(self.directory / f"{program}.log", "ab") as log:
            self.processes[program] = subprocess.Popen([program, *arguments], stdout=log, stderr=log)

    def stop_process(self, program):
        self.processes[program].kill()
        self.processes.pop(program).wait()

    def close(self):
        for program in list(self.processes):
            self.stop_process(program)
        # pytest shows this output if the test fails.
        for log in self.directory.glob("*.log"):
            print(f"--- {log}\n{log.read_text(errors='replace')[-8000:]}")

    def remove_cgroups(self):
        for pattern in (self.cgroup_name, f"*/{self.cgroup_name}"):
            for cgroup in {path.resolve() for path in Path("/sys/fs/cgroup").glob(pattern)}:
                cgroup.rmdir()

    def get_kubeconfig(self, user="admin"):
        return self.directory / f"{user.partition(':')[0]}.kubeconfig"

    def run_kubectl(self, *arguments, user="admin", input=None, check=True):
        result = subprocess.run(
            ["kubectl", f"--kubeconfig={self.get_kubeconfig(user)}",
             f"--cache-dir={self.directory}/cache", *arguments],
            input=input, capture_output=True, text=True, timeout=START_TIMEOUT_S)
        assert not check or result.returncode == 0, result.stderr
        return result

    def get_field(self, kind, name, path, namespace="default"):
        """Returns an empty string if the object or the field does not exist."""
        return self.run_kubectl("get", kind, name, f"--namespace={namespace}", "--ignore-not-found",
                                f"--output=jsonpath={{{path}}}").stdout

    def create_pod(self, reference, command, namespace="default", **spec):
        name = f"pod-{uuid.uuid4().hex[:8]}"
        self.run_kubectl("create", "--filename=-", "--validate=false", input=json.dumps({
            "apiVersion": "v1", "kind": "Pod", "metadata": {"name": name, "namespace": namespace},
            "spec": {"restartPolicy": "Never", "terminationGracePeriodSeconds": 1,
                     "dnsPolicy": "Default",
                     "containers": [{"name": "main", "image": reference, "command": command}],
                     **spec}}))
        return name

    def wait_for_phase(self, pod, phases, namespace="default"):
        wait_until(lambda: self.get_field("pod", pod, ".status.phase", namespace) in phases,
                   START_TIMEOUT_S, 0.2)

    def wait_for_output(self, pod, namespace="default"):
        self.wait_for_phase(pod, ["Succeeded", "Failed"], namespace)
        return self.run_kubectl("logs", f"--namespace={namespace}", pod).stdout
