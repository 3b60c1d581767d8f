"""An expected failure that covers one check of a test, and none of its other assertions."""

import pytest


class PromiseViolation(Exception):
    pass


def expect_promise(condition, message):
    if not condition:
        raise PromiseViolation(message)


def mark_known_issue(reason):
    return pytest.mark.xfail(raises=PromiseViolation, reason=reason)
