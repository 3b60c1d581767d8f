/* The replacement of the shard map's store: src/services/device/controller.cc.
 *
 * Three devices share a map, of which the model keeps only the version. A device proposes the
 * successor of its own map. The response arrives at any later time, or never. Devices also learn
 * maps from each other. At any time, an empty store may replace the first one. A device changes to
 * it only between two calls, and the first store may keep answering the others. One device may lose
 * its map, as long as another has the newest one that any has adopted.
 *
 * Invariant: no device adopts a map of the second store that contradicts an adopted one of the
 * first. So the second store starts from a version that no adopted map of the first exceeds.
 *
 * map_lineage.pml adds forks, duplicate device ids and restored stores, and restored_store.pml
 * restores beside silent devices.
 *
 * must fail: SEED_WITHOUT_ALL_REPORTS SEED_OWN_MAP SWITCH_DURING_CALL ADOPT_PEER_MAP_AFTER_SWITCH
 */
#define DEVICE_COUNT 3
#define MAX_VERSION 3

byte first_version = 1, seed_version;
byte version[DEVICE_COUNT] = 1;
/* The version that the first store has sent to a device, or 0. */
byte response[DEVICE_COUNT];
/* Whether the device has found the second store empty, and its version at a later time. */
bool has_switched[DEVICE_COUNT];
byte reported_version[DEVICE_COUNT];
bool has_report[DEVICE_COUNT], has_lost_map;

#define next ((_pid + 1) % DEVICE_COUNT)
#define previous ((_pid + 2) % DEVICE_COUNT)
#ifdef SEED_WITHOUT_ALL_REPORTS
#define has_reports (has_report[next] || has_report[previous])
#else
#define has_reports (has_report[next] && has_report[previous])
#endif
#ifdef SEED_OWN_MAP
#define has_newest_map true
#else
#define has_newest_map \
  (version[_pid] >= reported_version[next] && version[_pid] >= reported_version[previous])
#endif
#ifdef ADOPT_PEER_MAP_AFTER_SWITCH
#define accepts_peer_maps true
#else
#define accepts_peer_maps !has_switched[_pid]
#endif
#ifdef SWITCH_DURING_CALL
#define may_switch true
#else
#define may_switch (response[_pid] == 0)
#endif

inline adopt_map(new_version) {
  version[_pid] = (new_version > version[_pid] -> new_version : version[_pid])
}

active [DEVICE_COUNT] proctype run_device() {
  do
  :: d_step { !has_switched[_pid] && response[_pid] == 0 ->
              if
              :: version[_pid] == first_version && first_version < MAX_VERSION -> first_version++
              :: else
              fi;
              response[_pid] = first_version }
  :: d_step { response[_pid] != 0 -> adopt_map(response[_pid]); response[_pid] = 0 }
  :: d_step { response[_pid] != 0 -> response[_pid] = 0 }
  :: d_step { accepts_peer_maps -> adopt_map(version[next]) }
  :: d_step { accepts_peer_maps -> adopt_map(version[previous]) }
  :: d_step { !has_switched[_pid] && may_switch -> has_switched[_pid] = true }
  :: d_step { has_switched[_pid] -> has_report[_pid] = true; reported_version[_pid] = version[_pid] }
  :: d_step { !has_lost_map && version[next] >= version[_pid] && !has_switched[_pid] ->
              has_lost_map = true; version[_pid] = 0; response[_pid] = 0 }
  :: d_step { has_switched[_pid] && seed_version == 0 && has_reports && has_newest_map ->
              seed_version = version[_pid] }
  :: d_step { seed_version != 0 -> assert(version[_pid] <= seed_version) }
  od
}
