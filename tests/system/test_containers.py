"""`rackpool run`: the image's configuration, streams, signals, isolation and cleanup."""

import os
import pty
import signal
import struct
import subprocess
import tarfile
import uuid
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, generate_bytes, push_shell_image, requires_containers,
    run_shell, start_shell)
from image_builder import Entry, list_program_entries, make_symlink
from rack_driver import EXIT_NOT_FOUND, EXIT_USAGE, list_processes, wait_until

pytestmark = requires_containers


def list_bundles(rack, node=0):
    return list((rack.directory / f"nodes/{node}/containers").iterdir())


def list_cgroups(container_id):
    return [Path(parent, container_id) for parent, names, _ in os.walk("/sys/fs/cgroup")
            if container_id in names]


def test_streams_and_exit_code_are_passed_on(rack, registry):
    data = generate_bytes(3 << 20)
    result = rack.run_command("run", push_shell_image(registry), "--", "sh", "-c",
                              "cat; echo problem >&2; exit 42", input=data, check=False)
    assert (result.returncode, result.stdout, result.stderr) == (42, data, "problem\n")
    wait_until(lambda: list_bundles(rack) == [])


def test_image_configuration_applies_unless_overridden(rack, registry):
    image = push_shell_image(registry, Entrypoint=["sh", "-c", 'echo "$0 $A $B $PWD $HOME"'],
                             Cmd=["default"], Env=["A=1", "B=x=y z"], WorkingDir="/new/directory",
                             User="app")
    assert rack.run_command("run", image).stdout == b"default 1 x=y z /new/directory /home/app\n"
    result = rack.run_command("run", image, "-e", "A=2", "--", "--given", workdir="/tmp",
                              user="root")
    assert result.stdout == b"--given 2 x=y z /tmp /root\n"
    assert rack.run_command("run", image, "--", "-u", entrypoint="id").stdout == b"1000\n"


def test_empty_configuration_values_mean_what_they_mean_to_containerd(rack, registry):
    image = push_shell_image(
        registry, Entrypoint=[""], Cmd=["sh", "-c", 'echo "${A-unset} $0."', ""],
        Env=["A=1", "A", "", "B="], User=":", WorkingDir="")
    assert rack.run_command("run", image).stdout == b"unset .\n"
    assert run_shell(rack, image, 'echo "${B-unset}$(id -u) $PWD"') == "0 /\n"
    for config in [{"Entrypoint": [""]}, {"Cmd": [""]}, {"Entrypoint": ["", "id"]}]:
        rack.expect_error(EXIT_USAGE, "no entrypoint", "run", push_shell_image(registry, **config))


def test_users_are_resolved_in_the_image(rack, registry):
    image = push_shell_image(registry)
    for user, expected in [("app", "1000 2000 50"), ("1000", "1000 2000 50"), ("", "0 0"),
                           ("app:guests", "1000 60"), ("1234", "1234 0"), ("12:34", "12 34")]:
        output = run_shell(rack, image, "echo $(id -u) $(id -G)", user=user or None)
        assert output == expected + "\n"
    for user in ("nobody", "app:missing", "4294967296"):
        rack.expect_error(EXIT_USAGE, user.split(":")[-1], "run", image, "--", "id", user=user)


def test_passwd_with_crlf_and_byte_order_mark_is_read(rack, registry):
    image = push_shell_image(registry, {"etc/passwd": b"\xef\xbb\xbfapp:x:7:8::/:\r\n\r\n",
                                        "etc/group": b"staff:x:50:app\r\n"}, User="app")
    assert run_shell(rack, image, "echo $(id -u) $(id -G)") == "7 8 50\n"


@pytest.mark.parametrize("gid", ["2147483648", "4294967296", "-2", "staff"])
def test_invalid_primary_gid_is_refused(rack, registry, gid):
    image = push_shell_image(registry, {"etc/passwd": f"app:x:7:{gid}::/:\n".encode()}, User="app")
    rack.expect_error(EXIT_USAGE, f'the gid "{gid}" of "app"', "run", image, "--", "id")


def test_passwd_cannot_name_a_host_file_or_block(rack, registry, tmp_path):
    host_file = tmp_path / "passwd"
    host_file.write_text("host:x:7:7::/:\n")
    for entry, message in [(make_symlink("etc/passwd", str(host_file)), '"host" is neither'),
                           (Entry("etc/passwd", kind=tarfile.FIFOTYPE), "not a regular file")]:
        image = push_shell_image(registry, [entry], User="host")
        rack.expect_error(EXIT_USAGE, message, "run", image, "--", "id")


