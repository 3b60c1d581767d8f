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
    # Wild stores for fault injection, the pool process's address and credentials, and DAX mounts.
    permitted = {"node/access.h", "fabric/tcp/endpoint.h", "fabric/tcp/credentials.h",
                 "fabric/native/device_alias.h", "page_cache/page_pins.h"}
    violations = [
        f"{path} includes {header}"
        for layer in layers[first_tool_index:]
        for path, header in list_includes(SOURCE / layer)
        if header.split("/")[0] in layers[1:first_tool_index] and header not in permitted
    ]
    assert violations == []


def test_the_core_knows_only_the_fabric_interface():
    layers = read_layers()
    core = [SOURCE / layer
            for layer in layers[layers.index("fabric") + 1:layers.index(FIRST_TOOL_LAYER)]]
    interface = {"fabric/port.h", "fabric/link.h", "fabric/geometry.h", "fabric/operations.h"}
    back_end_name = re.compile(r"is_remote|is_native|Pacer|queueing|loss_flag|get_link|"
                               r"direct_(access|loads)|\bDevice\b|\b(tcp|native)::")
    # These create, convert or describe a pool, and take no part in the protocol.
    exempt = {"src/node/pool.cc", "src/node/pool_restore.cc", "src/membership/layout.cc",
              "src/recovery/pool_migration.cc"}
    violations = [(str(path), header) for layer in core for path, header in list_includes(layer)
                  if header.startswith("fabric/") and header not in interface]
    violations += [(str(path.relative_to(ROOT)), match[0])
                   for layer in core for path in layer.glob("*.[hc]*")
                   for match in back_end_name.finditer(path.read_text())]
    assert [violation for violation in violations if violation[0] not in exempt] == []


def test_public_headers_include_no_private_header():
    headers = {header for _, header in list_includes(ROOT / "include")}
    assert headers and all(header.startswith("rackpool/") for header in headers)
