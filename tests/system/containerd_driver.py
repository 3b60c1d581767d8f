"""Runs a private instance of containerd and drives it through CRI, as the kubelet does."""

import functools
import os
import re
import signal
import subprocess
import time
import uuid
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

import grpc  # type: ignore
from google.protobuf import descriptor_pb2, message_factory  # type: ignore

from rack_driver import RACKPOOL, list_processes

CALL_TIMEOUT_S = 120
SHIM_EXIT_TIMEOUT_S = 1
CONTAINER_EXITED = 2
NODE_NAMESPACE = 2

# scripts/install_containerd.sh unpacks the versions after 1.6, which is the machine's own.
VERSIONS = ["1.6", "1.7", "2"]
DEFAULT_VERSION = os.environ.get("RACKPOOL_CONTAINERD_VERSION", "1.6")
TOOLS_DIRECTORY = Path(__file__).resolve().parents[2] / "build" / "tools"

# These keep an instance inside its directory. They say nothing about the snapshotter.
COMMON_TEMPLATE = """
root = "{directory}/root"
state = "{directory}/state"
grpc.address = "{directory}/containerd.sock"
[plugins."io.containerd.internal.v1.opt"]
  path = "{directory}/opt"
[plugins."io.containerd.nri.v1.nri"]
  disable = true
[plugins."{runtime_plugin}"]
  disable_apparmor = true
  restrict_oom_score_adj = true
  disable_hugetlb_controller = true
  cni.conf_dir = "{directory}/cni"
  cni.bin_dir = "{directory}/cni"
  containerd.runtimes.runc.runtime_type = "io.containerd.runc.v2"
  containerd.runtimes.runc.options.Root = "{directory}/runc"
"""
VERSION_1_TEMPLATE = "version = 2" + COMMON_TEMPLATE + """\
  sandbox_image = "{sandbox_image}"
"""
VERSION_2_TEMPLATE = "version = 3" + COMMON_TEMPLATE + """\
[plugins."io.containerd.cri.v1.images"]
  pinned_images.sandbox = "{sandbox_image}"
[plugins."io.containerd.image-verifier.v1.bindir"]
  bin_dir = "{directory}/verifiers"
"""


def build_environment(version: str) -> dict[str, str]:
    """Returns an environment whose PATH has `version` of containerd, its shim and ctr."""
    directory = TOOLS_DIRECTORY / f"containerd-{version}"
    assert version == "1.6" or directory.exists(), "run scripts/install_containerd.sh"
    return {**os.environ, "PATH": f"{directory}:{os.environ['PATH']}"}


@functools.cache
def load_message_classes() -> dict[str, Any]:
    descriptors = subprocess.run(
        ["protoc", "--descriptor_set_out=/dev/stdout", "containerd_api.proto"],
        cwd=Path(__file__).parent, capture_output=True, check=True).stdout
    return dict(message_factory.GetMessages(
        descriptor_pb2.FileDescriptorSet.FromString(descriptors).file))


class Service:
    """A client of one gRPC service. Message types are those of containerd_api.proto."""

    def __init__(self, socket_path: Path | str, name: str) -> None:
        options = [("grpc.initial_reconnect_backoff_ms", 100),
                   ("grpc.max_reconnect_backoff_ms", 200), ("grpc.default_authority", "localhost")]
        self.channel = grpc.insecure_channel(f"unix:{socket_path}", options)
        self.name, self.classes = name, load_message_classes()

    def call_method(self, method: str, request_type: str, response_type: str = "Empty",
                    timeout_s: float = CALL_TIMEOUT_S, **fields: Any) -> Any:
        response = self.channel.unary_unary(f"/{self.name}/{method}")(
            self.classes[request_type](**fields).SerializeToString(), timeout=timeout_s,
            wait_for_ready=True)
        return self.classes[response_type].FromString(response)

    def call_streaming_method(self, method: str, response_type: str) -> list[Any]:
        responses = self.channel.unary_stream(f"/{self.name}/{method}")(
            b"", timeout=CALL_TIMEOUT_S, wait_for_ready=True)
        return [self.classes[response_type].FromString(response) for response in responses]


@dataclass
class Pod:
    id: str
    config: dict[str, Any]