def test_bad_input_names_the_cause_and_leaves_nothing(rack, registry):
    image = push_shell_image(registry)
    rack.expect_error(EXIT_USAGE, "no entrypoint and no command", "run", image)
    rack.expect_error(EXIT_USAGE, "NAME=VALUE", "run", image, "--", "id", env="A")
    rack.expect_error(EXIT_USAGE, "No such file", "run", image, "--", "id", volume="/missing:/v")
    rack.expect_error(EXIT_USAGE, "UTF-8", "run", image, "--", "ls", b"\xff")
    rack.expect_error(EXIT_NOT_FOUND, "missing", "run", f"{registry.host}/missing", "--", "id")
    rack.expect_error(1, "missing-program", "run", image, "--", "missing-program")
    wait_until(lambda: list_bundles(rack) == [])


def test_writable_layer_is_private_and_temporary(rack, registry):
    image = push_shell_image(registry, {"file": b"image\n"})
    writer = start_shell(rack, image, "echo more >> /file; echo written; read line; cat /file")
    assert writer.stdout.raw.read(8) == b"written\n"
    assert run_shell(rack, image, "cat /file") == "image\n"
    assert writer.communicate(b"\n")[0] == b"image\nmore\n"
    assert run_shell(rack, image, "cat /file") == "image\n"


def test_volumes_are_writable_unless_read_only(rack, registry, tmp_path):
    image, directory = push_shell_image(registry), tmp_path / "a:b,c"
    directory.mkdir()
    run_shell(rack, image, "echo first > /volume/file", volume=f"{directory}:/volume")
    assert run_shell(rack, image, "echo second > /v/file; cat /v/file",
                     volume=f"{directory}:/v:ro") == "first\n"


@pytest.mark.parametrize("parent_path", ["/data", "/data/./", "/other/../data"])
def test_volume_is_not_hidden_by_a_later_parent(rack, registry, tmp_path, parent_path):
    for name in ("child", "parent"):
        (tmp_path / name).mkdir()
    (tmp_path / "child/file").write_text("original")
    result = rack.run_command(
        "run", f"--volume={tmp_path}/child:/data/sub:ro",
        f"--volume={tmp_path}/parent:{parent_path}", push_shell_image(registry), "--", "sh", "-c",
        "echo overwritten > /data/sub/file; cat /data/sub/file")
    assert result.stdout == b"original"


def test_container_is_isolated_by_default(rack, registry):
    image = push_shell_image(registry, [
        Entry("null", kind=tarfile.CHRTYPE, device=(1, 3), mode=0o666)])
    output = run_shell(rack, image, "echo $$; cat /proc/self/status /proc/self/mounts /proc/keys; "
                                    "ls /sys/class/net; echo > /null && echo device works")
    assert output.startswith("1\n")
    assert "CapBnd:\t00000000a80425fb\n" in output
    assert "/proc/sys proc ro," in output and "/sys sysfs ro," in output
    assert "/proc/keys" in output and "fuse.rackpool" not in output
    assert "\nlo\n" in output and output.endswith("device works\n")
    for name in ("pid", "ipc", "uts", "mnt", "net"):
        host_inode = os.stat(f"/proc/self/ns/{name}").st_ino
        assert int(run_shell(rack, image, f"stat -L -c %i /proc/self/ns/{name}")) != host_inode


def test_setuid_bits_file_capabilities_and_modes_are_effective(rack, registry):
    programs = {entry.name: entry.data for entry in list_program_entries("cat", "id")}
    dac_override = struct.pack("<5I", 0x02000001, 1 << 1, 0, 0, 0)
    image = push_shell_image(registry, [
        Entry("bin/setuid-id", programs["bin/id"], mode=0o4755),
        Entry("bin/capable-cat", programs["bin/cat"], mode=0o755,
              xattrs={"security.capability": dac_override}),
        Entry("secret", b"secret\n", mode=0o600)], User="app")
    script = "setuid-id -u; cat /secret || echo denied; capable-cat /secret"
    assert run_shell(rack, image, script) == "0\ndenied\nsecret\n"


def test_inode_numbers_differ_as_doubles(rack, registry):
    """Node.js has no other integers, and archives files with equal numbers as hard links."""
    layers = [[Entry(f"{name}/{index}") for index in range(100)] for name in ("lower", "upper")]
    image = push_shell_image(registry, list_program_entries("ln"), *layers)
    script = "ln /upper/0 /tmp; ln /upper/1 /tmp; stat -c '%d %i' /lower /lower/* /upper /upper/*"
    lines = run_shell(rack, image, script).splitlines()
    assert len({tuple(map(float, line.split())) for line in lines}) == 202


