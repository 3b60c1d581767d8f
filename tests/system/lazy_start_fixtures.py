"""Images with start indexes, whose verification a test holds back by hiding their layer."""

from container_fixtures import compute_sha256, generate_bytes
from containerd_fixtures import BASE_LAYER
from image_builder import build_image, build_layer
from registry_fixtures import PUSHING_USER
from start_index_fixtures import create_key_pair

# The start pack has /packed, and none of /volume/other.
HASH_PACKED = ["sha256sum", "/packed"]
HASH_OTHER = ["sha256sum", "/volume/other"]
PACKED_BYTES = generate_bytes(1_000_000, 1)
OTHER_BYTES = generate_bytes(2_000_000, 2)
PACKED_OUTPUT = f"{compute_sha256(PACKED_BYTES)}  /packed\n"
OTHER_OUTPUT = f"{compute_sha256(OTHER_BYTES)}  /volume/other\n"
DATA_LAYER = build_layer({"packed": PACKED_BYTES, "volume/other": OTHER_BYTES})


def get_index_count(rack, outcome, node=0):
    return rack.get_metrics(node)[f'rackpool_image_start_indexes_total{{outcome="{outcome}"}}']


class IndexedImages:
    """Pushes images of BASE_LAYER and DATA_LAYER to the registry of a Cluster."""

    def __init__(self, cluster):
        self.cluster, self.registry = cluster, cluster.registry
        self.keys = create_key_pair(cluster.directory)
        self.settings = self.keys.format_settings(self.registry.host)
        self.blob_path = self.registry.get_blob_path(DATA_LAYER.digest)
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

    def hide_layer(self):
        self.blob_path.unlink()

    def restore_layer(self, blob=DATA_LAYER.blob):
        self.blob_path.with_name("new").write_bytes(blob)
        self.blob_path.with_name("new").replace(self.blob_path)

    def replace_layer(self):
        """Serves other bytes, so that the verification rejects the index."""
        self.restore_layer(bytes(len(DATA_LAYER.blob)))
