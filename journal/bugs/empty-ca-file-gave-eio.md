# A read got EIO while a ca_file was rewritten

**Found by** a model-run test of the earlier registry fixes. The file was empty for a moment.

**Cause.** An empty or missing file gave `invalid_argument`, which a read does not retry.

**Fix.** It gives `io_error`, as a client certificate already did.

**Test.** `test_read_retries_while_ca_file_is_rewritten`.

**Cost.** A pull with such a file exits with 1, the code for certificates, instead of 2.
