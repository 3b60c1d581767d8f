"""Keeps a port for a server that a test stops and starts again."""

import socket


def reserve_port(host, port=0):
    """Returns a bound socket that refuses connections. Raises OSError if the port has a listener.

    While it is open, the kernel assigns its port to no other socket, but a server that sets
    SO_REUSEADDR can listen on it.
    """
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    try:
        reservation.bind((host, port))
    except OSError:
        reservation.close()
        raise
    return reservation
