"""A host with containerd and a kubelet at their usual paths, as the chart's installer expects.

run.sh has replaced those paths. The service manager is a user instance of systemd, in a cgroup of
its own, because a system instance would change the machine's settings.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from containerd_driver import Service, build_environment
from kubernetes_driver import install_cni_plugin
from rack_driver import wait_until

UNIT_DIRECTORY = Path("/etc/systemd/system")
PROGRAM_DIRECTORY = Path("/usr/local/sbin")
CONTAINERD_CONFIG = Path("/etc/containerd/config.toml")
CONTAINERD_SOCKET = Path("/run/containerd/containerd.sock")
PRIVATE_DIRECTORIES = [UNIT_DIRECTORY.parent, PROGRAM_DIRECTORY, CONTAINERD_CONFIG.parent,
                       *map(Path, ["/etc/kubernetes", "/opt/rackpool", "/var/lib/containerd",
                                   "/var/lib/rackpool", "/run/manager"])]
MANAGER_VARIABLES = ["XDG_RUNTIME_DIR=/run/manager", "XDG_CONFIG_HOME=/run/manager/config"]
CONTAINERD_TEMPLATE = """version = {format_version}
[plugins."io.containerd.nri.v1.nri"]
  disable = true
[plugins."{runtime_plugin}"]
  disable_apparmor = true
  restrict_oom_score_adj = true
  disable_hugetlb_controller = true
  cni.conf_dir = "{directory}/cni"
  cni.bin_dir = "{directory}/cni"
{sandbox_setting} = "{sandbox_image}"
"""


def remove_pods():
    """Does what `crictl rmp --all --force` does."""
    runtime = Service(CONTAINERD_SOCKET, "runtime.v1.RuntimeService")
    for pod in runtime.call_method("ListPodSandbox", "Empty", "IdList").items:
        runtime.call_method("StopPodSandbox", "Id", id=pod.id)
        runtime.call_method("RemovePodSandbox", "Id", id=pod.id)


class Host:
    def __init__(self, directory, cgroup_name):
        assert Path("/run/is-kubelet-stage").exists(), "run these tests with run.sh"
        self.directory, self.manager = directory, None
        for path in PRIVATE_DIRECTORIES:
            path.mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", path], check=True)
        root = Path("/sys/fs/cgroup")
        hierarchies = ([root] if (root / "cgroup.controllers").exists()
                       else [root / "systemd", *root.glob("unified")])
        self.cgroups = [path / cgroup_name / "manager" for path in hierarchies]

    def start_manager(self, version, sandbox_image):
        """Also starts containerd, on overlayfs."""
        for path in (UNIT_DIRECTORY, Path("/run/manager/config/systemd"), *self.cgroups):
            path.mkdir(parents=True)
        Path("/run/systemd/system").mkdir(parents=True, exist_ok=True)
        Path("/run/manager/config/systemd/user").symlink_to(UNIT_DIRECTORY)
        commands = {name: f"env {' '.join(MANAGER_VARIABLES)} /usr/bin/{name} --user"
                    for name in ("systemctl", "systemd-run")}
        # Neither Debian 12 nor conda-forge has crictl.
        commands["crictl"] = (f"env PYTHONPATH={Path('tests/system').resolve()} "
                              f"{sys.executable} {__file__}")
        commands["kubectl"] = shutil.which("kubectl")
        for name, command in commands.items():
            (PROGRAM_DIRECTORY / name).write_text(f'#!/bin/sh\nexec {command} "$@"\n')
            (PROGRAM_DIRECTORY / name).chmod(0o755)
        # Without a journal, the units' output would be lost.
        (UNIT_DIRECTORY / "service.d").mkdir()
        (UNIT_DIRECTORY / "service.d/log.conf").write_text(
            f"[Service]\nStandardOutput=append:{self.directory}/services.log\n")
        enter_cgroups = "".join(f"echo $$ >{path}/cgroup.procs; " for path in self.cgroups)
        self.manager = subprocess.Popen(
            ["sh", "-ec", enter_cgroups + 'exec "$@"', "sh", "env", *MANAGER_VARIABLES,
             "/lib/systemd/systemd", "--user", "--log-target=console"])
        wait_until(lambda: self.run_systemctl("is-active", "default.target", check=False)
                   == "active")

        install_cni_plugin(self.directory / "cni")
        CONTAINERD_CONFIG.write_text(CONTAINERD_TEMPLATE.format(
            directory=self.directory, sandbox_image=sandbox_image,
            **({"format_version": 3, "runtime_plugin": "io.containerd.cri.v1.runtime",
                "sandbox_setting": '[plugins."io.containerd.cri.v1.images"]\npinned_images.sandbox'}
               if version == "2" else
               {"format_version": 2, "runtime_plugin": "io.containerd.grpc.v1.cri",
                "sandbox_setting": "sandbox_image"})))
        search_path = build_environment(version)["PATH"]
        self.start_service("containerd", shutil.which("containerd", path=search_path),
                           settings="Type=notify\nKillMode=process\n"
                                    f"Environment=PATH={search_path}")

    def start_service(self, name, *command, settings=""):
        """The command has several lines, as in the units of some distributions."""
        (UNIT_DIRECTORY / f"{name}.service").write_text(
            f"[Service]\n{settings}\nExecStart=" + " \\\n  ".join(command) + "\n")
        self.run_systemctl("daemon-reload")
        self.run_systemctl("start", name)

    def run_systemctl(self, *arguments, check=True):
        return subprocess.run([PROGRAM_DIRECTORY / "systemctl", *arguments], stdout=subprocess.PIPE,
                              text=True, check=check, timeout=120).stdout.strip()

    def get_pid(self, unit):
        return int(self.run_systemctl("show", "--property=MainPID", "--value", unit))

    def close(self):
        try:
            self.run_systemctl("stop", "kubelet", check=False)
            remove_pods()
            self.run_systemctl("stop", "containerd", "rackpool-node", check=False)
        finally:
            self.kill_processes()
            for path in reversed(PRIVATE_DIRECTORIES):
                subprocess.run(["umount", "--lazy", path], check=True)

    def kill_processes(self):
        """The manager's cgroup also has the mount keeper, which outlives its unit."""
        def kill_members():
            pids = [int(pid) for path in self.cgroups[0].rglob("cgroup.procs")
                    for pid in path.read_text().split()]
            subprocess.run(["sh", "-c", 'kill -KILL "$@"', "sh", *map(str, pids)],
                           stderr=subprocess.DEVNULL)
            return not pids

        self.manager.kill()
        self.manager.wait()
        wait_until(kill_members)


if __name__ == "__main__":
    assert sys.argv[-3:] == ["rmp", "--all", "--force"]
    remove_pods()
