# The main job in fewer rounds

## Question

[The earlier run](where-the-time-goes.md) on 49 machines was 30 to 75 times from the limit of its links, because the machines waited for rounds in sequence.
One machine with a delay can count rounds, but it has no links of their own, no slow device among 16, and no 32 nodes that contend without sharing cores.
At the earlier size, how far from the limit are the rollout, the starts and the index load now, what do the machines wait for, and what breaks first under rising load?
