# A pause just before a TCP request detached a healthy node

**Found by** `FencingTest.StallOfWholeMachineLongerThanLeaseFencesNoNode/tcp`, which failed once under the address sanitizer.

**Cause.** The link computed its deadline, then encoded and sent the request. A process that was paused in between for
`lease_duration` sent the request with an expired deadline, and called the link silent unless the response came at once.

**Fix.** The timeout of a response counts from the end of the send. A pause after that finds the response waiting.

**Test.** `TcpPauseTest` pauses the thread in a page fault on its request. It fails without the fix.

**Cost.** One more read of the clock for each frame; not timed.
