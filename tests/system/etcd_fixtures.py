"""Inspects the private etcd cluster, and holds a membership change at a chosen step."""

import http.client
import http.server
import json
import os
import shutil
import ssl
import threading
from contextlib import closing, contextmanager, suppress

import pytest

from rack_driver import wait_until


class EtcdCluster:
    """Uses the credentials of device 0."""

    def __init__(self, rack):
        addresses = [device["address"].split(":") for device in rack.get_status()["devices"]]
        self.peer_urls = [f"https://{host}:{int(port) + 2}" for host, port in addresses]
        self.client_addresses = [(host, int(port) + 1) for host, port in addresses]
        self.directories = [rack.directory / f"nodes/device-{device}/etcd"
                            for device in range(len(addresses))]
        self.context = ssl.create_default_context(cafile=self.directories[0] / "ca.pem")
        self.context.check_hostname = False
        self.context.load_cert_chain(self.directories[0] / "client.pem")

    def post_request(self, address, path, body):
        """Returns the status code and the body of the response."""
        with closing(http.client.HTTPSConnection(*address, context=self.context,
                                                 timeout=30)) as connection:
            connection.request("POST", path, body)
            response = connection.getresponse()
            return response.status, response.read()

    def list_roles(self):
        """Returns the role of each member, by device id, as the member of device 0 lists them."""
        _, body = self.post_request(self.client_addresses[0], "/v3/cluster/member/list", b"{}")
        return {self.peer_urls.index(member["peerURLs"][0]):
                "learner" if member.get("isLearner") else "voter"
                for member in json.loads(body)["members"]}

    def wait_for_member(self, device):
        return wait_until(lambda: device in (roles := self.list_roles()) and roles)


class EtcdProgram:
    """A script that the devices run as `etcd`."""

    def __init__(self, directory):
        # While this file exists, a new etcd process blocks before it starts.
        self.block_file = directory / "block"
        self.proxy_file = directory / "proxy-urls"
        self.path = directory / "etcd"
        self.path.write_text(f"""#!/bin/sh
while [ -e "{self.block_file}" ]; do sleep 0.05; done
if [ -e "{self.proxy_file}" ] && read -r proxy_url member_url < "{self.proxy_file}"; then
  for argument; do
    shift
    if [ "$argument" = "--listen-client-urls=$proxy_url" ]; then
      argument=--listen-client-urls=$member_url
    fi
    set -- "$@" "$argument"
  done
fi
exec "{shutil.which("etcd")}" "$@"
""")
        self.path.chmod(0o755)

    @contextmanager
    def run_proxy(self, cluster, device):
        """Forwards client requests to the future members of `device`, which has none yet.

        Yields a set of request paths, for which the proxy responds with status 503.
        """
        refused_paths = set()
        address = host, port = cluster.client_addresses[device]
        # Each local rack has a /24 of the loopback network, and at most 64 devices.
        member_host = host.rpartition(".")[0] + ".200"

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def handle(self):
                with suppress(OSError):
                    super().handle()

            def do_POST(self):
                request_body = self.rfile.read(int(self.headers["Content-Length"]))
                status_code, body = 503, b""
                if self.path not in refused_paths:
                    with suppress(OSError, http.client.HTTPException):
                        status_code, body = cluster.post_request((member_host, port), self.path,
                                                                 request_body)
                self.send_response_only(status_code)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(cluster.directories[device] / "client.pem")
        with http.server.ThreadingHTTPServer(address, Handler) as server:
            server.socket = context.wrap_socket(server.socket, server_side=True,
                                                do_handshake_on_connect=False)
            threading.Thread(target=server.serve_forever).start()
            try:
                self.proxy_file.write_text(f"https://{host}:{port} https://{member_host}:{port}\n")
                yield refused_paths
            finally:
                server.shutdown()


@pytest.fixture(name="etcd_program")
def install_etcd_program(tmp_path, monkeypatch):
    directory = tmp_path / "bin"
    directory.mkdir()
    program = EtcdProgram(directory)
    monkeypatch.setenv("PATH", f"{directory}:{os.environ['PATH']}")
    return program
