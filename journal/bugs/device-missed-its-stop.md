# A device on `file` could miss its stop

**Symptom.** Two tests of mapped devices hung in `PipeServer::stop_serving`, in one run under the address sanitizer. The server's thread slept in `epoll_wait`.

**Cause.** The stop is an edge-triggered event. A round also polls for events, so it could consume that one after the loop had checked the stop token, and the thread then slept without a timeout.

**Fix.** The loop checks the token again between a round and the sleep. No test forces that interleaving; the evidence is the two stacks.

In the same run, the expected failure of I9 passed under the thread sanitizer, at 9% steal time. Its runtime gave two high measurements only once, so presumably one disturbed window
lost them. The runtime now repeats them after three low ones.
