/* The growth of the index, src/core/node/index_growth.h, under the insert protocol of insert.pml.
 *
 * Each level has one slot, and two nodes insert one key. Node 0 ticks. Node 1 has an agent, which
 * adopts the epoch, stores its lease and then, once in
 * each period of epochs, loads the state. A crash is a process that is
 * never scheduled again. Invariants: the key is never committed in both levels, and a read section
 * knows every level in which it is committed.
 *
 * must fail: SKIP_PENDING_LEVEL SKIP_PERIOD SKIP_SECOND_GRACE_PERIOD REREAD_FIRST_LEVEL_ONLY
 */
#define MAX_EPOCH 7
#define PERIOD 3
#define IDLE 255
#define PENDING 1
#define INSERTABLE 2
#define COMMITTED 1

byte slots[2];
byte state, epoch, lease;
/* Private to node 1. */
byte known_state, node_epoch, section = IDLE;

inline insert(view, tentative) {
  if :: position = 0 :: view == INSERTABLE -> position = 1 fi;
  atomic { if :: slots[position] == 0 -> slots[position] = tentative :: else -> goto done fi }
  if
#ifdef REREAD_FIRST_LEVEL_ONLY
  :: position == 1 ->
#else
  :: view != 0 ->
#endif
     /* Clears a tentative insert in the other level, and withdraws before a committed one. */
     atomic {
       if
       :: slots[1 - position] == COMMITTED -> slots[position] = 0; goto done
       :: else -> slots[1 - position] = 0
       fi
     }
  :: else
  fi;
  atomic {
    if :: slots[position] == tentative -> slots[position] = COMMITTED :: else fi;
    assert(slots[0] != COMMITTED || slots[1] != COMMITTED)
  }
}

active proctype tick() { do :: atomic { epoch < MAX_EPOCH -> epoch++ } od }

active proctype run_agent() {
  byte quiescent, period = IDLE;
  do
  :: node_epoch = epoch;
     quiescent = (section < node_epoch -> section : node_epoch);
     lease = quiescent;
     if :: node_epoch / PERIOD != period -> period = node_epoch / PERIOD; known_state = state :: else fi
  od
}

active proctype run_section() {
  byte view, position;
  section = node_epoch;
  view = known_state;
  assert(view != 0 || slots[1] != COMMITTED);
  insert(view, 2);
done:
  section = IDLE
}

active proctype grow_and_insert() {
  byte start, position;
#ifndef SKIP_PENDING_LEVEL
  state = PENDING;
#ifdef SKIP_PERIOD
  start = epoch;
#else
  start = (epoch / PERIOD + 1) * PERIOD;
#endif
  lease > start;
#ifndef SKIP_SECOND_GRACE_PERIOD
  start = epoch;
  lease > start;
#endif
#endif
  state = INSERTABLE;
  insert(INSERTABLE, 3);
done:
  skip
}
