/* Atomic publishes, as in src/core/index/transaction_table.h and SessionState::confirm_batch.
 *
 * An owner runs two transactions over the same two keys, with one descriptor. It may crash at any
 * step, and is then recovered. Beside it runs a reader, which reads both keys in one batch, a cleaner,
 * which moves the first key's initial object, or a plain writer of the second key. The last two also
 * run together, without a crash.
 * A word is a version, plus MOVED for the cleaner's copy, or MARKER plus a serial number. Transaction
 * n publishes version n. `values` holds the truth, which changes at each commit.
 *
 * Invariants: each slot stands for its key's true value, a batch sees one version in both keys, and
 * nothing references the initial object once the cleaner has finished.
 *
 * must fail: READ_PENDING SKIP_MARKER_RELOAD REMOVE_WITHOUT_ABORT FREE_BEFORE_MARKERS
 * must fail: IGNORE_MISSING_MARKER MARKER_MEANS_UNLINKED RECOVER_LIVE_OWNER
 * must fail: SKIP_CONFIRMATION CONFIRM_BY_COUNT_ALONE COUNT_BEFORE_MARKERS
 */
#define PLAIN_VERSION 3
#define MOVED 4
#define MARKER 8
#define is_marker(word) (word >= MARKER)
#define get_meaning(key) (state == committed -> new_words[key] : old_words[key])
#define get_slot_meaning(key) (is_marker(slots[key]) -> get_meaning(key) : slots[key])
#define is_consistent(key) (get_slot_meaning(key) % MOVED == values[key] && \
    (!is_marker(slots[key]) || (state != unused && slots[key] == MARKER + serial)))

mtype = { unused, pending, committed, aborted };

byte slots[2], values[2], old_words[2], new_words[2];
mtype state = unused;
byte serial, commit_count;
bool is_revoked, is_cleaned;

inline compare_exchange(target, expected, desired) {
  atomic {
    seen = target;
    target = (seen == expected -> desired : seen)
  }
}

/* Sets `meaning`, `seen_state` and `seen_serial`, and `seen` to the slot's word after them. */
inline load_entry(key) {
  meaning = old_words[key];
  seen = new_words[key];
  atomic {
    seen_state = state;
    seen_serial = serial;
#ifdef READ_PENDING
    meaning = (state == aborted -> meaning : seen)
#else
    meaning = (state == committed -> seen : meaning)
#endif
  }
#ifdef SKIP_MARKER_RELOAD
  seen = word
#else
  seen = slots[key]
#endif
}

inline load_and_resolve(key) {
  word = slots[key];
  do
  :: is_marker(word) ->
     load_entry(key);
     atomic {
       word = (seen == word -> meaning : seen);
       has_marker = true;
       meaning = 0; seen = 0; seen_state = unused; seen_serial = 0
     }
  :: else -> break
  od
}

inline settle_marker(key) {
  do
  :: is_marker(word) ->
     load_entry(key);
#ifdef REMOVE_WITHOUT_ABORT
     seen_state = aborted;
#endif
     if
     :: seen != word -> word = seen
     :: seen == word && seen_state == pending ->
        atomic { state = (state == pending && serial == seen_serial -> aborted : state) }
     :: else -> compare_exchange(slots[key], word, meaning); break
     fi
  :: else -> break
  od
}

proctype publish() {
  byte key, seen, expected_words[2];
  bool is_placed;
  {
    do
    :: serial == 2 -> break
    :: else ->
       for (key : 0 .. 1) { expected_words[key] = slots[key] }
       atomic { serial++; state = pending; is_placed = true }
#ifdef COUNT_BEFORE_MARKERS
       commit_count++;
#endif
       for (key : 0 .. 1) { old_words[key] = expected_words[key]; new_words[key] = serial }
       for (key : 0 .. 1) {
         compare_exchange(slots[key], expected_words[key], MARKER + serial);
#ifndef IGNORE_MISSING_MARKER
         is_placed = is_placed && seen == expected_words[key]
#endif
       }
#ifndef COUNT_BEFORE_MARKERS
       commit_count++;
#endif
       atomic {
         if
         :: is_placed && state == pending -> state = committed; values[0] = serial; values[1] = serial
         :: else -> state = aborted
         fi;
         is_placed = state == committed
       }
#ifdef FREE_BEFORE_MARKERS
       state = unused;
#endif
       for (key : 0 .. 1) {
         expected_words[key] = (is_placed -> serial : expected_words[key]);
         compare_exchange(slots[key], MARKER + serial, expected_words[key])
       }
       state = unused
    od
  } unless { is_revoked }
}

proctype recover() {
  byte key, seen, seen_serial, words[2];
  mtype seen_state;
#ifndef RECOVER_LIVE_OWNER
  is_revoked = true;
#endif
  atomic { seen_state = state; seen_serial = serial }
  seen_state != unused;
  for (key : 0 .. 1) { words[key] = (seen_state == committed -> new_words[key] : old_words[key]) }
  for (key : 0 .. 1) { compare_exchange(slots[key], MARKER + seen_serial, words[key]) }
  state = unused
}

proctype read_batch() {
  byte key, word, seen, meaning, seen_serial, known_count, versions[2], previous[2];
  mtype seen_state;
  bool has_marker, is_repeated;
  known_count = commit_count;
  do
  :: for (key : 0 .. 1) {
       previous[key] = versions[key];
       versions[key] = values[key];
       load_and_resolve(key);
       /* The version was current at some time during the read. */
       atomic { assert(versions[key] <= word && word <= values[key]); versions[key] = word }
     }
#ifdef CONFIRM_BY_COUNT_ALONE
     has_marker = false;
#endif
     if
#ifdef SKIP_CONFIRMATION
     :: true -> break
#endif
     :: versions[0] == previous[0] && versions[1] == previous[1] -> break
     :: !is_repeated && !has_marker && commit_count == known_count -> break
     :: else -> is_repeated = true
     fi
  od;
  assert(versions[0] == versions[1])
}

proctype clean() {
  byte word, seen, meaning, seen_serial;
  mtype seen_state;
  bool has_marker;
  load_and_resolve(0);
  do
  :: word == 0 ->
     compare_exchange(slots[0], 0, MOVED);
     if
#ifndef MARKER_MEANS_UNLINKED
     :: is_marker(seen) -> word = seen; settle_marker(0); word = 0
#endif
     :: else -> break
     fi
  :: else -> break
  od;
  is_cleaned = true
}

proctype write_plain() {
  byte word, seen, meaning, seen_serial;
  mtype seen_state;
  do
  :: word = slots[1];
     if
     :: is_marker(word) -> settle_marker(1)
     :: else -> break
     fi
  od;
  atomic {
    if :: slots[1] == word -> slots[1] = PLAIN_VERSION; values[1] = PLAIN_VERSION :: else fi
  }
}

init {
  atomic {
    run publish();
    if
    :: run read_batch(); run recover()
    :: run clean(); run recover()
    :: run write_plain(); run recover()
    :: run clean(); run write_plain()
    fi
  }
  assert(is_consistent(0) && is_consistent(1) && !(is_cleaned && get_slot_meaning(0) == 0))
}
