#!/usr/bin/env bash
# Installs missing packages, builds, runs the main job on a 32-node rack, and cleans up.
# Usage: scripts/demo.sh [IMAGE] [--nodes N]
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
"$repository/scripts/build.sh"
PYTHONPATH="$repository/scripts" exec /usr/bin/python3 -B -u "$repository/demo/demo.py" "$@"
