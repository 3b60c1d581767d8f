"""Debian's docker-registry on loopback, with optional TLS and authentication.

    with Registry(tmp_path / "registry") as registry:
        reference = registry.push_image("app:v1", build_image([{"etc/motd": b"hello"}]))
        ...
        assert registry.count_blob_bytes() <= expected_bytes

image_builder.py builds the images.
"""

import base64
import http.client
import http.server
import json
import re
import ssl
import subprocess
import threading
import time
import urllib.parse
import uuid
import warnings
from dataclasses import dataclass
from pathlib import Path

import jwt

with warnings.catch_warnings():
    warnings.simplefilter("ignore", DeprecationWarning)
    import crypt

START_TIMEOUT_S = 60
SERVICE_NAME = "test-registry"


def create_certificate(directory, name, subject_alt_name="IP:127.0.0.1,DNS:localhost"):
    """Returns the paths of a self-signed certificate, which is its own authority, and its key."""
    certificate, key = Path(directory) / f"{name}.crt", Path(directory) / f"{name}.key"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
         "-nodes", "-days", "2", "-subj", f"/CN={name}", "-out", certificate, "-keyout", key,
         "-addext", f"subjectAltName={subject_alt_name}"],
        check=True, capture_output=True)
    return certificate, key


def encode_auth(username, password):
    return base64.b64encode(f"{username}:{password}".encode()).decode()


class TokenServer(http.server.ThreadingHTTPServer):
    """Grants a user the repositories that `permissions[user]` lists. "" is the anonymous user."""

    request_queue_size = 256

    def __init__(self, directory, users, permissions):
        super().__init__(("127.0.0.1", 0), TokenHandler)
        self.users, self.permissions = users, permissions
        self.certificate, self.key = create_certificate(directory, "token")
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def sign_token(self, user, scopes):
        names = [scope.split(":")[1] for scope in " ".join(scopes).split()]
        access = [{"type": "repository", "name": name, "actions": ["pull"]}
                  for name in names if name in self.permissions.get(user, ())]
        now = int(time.time())
        claims = {"iss": SERVICE_NAME, "aud": SERVICE_NAME, "sub": user, "access": access,
                  "nbf": now - 60, "iat": now, "exp": now + 600, "jti": uuid.uuid4().hex}
        chain = [base64.b64encode(ssl.PEM_cert_to_DER_cert(self.certificate.read_text())).decode()]
        return jwt.encode(claims, self.key.read_text(), "ES256", headers={"x5c": chain})


class TokenHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        header = self.headers.get("Authorization", "")
        user, _, password = base64.b64decode(header.removeprefix("Basic ")).decode().partition(":")
        if header and self.server.users.get(user) != password:
            return self.send_error(401)
        scopes = urllib.parse.parse_qs(urllib.parse.urlsplit(self.path).query).get("scope", [])
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"token": self.server.sign_token(user, scopes)}).encode())

    def do_POST(self):
        # containerd tries OAuth 2 first, and falls back to GET on this status.
        self.send_error(404)

    def log_message(self, *arguments):
        pass


@dataclass
class LoggedRequest:
    method: str
    path: str
    status: int
    body_bytes: int
    user_agent: str


