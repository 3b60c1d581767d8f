# A ring that a round visited twice lost the order of a batch

**Found by** a model-run reading of the executor. It was never observed.

**Cause.** The list of polled rings could name a ring twice. If its node stored the next line of an ordered batch between the two visits, that line's first
command was ordered after another ring's command instead of its own predecessor. An atomic publish could then free its descriptor before its markers were gone.

**Fix.** A round visits each ring once. That also replaces the flag that kept the list of postponed rings free of repetitions.

**Test.** None fails without the fix: the race needs a store between two loads of the executor, in a round that follows a full one or a cleared doorbell.
