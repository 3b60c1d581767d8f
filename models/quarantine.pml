/* A request ring on a device that checks no store:
 * src/core/fabric/transport/native/native_fabric.cc.
 *
 * A node has its port's ring mapped writable. At any time it may make a line dirty, which its host
 * writes back at any later time, even after the node has died. The node is revoked, after which
 * another incarnation takes the ring over.
 *
 * Invariant: the line lands only while the ring is the node's.
 *
 * must fail: TAKE_OVER_IN_QUARANTINE CONFIRM_WHILE_MAPPED FLUSH_BEFORE_UNMAP CONFIRM_WITHOUT_FLUSH
 */
mtype = { attached, quarantined, released };
mtype port = attached;
bool is_reused;
bool is_mapped = true;
bool is_dirty;

inline flush_line() { atomic { assert(!is_dirty || !is_reused); is_dirty = false } }

active proctype store() { do :: atomic { is_mapped -> is_dirty = true } od }

active proctype evict() { do :: flush_line() od }

/* The process exits or is killed, or it detaches. */
active proctype unmap() { is_mapped = false }

active proctype revoke() { atomic { port == attached -> port = quarantined } }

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
  is_reused = true
}
