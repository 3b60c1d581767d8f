/* Recovery of a fenced node's segment: src/recovery/adoption.cc.
 *
 * Node 1 owns a segment of one block, which it inserts into the index. Nodes 2 and 3 adopt, and
 * nodes 1 and 2 may be revoked at any step. A node's operations still land while it is `revoking`.
 * A reader holds the block in a section, and an eraser unlinks it. Invariant: when the segment is
 * released for reuse, no slot references it, tentatively or not, and no reader holds it.
 *
 * must fail: ADOPT_WHILE_REVOKING SCAN_BEFORE_CLAIM KEEP_TENTATIVE_SLOT SKIP_GRACE_PERIOD
 * must fail: READ_EPOCH_BEFORE_SCAN
 */
#define MAX_EPOCH 3
#define IDLE 255
#define FREE 0

mtype = { attached, revoking, revoked, absent, tentative, committed };
mtype ports[4] = attached;
mtype slot = absent;
byte owner = 1;
byte epoch, section = IDLE;
bool is_held;

#define can_act(node) (ports[node] != revoked)
#ifdef ADOPT_WHILE_REVOKING
#define is_orphaned (owner != FREE && ports[owner] != attached)
#else
#define is_orphaned (owner != FREE && ports[owner] == revoked)
#endif

active proctype publish() {
  atomic { can_act(1) -> slot = tentative; assert(owner != FREE) }
  atomic { can_act(1) && slot == tentative -> slot = committed }
}

active proctype erase() { atomic { slot == committed -> slot = absent } }

active proctype tick() { do :: atomic { epoch < MAX_EPOCH -> epoch++ } od }

active proctype read() {
  section = epoch;
  is_held = (slot == committed);
  atomic { is_held = false; section = IDLE }
}

proctype revoke(byte node) {
  ports[node] = revoking;
  ports[node] = revoked
}

inline scan_index() {
  atomic { can_act(node) -> seen = slot }
#ifndef KEEP_TENTATIVE_SLOT
  atomic { can_act(node) -> if :: seen == tentative && slot == tentative -> slot = absent :: else fi }
#endif
}

proctype adopt(byte node) {
  mtype seen;
  byte retire_epoch;
#ifdef SCAN_BEFORE_CLAIM
  scan_index();
#endif
  atomic { can_act(node) && is_orphaned -> owner = node }
  retire_epoch = epoch;
#ifndef SCAN_BEFORE_CLAIM
  scan_index();
#endif
#ifndef READ_EPOCH_BEFORE_SCAN
  retire_epoch = epoch;
#endif
  /* A referenced block is retired later, like any other. */
  if :: seen == committed -> slot == absent; retire_epoch = epoch :: else fi;
#ifndef SKIP_GRACE_PERIOD
  epoch > retire_epoch && section > retire_epoch;
#endif
  atomic {
    can_act(node) && owner == node -> owner = FREE;
    assert(slot == absent && !is_held)
  }
}

init { atomic { run revoke(1); run revoke(2); run adopt(2); run adopt(3) } }
