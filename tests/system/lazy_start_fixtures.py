"""Images with start indexes, whose verification a test holds back by hiding their layer."""

import base64
import json
import subprocess
from dataclasses import replace

from container_fixtures import compute_sha256, generate_bytes
from containerd_fixtures import BASE_LAYER
from image_builder import OCI_INDEX, Image, build_image, build_layer, compute_digest
from registry_fixtures import PUSHING_USER
from start_index_fixtures import STATEMENT, create_key_pair

# The start pack has /packed, and none of /volume/other.
HASH_PACKED = ["sha256sum", "/packed"]
HASH_OTHER = ["sha256sum", "/volume/other"]
PACKED_BYTES = generate_bytes(1_000_000, 1)
OTHER_BYTES = generate_bytes(2_000_000, 2)
PACKED_OUTPUT = f"{compute_sha256(PACKED_BYTES)}  /packed\n"
OTHER_OUTPUT = f"{compute_sha256(OTHER_BYTES)}  /volume/other\n"
DATA_LAYER = build_layer({"packed": PACKED_BYTES, "volume/other": OTHER_BYTES})
FORGED_BLOB = bytes(len(DATA_LAYER.blob))
# It claims the diffID of DATA_LAYER.
FORGED_LAYER = replace(DATA_LAYER, blob=FORGED_BLOB, digest=compute_digest(FORGED_BLOB))


def get_index_count(rack, outcome, node=0):
    return rack.get_metrics(node)[f'rackpool_image_start_indexes_total{{outcome="{outcome}"}}']


class IndexedImages:
    """Pushes images of BASE_LAYER and DATA_LAYER to the registry of a Cluster."""

    def __init__(self, cluster):
        self.cluster, self.registry = cluster, cluster.registry
        self.keys = create_key_pair(cluster.directory)
        self.settings = self.keys.format_settings(self.registry.host)
        self.select_layer(DATA_LAYER)
        self.registry.users[PUSHING_USER] = "builder-password"
        cluster.permissions[PUSHING_USER] = ["app", "private", "bob"]

    def push_image(self, repository, **config):
        """Also pools BASE_LAYER, so that a start depends on no recording of the programs."""
        reference = self.registry.push_image(repository,
                                             build_image([BASE_LAYER, DATA_LAYER], config))
        auth_file = self.registry.write_auth_file(PUSHING_USER)
        self.cluster.rack.run_command("optimize", reference, "--", *HASH_PACKED,
                                      signing_key=self.keys.private_file, auth_file=auth_file)
        base = self.registry.push_image(f"{repository}:base", build_image([BASE_LAYER]))
        self.cluster.rack.run_command("pull", base, "--auth-file", auth_file, tenant="builder")
        return reference

    def push_forged_image(self, repository, **config):
        """Pushes FORGED_LAYER with the index of DATA_LAYER, so that the verification rejects it."""
        self.push_image(repository, **config)
        original, forged = (build_image([BASE_LAYER, layer], config)
                            for layer in (DATA_LAYER, FORGED_LAYER))
        [referrer] = json.loads(self.registry.read_manifest(
            f"{repository}:{original.digest.replace(':', '-')}"))["manifests"]
        statement_file = self.cluster.directory / "statement"
        statement_file.write_text(
            referrer["annotations"][STATEMENT].replace(original.digest, forged.digest))
        signature = subprocess.check_output(["openssl", "pkeyutl", "-sign", "-rawin", "-inkey",
                                             self.keys.private_file, "-in", statement_file])
        referrer["annotations"] = {
            STATEMENT: statement_file.read_text(),
            "io.rackpool.start-index.signature": base64.b64encode(signature).decode()}
        referrers = json.dumps({"schemaVersion": 2, "mediaType": OCI_INDEX,
                                "manifests": [referrer]})
        self.registry.push_image(f"{repository}:{forged.digest.replace(':', '-')}",
                                 Image(referrers.encode(), OCI_INDEX))
        self.select_layer(FORGED_LAYER)
        return self.registry.push_image(repository, forged)

    def select_layer(self, layer):
        """Sets the layer that the two methods below apply to."""
        self.layer, self.blob_path = layer, self.registry.get_blob_path(layer.digest)

    def hide_layer(self):
        self.blob_path.unlink()

    def restore_layer(self):
        self.blob_path.with_name("new").write_bytes(self.layer.blob)
        self.blob_path.with_name("new").replace(self.blob_path)
