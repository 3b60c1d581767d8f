# Over TCP, successful reads called `malloc`

**Found by** the test of client histories.

**How it showed.** `find` and `load` called `malloc` 8 times.

**Cause.** `SSL_write` and `SSL_read` allocate for each record.

**Fix.** After the handshake, a node protects its records with OpenSSL's AES-GCM directly, as kernel TLS would. Replacing only `SSL_write` left one call. The bytes on the wire are the same, and the pool process still uses `SSL_read` and `SSL_write`. `CRYPTO_set_mem_functions` was rejected on paper: it is global, and fails once the program has used OpenSSL.

**Tests.** `test_get_over_tcp_allocates_no_memory`, `RecordCipherTest`.

**Cost.** A node accepts no session ticket or key update. No release of the pool process sends one.
