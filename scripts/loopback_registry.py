"""Debian's docker-registry, by default on a free loopback port, for the demo and the benchmarks."""

import json
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Registry:
    host: str
    log_file: Path

    def link_image(self, layout: Path, repository: str, tag: str) -> str:
        """Serves the image of an OCI layout without copying it, and returns its reference."""
        storage = self.log_file.parent / "storage/docker/registry/v2"
        [descriptor] = json.loads((layout / "index.json").read_text())["manifests"]

        def link_blob(digest: str, link_directory: str) -> Path:
            name = digest.removeprefix("sha256:")
            blob = storage / "blobs/sha256" / name[:2] / name / "data"
            link = storage / "repositories" / repository / link_directory.format(name) / "link"
            for path in (blob, link):
                path.parent.mkdir(parents=True, exist_ok=True)
            if not blob.exists():
                blob.symlink_to(layout / "blobs/sha256" / name)
            link.write_text(digest)
            return blob

        link_blob(descriptor["digest"], f"_manifests/tags/{tag}/current")
        manifest = json.loads(
            link_blob(descriptor["digest"], "_manifests/revisions/sha256/{}").read_text())
        for entry in (manifest["config"], *manifest["layers"]):
            link_blob(entry["digest"], "_layers/sha256/{}")
        return f"{self.host}/{repository}:{tag}"

    def count_blob_bytes(self) -> int:
        """Returns the bytes of blobs that the registry has sent, from its access log."""
        pattern = r'"GET /v2/\S+/blobs/sha256:\S+ HTTP/[\d.]+" 20[06] (\d+)'
        return sum(map(int, re.findall(pattern, self.log_file.read_text())))


@contextmanager
def start_registry(directory: Path, address: str = "127.0.0.1:0",
                   read_only_storage: Path | None = None) -> Iterator[Registry]:
    """`read_only_storage` is the `storage` subdirectory of an earlier registry, to serve again."""
    directory.mkdir()
    config_file, log_file = directory / "config.yml", directory / "log"
    storage = {"filesystem": {"rootdirectory": str(read_only_storage or directory / "storage")},
               "maintenance": {"readonly": {"enabled": read_only_storage is not None}}}
    config_file.write_text(
        json.dumps({"version": 0.1, "http": {"addr": address}, "storage": storage}))
    with (log_file.open("a") as log,
          subprocess.Popen(["docker-registry", "serve", config_file], stdout=log,
                           stderr=log) as process):
        try:
            while not (match := re.search(r"listening on (\S+:\d+)", log_file.read_text())):
                if process.poll() is not None:
                    raise RuntimeError(f"docker-registry did not start: {log_file.read_text()}")
                time.sleep(0.01)
            yield Registry(match[1], log_file)
        finally:
            process.kill()
