/* A read at a remembered location: src/core/page_cache/page_locations.cc and src/core/heap/segment_table.cc.
 *
 * One segment has three uses. In the first it holds the page. In the others another tenant's bytes
 * imitate the page, with its key and its checksums. A cleaner or an audit ends each use, and only
 * the cleaner marks the summary. Two uses may draw the same low bits for their generations. The
 * reader finds the location once, and reads it any number of times. It may be revoked at any step,
 * and its section then protects nothing.
 *
 * Invariant: a read that reports a hit has loaded the page.
 *
 * must fail: SKIP_GENERATION_CHECK SKIP_RETIREMENT_CHECK CHECK_ONLY_SUMMARY READ_OUTSIDE_SECTION
 * must fail: LOAD_PERMISSION_LAST LOAD_HIGH_BITS_BEFORE_SUMMARY LOCATE_OUTSIDE_SECTION
 * must fail: SKIP_ATTACHMENT_CHECK
 */
mtype = { page, imitation, free, live, retired };
mtype memory = page;
mtype permission = live;
mtype summary_label = live;
byte summary_bits = 1;
byte high_bits = 1;
bool is_linked = true;
bool is_in_section, is_revoked;
/* Whether the open section began before the current grace period. */
bool blocks_grace_period;

active proctype reuse_segment() {
  byte use;
  for (use : 2 .. 3) {
    is_linked = false;
    permission = retired;
    if
    :: summary_label = retired
    :: skip
    fi;
    blocks_grace_period = is_in_section;
    !blocks_grace_period || is_revoked;
    atomic { summary_label = free; summary_bits = 0 }
    permission = free;

    permission = live;
    high_bits = use;
    atomic {
      summary_label = live;
      if
      :: summary_bits = 1
      :: summary_bits = use
      fi
    }
    memory = imitation
  }
}

active proctype revoke_reader() {
  is_revoked = true
}

mtype loaded_permission, loaded_label, loaded_memory;
byte loaded_summary_bits, loaded_high_bits;

/* The object is loaded at any point among the words. */
inline maybe_load_object() {
  if
  :: loaded_memory == 0 -> loaded_memory = memory
  :: skip
  fi
}

inline load_words_and_object() {
  loaded_memory = 0;
  maybe_load_object();
#ifndef LOAD_PERMISSION_LAST
  loaded_permission = permission;
#endif
#ifdef LOAD_HIGH_BITS_BEFORE_SUMMARY
  loaded_high_bits = high_bits;
#endif
  maybe_load_object();
  atomic { loaded_label = summary_label; loaded_summary_bits = summary_bits }
  maybe_load_object();
#ifndef LOAD_HIGH_BITS_BEFORE_SUMMARY
  loaded_high_bits = high_bits;
#endif
#ifdef LOAD_PERMISSION_LAST
  loaded_permission = permission;
#endif
  if
  :: loaded_memory == 0 -> loaded_memory = memory
  :: else
  fi
}

inline leave_section() {
  atomic { is_in_section = false; blocks_grace_period = false }
}

#if defined(SKIP_RETIREMENT_CHECK)
#define IS_LIVE (loaded_label != free)
#elif defined(CHECK_ONLY_SUMMARY)
#define IS_LIVE (loaded_label == live)
#else
#define IS_LIVE (loaded_permission == live && loaded_label == live)
#endif

#ifdef SKIP_GENERATION_CHECK
#define HAS_GENERATION true
#else
#define HAS_GENERATION (loaded_summary_bits == located_summary_bits && loaded_high_bits == located_high_bits)
#endif

#ifdef SKIP_ATTACHMENT_CHECK
#define IS_ATTACHED true
#else
#define IS_ATTACHED (!is_revoked)
#endif

active proctype read_page() {
  byte located_summary_bits, located_high_bits;
  is_in_section = true;
  is_linked;
#ifdef LOCATE_OUTSIDE_SECTION
  leave_section();
#endif
  load_words_and_object();
  leave_section();
  IS_ATTACHED && IS_LIVE;
  located_summary_bits = loaded_summary_bits;
  located_high_bits = loaded_high_bits;
  do
  ::
#ifndef READ_OUTSIDE_SECTION
    is_in_section = true;
#endif
    load_words_and_object();
    leave_section();
    assert(!(IS_ATTACHED && IS_LIVE && HAS_GENERATION) || loaded_memory == page)
  od
}