class Containerd:
    """A containerd whose root, state and sockets are all in `directory`.

    With `snapshotter_socket` it runs on the output of that node's `rackpool containerd-config`, and
    otherwise on overlayfs. `sandbox_image` must have a command that does not end.
    """

    def __init__(self, directory: Path, sandbox_image: str, snapshotter_socket: str | None = None,
                 sends_labels: bool = True, version: str = DEFAULT_VERSION) -> None:
        self.directory, self.socket_path = directory, directory / "containerd.sock"
        self.version, self.environment = version, build_environment(version)
        template, runtime_plugin = (
            (VERSION_2_TEMPLATE, "io.containerd.cri.v1.runtime") if version == "2"
            else (VERSION_1_TEMPLATE, "io.containerd.grpc.v1.cri"))
        (directory / "verifiers").mkdir(parents=True)
        (directory / "base.toml").write_text(template.format(
            directory=directory, sandbox_image=sandbox_image, runtime_plugin=runtime_plugin))
        self.write_config(snapshotter_socket, sends_labels)
        self.runtime = Service(self.socket_path, "runtime.v1.RuntimeService")
        self.images = Service(self.socket_path, "runtime.v1.ImageService")
        self.proxy = Service(snapshotter_socket or self.socket_path, "runtime.v1.ImageService")
        self.start_process()

    def write_config(self, snapshotter_socket: str | None, sends_labels: bool = True) -> None:
        """Takes effect at the next `start_process`."""
        self.snapshotter = "rackpool" if snapshotter_socket else "overlayfs"
        config = (self.directory / "base.toml").read_text()
        if snapshotter_socket:
            node_directory = Path(snapshotter_socket).parent.resolve()
            config = subprocess.check_output(
                [str(RACKPOOL), "containerd-config", f"--rack={node_directory.parents[1]}",
                 f"--node={node_directory.name}", f"--merge={self.directory}/base.toml"],
                env=self.environment, text=True)
        if not sends_labels:
            config = re.sub(r".*_snapshot_annotations = .*", "", config)
        (self.directory / "config.toml").write_text(config)

    def start_process(self) -> None:
        with open(self.directory / "containerd.log", "ab") as log:
            self.process = subprocess.Popen(
                ["containerd", "--config", self.directory / "config.toml"], stdout=log, stderr=log,
                env=self.environment)
        deadline = time.monotonic() + CALL_TIMEOUT_S
        while True:
            try:
                self.images.call_method("ListImages", "Empty", timeout_s=1)
                return
            except grpc.RpcError:
                if self.process.poll() is not None or time.monotonic() > deadline:
                    self.stop_process()
                    raise RuntimeError(f"containerd did not start: {self.read_log()}") from None
                time.sleep(0.02)

    def stop_process(self) -> None:
        """Containers keep running."""
        self.process.terminate()
        self.process.wait()

    def close(self) -> None:
        try:
            self.remove_pods()
        finally:
            self.stop_process()
            for service in (self.runtime, self.images, self.proxy):
                service.channel.close()
            self.kill_orphaned_shims()

    def kill_orphaned_shims(self) -> None:
        """A containerd that stops while it handles a sandbox's exit can lose track of the shim."""
        deadline = time.monotonic() + SHIM_EXIT_TIMEOUT_S
        while pids := list_processes(f"\0-address\0{self.socket_path}\0"):
            if time.monotonic() > deadline:
                with suppress(ProcessLookupError):
                    os.kill(pids[0], signal.SIGKILL)
            time.sleep(0.02)

    def read_log(self) -> str:
        return (self.directory / "containerd.log").read_text(errors="replace")

    def run_ctr(self, *arguments: str) -> str:
        command = ["ctr", "--address", str(self.socket_path), "--namespace", "k8s.io", *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True,
                              env=self.environment, timeout=CALL_TIMEOUT_S).stdout

    def pull_image(self, reference: str, uses_proxy: bool = False, namespace: str = "",
                   timeout_s: float = CALL_TIMEOUT_S, **auth: str) -> str:
        """Returns the image's id. `auth` has the fields of AuthConfig."""
        return str((self.proxy if uses_proxy else self.images).call_method(
            "PullImage", "PullImageRequest", "Id", timeout_s, image={"image": reference}, auth=auth,
            sandbox_config={"metadata": {"namespace": namespace}}).id)

    def remove_image(self, reference: str) -> None:
        self.proxy.call_method("RemoveImage", "ImageRequest", image={"image": reference})

    def run_pod(self, namespace: str = "default") -> Pod:
        """The pod uses the node's network namespace, which needs no CNI plugin."""
        name = uuid.uuid4().hex
        config = {"metadata": {"name": name, "uid": name, "namespace": namespace},
                  "log_directory": str(self.directory),
                  "linux": {"security_context": {"namespace_options": {"network": NODE_NAMESPACE}}}}
        reply = self.runtime.call_method("RunPodSandbox", "RunPodSandboxRequest", "Id",
                                         config=config)
        return Pod(reply.id, config)

    def remove_pods(self) -> None:
        for pod in self.runtime.call_method("ListPodSandbox", "Empty", "IdList").items:
            self.runtime.call_method("StopPodSandbox", "Id", id=pod.id)
            self.runtime.call_method("RemovePodSandbox", "Id", id=pod.id)

    def remove_pods_and_images(self) -> None:
        """Does what "Emptying containerd" in docs/kubernetes.md does."""
        self.remove_pods()
        self.run_ctr("images", "remove", "--sync", *self.run_ctr("images", "list", "-q").split())

    def create_container(self, pod: Pod, reference: str, command: list[str], **config: Any) -> str:
        config = {"metadata": {"name": uuid.uuid4().hex}, "image": {"image": reference},
                  "command": command, **config}
        return str(self.runtime.call_method(
            "CreateContainer", "CreateContainerRequest", "Id", pod_sandbox_id=pod.id, config=config,
            sandbox_config=pod.config).id)

    def start_container(self, pod: Pod, reference: str, command: list[str], **config: Any) -> str:
        container_id = self.create_container(pod, reference, command, **config)
        self.runtime.call_method("StartContainer", "Id", id=container_id)
        return container_id

    def run_container(self, pod: Pod, reference: str, command: list[str], **config: Any) -> str:
        """Returns the container's output, and fails unless its exit code is 0."""
        log_path = self.directory / f"{uuid.uuid4().hex}.log"
        container_id = self.create_container(pod, reference, command, log_path=log_path.name,
                                             **config)
        # The container's exit cancels containerd's asynchronous open of a FIFO. A second reader
        # keeps the output that containerd then omits from the log.
        with ExitStack() as stack:
            fifos = [stack.enter_context(self.open_output_fifo(container_id, stream))
                     for stream in ("stdout", "stderr")]
            self.runtime.call_method("StartContainer", "Id", id=container_id)
            exit_code = self.wait_for_exit(container_id, log_path)
            unread_lines = [line for fifo in fifos for line in (fifo.read() or b"").splitlines()]
        # Each line is "TIME STREAM TAG TEXT".
        output = "".join(line.split(" ", 3)[3] for line in log_path.read_text().splitlines(True))
        output += "".join(f"{line.decode()}\n" for line in unread_lines)
        assert exit_code == 0, (exit_code, output)
        return output

    def open_output_fifo(self, container_id: str, stream: str) -> BinaryIO:
        directory = self.directory / "state/io.containerd.grpc.v1.cri/containers" / container_id
        [path] = directory.glob(f"io/*/{container_id}-{stream}")
        return open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0)

    def wait_for_exit(self, container_id: str, log_path: Path) -> int:
        """Returns the exit code, once containerd has closed `log_path`."""
        deadline = time.monotonic() + CALL_TIMEOUT_S
        while (status := self.runtime.call_method(
                "ContainerStatus", "Id", "ContainerStatusResponse", id=container_id
        ).status).state != CONTAINER_EXITED:
            assert time.monotonic() < deadline, f"container {container_id} did not exit"
            time.sleep(0.002)
        # containerd writes the log in the background, and closes it after the last line.
        while self.has_open_file(log_path):
            assert time.monotonic() < deadline, f"containerd did not close {log_path}"
            time.sleep(0.002)
        return int(status.exit_code)

    def has_open_file(self, path: Path) -> bool:
        for link in Path(f"/proc/{self.process.pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if link.readlink().name == path.name:
                    return True
        return False

    def has_exited(self, container_id: str) -> bool:
        reply = self.runtime.call_method("ContainerStatus", "Id", "ContainerStatusResponse",
                                         id=container_id)
        return bool(reply.status.state == CONTAINER_EXITED)

    def execute_script(self, container_id: str, script: str) -> str:
        """Runs `script` with sh in a running container, and returns its standard output."""
        reply = self.runtime.call_method("ExecSync", "ExecSyncRequest", "ExecSyncResponse",
                                         container_id=container_id, cmd=["sh", "-ec", script])
        assert reply.exit_code == 0, reply.stderr
        return str(reply.stdout.decode())
