/* A page that a host maps: src/core/page_cache/page_pins.cc, src/core/reclamation/segment_cleaner.cc and
 * src/services/mount/dax/dax_layers.cc.
 *
 * The page's writer may damage it until it is sealed. A cleaner unlinks it and reuses its segment.
 * The host's cache of the alias starts with a line of the segment's previous use. The node process
 * may die at any step, and its id may then start on this host or on another one.
 *
 * Invariant: while the host has the page mapped, a load through the alias returns the page.
 *
 * must fail: SKIP_LOOKUP_AFTER_PIN PIN_UNSEALED_PAGE VERIFY_BEFORE_SEAL SKIP_ALIAS_INVALIDATION
 * must fail: CHECK_PINS_ONLY_BEFORE_CLEANING RELEASE_WHILE_MAPPED RELEASE_PINS_OF_OTHER_HOST
 */
mtype = { page, foreign, uncached };
mtype memory = page;
mtype alias_cache = foreign;
bool is_linked = true;
bool is_running = true;
bool is_sealed, is_pinned, is_mapped;

/* A lookup verifies the page's checksums. */
#define IS_FOUND (is_linked && memory == page)

active proctype write_page() {
  if
  :: memory = foreign
  :: skip
  fi;
  is_sealed = true
}

active proctype clean_segment() {
  is_sealed && !is_pinned;
  is_linked = false;
#ifndef CHECK_PINS_ONLY_BEFORE_CLEANING
  !is_pinned;
#endif
  memory = foreign
}

active proctype map_page() {
  IS_FOUND;
#ifdef SKIP_LOOKUP_AFTER_PIN
  is_sealed;
  IS_FOUND;
#endif
  atomic { is_running -> is_pinned = true }
#ifndef SKIP_LOOKUP_AFTER_PIN
  IS_FOUND;
#ifndef PIN_UNSEALED_PAGE
  is_sealed;
#endif
#ifndef VERIFY_BEFORE_SEAL
  IS_FOUND;
#endif
#endif
#ifndef SKIP_ALIAS_INVALIDATION
  alias_cache = uncached;
#endif
  atomic { is_running -> is_mapped = true }
}

active proctype change_cache() {
  do
  :: alias_cache = uncached
  :: atomic { alias_cache == uncached -> alias_cache = memory }
  od
}

active proctype run_container() {
  do
  :: atomic { is_mapped -> assert((alias_cache == uncached -> memory : alias_cache) == page) }
  :: atomic { is_mapped -> is_mapped = false }
  od
}

active proctype restart_on_same_host() {
  is_running = false;
#ifndef RELEASE_WHILE_MAPPED
  !is_mapped;
#endif
  is_pinned = false
}

active proctype restart_on_other_host() {
  is_running = false;
#ifdef RELEASE_PINS_OF_OTHER_HOST
  is_pinned = false
#endif
}

active proctype fence_as_operator() {
  atomic { is_running = false; is_mapped = false }
  is_pinned = false
}
