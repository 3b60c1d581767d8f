"""`rackpool run` in place of its command: failing streams, terminals, job control and signals."""

import os
import pty
import select
import shlex
import signal
import socket
import subprocess
import termios
import uuid
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, generate_bytes, push_shell_image, requires_containers)
from image_builder import build_layer, list_program_entries
from rack_driver import EXIT_OTHER, list_processes, wait_until

pytestmark = requires_containers


class TerminalSession:
    """Runs `command` as the session leader of a new terminal, with default signal actions."""

    def __init__(self, command):
        self.master, slave = pty.openpty()
        self.set_size(31, 97)
        self.output = b""
        self.process = subprocess.Popen(["env", "--default-signal", "setsid", "--ctty", *command],
                                        stdin=slave, stdout=slave, stderr=slave)
        os.close(slave)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.hang_up()
        self.process.kill()
        self.process.wait()

    def hang_up(self):
        if self.master is not None:
            os.close(self.master)
        self.master = None

    def set_size(self, row_count, column_count):
        termios.tcsetwinsize(self.master, (row_count, column_count))

    def is_raw(self):
        return not termios.tcgetattr(self.master)[3] & termios.ICANON

    def send_input(self, data):
        os.write(self.master, data)

    def read_until(self, expected):
        while expected not in self.output:
            assert select.select([self.master], [], [], 30)[0], self.output
            self.output += os.read(self.master, 4096)
        self.output = self.output.partition(expected)[2]


@pytest.fixture
def build_run_command(rack, registry):
    image = push_shell_image(registry)

    def build(script, *flags):
        return rack.build_command("run", "--quiet", *flags, image, "--", "sh", "-c", script)

    return build


def read_state(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]


@pytest.mark.parametrize("flags", [(), ("--tty",)])
def test_lost_output_is_an_error(build_run_command, flags):
    with open("/dev/full", "wb") as full_device:
        for script, exit_code in (("echo text", EXIT_OTHER), ("echo text; exit 42", 42),
                                  ("cat /dev/zero; exit 42", 42)):
            result = subprocess.run(build_run_command(script, *flags), stdin=subprocess.DEVNULL,
                                    stdout=full_device, stderr=subprocess.PIPE, timeout=60)
            assert result.returncode == exit_code, result.stderr
            assert b"standard output: No space left on device" in result.stderr
        if not flags:
            assert subprocess.run(build_run_command("echo text >&2"), stderr=full_device,
                                  stdout=subprocess.DEVNULL, timeout=60).returncode == EXIT_OTHER


def test_closed_pipe_ends_the_writer_without_a_message(build_run_command):
    process = subprocess.Popen(build_run_command("cat /dev/zero; exit $?"), stdout=subprocess.PIPE,
                               stderr=subprocess.PIPE)
    process.stdout.read(10)
    process.stdout.close()
    assert (process.wait(60), process.stderr.read()) == (128 + signal.SIGPIPE, b"")


def test_non_blocking_streams_lose_nothing(build_run_command):
    data = generate_bytes(1 << 20)
    (input_reader, input_writer), (output_reader, output_writer) = os.pipe(), os.pipe()
    os.set_blocking(input_reader, False)
    os.set_blocking(output_writer, False)
    process = subprocess.Popen(build_run_command("echo ready; cat >/tmp/copy; cat /tmp/copy"),
                               stdin=input_reader, stdout=output_writer)
    os.close(input_reader)
    os.close(output_writer)
    with open(output_reader, "rb") as output:
        assert output.readline() == b"ready\n"
        with open(input_writer, "wb") as file:
            file.write(data)
        assert output.read() == data
    assert process.wait(60) == 0


def test_output_and_error_keep_their_order_in_one_file(build_run_command):
    script = "i=0; while [ $i != 500 ]; do echo $i; echo e$i >&2; i=$((i + 1)); done"
    output = subprocess.check_output(build_run_command(script), stderr=subprocess.STDOUT, text=True)
    assert output == "".join(f"{index}\ne{index}\n" for index in range(500))


def test_container_gets_no_file_of_the_host(build_run_command, tmp_path):
    input_path, output_path = tmp_path / "input", tmp_path / "output"
    input_path.write_text("original")
    script = "echo changed >/proc/self/fd/0; ls /proc/1/fd >/dev/stdout; true"
    with open(input_path) as input_file, open(output_path, "w") as output_file:
        subprocess.run(build_run_command(script, "--user", "app"), stdin=input_file,
                       stdout=output_file, check=True, timeout=60)
    assert input_path.read_text() == "original"
    assert {"0", "1", "2"} <= set(output_path.read_text().split()) <= {"0", "1", "2", "10"}
    assert input_path.stat().st_uid == output_path.stat().st_uid == 0


def test_notify_socket_is_ignored(build_run_command, tmp_path):
    environment = {**os.environ, "NOTIFY_SOCKET": str(tmp_path / "socket")}
    result = subprocess.run(build_run_command("echo done; exit 3"), env=environment,
                            capture_output=True, timeout=30)
    assert (result.returncode, result.stdout) == (3, b"done\n")


