# `RackPoolPullsFailing` fired below its threshold

**Found by** the first evaluation of the alerts, with `promtool test rules`.

**Symptom.** The alert said that more than 20% of the pulls fail when 19 of 99 did.

**Cause.** It took `rackpool_image_pulls_total` for all pulls, but that counts only the successful ones. The real threshold was a sixth.

**Fix.** The rule adds the failures to the total, and the metric's help text says what it counts. The metric's values are unchanged.

**Test.** `test_alerts.py` evaluates each alert on both sides of its threshold, with the series of a real node. The other twelve were right,
including `RackPoolHostSilent`, whose labels come from a node that reports a silent host.

**Cost.** None.
