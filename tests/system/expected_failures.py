"""An expected failure that covers one check of a test, and none of its other assertions."""

import time

import pytest


class PromiseViolation(Exception):
    pass


def expect_promise(condition, message):
    if not condition:
        raise PromiseViolation(message)


def is_true_within(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def mark_known_issue(reason):
    return pytest.mark.xfail(raises=PromiseViolation, reason=reason)
