/* Atomic publishes, as in src/core/index/transaction_table.h with batch_validator.h and
 * src/core/node/scan_amender.h.
 *
 * An owner runs two transactions over the same two keys, with one descriptor. It may crash at any
 * step, and is then recovered. Beside it runs a reader, which reads both keys in one batch, a cleaner,
 * which moves the first key's initial object, or a plain writer of the second key. The last two also
 * run together, without a crash. The reader also runs beside a writer that erases or overwrites both
 * keys, and an export runs beside the owner and its crash.
 * A word is a version, plus MOVED for the cleaner's copy, or MARKER plus a serial number. Transaction
 * n publishes version n, and 0 is also the word of an absent key. `values` holds the truth, which
 * changes at each commit. A read's `generation` is the last transaction that had committed before it.
 *
 * Invariants: each slot stands for its key's true value, a batch and an export have one generation in
 * both keys, and nothing references the initial object once the cleaner has finished.
 *
 * must fail: READ_PENDING SKIP_MARKER_RELOAD REMOVE_WITHOUT_ABORT FREE_BEFORE_MARKERS
 * must fail: IGNORE_MISSING_MARKER MARKER_MEANS_UNLINKED RECOVER_LIVE_OWNER
 * must fail: SKIP_CONFIRMATION CONFIRM_BY_COUNT_ALONE COUNT_BEFORE_MARKERS
 * must fail: CONFIRM_ONLY_ATOMIC_VERSIONS COUNT_AFTER_OVERWRITE ABSENT_IS_UNCHANGED
 * must fail: IGNORE_FOLLOWER SKIP_FINAL_POLL RECOVERY_FORGETS_COMMIT
 */
#define ABSENT 0
#define PLAIN_VERSION 3
#define MOVED 4
#define MARKER 8
#define is_marker(word) (word >= MARKER)
#define get_atomic_version(word) (word == 1 || word == 2 -> word : 0)
#define get_meaning(key) (state == committed -> new_words[key] : old_words[key])
#define get_slot_meaning(key) (is_marker(slots[key]) -> get_meaning(key) : slots[key])
#define is_consistent(key) (get_slot_meaning(key) % MOVED == values[key] && \
    (!is_marker(slots[key]) || (state != unused && slots[key] == MARKER + serial)))

mtype = { unused, pending, committed, aborted };

byte slots[2], values[2], old_words[2], new_words[2];
mtype state = unused;
byte serial, commit_count;
byte last_committed, overwrite_count, stripes[2], acknowledged_serial;
bool is_revoked, is_cleaned, has_plain_writer, is_followed;
/* Whether the descriptor's status shows that its last transaction has committed. */
bool shows_commit;

inline compare_exchange(target, expected, desired) {
  atomic {
    seen = target;
    target = (seen == expected -> desired : seen)
  }
}

/* Sets `meaning`, `seen_state` and `seen_serial`. */
inline load_descriptor(key) {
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
}

inline reload_slot(key) {
#ifdef SKIP_MARKER_RELOAD
  seen = word
#else
  seen = slots[key]
#endif
}

