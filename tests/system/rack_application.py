"""A process that has joined a rack through librackpool.so, and runs one call for each request."""

import ctypes
import json
import os
import subprocess
import sys
import threading
import time

CODE_NAMES = ["ok", "invalid_argument", "not_found", "conflict", "fenced", "outcome_unknown",
              "unavailable", "timeout", "full", "corrupt", "access_denied", "io_error"]
SYS_EXIT = 60


class Key(ctypes.Structure):
    _fields_ = [("tenant", ctypes.c_char_p), ("name", ctypes.c_char_p),
                ("name_size", ctypes.c_size_t)]


class Lookup(ctypes.Structure):
    _fields_ = [("key", Key), ("buffer", ctypes.c_void_p), ("buffer_size", ctypes.c_size_t),
                ("offset", ctypes.c_size_t), ("value_size", ctypes.c_size_t),
                ("version", ctypes.c_uint64 * 2), ("code", ctypes.c_int)]


PageLoader = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_uint64, ctypes.c_void_p,
                              ctypes.c_size_t)


class PageSource(ctypes.Structure):
    _fields_ = [("key", Key), ("size", ctypes.c_uint64), ("load", PageLoader),
                ("context", ctypes.c_void_p)]


class Application:
    """Each call returns the name of its result code, apart from a `get` that succeeds."""

    def __init__(self, library_path, rack):
        self.process = subprocess.Popen([sys.executable, __file__, library_path, rack.directory],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send_request(self, *request):
        print(json.dumps(request), file=self.process.stdin, flush=True)

    def read_reply(self):
        return self.process.stdout.readline().strip()

    def call(self, *request):
        self.send_request(*request)
        return self.read_reply()

    def close(self):
        self.process.kill()
        self.process.communicate()


def serve_after_main_thread(library, rack_directory):
    while os.path.exists("/proc/self/fd/0"):
        time.sleep(0.01)
    print("ok", flush=True)
    serve_requests(library, rack_directory)


def read_pages(library, session, size_mib):
    """Reads a source of `size_mib`, and returns how many bytes of it were not in the pool."""
    loaded_sizes = []

    def load_bytes(_context, _position, output, size):
        ctypes.memset(output, 7, size)
        loaded_sizes.append(size)
        return 0

    source = PageSource(Key(b"default", b"source", 6), size_mib << 20, PageLoader(load_bytes))
    buffer = ctypes.create_string_buffer(1 << 20)
    for index in range(size_mib):
        assert library.rackpool_read_pages(session, ctypes.byref(source),
                                           ctypes.c_uint64(index << 20), buffer,
                                           ctypes.c_size_t(len(buffer))) == 0
        assert buffer.raw == b"\7" * len(buffer)
    return sum(loaded_sizes)


def serve_requests(library, rack_directory):
    node, session = ctypes.c_void_p(), ctypes.c_void_p()
    for line in sys.stdin:
        operation, *arguments = json.loads(line)
        if operation == "join":
            code = library.rackpool_join(rack_directory.encode(), ctypes.byref(node))
        elif operation == "close_session":
            library.rackpool_close_session(session)
            session, code = ctypes.c_void_p(), 0
        elif operation == "leave":
            library.rackpool_leave(node)
            node, code = ctypes.c_void_p(), 0
        elif operation == "exit_main_thread":
            threading.Thread(target=serve_after_main_thread, args=(library, rack_directory)).start()
            ctypes.CDLL(None).syscall(SYS_EXIT, 0)
        elif operation == "read_pages":
            print(read_pages(library, session, *arguments), flush=True)
            continue
        elif operation == "chroot":
            os.chroot(*arguments)
            code = 0
        elif operation == "open_session":
            library.rackpool_close_session(session)
            session = ctypes.c_void_p()
            code = library.rackpool_open_session(node, ctypes.c_int64(20_000),
                                                 ctypes.byref(session))
        else:
            name, *values = (argument.encode() for argument in arguments)
            key, buffer = Key(b"default", name, len(name)), ctypes.create_string_buffer(256)
            if operation == "put":
                code = library.rackpool_put(session, ctypes.byref(key), values[0],
                                            ctypes.c_size_t(len(values[0])), None, None)
            elif operation == "lock":
                code = library.rackpool_acquire_lock(session, ctypes.byref(key), ctypes.c_int64(0),
                                                     ctypes.byref(ctypes.c_void_p()), None)
            else:
                lookup = Lookup(key, ctypes.addressof(buffer), len(buffer))
                code = library.rackpool_get(session, ctypes.byref(lookup))
        print(buffer.value.decode() if (operation, code) == ("get", 0) else CODE_NAMES[code],
              flush=True)


if __name__ == "__main__":
    serve_requests(ctypes.CDLL(sys.argv[1]), sys.argv[2])
