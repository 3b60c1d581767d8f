"""Images of real applications, from downloaded Debian packages, and the variants of "files"."""

import hashlib
import os
import shutil
import subprocess
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from images import (CACHE_DIRECTORY, READER, Image, change_files, get_reader_version,
                    list_regular_files, load_images)
from real_image import LayerPlan, build_image, plan_layers
from working_set import write_lists

BASE_PACKAGES = ("base-files", "bash", "coreutils", "dash", "findutils", "libc-bin", "util-linux")
MERGED_DIRECTORIES = ("bin", "lib", "lib64", "sbin")
LIBRARIES = "/usr/lib/x86_64-linux-gnu"
FILES_BYTES, FILES_WORKING_SET_BYTES = 2_060_000_000, 384e6
REBUILT_SHARE = 0.02


@dataclass(frozen=True)
class Application:
    # The packages of each layer above the base layer, without their dependencies.
    layers: Sequence[Sequence[str]]
    # It prints one line when the application has answered its first request, and then ends.
    script: str


APPLICATIONS = {
    "pytorch": Application(
        [["python3"], ["python3-torch", "python3-torchvision", "python3-scipy", "python3-pandas",
                       "python3-sklearn", "python3-matplotlib", "libtorch-dev", "g++"]],
        f"OMP_NUM_THREADS=1 LD_LIBRARY_PATH={LIBRARIES}/blas:{LIBRARIES}/lapack python3 -uc '"
        "import os, torch; torch.manual_seed(0); "
        "print(torch.nn.Conv2d(3, 8, 3)(torch.ones(1, 3, 32, 32)).flatten().argmax()); "
        "os._exit(0)'"),
    "jvm": Application(
        [["openjdk-17-jdk-headless"]],
        "echo 'import com.sun.net.httpserver.*; import java.net.*; class A { public static void "
        "main(String[] a) throws Exception { var s = HttpServer.create(new InetSocketAddress("
        '"127.0.0.1", 0), 0); s.start(); System.out.println(((HttpURLConnection) new URL("http", '
        '"127.0.0.1", s.getAddress().getPort(), "/").openConnection()).getResponseCode()); '
        "System.exit(0); } }' >/tmp/A.java && "
        "/usr/lib/jvm/java-17-openjdk-amd64/bin/java /tmp/A.java"),
    "node": Application(
        [["nodejs"]],
        "node -e 'const s = http.createServer((_, r) => r.end()).listen(0, \"127.0.0.1\", () => "
        "http.get({host: \"127.0.0.1\", port: s.address().port}, r => { console.log(r.statusCode); "
        "process.exit(); }))'"),
    "postgresql": Application(
        [["postgresql-15"]],
        "cd /usr/lib/postgresql/15/bin && setpriv --reuid nobody sh -c './initdb --no-sync -A "
        "trust /tmp/d >/dev/null && echo select 6+7 | ./postgres --single -F -D /tmp/d postgres "
        "2>/dev/null | while read -r line; do case $line in *13*) echo 13;; esac; done'"),
}


def download_packages(packages: Sequence[str], directory: Path) -> set[Path]:
    """Adds `packages` and all their dependencies to `directory`, and returns its archives."""
    (directory / "partial").mkdir(parents=True, exist_ok=True)
    subprocess.run(["apt-get", "install", "-qq", "--download-only", "--no-install-recommends",
                    "-oDir::State::status=/dev/null", f"-oDir::Cache::archives={directory}",
                    "-oDebug::NoLocking=1", "-oAPT::Sandbox::User=root", *packages], check=True)
    return set(directory.glob("*.deb"))


def extract_packages(archives: set[Path], root: Path) -> None:
    """Runs no maintainer script, but compiles the Python modules as they would."""
    for name in MERGED_DIRECTORIES:
        (root / "usr" / name).mkdir(parents=True)
        (root / name).symlink_to(f"usr/{name}")
    command = 'dpkg-deb --fsys-tarfile "$0" | tar -x --keep-directory-symlink -C "$1"'
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(lambda archive: subprocess.run(
            ["bash", "-o", "pipefail", "-c", command, archive, root], check=True), archives))
    for name in MERGED_DIRECTORIES:
        (root / name).unlink()
    if directories := list(root.glob("usr/lib/python3*")):
        # Its exit code is ignored, because packages contain test files with invalid syntax.
        subprocess.run(["/usr/bin/python3", "-W", "ignore", "-m", "compileall", "-qq", "-j0", "-s",
                        root, "-p", "/", *directories], check=False)


def build_application_image(name: str, directory: Path) -> list[Image]:
    application, plans = APPLICATIONS[name], []
    packages: list[str] = []
    extracted: set[Path] = set()
    for index, layer_packages in enumerate([BASE_PACKAGES, *application.layers]):
        packages += layer_packages
        archives = download_packages(packages, directory / "archives")
        extract_packages(archives - extracted, root := directory / f"layer-{index}")
        plans.append(LayerPlan({}, is_base=index == 0, extra_directory=root))
        extracted = archives
    return [Image(name, "1", build_image(plans, CACHE_DIRECTORY), application.script)]


def build_files_image(name: str, byte_count: int, is_one_layer: bool, is_rebuilt: bool,
                      directory: Path) -> list[Image]:
    """The small top layer has read_working_set and its lists."""
    plans = plan_layers(byte_count)
    (lists_directory := directory / "top/bench").mkdir(parents=True)
    shutil.copy(READER, lists_directory)
    write_lists(lists_directory, list_regular_files(plans), FILES_WORKING_SET_BYTES, seed=0)
    if is_one_layer:
        plans = [LayerPlan({path: size for plan in plans
                            for path, size in plan.sizes_by_path.items()},
                           is_base=True, random_bytes=sum(plan.random_bytes for plan in plans))]
    if is_rebuilt:
        plans[0] = change_files(plans[0], byte_count * REBUILT_SHARE, directory / "changed")
    top = LayerPlan({}, extra_directory=lists_directory.parent)
    return [Image("files" if is_rebuilt else name, "2" if is_rebuilt else "1",
                  build_image([*plans, top], CACHE_DIRECTORY))]


BUILDERS: dict[str, Callable[[Path], list[Image]]] = {
    **{name: partial(build_application_image, name) for name in APPLICATIONS},
    "files": partial(build_files_image, "files", FILES_BYTES, True, False),
    "files-rebuilt": partial(build_files_image, "files-rebuilt", FILES_BYTES, True, True),
    "files-layered": partial(build_files_image, "files-layered", FILES_BYTES, False, False),
    "files-6gb": partial(build_files_image, "files-6gb", 6_000_000_000, False, False),
}


def load_image(name: str) -> Image:
    """Builds the image at its first use. `name` is a key of BUILDERS."""
    version = (hashlib.sha256(repr(APPLICATIONS[name].layers).encode()).hexdigest()[:8]
               if name in APPLICATIONS else get_reader_version())
    [image] = load_images(f"{name}-{version}", BUILDERS[name])
    if name in APPLICATIONS:
        return Image(name, image.tag, image.contents, APPLICATIONS[name].script)
    return image
