# An etcd URL with a trailing slash was accepted, and never worked

**Found by** the model-run test of plain use. `up --devices 3 --etcd http://127.0.0.1:PORT/` exited with 4 after 20 s, beside a running etcd.

**Cause.** The client appended `/v3/` to the URL, and etcd does not serve `//v3/kv/range`.

**Fix.** The client removes trailing slashes. Refusing the URL would have stopped a rack whose list also has a working one. It costs nothing.

**Test:** `test_etcd_url_may_end_with_a_slash`.
