#!/usr/bin/env python3
"""Increments a rack-wide counter through RackPool's C interface, and prints its new value.

Usage: counter.py KEY. The rack is $RACKPOOL_RACK, or else the default rack.
"""

import ctypes
import sys
from ctypes import POINTER, byref, c_char_p, c_int, c_int64, c_size_t, c_uint64, c_void_p

OK, NOT_FOUND, CONFLICT = 0, 2, 3


class Key(ctypes.Structure):
    _fields_ = [("tenant", c_char_p), ("name", c_char_p), ("name_size", c_size_t)]


class Version(ctypes.Structure):
    _fields_ = [("writer", c_uint64), ("sequence", c_uint64)]


class Lookup(ctypes.Structure):
    _fields_ = [("key", Key), ("buffer", c_void_p), ("buffer_size", c_size_t),
                ("offset", c_size_t), ("value_size", c_size_t), ("version", Version),
                ("code", c_int)]


library = ctypes.CDLL("librackpool.so")
library.rackpool_get_error_message.restype = c_char_p
library.rackpool_join.argtypes = [c_char_p, POINTER(c_void_p)]
library.rackpool_open_session.argtypes = [c_void_p, c_int64, POINTER(c_void_p)]
library.rackpool_get.argtypes = [c_void_p, POINTER(Lookup)]
library.rackpool_put.argtypes = [c_void_p, POINTER(Key), c_char_p, c_size_t, POINTER(Version),
                                 POINTER(Version)]


def check_code(code: int, *accepted_codes: int) -> int:
    """Returns `code` if it is OK or one of `accepted_codes`, and otherwise exits."""
    if code != OK and code not in accepted_codes:
        sys.exit(library.rackpool_get_error_message().decode(errors="replace"))
    return code


def increment_counter(session: c_void_p, name: bytes) -> int:
    """Publishes the next value on the condition that the version read is still current."""
    key = Key(b"default", name, len(name))
    buffer = ctypes.create_string_buffer(32)
    lookup = Lookup(key, ctypes.addressof(buffer), len(buffer))
    while True:
        # For an absent key, the size is 0 and the version is the one that means "absent".
        check_code(library.rackpool_get(session, lookup), NOT_FOUND)
        count = int(buffer.raw[:lookup.value_size] or b"0") + 1
        value = str(count).encode()
        code = library.rackpool_put(session, key, value, len(value), lookup.version, None)
        if check_code(code, CONFLICT) == OK:
            return count


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    node, session = c_void_p(), c_void_p()
    try:
        check_code(library.rackpool_join(None, byref(node)))
        check_code(library.rackpool_open_session(node, 10_000, byref(session)))
        print(increment_counter(session, sys.argv[1].encode()))
    finally:
        library.rackpool_close_session(session)
        library.rackpool_leave(node)


if __name__ == "__main__":
    main()
