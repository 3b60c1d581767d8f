# A conditional insert succeeded although its key had a value

Two nodes inserted one key. One committed, and a wild store destroyed that value's header before the other reread its buckets. The
reread treated every destroyed value as another key's, so both inserts succeeded. The simulator found it once its seeds with several
devices had wild stores, but it needs no devices.

The reread now ignores only the destroyed slots that the insert's plan has seen. Any other one makes it withdraw and plan again.
