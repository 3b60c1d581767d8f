# The cipher of the TCP back end

## Problem

OpenSSL took 39% of the pool process's time for page reads. Its version 3.0 encrypts AES-128-GCM at 2.6 GB/s on a Zen 4 core,
because it does not use the vector AES instructions. Debian's `libipsec-mb` does, at 8.9 GB/s.

## Options

| Option | Verdict |
|---|---|
| Kernel TLS | Needs the `tls` module on every host, which an application cannot load |
| `libipsec-mb` where the processor has AES-NI, and OpenSSL elsewhere | Two implementations, for processors that no server has had since 2010 |
| **`libipsec-mb` for all records, on both sides** | Chosen. The wire format is unchanged, which a test with an OpenSSL client checks |

OpenSSL still does the handshake, and its state is freed afterwards. The pool process had used `SSL_read` and `SSL_write`, so this
also deletes one of two record paths. A record is now decrypted straight into the reader's buffer if it fits there, which saves a
copy.

## Gain

`tcp_benchmark --quick --parts reads`, twice alternately against 1745819, on 16 cores of a heavily loaded machine:

| Page reads, as a share of plain TCP | 1745819 | Now |
|---|---|---|
| One thread | 0.25 and 0.33 | 0.57 and 0.46 |
| 12 threads | 0.15 and 0.16 | 0.52 and 0.29 |
