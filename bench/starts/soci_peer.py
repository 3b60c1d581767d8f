"""The SOCI snapshotter, which scripts/install_containerd.sh --with-soci unpacks."""

import os
import ssl
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from containerd_driver import TOOLS_DIRECTORY, Containerd
from deployment_harness import Deployment, Kubelet
from distant_registry import DistantRegistry
from images import Image
from runners import run_command

PROGRAM_DIRECTORY = TOOLS_DIRECTORY / "soci/usr/bin"
# By default the background fetch starts after 30 s, and takes one span every 500 ms.
SNAPSHOTTER_SETTINGS = """
no_prometheus = true
[background_fetch]
silence_period_msec = 1
fetch_period_msec = 1
"""
CONTAINERD_SETTINGS = """\
  containerd.snapshotter = "soci"
  containerd.disable_snapshot_annotations = false
[proxy_plugins.soci]
  type = "snapshot"
  address = "{socket}"
"""


def build_command(directory: Path, program: str, *arguments: object) -> list[str]:
    """SOCI's store has a fixed path in /var/lib, which the command finds in `directory`.

    Its other mounts reach this namespace if their parent mount is shared.
    """
    (directory / "lib").mkdir(exist_ok=True)
    script = 'mount --make-slave / && mount --bind "$0" /var/lib && exec "$@"'
    return ["unshare", "--mount", "--propagation=unchanged", "sh", "-c", script,
            *map(str, (directory / "lib", PROGRAM_DIRECTORY / program, *arguments))]


def push_soci_index(deployment: Deployment, image: Image) -> None:
    reference = deployment.get_reference(image)
    with deployment.lift_limits(), deployment.start_kubelet() as kubelet:
        containerd = kubelet.containerd
        containerd.run_ctr("content", "fetch", "--plain-http", reference)
        for arguments in (["create"], ["push", "--plain-http"]):
            run_command(build_command(containerd.directory, "soci", "--namespace=k8s.io",
                                      f"--address={containerd.socket_path}", *arguments, reference))


@contextmanager
def mount_shared_directory(parent: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=parent) as directory:
        run_command(["mount", "--make-shared", "-t", "tmpfs", "none", directory])
        try:
            yield Path(directory)
        finally:
            run_command(["umount", "--lazy", directory])


def enable_tls(registry: DistantRegistry, directory: Path) -> Path:
    """Returns the certificate. SOCI fetches its index over TLS, even from loopback."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    run_command(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=registry",
                 "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key])
    registry.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    registry.tls_context.load_cert_chain(certificate, key)
    return certificate


@contextmanager
def start_soci_kubelet(deployment: Deployment) -> Iterator[Kubelet]:
    with mount_shared_directory(deployment.state_directory) as directory:
        socket, config = directory / "soci.sock", directory / "soci.toml"
        config.write_text(SNAPSHOTTER_SETTINGS)
        command = build_command(directory, "soci-snapshotter-grpc", f"-address={socket}",
                                f"-config={config}", f"-root={directory}/root", "-log-level=error")
        environment = {**os.environ, "DOCKER_CONFIG": str(directory),
                       "SSL_CERT_FILE": str(enable_tls(deployment.registry, directory))}
        with subprocess.Popen(command, env=environment) as soci:
            try:
                while not socket.exists() and soci.poll() is None:
                    time.sleep(0.02)
                with closing(Containerd(directory / "c", deployment.sandbox_reference)) as runtime:
                    runtime.stop_process()
                    with open(runtime.directory / "config.toml", "a") as file:
                        file.write(CONTAINERD_SETTINGS.format(socket=socket))
                    runtime.start_process()
                    yield deployment.run_pod(runtime)
                    mounts = Path("/proc/self/mounts").read_text()
                    assert f"soci {directory}/" in mounts, "SOCI has loaded no layer lazily"
            finally:
                deployment.registry.tls_context = None
                soci.kill()
