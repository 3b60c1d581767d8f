#!/usr/bin/python3
"""Records the public types and functions in packaging/abi/, in a file named after the SONAME.

Run it after changing either in include/rackpool. It refuses to change the record of a released
SONAME: raise the minor version in CMakeLists.txt first. With --check it only compares.
"""

import argparse
import difflib
import json
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
SIGNATURE_KINDS = ("FunctionDecl", "CXXMethodDecl", "CXXConstructorDecl", "CXXDestructorDecl",
                   "CXXConversionDecl", "TypeAliasDecl", "TypedefDecl")


def run_clang(*arguments: str) -> str:
    """Returns clang's output for a file that includes every public header."""
    source = "".join(f'#include "{path}"\n' for path in sorted(ROOT.glob("include/rackpool/*.h")))
    return subprocess.run(
        ["clang++-19", "-std=c++20", f"-I{ROOT}/include", *arguments, "-xc++", "-"],
        input=source, stdout=subprocess.PIPE, text=True, check=True).stdout


def list_signatures(node: dict[str, Any], scope: str) -> Iterator[str]:
    """Yields a line for each function, type alias and calling convention under `node`."""
    kind, name = node["kind"], scope + node.get("name", "")
    if kind in ("NamespaceDecl", "CXXRecordDecl", "ClassTemplateDecl"):
        # A destructor or copy constructor, even a member's, moves an argument to memory.
        if node.get("definitionData", {}).get("canPassInRegisters"):
            yield f"{name} is trivial for calls"
        for child in node.get("inner", []):
            yield from list_signatures(child, scope if "Template" in kind else f"{name}::")
    elif kind in SIGNATURE_KINDS and not node.get("isImplicit"):
        yield f"{name}: {node['type']['qualType']}"


def describe_signatures() -> str:
    dump = run_clang("-fsyntax-only", "-Xclang", "-ast-dump=json",
                     "-Xclang", "-ast-dump-filter=rackpool")
    nodes = json.loads("[" + dump.replace("\n}\n{", "\n},{") + "]")
    return "\n".join(sorted({line for node in nodes for line in list_signatures(node, "")}))


def describe_layout() -> str:
    """Returns each public class's size and member offsets, enumeration's body and signature."""
    entries = {describe_signatures()}
    dump = run_clang("-fsyntax-only", "-Xclang", "-fdump-record-layouts-complete")
    for record in dump.split("*** Dumping AST Record Layout\n"):
        if re.match(r" *0 \| (struct|class|union) rackpool(::|_)", record):
            # Deeper lines are the members of members.
            lines = [line for line in record.splitlines() if re.search(r"\| {1,3}\S", line)]
            entries.add("\n".join(lines))
    declarations = run_clang("-fsyntax-only", "-Xclang", "-ast-print",
                             "-Xclang", "-ast-dump-filter=rackpool")
    for enumeration in re.findall(r"\benum [^;{(\n]*\{[^}]*\}", declarations):
        entries.add(re.sub(r"\n +", "\n  ", enumeration))
    return "\n\n".join(sorted(entries)) + "\n"


def is_released(minor_version: str) -> bool:
    """Whether the changelog has a section of `minor_version` below its newest section."""
    headings = re.findall(r"(?m)^## (\S+)", (ROOT / "CHANGELOG.md").read_text())
    return any(heading.startswith(f"{minor_version}.") for heading in headings[1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="Fail if the record differs")
    is_check = parser.parse_args().check
    minor_version = re.findall(r"project\(rackpool VERSION (\d+\.\d+)",
                               (ROOT / "CMakeLists.txt").read_text())[0]
    path = ROOT / f"packaging/abi/librackpool.so.{minor_version}.txt"
    recorded, layout = path.read_text() if path.exists() else "", describe_layout()
    if layout == recorded:
        return
    if not is_check and not is_released(minor_version):
        path.write_text(layout)
        return
    sys.stderr.writelines(difflib.unified_diff(recorded.splitlines(True), layout.splitlines(True)))
    sys.exit(f"The public layout differs from that of {path.stem}. "
             + ("That SONAME is released, so raise the minor version in CMakeLists.txt."
                if is_released(minor_version) else "Run scripts/record_abi.py."))


if __name__ == "__main__":
    main()
