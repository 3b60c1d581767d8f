/* Who may run the fence agent: src/core/fabric/transport/native/host_fencer.cc.
 *
 * Each of three hosts may suspect any other at any time, since a frozen host resumes with whatever
 * it had observed. An agent may fail, and may power its target off although the host that started
 * it is off by then. Host 0 may lose the device, which then drops its stores.
 *
 * Invariants: no two hosts power each other off, some host stays on, a host without the device
 * starts no agent, and only a host that is off is marked as off.
 *
 * must fail: SKIP_TARGET_CHECK CHECK_BEFORE_INTENT SKIP_READ_BACK CLEAR_INTENT_EARLY
 * must fail: MARK_AFTER_FAILURE
 */
#define HOST_COUNT 3
#define NONE 255

/* The hosts' records in the pool. */
byte intent[HOST_COUNT] = NONE;
bool is_marked_off[HOST_COUNT];
/* A set of hosts for each host. */
byte powered_off_by[HOST_COUNT];
bool has_lost_device;

#define is_on(host) (powered_off_by[host] == 0)
#define has_device (_pid != 0 || !has_lost_device)
/* A host without the device reads zeros, which name no host. */
#define is_targeted (has_device && (intent[0] == _pid || intent[1] == _pid || intent[2] == _pid))

inline store_word(word, value) {
  d_step { is_on(_pid); if :: has_device -> word = value :: else fi }
}

active [HOST_COUNT] proctype fence_hosts() {
  byte target;
  bool may_fence, had_device;
  do
  :: atomic {
       if :: target = (_pid + 1) % HOST_COUNT :: target = (_pid + 2) % HOST_COUNT fi;
       may_fence = true;
       had_device = has_device
     }
#ifdef CHECK_BEFORE_INTENT
     may_fence = !is_targeted;
#endif
     store_word(intent[_pid], target);
#if !defined(SKIP_TARGET_CHECK) && !defined(CHECK_BEFORE_INTENT)
     may_fence = !is_targeted;
#endif
#ifndef SKIP_READ_BACK
     may_fence = may_fence && has_device && intent[_pid] == target;
#endif
#ifdef CLEAR_INTENT_EARLY
     store_word(intent[_pid], NONE);
#endif
     if
     :: may_fence && is_on(_pid) ->
        assert(had_device);
        if
        :: d_step {
             powered_off_by[target] = powered_off_by[target] | 1 << _pid;
             assert((powered_off_by[_pid] & 1 << target) == 0);
             assert(is_on(0) || is_on(1) || is_on(2))
           }
           store_word(is_marked_off[target], true)
        :: skip;
#ifdef MARK_AFTER_FAILURE
           store_word(is_marked_off[target], true)
#endif
        fi;
        assert(!is_marked_off[target] || !is_on(target))
     :: else
     fi;
     store_word(intent[_pid], NONE)
  od
}

active proctype lose_device() { has_lost_device = true }
