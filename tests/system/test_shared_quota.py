"""Simultaneous atomic publishes that each span several tenants share each quota."""

import threading
from concurrent.futures import ThreadPoolExecutor
from ctypes import c_size_t

import pytest

from rack_driver import IS_SANITIZED
from test_consistent_export import Key, Ledger, Write

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")

APPLICATION_COUNT = 6
VALUE = bytes(1_000_000)


def test_publishes_for_several_tenants_share_the_quota(make_rack):
    rack = make_rack(nodes=1, pool_size="512MiB", segment_size="2MiB", tenant_quota_percent=10)
    barrier = threading.Barrier(APPLICATION_COUNT)

    def publish_values(application_index):
        names = [b"%d/%d" % (application_index, index) for index in range(64)]
        tenants = [b"shared"] * 31 + [b"own%d" % application_index] * 33
        writes = (Write * 64)(*(Write(Key(tenant, name, len(name)), VALUE, len(VALUE))
                                for tenant, name in zip(tenants, names)))
        with Ledger(rack) as client:
            barrier.wait()
            return client.library.rackpool_put_atomic(client.session, writes, c_size_t(64))

    with ThreadPoolExecutor(APPLICATION_COUNT) as executor:
        codes = list(executor.map(publish_values, range(APPLICATION_COUNT)))
    # Each takes 31 MiB of the quota of 51 MiB, whose tolerance is 30 MiB.
    assert 1 <= codes.count(0) <= 2
