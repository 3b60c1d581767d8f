/* Forks, duplicate device ids and restored stores: src/services/device/lineage_check.cc, and the
 * identity checks of failure_detector.cc. map_store.pml has the races of a seeding.
 *
 * Three devices hold one shard with one replica, which moves between them. Process 3 is an empty
 * duplicate of device 2, which device 0 may reach instead of the original. Device 0 may run apart,
 * with empty peers and its own store, and return with the maps of that fork. The store may be
 * restored to any earlier value. A report is the current state of its process, and every device
 * responds: a restored store is safe only while some responding device has the newest map.
 *
 * Invariants: some process keeps the last acknowledged write, no replica without it serves, and the
 * store never calls the shard lost.
 *
 * must fail: ORDER_MAPS_BY_VERSION SEED_WITHOUT_BRANCH ACCEPT_LOSS_OF_OWN_REPLICA
 * must fail: ACT_WITHOUT_CONFIRMED_IDENTITY TRUST_DISPUTED_PROCESS ADOPT_ANY_STORED_MAP
 */
#define MAP_COUNT 6
#define DUPLICATE 3

/* By map. The maps 0 to `map_count` - 1 exist. `holder` is the device of the replica, whose id is
 * the first map that names it. */
byte map_count = 1, branch[MAP_COUNT], version[MAP_COUNT], holder[MAP_COUNT], replica[MAP_COUNT];
bool is_lost[MAP_COUNT], was_stored[MAP_COUNT];
/* By branch, whose id is its first map: the map that it continues. */
byte parent[MAP_COUNT];
byte stored_map;

/* By process. */
byte own_map[4], own_replica[4], value[4];
bool has_replica[4];
byte acknowledged_value;
bool has_forked, reaches_duplicate;

#define device(p) (p == DUPLICATE -> 2 : p)
#define holds(p, m) (has_replica[p] && own_replica[p] == replica[m])
/* The process that `p` reaches at the address of device `d`. */
#define reached(p, d) (d == 2 && (p == DUPLICATE || (p == 0 && reaches_duplicate)) -> DUPLICATE : d)

#ifdef ACT_WITHOUT_CONFIRMED_IDENTITY
#define is_confirmed(p) true
#else
#define is_confirmed(p) (p != DUPLICATE || reaches_duplicate)
#endif
/* Device 1 always reaches the original. */
#ifdef TRUST_DISPUTED_PROCESS
#define is_disputed(p) false
#else
#define is_disputed(p) (p == DUPLICATE && reaches_duplicate)
#endif

/* Temporaries, which are 0 between steps. */
byte cursor, peer, source;
bool result;

/* Clears `result` unless process `p` may adopt map `m`. */
inline check_successor(m, p) {
  cursor = m;
#ifndef ORDER_MAPS_BY_VERSION
  do
  :: branch[cursor] != branch[own_map[p]] && branch[cursor] != 0 -> cursor = parent[branch[cursor]]
  :: else -> break
  od;
  result = result && branch[cursor] == branch[own_map[p]];
#endif
  result = result && version[cursor] >= version[own_map[p]];
#ifndef ACCEPT_LOSS_OF_OWN_REPLICA
  result = result && !(is_lost[m] && holds(p, m));
#endif
  cursor = 0
}

/* Sets `result` if map `m` may succeed the map of every process that `p` reaches. */
inline check_newest(m, p) {
  result = true;
  for (peer : 0 .. 2) { check_successor(m, reached(p, peer)) };
  peer = 0
}

inline adopt_map(p, m) {
  own_map[p] = m;
  has_replica[p] = holds(p, m) && !is_lost[m]
}

inline copy_map(m) {
  branch[map_count] = branch[m];
  version[map_count] = version[m] + 1;
  holder[map_count] = holder[m];
  replica[map_count] = replica[m];
  is_lost[map_count] = is_lost[m]
}

inline begin_branch(m) {
  copy_map(m);
#ifndef SEED_WITHOUT_BRANCH
  branch[map_count] = map_count;
  parent[map_count] = m
#endif
}

inline store_new_map(p) {
  stored_map = map_count;
  was_stored[map_count] = true;
  map_count++;
  assert(!is_lost[stored_map]);
  adopt_map(p, stored_map)
}

#define has_last_write(p) (has_replica[p] && value[p] == acknowledged_value)
#define may_propose(p) (map_count < MAP_COUNT && own_map[p] == stored_map && is_confirmed(p))
#define holder_process(p) reached(p, holder[stored_map])

proctype run_process(byte p) {
  do
  :: d_step { holds(p, own_map[p]) && !is_lost[own_map[p]] ->
              assert(value[p] == acknowledged_value);
              acknowledged_value = (acknowledged_value < 2 -> acknowledged_value + 1 : 2);
              value[p] = acknowledged_value }
  :: d_step { result = true;
#ifndef ADOPT_ANY_STORED_MAP
              check_successor(stored_map, p);
#endif
              if :: result -> adopt_map(p, stored_map) :: else fi;
              result = false }
  /* A move, which ends the replica's term on both devices. */
  :: d_step { may_propose(p) && p != DUPLICATE && holder[stored_map] != p &&
              holds(holder_process(p), stored_map) ->
              check_newest(stored_map, p);
              if
              :: result ->
                 source = holder_process(p);
                 value[p] = value[source];
                 copy_map(stored_map);
                 holder[map_count] = p; replica[map_count] = map_count;
                 own_replica[p] = map_count; has_replica[p] = true;
                 store_new_map(p);
                 adopt_map(source, stored_map);
                 source = 0
              :: else
              fi;
              result = false }
  /* The holder has adopted this map without the replica. */
  :: d_step { may_propose(p) && own_map[holder_process(p)] == stored_map &&
              !holds(holder_process(p), stored_map) && !is_disputed(holder_process(p)) ->
              copy_map(stored_map); is_lost[map_count] = true; store_new_map(p) }
  /* A seeding. */
  :: d_step { map_count < MAP_COUNT && own_map[p] != stored_map && is_confirmed(p) &&
              !is_disputed(reached(p, 2)) ->
              check_newest(own_map[p], p);
              if :: result -> begin_branch(own_map[p]); store_new_map(p) :: else fi;
              result = false }
  :: d_step { assert(has_last_write(0) || has_last_write(1) || has_last_write(2)) }
  od
}

init {
  byte backup;
  atomic {
    was_stored[0] = true;
    has_replica[0] = true;
    if :: reaches_duplicate = true :: skip fi;
    run run_process(0); run run_process(1); run run_process(2); run run_process(DUPLICATE)
  }
  do
  :: atomic { select (backup : 0 .. MAP_COUNT - 1);
              if :: was_stored[backup] -> stored_map = backup :: else fi;
              backup = 0 }
  /* The fork restores the replica of device 0, or else finds the shard lost. */
  :: d_step { !has_forked && map_count < MAP_COUNT ->
              has_forked = true;
              begin_branch(own_map[0]);
              version[map_count] = version[map_count] + MAP_COUNT;
              is_lost[map_count] = !holds(0, own_map[0]);
              map_count++;
              adopt_map(0, map_count - 1) }
  od
}
