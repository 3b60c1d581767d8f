/* An object whose lines travel with its compare-exchange: src/core/heap/appender.cc.
 *
 * A session reserves a block and defers its line. It later sends the line and the compare-exchange
 * as one request, which the executor may serve in two rounds. Meanwhile, the sealing thread may
 * seal the block. Any thread may stall for any time.
 *
 * Invariants: no line is written below the sealed prefix, and a slot references only a whole object.
 *
 * must fail: SEAL_PAST_DEFERRED_LINE SEND_WITHOUT_MUTEX EXCHANGE_BEFORE_LINE
 */
bool is_locked;
bool is_reserved;
bool is_deferred;
bool is_written;
bool is_sealed;
bool is_linked;

inline lock() { atomic { !is_locked -> is_locked = true } }

inline write_line() { atomic { assert(!is_sealed); is_written = true } }

active proctype session() {
  bool has_line;
  lock(); is_reserved = true; is_deferred = true; is_locked = false;

  lock();
  has_line = is_deferred;
  is_deferred = false;
#ifdef SEND_WITHOUT_MUTEX
  is_locked = false;
#endif
#ifdef EXCHANGE_BEFORE_LINE
  is_linked = true;
#endif
  if :: has_line -> write_line() :: else fi;
  is_linked = true;
#ifndef SEND_WITHOUT_MUTEX
  is_locked = false
#endif
}

active proctype seal() {
  /* The new prefix includes the block. */
  is_reserved;
  lock();
#ifndef SEAL_PAST_DEFERRED_LINE
  if :: is_deferred -> write_line(); is_deferred = false :: else fi;
#endif
  is_locked = false;
  is_sealed = true
}

active proctype read() { atomic { is_linked -> assert(is_written) } }
