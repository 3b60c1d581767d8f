"""Where the demo and the benchmarks find the built programs."""

import os
from pathlib import Path

PROGRAM_DIRECTORY = Path(os.environ.get("RACKPOOL_BUILD_DIRECTORY")
                         or Path(__file__).parents[1] / "build").resolve() / "bin"
