# Commands exited with 0 for work that they had not done

**Symptom.** `prefetch` printed that 2,930 pages were not stored, and exited with 0.

**Audit.** Every command's warnings and ignored results were read. `tenants` exited with 0 after omitting a node's images, and both it and
`images` did so when a live node could not publish its list. `containerd-config` kept settings that the node ignored. All now fail.

`pull` still succeeds in a full or unreachable pool, and says how many pages it did not store. Its work is an image that is verified
and can start, which the promises require on a degraded node too. `prefetch` is the command that guarantees residency.

**Tests.** `test_prefetch_fails_if_the_pool_cannot_hold_the_image`, and the exit codes in `test_image_lifecycle.py`.
