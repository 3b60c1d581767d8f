"""An application joins from a root directory that has no shared libraries."""

import subprocess
import sys

import pytest

from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, needs_root

APPLICATION = """
import ctypes, os, subprocess, sys
library_path, rack_directory, root = sys.argv[1:]
library, node = ctypes.CDLL(library_path), ctypes.c_void_p()
for directory in ("/proc", "/dev", rack_directory):
    os.makedirs(root + directory, exist_ok=True)
    subprocess.run(["mount", "--rbind", directory, root + directory], check=True)
os.chroot(root)
code = library.rackpool_join(rack_directory.encode(), ctypes.byref(node))
library.rackpool_leave(node)
sys.exit(code)
"""


@needs_root
@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_application_joins_in_a_chroot_without_libraries(make_rack, tmp_path):
    rack = make_rack(1, "16MiB")
    result = subprocess.run(["unshare", "--mount", sys.executable, "-c", APPLICATION,
                             BUILD_DIRECTORY / "lib/librackpool.so", rack.directory,
                             tmp_path / "root"])
    assert result.returncode == 0
