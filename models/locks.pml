/* Locks: src/core/locks/lock_table.cc and src/core/node/lock.cc.
 *
 * Two threads of node 1 and one of node 2 take the same lock, whose word names only the node. Node
 * 1 may be revoked at any step, and its operations still land while it is `revoking`. Invariants:
 * holders that can still act exclude each other, and their tokens rise.
 *
 * must fail: SKIP_REREAD SKIP_ATTEMPT_MUTEX FREE_WHILE_REVOKING TAKE_TOKEN_BEFORE_LOCK
 */
#define SLOT_COUNT 2
#define ATTEMPT_COUNT 2
#define TENTATIVE 4
#define is_committed(word) (word != 0 && word < TENTATIVE)

mtype = { attached, revoking, revoked };
mtype ports[3] = attached;
byte slots[SLOT_COUNT];
bool is_attempting[3];
byte holder_counts[3];
byte counter, last_token;

#define can_act(node) (ports[node] != revoked)
#ifdef FREE_WHILE_REVOKING
#define is_free(word) (ports[word] != attached)
#else
#define is_free(word) (ports[word] == revoked)
#endif

inline compare_exchange(index, expected, desired) {
  atomic {
    can_act(node) -> seen = slots[index];
    if :: seen == expected -> slots[index] = desired :: else fi
  }
}

inline take_token() { atomic { can_act(node) -> counter++; token = counter } }

proctype lock(byte node) {
  byte attempt, index, position, seen, other, token;
#ifdef TAKE_TOKEN_BEFORE_LOCK
  take_token();
#endif
  goto start;
retry:
  atomic { is_attempting[node] = false; seen = 0; other = 0; index = 0 }
start:
  atomic {
#ifdef SKIP_ATTEMPT_MUTEX
    attempt < ATTEMPT_COUNT ->
#else
    attempt < ATTEMPT_COUNT && !is_attempting[node] ->
#endif
    attempt++; is_attempting[node] = true
  }
  for (index : 0 .. SLOT_COUNT - 1) {
    other = slots[index];
    if
    :: is_committed(other) && is_free(other) -> compare_exchange(index, other, 0)
    :: is_committed(other) && !is_free(other) -> goto retry
    :: else
    fi
  }
  if :: position = 0 :: position = 1 fi;
  compare_exchange(position, 0, node + TENTATIVE);
  if :: seen != 0 -> goto retry :: else fi;

#ifndef SKIP_REREAD
  other = slots[1 - position];
  do
  :: is_committed(other) -> compare_exchange(position, node + TENTATIVE, 0); goto retry
  :: other > TENTATIVE ->
     atomic { compare_exchange(1 - position, other, 0); other = (seen == other -> 0 : seen) }
  :: else -> break
  od;
#endif
  compare_exchange(position, node + TENTATIVE, node);
  if :: seen != node + TENTATIVE -> goto retry :: else fi;
  is_attempting[node] = false;

#ifndef TAKE_TOKEN_BEFORE_LOCK
  take_token();
#endif
  atomic {
    can_act(node) -> holder_counts[node]++;
    assert((can_act(1) -> holder_counts[1] : 0) + holder_counts[2] == 1);
    assert(token > last_token);
    last_token = token
  }
  holder_counts[node]--;
  compare_exchange(position, node, 0)
}

active proctype revoke() {
  ports[1] = revoking;
  ports[1] = revoked
}

init { atomic { run lock(1); run lock(1); run lock(2) } }