def test_every_signal_is_forwarded_once(rack, registry):
    numbers = [signal.SIGALRM, signal.SIGPWR, signal.SIGABRT, signal.SIGPIPE, signal.SIGWINCH,
               signal.SIGHUP, signal.SIGRTMIN + 3]
    traps = "".join(f"trap 'echo {number:02}' {number:d}; " for number in numbers)
    script = f"{traps} trap 'exit 7' TERM; echo set; sleep 600 & while :; do wait; done"
    command = rack.build_command("run", push_shell_image(registry), "--", "sh", "-c", script)
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as process:
        try:
            assert process.stdout.readline() == b"set\n"
            for number in numbers:
                os.killpg(process.pid, number)
                assert process.stdout.readline() == f"{number:02}\n".encode()
            process.terminate()
            assert (process.stdout.read(), process.wait(60)) == (b"", 7)
        finally:
            process.kill()


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
def test_signal_during_the_start_leaves_no_container(rack, build_run_command, tmp_path, number):
    """A wrapper of runc signals the command, and starts the container after its end.

    It fails if it is the command's first child, because nothing would remove the container then.
    """
    marker = uuid.uuid4().hex
    wrapper = tmp_path / "runc"
    wrapper.write_text(f"""#!/bin/sh
        if [ "$3" = run ]; then
            read first_child rest </proc/$PPID/task/$PPID/children
            [ $first_child != $$ ] || exit 9
            kill -{number:d} $PPID
            while [ -e /proc/$PPID ]; do sleep 0.01; done
        fi
        PATH={shlex.quote(os.environ["PATH"])} exec runc "$@"
        """)
    wrapper.chmod(0o755)
    result = subprocess.run(build_run_command(f"sleep 600; : {marker}"), timeout=60,
                            env={**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"})
    assert result.returncode == (-number if number == signal.SIGKILL else 128 + number)
    wait_until(lambda: not any((rack.directory / "nodes/0/containers").iterdir()))
    wait_until(lambda: list_processes(marker) == [])


@pytest.mark.parametrize("flags", [(), ("--tty",)])
def test_hangup_is_forwarded(build_run_command, flags):
    script = "trap 'exit 7' HUP; echo ready; sleep 600 & wait"
    with TerminalSession(build_run_command(script, *flags)) as session:
        session.read_until(b"ready")
        session.hang_up()
        assert session.process.wait(30) == 7


def test_interrupt_key_reaches_the_containers_process_group(build_run_command):
    script = "trap : INT; sh -c 'echo ready; exec sleep 600'; exit $?"
    with TerminalSession(build_run_command(script)) as session:
        session.read_until(b"ready")
        session.send_input(b"\x03")
        assert session.process.wait(30) == 128 + signal.SIGINT


@pytest.mark.parametrize("flags", [(), ("--tty",)])
def test_background_job_runs_and_reads_once_it_is_in_the_foreground(build_run_command, flags):
    command = shlex.join(build_run_command('echo ready; read line; echo "got $line"', *flags))
    with TerminalSession(["bash", "-mc", f"{command} & read; jobs; fg"]) as session:
        session.read_until(b"ready")
        assert not session.is_raw()
        session.send_input(b"\n")
        session.read_until(b"Running")
        session.send_input(b"text\n")
        session.read_until(b"got text")
        assert session.process.wait(30) == 0


def test_suspend_key_stops_the_container_with_the_job(build_run_command):
    marker = uuid.uuid4().hex
    script = f'echo ready; read line; echo "got $line"; : {marker}'
    command = shlex.join(build_run_command(script))
    with TerminalSession(["bash", "-mc", f"{command}; echo suspended; read; fg"]) as session:
        session.read_until(b"ready")
        [container] = [pid for pid in list_processes(marker)
                       if Path(f"/proc/{pid}/comm").read_text() == "sh\n"]
        session.send_input(b"\x1a")
        session.read_until(b"suspended")
        wait_until(lambda: read_state(container) == "T")
        session.send_input(b"\ntext\n")
        session.read_until(b"got text")
        assert session.process.wait(30) == 0


def test_terminal_has_the_callers_size_and_is_restored(rack, registry):
    image = push_shell_image(registry, build_layer(list_program_entries("stty")))
    script = "trap 'stty size; exit 5' WINCH; sleep 600 & stty size; wait"
    command = shlex.join(rack.build_command("run", "--tty", image, "--", "sh", "-c", script))
    with TerminalSession(["sh", "-c", f'{command}; echo "code $?"; read line']) as session:
        session.read_until(b"31 97")
        wait_until(session.is_raw)
        session.set_size(40, 120)
        session.read_until(b"40 120\r\ncode 5")
        assert not session.is_raw()


def test_output_is_copied_after_the_container_reopens_its_terminal(rack, registry):
    """/data is larger than the terminal's buffer."""
    image = push_shell_image(registry, {"data": b"line\n" * 30_000})
    script = ("exec >/dev/null 2>&1 </dev/null; sleep 0.3; echo first >/dev/console; "
              "cat /data >/dev/tty; exit 5")
    result = subprocess.run(
        rack.build_command("run", "--quiet", "--tty", image, "--", "sh", "-c", script),
        stdin=subprocess.DEVNULL, capture_output=True, timeout=30)
    assert result.returncode == 5, result.stderr
    assert (result.stdout.count(b"first"), result.stdout.count(b"line")) == (1, 30_000)


def test_read_error_of_standard_input_is_an_error(build_run_command):
    sender, receiver = socket.socketpair()
    with receiver:
        sender.sendall(b"first half\n")
        # Closing a socket with unread data resets the connection.
        receiver.sendall(b"unread")
        sender.close()
        result = subprocess.run(build_run_command("cat"), stdin=receiver, capture_output=True,
                                timeout=60)
    assert (result.returncode, result.stdout) == (EXIT_OTHER, b"first half\n")
    assert b"standard input: Connection reset by peer" in result.stderr


def test_write_only_standard_input_of_nohup_is_empty(build_run_command):
    with open(os.devnull, "wb") as file:
        assert subprocess.check_output(build_run_command("cat"), stdin=file, timeout=60) == b""