class Registry:
    """A running docker-registry whose files are in `directory`.

    `users` maps names to passwords and turns on Basic authentication. With `permissions` as well,
    which maps names to lists of repositories and may be changed later, it is Bearer instead.
    With `use_tls`, `ca_file` is the authority to trust.
    """

    def __init__(self, directory, users=None, permissions=None, use_tls=False):
        self.directory = Path(directory)
        self.directory.mkdir(parents=True, exist_ok=True)
        self.users, self.permissions = users or {}, permissions
        self.port, self.ca_file = 0, None
        self._process, self._token_server, self._log_offset = None, None, 0
        self._access_log = self.directory / "access.log"
        self._config = {
            "version": 0.1,
            "log": {"level": "info"},
            "storage": {"filesystem": {"rootdirectory": str(self.directory / "storage")}},
            "http": {"secret": "test"},
        }
        if use_tls:
            self.ca_file, key = create_certificate(self.directory, "server")
            self._config["http"]["tls"] = {"certificate": str(self.ca_file), "key": str(key)}
        if permissions is not None:
            self._config["auth"] = self._start_token_server()
        elif users:
            self._config["auth"] = self._write_password_file()
        self.start_server()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    @property
    def host(self):
        return f"127.0.0.1:{self.port}"

    def start_server(self):
        """Starts the server; after `stop_server`, on the same port."""
        self._config["http"]["addr"] = self.host
        config_path, error_log = self.directory / "config.yml", self.directory / "error.log"
        config_path.write_text(json.dumps(self._config))
        with open(self._access_log, "ab") as output, open(error_log, "wb") as errors:
            self._process = subprocess.Popen(["docker-registry", "serve", config_path],
                                             stdout=output, stderr=errors)
        deadline = time.monotonic() + START_TIMEOUT_S
        while not (match := re.search(r"listening on [\d.]+:(\d+)", error_log.read_text())):
            if self._process.poll() is not None or time.monotonic() > deadline:
                self.close()
                raise RuntimeError(f"docker-registry did not start: {error_log.read_text()}")
            time.sleep(0.01)
        self.port = int(match[1])

    def stop_server(self):
        self._process.kill()
        self._process.wait()

    def close(self):
        self.stop_server()
        if self._token_server:
            self._token_server.shutdown()
            self._token_server.server_close()

    def push_image(self, name, image):
        """Stores `image` as `name` (PATH[:TAG]) and returns its reference.

        Writes the registry's storage directly, so a blob need not match its digest.
        """
        path, _, tag = name.partition(":")
        tag = tag or "latest"
        self._store_image(path, image)
        self._write_link(path, f"_manifests/tags/{tag}/current", image.digest)
        return f"{self.host}/{path}:{tag}"

    def get_blob_path(self, digest):
        hex_digest = digest.removeprefix("sha256:")
        return self._get_storage_path(f"blobs/sha256/{hex_digest[:2]}/{hex_digest}/data")

    def write_auth_file(self, username, password=None):
        """Returns the path of a Docker config.json, by default with the user's right password."""
        auth = encode_auth(username, self.users[username] if password is None else password)
        path = self.directory / f"auth-{uuid.uuid4().hex}.json"
        path.write_text(json.dumps({"auths": {self.host: {"auth": auth}}}))
        return path

    def list_requests(self):
        """Returns the requests that have ended since `reset_counters`."""
        self._wait_for_access_log()
        text = self._access_log.read_text()[self._log_offset:]
        matches = re.findall(r'"(\w+) (\S+) HTTP/[\d.]+" (\d+) (\d+) "[^"]*" "([^"]*)"', text)
        return [LoggedRequest(method, path, int(status), int(size), user_agent)
                for method, path, status, size, user_agent in matches if "marker=" not in path]

    def count_blob_bytes(self, digests=None):
        """Returns the bytes served since `reset_counters`, of `digests` or else of all blobs."""
        return sum(
            request.body_bytes for request in self.list_requests()
            if request.method == "GET" and request.status in (200, 206)
            and (match := re.search(r"/blobs/(sha256:\w+)", request.path))
            and (digests is None or match[1] in digests))

    def reset_counters(self):
        self._wait_for_access_log()
        self._log_offset = len(self._access_log.read_text())

    def _wait_for_access_log(self):
        """The server logs a request after its response, so this waits for a later one's line."""
        if self._process.poll() is not None:
            return
        if self.ca_file:
            context = ssl.create_default_context(cafile=self.ca_file)
            connection = http.client.HTTPSConnection(self.host, context=context)
        else:
            connection = http.client.HTTPConnection(self.host)
        marker = f"marker={uuid.uuid4().hex}"
        connection.request("GET", f"/v2/?{marker}")
        connection.getresponse().read()
        connection.close()
        deadline = time.monotonic() + START_TIMEOUT_S
        while True:
            time.sleep(0.02)
            if marker in self._access_log.read_text():
                return
            assert time.monotonic() < deadline, "docker-registry did not log the marker request"

    def _start_token_server(self):
        self._token_server = TokenServer(self.directory, self.users, self.permissions)
        return {"token": {"realm": f"http://127.0.0.1:{self._token_server.server_port}/token",
                          "service": SERVICE_NAME, "issuer": SERVICE_NAME,
                          "rootcertbundle": str(self._token_server.certificate)}}

    def _write_password_file(self):
        path = self.directory / "htpasswd"
        path.write_text("".join(
            f"{name}:{crypt.crypt(password, crypt.mksalt(crypt.METHOD_BLOWFISH, rounds=16))}\n"
            for name, password in self.users.items()))
        return {"htpasswd": {"realm": SERVICE_NAME, "path": str(path)}}

    def _get_storage_path(self, relative_path):
        path = self.directory / "storage/docker/registry/v2" / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def _write_link(self, repository, directory, digest):
        self._get_storage_path(f"repositories/{repository}/{directory}/link").write_text(digest)

    def _store_blob(self, repository, link_directory, digest, data):
        path = self.get_blob_path(digest)
        path.with_name("new").write_bytes(data)
        path.with_name("new").replace(path)
        self._write_link(repository, f"{link_directory}/{digest.replace(':', '/')}", digest)

    def _store_image(self, repository, image):
        for child in image.children:
            self._store_image(repository, child)
        for digest, data in image.blobs.items():
            self._store_blob(repository, "_layers", digest, data)
        self._store_blob(repository, "_manifests/revisions", image.digest, image.manifest)
