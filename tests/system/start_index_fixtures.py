"""Signing keys, and a client for the referrers that `rackpool optimize` pushes."""

import json
import subprocess
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from image_builder import OCI_INDEX, OCI_MANIFEST

KEY_ARGUMENTS = {"ed25519": ["ed25519"], "p256": ["ec", "-pkeyopt", "ec_paramgen_curve:P-256"],
                 "p384": ["ec", "-pkeyopt", "ec_paramgen_curve:P-384"]}
STATEMENT = "io.rackpool.start-index.statement"


@dataclass
class KeyPair:
    private_file: Path
    public_file: Path

    def format_settings(self, prefix):
        return f'[images.signer_keys]\n"{prefix}" = "{self.public_file}"\n'


def create_key_pair(directory, algorithm="ed25519"):
    keys = KeyPair(directory / f"{algorithm}.pem", directory / f"{algorithm}.pub")
    subprocess.run(["openssl", "genpkey", "-out", keys.private_file, "-algorithm",
                    *KEY_ARGUMENTS[algorithm]], check=True)
    subprocess.run(["openssl", "pkey", "-in", keys.private_file, "-pubout", "-out",
                    keys.public_file], check=True)
    return keys


def optimize_image(rack, reference, keys, script, *flags, **options):
    """Needs no running rack. Without `flags`, only the script's exit ends the recording."""
    return rack.run_command("optimize", reference, *(flags or ["--idle-timeout=60s"]), "--", "sh",
                            "-c", script, signing_key=keys.private_file, **options)


def get_document(host, repository, resource):
    request = urllib.request.Request(f"http://{host}/v2/{repository}/{resource}",
                                     headers={"Accept": f"{OCI_INDEX}, {OCI_MANIFEST}"})
    with urllib.request.urlopen(request) as response:
        return response.read()


def list_tagged_referrers(host, repository, digest):
    text = get_document(host, repository, f"manifests/{digest.replace(':', '-')}")
    return json.loads(text)["manifests"]


def get_blob_sizes(referrer):
    """Returns the size of each blob of an index, by its name in the statement."""
    lines = [line.split() for line in referrer["annotations"][STATEMENT].splitlines()[-4:]]
    return {name: int(size) for name, _, size in lines}
