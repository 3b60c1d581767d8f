#!/usr/bin/python3
"""Starts and checks one image on nodes that run on separate machines. See bench/README.md."""

import argparse
import hashlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402
from expected_image import copy_image, load_expected_image  # noqa: E402
from loopback_registry import start_registry  # noqa: E402
from real_image import build_real_image, push_image  # noqa: E402

IMAGE_NAME = "python:latest"
START_COMMAND, START_OUTPUT = ["python3", "-c", "print(6 * 7)"], b"42\n"
# Keeps the hashing of the first nodes from delaying the second start of the last ones.
HASH_DELAY_S = 2

Report = dict[str, Any]


def compute_listing_digest(records: list[bytes]) -> str:
    """Each of `records` is one of `sha256sum --zero`, without its terminator."""
    return hashlib.sha256(b"\0".join(sorted(records))).hexdigest()


def prepare_image(options: argparse.Namespace) -> Report:
    options.directory.mkdir(parents=True)
    with (tempfile.TemporaryDirectory(dir=options.directory) as temporary_directory,
          start_registry(options.directory / "registry") as registry):
        reference = f"{registry.host}/{IMAGE_NAME}"
        if options.image:
            copy_image(options.image, reference)
        else:
            push_image(build_real_image(int(options.bytes), Path(temporary_directory)), reference)
        image = load_expected_image(reference, registry, Path(temporary_directory, "layers"))
    records = [os.fsencode(f"{digest}  {path}") for path, digest in image.digests_by_path.items()
               if Path(path).is_relative_to(options.hashed_directory)]
    if not records:
        raise ValueError(f"the image has no file in --hashed-directory {options.hashed_directory}")
    expected = {"layer_bytes": image.layer_bytes, "blob_bytes": image.blob_bytes,
                "hashed_directory": str(options.hashed_directory), "file_count": len(records),
                "digest": compute_listing_digest(records)}
    (options.directory / "expected.json").write_text(json.dumps(expected))
    return expected


def serve_image(options: argparse.Namespace) -> Report:
    image_bytes = json.loads((options.directory / "expected.json").read_text())["blob_bytes"]
    stop_signals = {signal.SIGINT, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, stop_signals)
    with (tempfile.TemporaryDirectory() as temporary_directory,
          start_registry(Path(temporary_directory, "registry"), options.listen,
                         options.directory.absolute() / "registry/storage") as registry):
        print(f"listening on {registry.host}", file=sys.stderr, flush=True)
        signal.sigwait(stop_signals)
        served_bytes = registry.count_blob_bytes()
    return {"served_bytes": served_bytes, "image_bytes": image_bytes,
            "fetch_ratio": served_bytes / image_bytes}


def run_rackpool(options: argparse.Namespace, *arguments: object) -> bytes:
    command = [PROGRAM_DIRECTORY / "rackpool", "--rack", options.rack, *arguments]
    return subprocess.check_output(list(map(str, command)), stdin=subprocess.DEVNULL,
                                   timeout=options.timeout_s)


def start_node(options: argparse.Namespace) -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as settings:
        print(f"registry.hosts.{json.dumps(options.registry)}.allow_plain_http = true",
              file=settings, flush=True)
        run_rackpool(options, "node", "--detach", "--config", settings.name, "--node", options.node,
                     "--pool-address", options.pool_address, "--credentials", options.credentials)


def time_container(options: argparse.Namespace, command: list[str]) -> tuple[bytes, float]:
    """Returns the container's standard output, and the seconds that `rackpool run` took."""
    start_time = time.monotonic()
    output = run_rackpool(options, "run", "--node", options.node,
                          f"{options.registry}/{IMAGE_NAME}", "--", *command)
    return output, round(time.monotonic() - start_time, 3)


def run_containers(options: argparse.Namespace) -> Report:
    expected = json.loads(options.expected.read_text())
    start_node(options)
    start_time = options.start_time or time.time()
    time.sleep(max(0, start_time - time.time()))
    start_delay_s = round(time.time() - start_time, 3)
    cold_output, cold_start_s = time_container(options, START_COMMAND)
    second_output, second_start_s = time_container(options, START_COMMAND)
    time.sleep(HASH_DELAY_S)
    listing, hash_s = time_container(options, ["find", expected["hashed_directory"], "-type", "f",
                                               "-exec", "sha256sum", "--zero", "{}", "+"])
    records = listing.split(b"\0")[:-1]
    digest = compute_listing_digest(records)
    return {"node": options.node, "start_delay_s": start_delay_s, "cold_start_s": cold_start_s,
            "second_start_s": second_start_s, "hash_s": hash_s, "file_count": len(records),
            "digest": digest, "is_correct": (digest == expected["digest"]
                                             and cold_output == second_output == START_OUTPUT)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    prepare = commands.add_parser("prepare", help="store an image and its expected digest")
    prepare.set_defaults(run_command=prepare_image)
    prepare.add_argument("directory", type=Path, help="a new directory")
    source = prepare.add_mutually_exclusive_group()
    source.add_argument("--bytes", type=float, default=150e6, help="total file size of the image")
    source.add_argument("--image", help="a reference or a skopeo source, instead of a new image")
    prepare.add_argument("--hashed-directory", type=Path, default=Path("/usr"))

    serve = commands.add_parser("serve", help="serve the image until SIGINT or SIGTERM")
    serve.set_defaults(run_command=serve_image)
    serve.add_argument("directory", type=Path, help="the directory from 'prepare'")
    serve.add_argument("--listen", required=True, metavar="HOST:PORT")

    run = commands.add_parser("run", help="start a node, then time and check its containers")
    run.set_defaults(run_command=run_containers)
    run.add_argument("--node", type=int, required=True, metavar="ID")
    run.add_argument("--rack", type=Path, required=True, help="this machine's rack directory")
    run.add_argument("--credentials", type=Path, required=True, metavar="DIRECTORY")
    run.add_argument("--pool-address", required=True, metavar="HOST:PORT")
    run.add_argument("--registry", required=True, metavar="HOST:PORT")
    run.add_argument("--expected", type=Path, required=True, help="expected.json from 'prepare'")
    run.add_argument("--start-time", type=float, help="Unix time of the cold start; default: now")
    run.add_argument("--timeout-s", type=float, default=300, help="for each rackpool command")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    try:
        report = options.run_command(options)
    except (OSError, RuntimeError, ValueError, subprocess.SubprocessError) as error:
        report = {"error": str(error), "is_correct": False}
    print(json.dumps(report))
    return 0 if report.get("is_correct", True) else 1


if __name__ == "__main__":
    sys.exit(main())
