"""A change of a TLS registry's trust in the node, or of the node's trust in it, takes effect."""

import shutil
import subprocess

from image_builder import build_image
from rack_driver import needs_root
from registry_fixtures import Registry, create_certificate


def format_host_table(host):
    return (f'[registry.hosts."{host}"]\nmirrors = ["https://{host}"]\n'
            "fall_back_to_registry = false\n")


def test_refused_client_certificate_is_no_outage(make_rack, tmp_path):
    certificate, key = create_certificate(tmp_path, "client")
    client_ca_file = shutil.copy(certificate, tmp_path / "client-ca.crt")
    with Registry(tmp_path / "registry", use_tls=True, client_ca_file=client_ca_file) as registry:
        image = build_image([{"file": b""}])
        registry.push_image("app", image)
        reference = f"{registry.host}/app@{image.digest}"
        (tmp_path / "rack.toml").write_text(
            '[registry]\nretry_delay = "1ms"\n'
            f'[registry.hosts."{registry.host}"]\nca_file = "{registry.ca_file}"\n'
            f'client_certificate_file = "{certificate}"\nclient_key_file = "{key}"\n')
        rack = make_rack(nodes=1, config=tmp_path / "rack.toml")
        rack.run_command("pull", reference)
        registry.stop_server()
        shutil.copy(create_certificate(tmp_path, "other")[0], client_ca_file)
        registry.start_server()
        # The reset of the connection overtakes the alert in only some of the pulls.
        assert {rack.run_command("pull", reference, check=False).returncode
                for _ in range(30)} == {1}


@needs_root
def test_removed_system_authority_is_not_trusted_on_an_idle_connection(create_rack, tmp_path,
                                                                       monkeypatch):
    monkeypatch.delenv("SSL_CERT_FILE", raising=False)
    monkeypatch.delenv("SSL_CERT_DIR", raising=False)
    directory = tmp_path / "certs"
    directory.mkdir()
    with Registry(tmp_path / "registry", use_tls=True) as registry:
        shutil.copy(registry.ca_file, directory / "test.pem")
        subprocess.run(["openssl", "rehash", directory], check=True)
        (tmp_path / "rack.toml").write_text(format_host_table(registry.host))
        rack = create_rack()
        subprocess.run(["unshare", "--mount", "sh", "-c",
                        'mount --bind "$0" /etc/ssl/certs && exec "$@"', directory,
                        *rack.build_command("up", nodes=1, pool_size="64MiB",
                                            config=tmp_path / "rack.toml")], check=True)
        reference = registry.push_image("app", build_image([{"file": b""}]))
        rack.run_command("pull", reference)
        for path in directory.iterdir():
            path.unlink()
        result = rack.run_command("pull", reference, check=False)
        assert result.returncode == 1 and "certificate" in result.stderr