def test_links_in_place_of_mount_points_change_nothing_on_the_host(rack, registry, tmp_path):
    (tmp_path / "ptmx").write_text("host file")
    paths = set(tmp_path.iterdir())
    for names in (["dev"], ["proc", "sys"]):
        image = push_shell_image(registry, [make_symlink(name, str(tmp_path)) for name in names])
        assert run_shell(rack, image, "stat -c %F /dev /proc /sys /dev/null").splitlines() == [
            "directory", "directory", "directory", "character special file"]
    assert set(tmp_path.iterdir()) == paths and (tmp_path / "ptmx").read_text() == "host file"


def test_umask_does_not_restrict_mount_points(rack, registry, tmp_path):
    (tmp_path / "file").write_text("volume\n")
    (tmp_path / "file").chmod(0o644)
    command = rack.build_command(
        "run", push_shell_image(registry, User="app"), "--volume",
        f"{tmp_path}/file:/new/parent/file", "--", "sh", "-ec",
        "echo >/dev/null; echo >/dev/shm/file; cat /new/parent/file")
    result = subprocess.run(command, umask=0o077, capture_output=True, timeout=120)
    assert (result.returncode, result.stdout) == (0, b"volume\n"), result.stderr


def test_terminal_is_passed_on(rack, registry):
    controller, terminal = pty.openpty()
    command = rack.build_command("run", push_shell_image(registry), "--tty", "--", "sh", "-c",
                                 "test -t 0 && test -t 1 && exit 9")
    result = subprocess.run(command, stdin=terminal, stdout=terminal, stderr=terminal, timeout=120)
    os.close(terminal)
    os.close(controller)
    assert result.returncode == 9


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGUSR1])
def test_signal_is_forwarded(rack, registry, number):
    process = start_shell(rack, push_shell_image(registry),
                          f"trap 'exit 7' {int(number)}; echo set; sleep 600 & wait")
    assert process.stdout.raw.read(4) == b"set\n"
    process.send_signal(number)
    process.communicate(timeout=60)
    assert process.returncode == 7
    wait_until(lambda: list_bundles(rack) == [])


def test_killing_the_command_removes_its_container(rack, registry):
    marker = uuid.uuid4().hex
    process = start_shell(rack, push_shell_image(registry), f"sleep 600; echo {marker}")
    [bundle] = list_bundles(rack)
    assert list_cgroups(bundle.name) != []
    process.kill()
    process.communicate(timeout=60)
    wait_until(lambda: not bundle.exists())
    assert list_processes(marker) == [] and list_cgroups(bundle.name) == []


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "blocked on its output"])
def test_down_does_not_depend_on_the_run_process(make_rack, registry, is_stopped):
    rack, marker = make_rack(1, "64MiB"), uuid.uuid4().hex
    image = push_shell_image(registry, {"data": bytes(1 << 20)})
    process = start_shell(rack, image, f"cat /data; sleep 600; : {marker}")
    try:
        [bundle] = list_bundles(rack)
        if is_stopped:
            process.send_signal(signal.SIGSTOP)
        rack.run_command("down", "--force", "--keep-pool")
        assert list_cgroups(bundle.name) == []
        rack.run_command("up")
    finally:
        process.send_signal(signal.SIGCONT)
        process.communicate(timeout=60)
    assert process.returncode != 0
    wait_until(lambda: list_processes(marker) == [])


@pytest.mark.parametrize("crash", ["nothing", "node", "everything"])
def test_down_removes_containers_mounts_and_keepers(create_rack, registry, crash):
    rack = create_rack("a rack, with:odd\\characters" + "-" * 100).start_nodes(nodes=1)
    marker = uuid.uuid4().hex
    image = push_shell_image(registry, {"data": generate_bytes(1 << 20)})
    process = start_shell(rack, image, f"read line; cat /data > /dev/null; sleep 600; : {marker}")
    [bundle] = list_bundles(rack)
    if crash == "node":
        rack.inject_fault("kill", 0)
    elif crash == "everything":
        pids = list_processes(rack.directory)
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                os.kill(pid, number)
    if crash != "everything":
        process.stdin.write(b"\n")  # After a crash, the container now waits for a FUSE reply.
        process.stdin.flush()
    rack.run_command("down")
    process.communicate(timeout=60)
    assert process.returncode != 0
    assert list_processes(marker) == [] and list_processes(rack.directory) == []
    assert list_cgroups(bundle.name) == []
    assert str(rack.directory.parent) not in Path("/proc/self/mountinfo").read_text()
    assert not (rack.directory / "nodes").exists()