inline load_and_resolve(key) {
  atomic { word = slots[key]; generation = last_committed }
  do
  :: is_marker(word) ->
     load_descriptor(key);
     atomic {
       reload_slot(key);
       generation = (seen != word -> last_committed : (seen_state == committed -> seen_serial : generation));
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
     load_descriptor(key);
     reload_slot(key);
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
#ifndef IGNORE_FOLLOWER
       !is_followed || !shows_commit || acknowledged_serial == serial;
#endif
       atomic { serial++; state = pending; is_placed = true; shows_commit = false }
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
         :: is_placed && state == pending ->
            state = committed; shows_commit = true;
            values[0] = serial; values[1] = serial; last_committed = serial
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
#ifdef RECOVERY_FORGETS_COMMIT
  shows_commit = false;
#endif
  state = unused
}

#define has_same_atomic_version(key) \
    (get_atomic_version(versions[key]) == get_atomic_version(previous[key]))
#ifdef ABSENT_IS_UNCHANGED
#define is_unchanged(key) (versions[key] == previous[key])
#else
#define is_unchanged(key) (versions[key] == previous[key] && versions[key] != ABSENT)
#endif
#define has_no_overwrite(key) (is_unchanged(key) || stripes[key] == known_stripes[key])

proctype read_batch() {
  byte key, word, seen, meaning, seen_serial, generation, generations[2];
  byte known_commits, known_overwrites, known_stripes[2], versions[2], previous[2];
  mtype seen_state;
  bool has_marker, is_repeated;
  atomic { known_commits = commit_count; known_overwrites = overwrite_count }
  do
  :: for (key : 0 .. 1) {
       atomic { previous[key] = versions[key]; versions[key] = values[key] }
       load_and_resolve(key);
       atomic {
         /* The version was current at some time during the read. */
         assert(has_plain_writer || (versions[key] <= word && word <= values[key]));
         versions[key] = word; generations[key] = generation; word = 0; generation = 0
       }
     }
     atomic {
#ifdef CONFIRM_BY_COUNT_ALONE
       has_marker = false;
#endif
#ifdef CONFIRM_ONLY_ATOMIC_VERSIONS
       known_overwrites = overwrite_count;
#endif
       if
#ifdef SKIP_CONFIRMATION
       :: true -> break
#endif
       :: !has_marker && commit_count == known_commits -> break
       :: has_same_atomic_version(0) && has_same_atomic_version(1) &&
          (overwrite_count == known_overwrites ||
           (is_repeated && has_no_overwrite(0) && has_no_overwrite(1))) -> break
       :: else ->
          is_repeated = true; has_marker = false;
          known_commits = commit_count; known_overwrites = overwrite_count;
          known_stripes[0] = stripes[0]; known_stripes[1] = stripes[1]
       fi
     }
  od;
  assert(generations[0] == generations[1] && (has_plain_writer || versions[0] == versions[1]))
}

/* Erases or overwrites two atomic versions. */
proctype overwrite_atomic_versions() {
  byte key, word, count;
  for (count : 1 .. 2) {
    atomic {
      if
      :: get_atomic_version(slots[0]) != 0 -> key = 0
      :: get_atomic_version(slots[1]) != 0 -> key = 1
      fi;
      word = slots[key]
    }
#ifndef COUNT_AFTER_OVERWRITE
    stripes[key]++;
    overwrite_count++;
#endif
    atomic {
      if
      :: slots[key] == word -> slots[key] = ABSENT; values[key] = ABSENT
      :: slots[key] == word && count == 1 -> slots[key] = PLAIN_VERSION; values[key] = PLAIN_VERSION
      :: else
      fi
    }
#ifdef COUNT_AFTER_OVERWRITE
    stripes[key]++;
    overwrite_count++;
#endif
  }
}

/* Reads both keys once as a scan, and again after each poll that finds a new commit. */
proctype export_values() {
  byte key, word, seen, meaning, seen_serial, generation, generations[2], polled_serial;
  mtype seen_state;
  bool has_marker;
  is_followed = true;
  polled_serial = (shows_commit -> serial : 0);
  do
  :: if :: acknowledged_serial = polled_serial :: skip fi;
     for (key : 0 .. 1) { load_and_resolve(key); generations[key] = generation }
#ifdef SKIP_FINAL_POLL
     if :: polled_serial != 0 -> break :: else fi;
#endif
     atomic {
       if
       :: shows_commit && serial != polled_serial -> polled_serial = serial
       :: else -> break
       fi
     }
  od;
  assert(generations[0] == generations[1]);
  is_followed = false
}

proctype clean() {
  byte word, seen, meaning, seen_serial, generation;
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
    :: has_plain_writer = true; run read_batch(); run overwrite_atomic_versions()
    :: run export_values(); run recover()
    :: run clean(); run recover()
    :: run write_plain(); run recover()
    :: run clean(); run write_plain()
    fi
  }
  assert(is_consistent(0) && is_consistent(1) && !(is_cleaned && get_slot_meaning(0) == 0))
}
