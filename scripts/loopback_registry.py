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
