# Each registry request read all system authorities

The manifest phase of a pooled image's pull took a median of 22.5 ms, against 10.0 ms in 1745819. The client's diff showed no
extra request or wait. `strace` showed about 290 files of `/etc/ssl/certs` being read before each request, even a plain HTTP one:
the measuring machine sets `SSL_CERT_DIR`, which selects all authorities instead of the hashed directory. They are now read only
for TLS, kept for 10 s, and read again after a certificate error. In a later run the medians were 7.85 ms for 1745819, 18.4 ms
before the change and 7.85 ms after it.
