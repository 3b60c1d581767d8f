/* A host maps a range that another node has verified: PagePinner::pin_ranges and AliasFlusher in
 * src/core/page_cache. models/pins.pml covers the verification and the release of pins.
 *
 * One segment with one line is used three times. Its writer may damage the line until it is sealed.
 * Two cleaners may overtake each other. The host's cache of the alias may fill at any time, and the
 * host flushes it in the background.
 *
 * Invariant: while the host has the range mapped, a load through the alias returns the bytes that
 * were verified.
 *
 * must fail: SKIP_WITNESS_LOOKUP TRUST_ZERO_CLAIM SKIP_GENERATION_CHECK LOAD_GENERATION_BEFORE_LOOKUP
 * must fail: FLUSH_UNSEALED_RANGE LOAD_PREFIX_BEFORE_GENERATION IGNORE_FLUSHED_GENERATION
 * must fail: RECORD_BEFORE_FLUSH
 */
#define USE_COUNT 3
#define DAMAGED 100
#define UNCACHED 200

/* The page of each use holds that use's generation. */
byte memory = DAMAGED;
byte alias_cache = UNCACHED;
byte generation, published_generation, flushed_generation, mapped_generation;
byte claim, section_count;
bool is_free = true;
bool is_sealed, is_linked, is_pinned;

active proctype write_pages() {
  byte use;
  for (use : 1 .. USE_COUNT) {
    atomic { is_free -> is_free = false; memory = DAMAGED }
    generation = use;
    atomic { memory = use; is_linked = true }
    is_sealed = true
  }
}

active proctype verify_page() {
  atomic { is_linked && is_sealed -> published_generation = generation }
}

active [2] proctype clean_segment() {
  do
  :: atomic { is_sealed && !is_pinned -> claim = _pid; section_count++ }
     if
     :: atomic { claim == _pid && !is_pinned -> is_linked = false }
     :: else -> goto abandon
     fi;
     if
     :: claim == _pid && !is_pinned
     :: else -> goto abandon
     fi;
     if
     :: atomic { is_sealed -> is_sealed = false; section_count-- }
        atomic { section_count == 0 -> generation = 0; claim = 0; is_free = true }
     :: else ->
abandon:
        atomic { claim = (claim == _pid -> 0 : claim); section_count-- }
     fi
  od
}

active proctype flush_in_background() {
  byte seen_generation;
  do
  ::
#ifdef LOAD_PREFIX_BEFORE_GENERATION
     is_sealed;
     seen_generation = generation;
#else
     seen_generation = generation;
#ifndef FLUSH_UNSEALED_RANGE
     is_sealed;
#endif
#endif
#ifdef RECORD_BEFORE_FLUSH
     flushed_generation = seen_generation;
#endif
     alias_cache = UNCACHED;
     flushed_generation = seen_generation
  od
}

active proctype start_container() {
  published_generation != 0;
  is_pinned = true;
#ifdef LOAD_GENERATION_BEFORE_LOOKUP
  generation == published_generation;
#endif
#ifdef TRUST_ZERO_CLAIM
  /* A cleaner that overtakes another and gives up clears the claim, while the first still runs. */
  claim == 0;
  is_sealed;
#elif !defined(SKIP_WITNESS_LOOKUP)
  is_linked;
#endif
#if !defined(SKIP_GENERATION_CHECK) && !defined(LOAD_GENERATION_BEFORE_LOOKUP)
  generation == published_generation;
#endif
  if
#ifdef IGNORE_FLUSHED_GENERATION
  :: flushed_generation != 0
#else
  :: flushed_generation == published_generation
#endif
  :: else -> alias_cache = UNCACHED
  fi;
  mapped_generation = published_generation
}

active proctype change_cache() {
  do
  :: alias_cache = UNCACHED
  :: atomic { alias_cache == UNCACHED -> alias_cache = memory }
  od
}

active proctype run_container() {
  mapped_generation != 0;
  assert((alias_cache == UNCACHED -> memory : alias_cache) == mapped_generation)
}
