/* Interrupted cleaning: invariants 5 to 7 of src/core/reclamation/segment_cleaner.h.
 *
 * The pool has one spare segment, the destination, and one victim with two values. A cleaner may fail
 * at any step, any number of times, and so may the node that resumes its work. Values may be erased
 * at any time. A writer fills the tail of any segment that it can reopen, and its check of the
 * victim's claim may be arbitrarily old.
 *
 * Invariants: a slot references only a sealed copy, a freed segment has no slot, and whenever no work
 * is pending, some segment is spare: free, or without a linked value.
 *
 * must fail: LINK_BEFORE_ALL_COPIES CLOSE_BOUND_DESTINATION KEEP_VICTIM_REOPENABLE
 * must fail: UNBIND_BEFORE_LAST_LINK SKIP_RESUMPTION ALWAYS_FREE_DESTINATION RESUME_WITHOUT_LINK
 */
mtype = { source, copy, erased, unused, open, unscanned, resuming, closed };
mtype slots[2] = source;
mtype destination = unused;
byte sealed_count;
bool is_bound, is_victim_frozen;
/* Whether a writer has added values, which have no copies. */
bool victim_has_new_values, destination_has_new_values;

#define has_slot(target) (slots[0] == target || slots[1] == target)
#define is_victim_empty (!has_slot(source) && !victim_has_new_values)
#define is_destination_empty (!has_slot(copy) && !destination_has_new_values)

inline link_copy(index) {
  if :: slots[index] == source && index < sealed_count -> slots[index] = copy :: else fi
}

inline free_destination() {
  assert(!has_slot(copy));
  destination = unused; sealed_count = 0; is_bound = false
}

/* The node fails, and a survivor takes its destination over. */
inline allow_failure() {
  if
  :: skip
#ifdef CLOSE_BOUND_DESTINATION
  :: destination = closed; goto restart
#else
  :: destination = (is_bound || sealed_count == 0 -> unscanned : closed); goto restart
#endif
  fi
}

active proctype clean() {
restart:
  atomic { destination == unused -> destination = open }
  allow_failure();
  is_bound = true;
  allow_failure();
#ifdef LINK_BEFORE_ALL_COPIES
  atomic { sealed_count = 1; link_copy(0) }
  allow_failure();
#endif
  sealed_count = 2;
  allow_failure();
  atomic {
    if
    :: victim_has_new_values -> free_destination(); goto restart
#ifdef KEEP_VICTIM_REOPENABLE
    :: else
#else
    :: else -> is_victim_frozen = true
#endif
    fi
  }
  allow_failure();
  atomic { link_copy(0) }
#ifdef UNBIND_BEFORE_LAST_LINK
  is_bound = false;
#endif
  allow_failure();
  atomic { link_copy(1) }
  allow_failure();
  is_bound = false;
  allow_failure();
  destination = closed
}

/* The index audit, and the resumption that it starts. */
active proctype recover() {
restart:
  atomic {
    destination == unscanned;
    if
#ifdef ALWAYS_FREE_DESTINATION
    :: free_destination(); goto restart
#endif
#ifdef RESUME_WITHOUT_LINK
    :: is_bound && sealed_count == 2 -> destination = resuming
#endif
    :: !has_slot(copy) -> free_destination(); goto restart
#ifndef SKIP_RESUMPTION
    :: has_slot(copy) && is_bound -> destination = resuming
#endif
    :: else -> destination = closed; goto restart
    fi
  }
  allow_failure();
  atomic { link_copy(0) }
  allow_failure();
  atomic { link_copy(1) }
  allow_failure();
  is_bound = false;
  destination = unscanned;
  goto restart
}

active proctype erase() { do :: slots[0] = erased :: slots[1] = erased od }

active proctype write() {
  do
  :: atomic { !is_victim_frozen -> victim_has_new_values = true }
  :: atomic { destination == closed -> destination_has_new_values = true }
  od
}

active proctype check_reserve() {
  atomic { destination == closed -> assert(is_victim_empty || is_destination_empty) }
}
