# A mirror's certificate error counted as a missing image

**Found by** the test of registries and images, a model-run test. Only the mirror had the image, and its `ca_file`
was empty for 2 s. A read got `EIO` at once, and a pull exited with 3 without naming the mirror.

**Cause.** The registry's 404 or 401 replaced every failure of a mirror that the client does not retry: a certificate
error, an unreadable file, a token server's wrong response or an unexpected status. A refetch treats both as final.

**Fix.** An `io_error` of any mirror or descriptor's URL takes precedence, and a refetch retries it.

**Test.** `TransferTest.UnreadableCaFileOfAMirrorOutranksTheRegistrysRefusal` and the test after it.

**Cost.** While a mirror is misconfigured, a pull of a missing or denied image exits with 1 instead of 3 or 7, and a
denied read waits for its timeout, as during an outage of the mirror.
