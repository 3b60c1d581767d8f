# Eight pulls of large configurations took gigabytes

**Found by** the test of images, as a lead.

**Symptom.** One pull of an image whose configuration had 6 MiB of empty objects took 471 MiB on the node, and eight at once 2,975 MiB.

**Cause.** A parsed document takes up to 80 times its text, and any number were parsed at once.

**Fix.** The process parses one manifest or configuration of over 512 KiB at a time, and then trims its heap. Without
the trim, the peak was still twice that of one pull. With 3 MiB, eight pulls now peak at 365 MiB instead of 1,275 MiB.

**Test.** `test_large_configurations_do_not_multiply_the_nodes_memory`.

**Cost.** Pulls with such documents [waited for each other](large-documents-waited-across-tenants.md).
