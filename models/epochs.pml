/* Epochs, stamps and fencing: src/core/membership, src/core/index/stamp_table.h and src/recovery/reclaimer.cc.
 *
 * An owner unlinks, retires, reuses and relinks one block. Another node has two reading threads, an
 * agent, and a cache that may refill the block's line at any time. The ticker may revoke that node.
 * Invariant: a read that passes its attachment check returns the contents that the block had when
 * its slot was loaded, and the block has not been reused meanwhile.
 *
 * must fail: SKIP_EPOCH_RELOAD SCAN_SLOTS_BEFORE_EPOCH_STORE READ_EPOCH_BEFORE_UNLINK
 * must fail: IGNORE_INCOHERENCE_BOUND SKIP_INVALIDATE INVALIDATE_BEFORE_SLOT_LOAD
 * must fail: STAMP_BEFORE_INVALIDATE CHECK_ATTACHMENT_BEFORE_LOAD END_GRACE_PERIOD_ON_EXPIRY
 */
#define K 1
#define MAX_EPOCH 4
#define IDLE 255
#define NONE 0

byte epoch = 1, safe_epoch;
byte record = 1, node_epoch = 1;
byte sections[2] = IDLE;
bool is_revoked;
bool is_linked = true;
/* The block's contents, and the contents that the reading node has cached. */
byte contents = 1, cached = NONE;
byte stamp = NONE;

active proctype tick() {
  byte minimum;
  do
  :: atomic { epoch < MAX_EPOCH -> epoch++ }
  :: minimum = epoch;
     atomic {
       if
#ifdef END_GRACE_PERIOD_ON_EXPIRY
       :: true
#endif
       :: !is_revoked && record < minimum -> minimum = record
       :: else
       fi;
       if :: minimum > safe_epoch -> safe_epoch = minimum :: else fi;
       minimum = 0
     }
  :: is_revoked = true
  od
}

inline scan_section(index) {
  atomic { if :: sections[index] < minimum -> minimum = sections[index] :: else fi }
}

active proctype renew() {
  byte seen_epoch, minimum;
  do
  :: atomic { !is_revoked -> seen_epoch = epoch; minimum = epoch }
#ifndef SCAN_SLOTS_BEFORE_EPOCH_STORE
     node_epoch = seen_epoch;
#endif
     scan_section(0);
     scan_section(1);
#ifdef SCAN_SLOTS_BEFORE_EPOCH_STORE
     node_epoch = seen_epoch;
#endif
     atomic {
       if :: minimum > record -> record = minimum :: else fi;
       seen_epoch = 0;
       minimum = 0
     }
  od
}

active proctype reuse() {
  byte retire_epoch;
#ifdef READ_EPOCH_BEFORE_UNLINK
  retire_epoch = epoch;
  is_linked = false;
#else
  is_linked = false;
  retire_epoch = epoch;
#endif
#ifdef IGNORE_INCOHERENCE_BOUND
  atomic { safe_epoch > retire_epoch -> contents = 2; retire_epoch = 0 }
#else
  atomic { safe_epoch > retire_epoch + K -> contents = 2; retire_epoch = 0 }
#endif
  is_linked = true
}

active proctype fill_speculatively() {
  do :: atomic { cached == NONE -> cached = contents } od
}

proctype read(byte index) {
  byte section_epoch, expected;
  bool is_valid;
  section_epoch = node_epoch;
  sections[index] = section_epoch;
#ifndef SKIP_EPOCH_RELOAD
  section_epoch = node_epoch;
#endif
#ifdef INVALIDATE_BEFORE_SLOT_LOAD
  cached = NONE;
#endif
  atomic { is_linked && !is_revoked -> expected = contents }
  if
  :: stamp != NONE && section_epoch <= stamp + K
  :: else ->
#ifdef STAMP_BEFORE_INVALIDATE
     stamp = section_epoch;
#endif
#if defined(SKIP_INVALIDATE) || defined(INVALIDATE_BEFORE_SLOT_LOAD)
     skip
#else
     cached = NONE
#endif
  fi;
#ifdef CHECK_ATTACHMENT_BEFORE_LOAD
  !is_revoked;
#endif
  atomic {
    if :: cached == NONE -> cached = contents :: else fi;
    is_valid = cached == expected && contents == expected;
    expected = 0
  }
  stamp = section_epoch;
  atomic {
#ifdef CHECK_ATTACHMENT_BEFORE_LOAD
    assert(is_valid);
#endif
    assert(is_valid || is_revoked);
    sections[index] = IDLE;
    section_epoch = 0;
    is_valid = false
  }
}

init { atomic { run read(0); run read(1) } }
