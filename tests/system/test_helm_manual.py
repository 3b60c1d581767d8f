"""The commands of docs/helm.md, with substitutes for helm and kubectl."""

import json
import re
import subprocess

from rack_driver import SOURCE_DIRECTORY

# As in helm, a list on the command line replaces the stored one, despite --reuse-values.
SUBSTITUTES = r"""
kubectl() { :; }
helm() {
  if [[ $1 == get ]]; then cat values.json; return; fi
  [[ ${*: -2:1} == --set-json ]]
  local setting=${*: -1}
  echo "{\"${setting%%=*}\": ${setting#*=}}" >values.json
}
"""


def test_removal_of_a_second_node_keeps_the_first_removed(tmp_path):
    commands = re.search(r"(?s)## Returning a node to overlayfs.*?```sh\n(.*?)```",
                         (SOURCE_DIRECTORY / "docs/helm.md").read_text())[1]
    (tmp_path / "values.json").write_text('{"removedNodes": []}')
    for node in ("node-a", "node-b"):
        subprocess.run(["bash", "-ec", SUBSTITUTES + commands.replace("NODE", node)], cwd=tmp_path,
                       check=True)
    assert json.loads((tmp_path / "values.json").read_text()) == {
        "removedNodes": ["node-a", "node-b"]}
