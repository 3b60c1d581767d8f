# A recorded list of devices overrode a moved address

**Found by** the review of the fixes, a model-run test. [The record against a second pool](retired-devices-started-first.md) caused it, after 0.3.0.

**Symptom.** An added device that restarted at a new address stayed `failed`, because a restarted node kept using its old one.

**Cause.** The node passed its recorded list as if it were its settings, which take precedence over the map.

**Fix.** Only the addresses from the settings take precedence. The others serve until a map names their devices.

**Test.** `test_node_with_a_recorded_device_list_follows_a_moved_device`.
