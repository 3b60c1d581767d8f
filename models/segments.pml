/* The life cycle of a segment: src/core/heap/segment_table.h and src/core/reclamation/segment_cleaner.cc.
 *
 * The segment has one block, and the index one slot. Node 1 writes the first version and may be
 * revoked at any step; its operations still land while it is `revoking`, and its wild store may
 * destroy the block's header before the seal. Node 4 reuses the segment for a second version. Nodes
 * 2 and 3 clean, and either may overtake the other. A reader holds the block in a section.
 *
 * Invariants: a segment that becomes free has no slot and no reader, and a copy replaces only the
 * version that it was made from, undamaged.
 *
 * must fail: CLOSE_BEFORE_COMMIT READ_EPOCH_BEFORE_UNLINK SKIP_GRACE_PERIOD SKIP_CLAIM_CHECK
 * must fail: CHECK_CLAIM_OUTSIDE_SECTION SKIP_CLAIM_RESET READ_BACK_BEFORE_SEAL
 * must fail: IGNORE_DAMAGED_HEADER TAKE_OVER_WHILE_REVOKING KEEP_TENTATIVE_SLOT
 */
#define MAX_EPOCH 2
#define IDLE 255
#define READER 0
#define DAMAGED 0

mtype = { attached, revoking, revoked, absent, tentative, linked, moved, destroyed,
          unused, open, closed, unscanned, retired };
mtype ports[5] = attached;
mtype slot = absent;
mtype state = unused;
byte owner, claim, version, epoch;
byte sections[4] = IDLE;
bool is_header_intact, is_tiled, is_held;

#define can_act(node) (ports[node] != revoked)

proctype write(byte node) {
  atomic {
    can_act(node) && state == unused && (node == 1 || version == 1) -> state = open; owner = node
  }
#ifndef SKIP_CLAIM_RESET
  atomic { can_act(node) -> claim = 0 }
#endif
  atomic {
    can_act(node) -> version = node; is_tiled = true;
    if :: is_header_intact = true :: node == 1 -> is_header_intact = false fi
  }
#ifdef CLOSE_BEFORE_COMMIT
  atomic { can_act(node) && owner == node -> state = closed; owner = 0 }
#endif
  atomic { can_act(node) -> slot = tentative; assert(state != unused) }
  atomic { can_act(node) -> if :: slot == tentative -> slot = linked :: else fi }
  atomic { can_act(node) && owner == node -> state = closed; owner = 0 }
}

active proctype tick() { do :: atomic { epoch < MAX_EPOCH -> epoch++ } od }

active proctype read() {
  sections[READER] = epoch;
  is_held = (slot == linked);
  atomic { is_held = false; sections[READER] = IDLE }
}

active proctype revoke() {
  ports[1] = revoking;
  ports[1] = revoked
}

/* The index audit, of a failed node's segment or of one that a cleaner found damaged. */
active proctype audit() {
  if
#ifdef TAKE_OVER_WHILE_REVOKING
  :: atomic { state == open && ports[owner] != attached -> state = unscanned; owner = 0 }
#else
  :: atomic { state == open && ports[owner] == revoked -> state = unscanned; owner = 0 }
#endif
  :: state == unscanned
  fi;
  atomic {
    if
#ifndef KEEP_TENTATIVE_SLOT
    :: slot == tentative -> slot = absent
#endif
    :: slot == linked && !is_header_intact -> slot = destroyed
    :: else
    fi
  }
  atomic { state = closed; is_tiled = false }
}

/* Enters a section, then loads the permission word, then the claim word. */
inline check_claim() {
#ifndef CHECK_CLAIM_OUTSIDE_SECTION
  sections[node] = epoch;
#endif
  if :: state != closed -> goto done :: else fi;
#ifndef SKIP_CLAIM_CHECK
  if :: claim != node -> goto done :: else fi
#endif
}

proctype clean(byte node) {
  byte copy, retire_epoch;
  atomic { state == closed -> claim = node }
#ifdef READ_EPOCH_BEFORE_UNLINK
  retire_epoch = epoch;
#endif
  if
#ifndef IGNORE_DAMAGED_HEADER
  :: !is_header_intact && is_tiled ->
     check_claim();
     atomic { if :: state == closed -> state = unscanned :: else fi; goto done }
#endif
  :: is_header_intact && slot == linked ->
     /* A wild store may damage the copy until it is sealed. The read-back then rejects it. */
     copy = version;
#ifdef READ_BACK_BEFORE_SEAL
     if :: copy = DAMAGED :: skip fi;
#endif
     check_claim();
     atomic {
       if :: slot == linked -> slot = moved; assert(copy == version) :: else fi;
       copy = 0; sections[node] = IDLE
     }
  :: else
  fi;
  check_claim();
  atomic { if :: state == closed -> state = retired :: else -> goto done fi; sections[node] = IDLE }
#ifndef READ_EPOCH_BEFORE_UNLINK
  retire_epoch = epoch;
#endif
#ifndef SKIP_GRACE_PERIOD
  epoch > retire_epoch && sections[READER] > retire_epoch && sections[5 - node] > retire_epoch;
#endif
  atomic { state = unused; assert(slot != tentative && slot != linked && !is_held) }
done:
  sections[node] = IDLE
}

init { atomic { run write(1); run write(4); run clean(2); run clean(3) } }
