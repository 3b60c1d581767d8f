"""Runs clang-tidy once on each source of build/, which must be up to date.

A source is skipped if clang-tidy has passed it before, in any checkout, with the same version,
configuration and command, and the same contents of every file that it includes.
"""

import functools
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLANG_TIDY = "clang-tidy-19"
SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build"
CACHE_DIRECTORY = (Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
                   / "rackpool/clang-tidy")

# An entry of compile_commands.json.
Entry = dict[str, str]


def list_entries() -> list[Entry]:
    """Of a source's commands, returns the product's, without simulation hooks or mutants."""
    entries: list[Entry] = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    entries.sort(key=lambda entry: not re.search("SIMULATION|mutants", entry["command"]))
    return list({entry["file"]: entry for entry in entries
                 if not Path(entry["file"]).is_relative_to(BUILD_DIRECTORY)}.values())


def read_dependencies() -> dict[str, list[str]]:
    """Returns the files that the compiler read for each up-to-date object file."""
    output = subprocess.check_output(["ninja", "-C", BUILD_DIRECTORY, "-t", "deps"], text=True)
    return {match[1]: sorted(path.strip() for path in match[2].splitlines())
            for match in re.finditer(r"(?m)^(\S.*): #deps .*\(VALID\)\n((?: +.*\n)+)", output)}


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256((BUILD_DIRECTORY / path).read_bytes()).hexdigest()


@functools.cache
def describe_configuration(directory: Path) -> str:
    return "".join(subprocess.check_output([CLANG_TIDY, option], cwd=directory, text=True)
                   for option in ("--version", "--dump-config"))


def get_cache_path(entry: Entry, dependencies: dict[str, list[str]]) -> Path | None:
    """Returns None for a source that the build does not compile."""
    paths = dependencies.get(entry["command"].partition(" -o ")[2].partition(" -c ")[0])
    if paths is None:
        return None
    key = [describe_configuration(Path(entry["file"]).parent),
           entry["command"].replace(str(SOURCE_DIRECTORY), ""), sorted(map(hash_file, paths))]
    return CACHE_DIRECTORY / hashlib.sha256(json.dumps(key).encode()).hexdigest()


def check_source(entry: Entry, cache_path: Path | None) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        (Path(directory) / "compile_commands.json").write_text(json.dumps([entry]))
        result = subprocess.run([CLANG_TIDY, "--quiet", "-p", directory, entry["file"]],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        print(f"clang-tidy failed on {entry['file']}:\n{result.stdout}", flush=True)
    elif cache_path:
        cache_path.touch()
    return result.returncode == 0


def main() -> int:
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    dependencies = read_dependencies()
    # The largest sources start first.
    entries = sorted(list_entries(), key=lambda entry: -os.path.getsize(entry["file"]))
    cache_paths = [get_cache_path(entry, dependencies) for entry in entries]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        checks = [executor.submit(check_source, entry, cache_path)
                  for entry, cache_path in zip(entries, cache_paths)
                  if not (cache_path and cache_path.exists())]
    print(f"clang-tidy checked {len(checks)} sources; "
          f"{len(entries) - len(checks)} were unchanged since they passed.")
    return int(not all(check.result() for check in checks))


if __name__ == "__main__":
    sys.exit(main())
