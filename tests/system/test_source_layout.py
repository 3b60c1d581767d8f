"""The includes of the source tree follow the layer order of docs/architecture.md."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE = ROOT / "src"
FIRST_TOOL_LAYER = "c_api"


def read_layers():
    text = (ROOT / "docs/architecture.md").read_text()
    table = text.split("## Layers")[1].split("\n## ")[0]
    return re.findall(r"^\| `(\w+)` \|", table, re.MULTILINE)


def list_includes(directory):
    for path in sorted(directory.rglob("*")):
        if path.suffix in (".h", ".cc"):
            for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
                yield path.relative_to(ROOT), header


def test_the_manual_lists_every_layer():
    assert sorted(read_layers()) == sorted(path.name for path in SOURCE.iterdir() if path.is_dir())


def test_a_layer_includes_only_earlier_layers():
    layers = read_layers()
    violations = [
        f"{path} includes {header}"
        for index, layer in enumerate(layers)
        for path, header in list_includes(SOURCE / layer)
        if header.split("/")[0] in layers[index + 1:]
    ]
    assert violations == []


def test_only_the_core_can_reach_pool_memory():
    layers = read_layers()
    first_tool_index = layers.index(FIRST_TOOL_LAYER)
    # Wild stores for fault injection, and the address and credentials of the pool process.
    permitted = {"node/access.h", "fabric/tcp/endpoint.h", "fabric/tcp/credentials.h"}
    violations = [
        f"{path} includes {header}"
        for layer in layers[first_tool_index:]
        for path, header in list_includes(SOURCE / layer)
        if header.split("/")[0] in layers[1:first_tool_index] and header not in permitted
    ]
    assert violations == []


def test_public_headers_include_no_private_header():
    headers = {header for _, header in list_includes(ROOT / "include")}
    assert headers and all(header.startswith("rackpool/") for header in headers)
