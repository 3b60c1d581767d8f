"""Each way to install RackPool, used from outside the checkout."""

import os
import re
import shlex
import shutil
import subprocess

import pytest

from image_builder import build_image, list_program_entries
from rack_driver import (BUILD_DIRECTORY, IS_SANITIZED, SOURCE_DIRECTORY, Rack, needs_root)
from registry_fixtures import Registry

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="clients would need the sanitizer's runtime")

CLIENTS = SOURCE_DIRECTORY / "tests/system/library_clients"


def run_program(*arguments, **environment):
    result = subprocess.run(arguments, stdout=subprocess.PIPE, text=True,
                            env={**os.environ, **environment})
    assert result.returncode == 0, result.stdout
    return result.stdout


def build_clients(tmp_path, *definitions):
    """Builds library_clients as a project of its own, and returns its build directory."""
    shutil.copytree(CLIENTS, tmp_path / "project")
    run_program("cmake", "-S", tmp_path / "project", "-B", tmp_path / "build", "-GNinja",
                *definitions)
    run_program("cmake", "--build", tmp_path / "build", CCACHE_BASEDIR=tmp_path)
    return tmp_path / "build"


def check_clients(rack, directory, **environment):
    for client in ("c_client", "cpp_client"):
        run_program(directory / client, RACKPOOL_RACK=rack.directory, **environment)
        assert rack.get_value(client) == b"saved"


@pytest.fixture(name="prefix", scope="module")
def install_build(tmp_path_factory):
    """An install tree that has been moved since its installation."""
    directory = tmp_path_factory.mktemp("install")
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "original")
    yield (directory / "original").rename(directory / "moved")
    shutil.rmtree(directory)


def test_find_package(prefix, create_rack, tmp_path):
    rack = Rack(create_rack().directory, program=prefix / "bin/rackpool").start_nodes()
    check_clients(rack, build_clients(tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}"))


def test_pkg_config(prefix, rack, tmp_path):
    flags = shlex.split(run_program("pkg-config", "--cflags", "--libs", "rackpool",
                                    PKG_CONFIG_PATH=prefix / "lib/pkgconfig"))
    run_program("cc", "-std=c99", "-Wall", "-Wextra", "-Wpedantic", "-Werror",
                CLIENTS / "c_client.c", *flags, "-o", tmp_path / "c_client")
    run_program("c++", "-std=c++20", CLIENTS / "cpp_client.cc", *flags, "-o",
                tmp_path / "cpp_client")
    check_clients(rack, tmp_path, LD_LIBRARY_PATH=prefix / "lib")


def test_python_example(prefix, rack):
    commands = [
        subprocess.Popen([prefix / "share/doc/rackpool/examples/python/counter.py", "count"],
                         stdout=subprocess.PIPE, env={**os.environ, "RACKPOOL_RACK": rack.directory,
                                                      "LD_LIBRARY_PATH": prefix / "lib"})
        for _ in range(8)]
    assert sorted(int(command.communicate()[0]) for command in commands) == list(range(1, 9))
    assert rack.get_value("count") == b"8"


@pytest.mark.exclusive
def test_fetch_content_builds_only_the_core(rack, tmp_path):
    repository = tmp_path / "repository"
    for name in ("cmake", "include", "packaging", "src"):
        shutil.copytree(SOURCE_DIRECTORY / name, repository / name)
    shutil.copy(SOURCE_DIRECTORY / "CMakeLists.txt", repository)
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in (["init", "-b", "main"], ["add", "."], ["commit", "-m", "Test"]):
        run_program(*git, *arguments)
    build = build_clients(tmp_path, f"-DRACKPOOL_URL=file://{repository}",
                          "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache")
    assert not re.search(r"(?im)^\w*(fuse|grpc|curl)", (build / "CMakeCache.txt").read_text())
    check_clients(rack, build)
    shutil.rmtree(build)


def run_removal_script(script, action):
    """Returns the arguments of `systemctl`, which is a stub in a private /run."""
    return run_program("unshare", "--mount", "sh", "-ec", """
        mount -t tmpfs none /run; mkdir -p /run/systemd/system; ln -s /bin/echo /run/systemctl
        PATH=/run exec "$0" "$1"
        """, script, action).split()


@needs_root
def test_debian_package_runs_a_container(create_rack, tmp_path):
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path)
    package, = tmp_path.glob("*.deb")
    plan = run_program("apt-get", "--simulate", "--reinstall", "install", package)
    assert "Inst rackpool" in plan
    assert {"runc", "libfuse3-3", "libcurl4"} <= set(
        re.findall(r"[\w+.-]+", run_program("dpkg-deb", "--field", package, "Depends")))
    root = tmp_path / "root"
    run_program("dpkg-deb", "--extract", package, root)
    assert (root / "usr/share/bash-completion/completions/rackpool").is_file()
    assert (root / "usr/share/doc/rackpool/CHANGELOG.md").is_file()
    units = list(root.glob("lib/systemd/system/*.service"))
    assert len(units) == 5
    for unit in units:
        unit.write_text(unit.read_text().replace("=/usr/bin/", f"={root}/usr/bin/"))
        verification = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True)
        assert (verification.returncode, unit.name.encode() in verification.stderr) == (0, False)
    run_program("dpkg-deb", "--control", package, tmp_path / "control")
    assert run_removal_script(tmp_path / "control/prerm", "upgrade") == []
    assert run_removal_script(tmp_path / "control/prerm", "remove") == [
        "stop", *sorted(unit.name for unit in units)]

    rack = Rack(create_rack().directory, program=root / "usr/bin/rackpool")
    rack.start_nodes(config=root / "etc/rackpool/rackpool.toml", transport="tcp",
                     metrics_listen="off")
    with Registry(tmp_path / "registry") as registry:
        reference = registry.push_image("app", build_image([list_program_entries("echo")]))
        result = rack.run_command("run", reference, "--", "echo", "started", node=1)
        assert result.stdout == b"started\n"
    rack.run_command("down")
    rack.assert_removed()
