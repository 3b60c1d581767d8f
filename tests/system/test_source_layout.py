"""The includes of the source tree follow the layer order of src/README.md."""

import collections
import graphlib
import posixpath
import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE = ROOT / "src"


def read_layers():
    return re.findall(r"^\| `(\w+/\w+)` \|", (SOURCE / "README.md").read_text(), re.MULTILINE)


def get_layer(header):
    return "/".join(header.split("/")[:2])


def list_sources(directory):
    paths = [path for path in sorted(directory.rglob("*")) if path.suffix in (".h", ".cc")]
    assert paths, directory
    return paths


def list_includes(directory):
    for path in list_sources(directory):
        for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
            yield path.relative_to(ROOT), header


def test_the_readme_lists_every_layer():
    directories = [str(path.relative_to(SOURCE)) for path in SOURCE.glob("*/*") if path.is_dir()]
    assert sorted(read_layers()) == sorted(directories)


def test_a_layer_includes_only_earlier_layers():
    layers = read_layers()
    violations = [
        f"{path} includes {header}"
        for index, layer in enumerate(layers)
        for path, header in list_includes(SOURCE / layer)
        if get_layer(header) in layers[index + 1:]
    ]
    assert violations == []


def test_the_product_includes_no_qualification_code():
    assert [path for path, header in list_includes(SOURCE) if "qualification/" in header] == []


def test_subdirectories_have_no_include_cycle():
    dependencies = collections.defaultdict(set)
    for path, header in [*list_includes(SOURCE), *list_includes(ROOT / "qualification")]:
        directory = str(path.parent).removeprefix("src/")
        dependencies[directory] |= {posixpath.dirname(header)} - {directory}
    order = list(graphlib.TopologicalSorter(dependencies).static_order())
    assert order.index("services/image/format") < order.index("services/image")


def test_only_the_core_can_reach_pool_memory():
    # Wild stores for fault injection, the pool process's address and credentials, DAX mounts,
    # the state of a stopped pool's file, the internal calls of the page cache and of exports, and
    # a socket's buffer.
    permitted = {"core/page_cache/pool_properties.h", "core/page_cache/single_flight.h",
                 "core/page_cache/link_watchdog.h", "core/page_cache/page_batch.h",
                 "core/page_cache/page_locations.h",
                 "core/node/access.h", "core/fabric/transport/tcp/endpoint.h",
                 "core/fabric/transport/tcp/credentials.h",
                 "core/fabric/transport/native/device_alias.h",
                 "core/page_cache/page_pins.h", "core/page_cache/alias_flusher.h",
                 "core/pool/stored_pool.h", "core/pool/attached_nodes.h",
                 "core/node/node_ids.h", "core/node/pool_resize.h",
                 "core/node/scan_amender.h", "core/node/tenant_quotas.h",
                 "core/pool/file_scan.h", "core/pool/pool_holder.h",
                 "core/node/batch_calls.h", "core/fabric/transport/tcp/byte_queue.h"}
    # This header exposes the raw bytes of a stopped pool.
    conversion_include = (Path("src/tools/rack/pool_conversion.cc"),
                          "core/pool/conversion_source.h")
    layers = read_layers()
    # The pool process, the devices and the fencing of hosts are the other end of the fabric.
    clients = set(layers[layers.index("core/c_api"):]) - {
        "services/device", "services/hosts", "services/pool_process"}
    violations = [
        f"{path} includes {header}"
        for directory in [*(SOURCE / layer for layer in sorted(clients)), ROOT / "qualification"]
        for path, header in list_includes(directory)
        if header.startswith("core/") and get_layer(header) != "core/base"
        and header not in permitted and (path, header) != conversion_include
    ]
    assert violations == []


def test_the_protocol_knows_only_the_fabric_interface():
    layers = read_layers()
    # core/pool creates, opens and converts pools, and takes no part in the protocol.
    protocol = [SOURCE / layer
                for layer in layers[layers.index("core/fabric") + 1:layers.index("core/c_api")]
                if layer != "core/pool"]
    interface = {f"core/fabric/{name}.h"
                 for name in ("port", "link", "geometry", "operations", "size_words",
                              "page_placement")}
    back_end_name = re.compile(r"is_remote|is_native|Pacer|queueing|loss_flag|get_link|"
                               r"direct_(access|loads)|\bDevice\b|\b(tcp|native)::")
    # These create or describe a pool.
    exempt = {"src/core/node/pool.cc", "src/core/layout/layout.cc"}
    violations = [(str(path), header) for layer in protocol for path, header in list_includes(layer)
                  if get_layer(header) == "core/fabric" and header not in interface]
    violations += [(str(path.relative_to(ROOT)), match[0])
                   for layer in protocol for path in list_sources(layer)
                   for match in back_end_name.finditer(path.read_text())]
    assert [violation for violation in violations if violation[0] not in exempt] == []


def test_public_headers_include_no_private_header():
    headers = {header for _, header in list_includes(ROOT / "include")}
    assert headers and all(header.startswith("rackpool/") for header in headers)
