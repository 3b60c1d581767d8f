# Deadlines that stay missed

**Found by** the test of client histories, and the measurements in `slow-networks.md`. Fixes for the first two were examined on paper only.

**A slow sole survivor.** Each of its ticks takes several round trips of 150 ms, but counts for at most 250 ms, so that nobody is fenced after a stall of the pool process. It cannot tell that stall from its own slow link. Counting whole gaps would fence healthy nodes. Test: `test_slow_survivor_fences_paused_node_within_the_lease`.

**A dead holder's lock after all nodes were down.** The epoch stands still without nodes, so the first one cannot know the age of an extension. A wall-clock time in the pool would be a format change, and a wrong clock would then give two holders. Test: `test_first_node_takes_the_lock_of_a_long_dead_holder_at_once`.

**An open section in a small TCP rack.** Limiting the 1.5 s to large racks passed `test_small_tcp_rack_fences_open_section_after_renew_deadline`, but failed both `Ticker` tests of the simulator. A ticker with a stuck reader uses that half second to hand over, so that its rollback needs no takeover. It would also fence sections that a slow link stretches. The change was undone.

**Writes after `find`.** Letting them wait for a reservation until their section is 125 ms old let a node with a delay of 20 ms erase the key. It failed `Starvation.SectionWithReferencesDoesNotWaitForReservation`: any wait brings a healthy node closer to a fence (`key-reservation-fenced-healthy-node.md`). The change was undone. Test: `test_erase_returns_on_slow_node_beside_writes_after_find`.

## A second look, on paper

- **F1.** Capping each round trip instead of each tick would count the survivor's time. But an iteration has five round trips, so the fence would still take about 1.9 s at best, and a
  rack whose links are all slow would lose four fifths of its margin. A fix needs a tick in one round trip, and heartbeats that change without ticks.
- **F2.** Granting the half second only on a measurably slow link would fence healthy sections under steal time 0.5 s earlier.
- **F9.** The executor's clock could now date an extension. But the extension word has no room for a time, nodes of 0.3.0 would not write one, and across a reboot that clock follows wall clocks.
