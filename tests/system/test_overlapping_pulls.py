"""Of two overlapping pulls of a tag, the one that resolved it last gives its current version."""

import select
import socket
import threading
from contextlib import suppress

from container_fixtures import create_registry  # noqa: F401
from image_builder import build_image
from rack_driver import wait_until


def relay_connection(client, port):
    with suppress(OSError), client, socket.create_connection(("127.0.0.1", port)) as server:
        while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
            (server if source is client else client).sendall(data)


def start_relay(client, port):
    threading.Thread(target=relay_connection, args=(client, port), daemon=True).start()


def relay_new_connections(listener, port):
    with suppress(OSError):
        while True:
            start_relay(listener.accept()[0], port)


def test_pull_that_starts_first_and_resolves_last_keeps_its_version(make_rack, registry):
    rack = make_rack(nodes=1)
    old_image, new_image = (build_image([{"name": name}]) for name in (b"old", b"new"))
    registry.push_image("app", old_image)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        reference = f"127.0.0.1:{listener.getsockname()[1]}/app:latest"
        delayed_pull = rack.spawn_command("pull", reference)
        delayed_connection = listener.accept()[0]
        threading.Thread(target=relay_new_connections, args=(listener, registry.port),
                         daemon=True).start()
        rack.run_command("pull", reference)
        registry.push_image("app", new_image)
        start_relay(delayed_connection, registry.port)
        errors = delayed_pull.communicate(timeout=60)[1]
        listener.shutdown(socket.SHUT_RDWR)
    assert delayed_pull.returncode == 0, errors

    def list_images():
        return rack.run_command("images", "--json").stdout.decode()

    wait_until(lambda: old_image.digest not in list_images())
    assert new_image.digest in list_images()
