/* An operator's etcd that is restored beside silent devices: src/services/device/witnesses.cc.
 *
 * Five devices are all witnesses. The devices 0 and 1 hold one shard, and either may exclude the
 * other at any time. Device 2 proposes maps that change no member. A proposer has the reports of any
 * quorum, and the response to its proposal may be lost. Devices order maps by their versions alone,
 * and also learn them from each other. The store is restored once, to any earlier value. That takes
 * so long that both members report a failed call.
 *
 * Invariant: a member that acknowledges a write has all earlier ones.
 *
 * must fail: ADOPT_WITHOUT_WITNESS PROPOSE_WITH_MAJORITY EXCLUDE_WITHOUT_MARGIN
 * must fail: IGNORE_PROPOSED_VERSIONS ADOPT_EXCLUSION_FROM_PEER COUNT_CUT_WITNESS
 */
#define DEVICE_COUNT 5
#define MAP_COUNT 4
#define BOTH 2
#define NONE DEVICE_COUNT
#ifdef EXCLUDE_WITHOUT_MARGIN
#define MARGIN 1
#else
#define MARGIN (2 * MAP_COUNT)
#endif

/* By map. `holder` is the only member, or BOTH. */
byte map_count = 1, version[MAP_COUNT], holder[MAP_COUNT] = BOTH;
byte stored_map;
bool is_restored;

/* By device. */
byte own_map[DEVICE_COUNT], proposed_version[DEVICE_COUNT];
/* Only of the members: the store's last value while that lacks a witness, whether the last call has
 * failed, and whether the member lacks an acknowledged write. */
byte unconfirmed_map[DEVICE_COUNT];
bool is_cut[DEVICE_COUNT], is_stale[2];

/* Temporaries, which are 0 between steps. */
byte peer, floor, first_silent, second_silent;
bool result;

#define excludes(d, m) (holder[m] == d && d != BOTH && holder[own_map[d]] == BOTH)
#define is_newer(d, m) (version[m] > version[own_map[d]])

#ifdef ADOPT_EXCLUSION_FROM_PEER
#define accepts_peer_map(d, m) is_newer(d, m)
#else
#define accepts_peer_map(d, m) (is_newer(d, m) && !excludes(d, m))
#endif
#ifdef COUNT_CUT_WITNESS
#define may_report(d) true
#else
#define may_report(d) !is_cut[d]
#endif

inline adopt_unconfirmed_map(d) {
  result = !excludes(d, unconfirmed_map[d]);
#ifdef ADOPT_WITHOUT_WITNESS
  result = true;
#endif
  for (peer : 0 .. DEVICE_COUNT - 1) { result = result || own_map[peer] == unconfirmed_map[d] };
  if
  :: !is_newer(d, unconfirmed_map[d]) -> unconfirmed_map[d] = 0
  :: result && is_newer(d, unconfirmed_map[d]) ->
     own_map[d] = unconfirmed_map[d]; unconfirmed_map[d] = 0
  :: else
  fi;
  peer = 0; result = false
}

/* `step` is the number of transitions. */
inline propose_map(d, step) {
  result = true;
  floor = version[stored_map];
  for (peer : 0 .. DEVICE_COUNT - 1) {
    if
    :: peer == d || (peer != first_silent && peer != second_silent) ->
       result = result && may_report(peer) &&
                (own_map[peer] == stored_map || is_newer(peer, stored_map));
#ifndef IGNORE_PROPOSED_VERSIONS
       floor = (proposed_version[peer] > floor -> proposed_version[peer] : floor)
#endif
    :: else
    fi
  };
  if
  :: result ->
     holder[map_count] = (d == BOTH -> holder[stored_map] : d);
     version[map_count] = (d == BOTH -> version[stored_map] + step : floor + MARGIN);
     proposed_version[d] = (version[map_count] > proposed_version[d] -> version[map_count]
                                                                     : proposed_version[d]);
     stored_map = map_count;
     map_count++
  :: else
  fi;
  peer = 0; floor = 0; first_silent = 0; second_silent = 0; result = false
}

active [DEVICE_COUNT] proctype run_device() {
  do
  :: atomic { _pid <= BOTH && map_count < MAP_COUNT && own_map[_pid] == stored_map &&
              (_pid == BOTH || holder[stored_map] == BOTH) ->
              select (first_silent : 0 .. NONE);
#ifdef PROPOSE_WITH_MAJORITY
              select (second_silent : 0 .. NONE);
#else
              second_silent = NONE;
#endif
              if
              :: d_step { propose_map(_pid, 1) }
              :: d_step { propose_map(_pid, 2) }
              fi }
  :: d_step { is_cut[_pid] = false; unconfirmed_map[_pid] = stored_map;
              adopt_unconfirmed_map(_pid) }
  :: d_step { _pid < BOTH -> is_cut[_pid] = true; adopt_unconfirmed_map(_pid) }
  :: atomic { select (peer : 0 .. DEVICE_COUNT - 1);
              own_map[_pid] = (accepts_peer_map(_pid, own_map[peer]) -> own_map[peer]
                                                                     : own_map[_pid]);
              peer = 0 }
  :: d_step { _pid < BOTH && holder[own_map[_pid]] == _pid ->
              assert(!is_stale[_pid]); is_stale[1 - _pid] = true }
  :: d_step { holder[own_map[0]] == BOTH && holder[own_map[1]] == BOTH ->
              assert(!is_stale[0] && !is_stale[1]) }
  :: atomic { !is_restored -> is_restored = true; is_cut[0] = true; is_cut[1] = true;
              select (stored_map : 0 .. map_count - 1) }
  od
}
