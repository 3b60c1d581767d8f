# The pool reported redundancy while an exclusion was under way

After a fault of about 400 ms, the map still had two copies of every shard, and every member responded. But a proposal to remove
the healed device was in flight, or a device was about to make one from a report of its silence. Failing a second device then
lost a shard. Torture and the controller's random test hid that with a wait of 2 s.

`is_redundant` now needs the confirmation in `redundancy_check.h`. Three changes make it sound:

- Only the surviving member proposes a removal, so a silent or restarted third device has no proposal that matters. The price is
  one compare-and-swap for each survivor instead of one in all.
- A device announces a proposal before it takes the view for it, and cancels one that timed out by raising the version.
- A failed link to a device without replicas excludes that device, never a member.

Rejected: a threshold on the reported silence, because a silence of 100 ms can still grow while TCP retransmits; and committing a
suspicion before each removal, which adds a second timeout to every failover.
