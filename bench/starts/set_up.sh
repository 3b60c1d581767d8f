#!/usr/bin/env bash
# Installs and builds all that deployments.py needs, on Debian 12.
set -euo pipefail
cd "$(dirname "$0")/../.."

scripts/build.sh --with-tests
scripts/install_containerd.sh --with-soci
bench/starts/prepare_images.py
