/* A segment on a device that checks no store: src/core/fabric/native/native_link.cc and native_fabric.cc.
 *
 * A node owns the segment and has it mapped writable. At any time it may make a line dirty, which
 * its host writes back at any later time, even after the node has died. The node seals the segment,
 * or is revoked, after which another node takes the segment over.
 *
 * Invariant: the line lands only while the segment is the node's and is not sealed.
 *
 * must fail: TAKE_OVER_IN_QUARANTINE CONFIRM_WHILE_MAPPED FLUSH_BEFORE_UNMAP CONFIRM_WITHOUT_FLUSH
 * must fail: SEAL_WITHOUT_FLUSH FLUSH_BEFORE_PROTECTION PROTECT_AFTER_SEAL
 */
mtype = { attached, quarantined, released, open, sealed, reused };
mtype port = attached;
mtype segment = open;
bool is_mapped = true;
bool is_writable = true;
bool is_dirty;

inline flush_line() { atomic { assert(!is_dirty || segment == open); is_dirty = false } }

active proctype store() { do :: atomic { is_mapped && is_writable -> is_dirty = true } od }

active proctype evict() { do :: flush_line() od }

/* The process exits or is killed, or it detaches. */
active proctype unmap() { is_mapped = false }

active proctype revoke() { atomic { port == attached -> port = quarantined } }

active proctype seal() {
#ifdef FLUSH_BEFORE_PROTECTION
  flush_line();
#endif
#ifndef PROTECT_AFTER_SEAL
  is_writable = false;
#endif
#if !defined(SEAL_WITHOUT_FLUSH) && !defined(FLUSH_BEFORE_PROTECTION)
  flush_line();
#endif
  atomic { port == attached -> segment = sealed }
  is_writable = false
}

active proctype confirm_on_host() {
#ifdef FLUSH_BEFORE_UNMAP
  flush_line();
#endif
#ifndef CONFIRM_WHILE_MAPPED
  !is_mapped;
#endif
#if !defined(CONFIRM_WITHOUT_FLUSH) && !defined(FLUSH_BEFORE_UNMAP)
  flush_line();
#endif
  port = released
}

active proctype confirm_as_operator() {
  atomic { is_mapped = false; is_dirty = false }
  atomic { port == quarantined -> port = released }
}

active proctype take_over() {
#ifdef TAKE_OVER_IN_QUARANTINE
  port != attached;
#else
  port == released;
#endif
  segment = reused
}
