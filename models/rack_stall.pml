/* How a fencer tells a host's failure from a stall of the rack: HostFencer::observe_hosts in
 * src/core/fabric/transport/native/host_fencer.cc.
 *
 * The rack stalls between any two steps of the fencer, which then resumes. The other host may resume
 * at any later time.
 *
 * Invariant: a poll that begins after the stall counts the other host as seen running only if that
 * host has resumed. Any other host gets the grace period.
 *
 * must fail: KEEP_HEARTBEAT_ACROSS_STALL IGNORE_STALL
 */
#define NONE 255

byte heartbeat;
/* The fencer's clock shows `has_stalled`. */
bool has_stalled, has_resumed;

active proctype store_heartbeats() {
  do
  :: d_step { heartbeat < 3 && (!has_stalled || has_resumed); heartbeat++ }
  od
}

active proctype stall_rack() { has_stalled = true; has_resumed = true }

active proctype poll_hosts() {
  byte current, previous = NONE;
  bool time, previous_time, began_after_stall, was_seen_running;
  do
  :: began_after_stall = has_stalled;
     current = heartbeat;
     time = has_stalled;
#ifdef IGNORE_STALL
     previous_time = time;
#endif
     if
     :: time != previous_time ->
        was_seen_running = false;
#ifndef KEEP_HEARTBEAT_ACROSS_STALL
        current = NONE
#endif
     :: else -> was_seen_running = was_seen_running || (previous != NONE && current != previous)
     fi;
     previous = current;
     previous_time = time;
     assert(!began_after_stall || !was_seen_running || has_resumed)
  od
}
