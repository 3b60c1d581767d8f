/* The claim to serve a native pool:
 * src/core/fabric/transport/native/server_claim.cc and host_table.cc.
 *
 * Each of two hosts has a pool process. That of host 0 may be killed and started again, and a monitor
 * there confirms its death. Host 0 may also be powered off by a fence agent, and boots again. Any
 * process may pause for any time between two steps.
 *
 * Invariant: at most one pool process serves.
 *
 * must fail: SKIP_CLAIM_RECHECK CONFIRM_WHILE_LOCKED TEST_LOCK_BEFORE_CLAIM REUSE_TOKEN
 * must fail: MARK_BEFORE_AGENT LOAD_BOOT_AFTER_AGENT
 */
#define MAX_TOKEN 2

/* The hosts' records in the pool. */
byte claim[2], ended_claim[2], boot = 1, off_boot;
/* The hosts' own state. A process ends when its generation has changed. */
bool is_locked[2], is_serving[2], is_on[2] = true;
byte token_count[2], pool_generation[2], host_generation[2];

#define other (1 - host)

inline load_other_claim() {
  token = claim[other];
  is_off = other == 0 && off_boot == boot;
  d_step { is_active = token != 0 && token != ended_claim[other] && !is_off; token = 0 }
}

proctype run_pool_process(byte host) {
  byte generation, token;
  bool is_off, is_active;
restart:
  atomic {
    is_on[host] && token_count[host] < MAX_TOKEN;
    generation = pool_generation[host];
    is_locked[host] = true;
    token_count[host]++
  }
  {
#ifdef REUSE_TOKEN
    claim[host] = 1;
#else
    claim[host] = token_count[host];
#endif
#ifndef SKIP_CLAIM_RECHECK
    load_other_claim();
#endif
    if
    :: is_active -> claim[host] = 0; d_step { is_locked[host] = false; pool_generation[host]++ }
    :: else -> d_step { is_serving[host] = true; assert(!is_serving[other]) }
    fi;
    false
  } unless { generation != pool_generation[host] }
  skip;
  goto restart
}

proctype kill_pool_process(byte host) {
  d_step { is_locked[host] = false; is_serving[host] = false; pool_generation[host]++ }
}

proctype confirm_death(byte host) {
  byte generation, token;
  d_step { is_on[host]; generation = host_generation[host] }
#ifdef TEST_LOCK_BEFORE_CLAIM
  !is_locked[host];
#endif
  token = claim[host];
#if !defined(CONFIRM_WHILE_LOCKED) && !defined(TEST_LOCK_BEFORE_CLAIM)
  !is_locked[host];
#endif
  d_step { generation == host_generation[host]; ended_claim[host] = token }
}

proctype fence_host() {
  byte seen_boot;
  seen_boot = boot;
#ifdef MARK_BEFORE_AGENT
  off_boot = seen_boot;
#endif
  d_step {
    is_on[0] = false; is_locked[0] = false; is_serving[0] = false;
    pool_generation[0]++; host_generation[0]++
  }
#ifdef LOAD_BOOT_AFTER_AGENT
  seen_boot = boot;
#endif
  off_boot = seen_boot
}

/* A host stores its boot before any of its processes claims. */
proctype boot_host() { d_step { !is_on[0]; boot++; is_on[0] = true } }

init {
  atomic {
    run run_pool_process(0); run run_pool_process(1); run kill_pool_process(0); run confirm_death(0);
    run fence_host(); run boot_host()
  }
}
