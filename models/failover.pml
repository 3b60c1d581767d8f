/* The chain of one shard, and its controllers: src/core/fabric/shard and
 * src/services/device/map_planner.cc. The invariant numbers are those of shard_map.h.
 *
 * Three devices hold the replicas of one counter. A writer increments it twice, and repeats a
 * request at any time, also within a term. A reader loads it. The store is one linearizable
 * register, and any member may be removed at any time, so every suspicion may be false. A device
 * adopts a term late or never, a node may use any old term, and any step may be delayed for ever.
 * That covers kills, pauses and partitions in either direction. A new tail is copied through its
 * stream, between the changes. The model has no clock.
 *
 * A device may restart, which keeps its memory for `restore_head`. One restart may leave old or
 * empty memory instead, while another complete member exists. Both members may restart.
 *
 * Not modelled: several shards, revocation, and liveness. The simulator covers those.
 *
 * must fail: SKIP_TERM_CHECK RESPOND_BEFORE_TAIL TAIL_IGNORES_TERM SKIP_RESULT_TABLE
 * must fail: PROMOTE_INCOMPLETE_TAIL READ_INCOMPLETE_TAIL COMPLETE_LATER_TAIL KEEP_REPLICA_ID
 * must fail: RESTORE_SILENT_MEMBER RESTORE_EITHER_MEMORY READ_HEAD_AFTER_COPY
 */
#define DEVICE_COUNT 3
/* 4 or 5. */
#ifndef MAX_TERM
#define MAX_TERM 4
#endif
#define MAX_RESTART_COUNT 2
#define WRITE_COUNT 2
#define NONE DEVICE_COUNT

/* A replica's id is the term that first named it. */
typedef Chain { byte head; byte tail; byte head_id; byte tail_id; bool is_tail_complete }
Chain chains[MAX_TERM + 1];
byte latest_term = 1;

/* `sequence` is the result table: the last request that the replica has executed. */
byte counter[DEVICE_COUNT], sequence[DEVICE_COUNT];
byte replica_id[DEVICE_COUNT], saved_id[DEVICE_COUNT], adopted_term[DEVICE_COUNT];
bool has_contents[DEVICE_COUNT], has_sent_copy[DEVICE_COUNT];
/* The term of a copy that some device has reported as complete. */
byte reported_term;
byte restart_count;
bool has_lost_memory;

mtype = { change, copy };
/* By term: the kind of record, and the head's counter and sequence number after it. */
chan streams[MAX_TERM + 1] = [2] of { mtype, byte, byte };

byte request = 1, max_returned;

hidden byte record_kind, record_counter, record_sequence, stream_term;

#define head_of(term) chains[term].head
#define tail_of(term) chains[term].tail
#define latest chains[latest_term]
#define is_head(device, term) (head_of(term) == device && chains[term].head_id == replica_id[device])
#define is_tail(device, term) (tail_of(term) == device && chains[term].tail_id == replica_id[device])
#define serves_head(term) (is_head(head_of(term), term) && adopted_term[head_of(term)] == term)
#define own_term adopted_term[device]
#ifdef TAIL_IGNORES_TERM
#define refuses_records(term) (replica_id[tail_of(term)] != chains[term].tail_id)
#else
#define refuses_records(term) \
  (replica_id[tail_of(term)] != chains[term].tail_id || adopted_term[tail_of(term)] > term)
#endif

/* Invariants 1 and 5: each increment returns the next value, and none that a read has returned. */
inline respond(response_sequence, value) {
  if
  :: response_sequence == request ->
     assert(value == request);
     max_returned = (value > max_returned -> value : max_returned); request++
  :: else
  fi
}

/* Discards the records that their tails now refuse, which only reduces the number of states. */
inline drop_refused_records() {
  stream_term = 1;
  do
  :: stream_term > latest_term -> break
  :: else ->
     if
     :: len(streams[stream_term]) != 0 && refuses_records(stream_term) ->
        streams[stream_term] ? record_kind, record_counter, record_sequence
     :: else -> stream_term++
     fi
  od;
  skip
}

inline commit_chain(new_head, new_head_id, new_tail, new_tail_id) {
  chains[latest_term + 1].head = new_head; chains[latest_term + 1].head_id = new_head_id;
  chains[latest_term + 1].tail = new_tail; chains[latest_term + 1].tail_id = new_tail_id;
  latest_term++
}

/* Invariant 2: the response follows the tail's acknowledgement. */
inline execute_request() {
  if
#ifndef SKIP_RESULT_TABLE
  :: sequence[device] == request
#else
  :: false
#endif
  :: else -> counter[device]++; sequence[device] = request
  fi;
  if
  :: tail_of(own_term) == NONE -> respond(sequence[device], counter[device])
  :: else ->
#ifdef RESPOND_BEFORE_TAIL
     respond(sequence[device], counter[device]);
#endif
     streams[own_term] ! change, counter[device], sequence[device]; drop_refused_records()
  fi
}

inline apply_record(term) {
  streams[term] ? record_kind, record_counter, record_sequence;
  counter[device] = record_counter; sequence[device] = record_sequence;
  if
  :: record_kind == copy -> has_contents[device] = true; reported_term = term
  :: else -> respond(record_sequence, record_counter)
  fi
}

inline restart_device() {
  restart_count++; saved_id[device] = replica_id[device];
#ifndef KEEP_REPLICA_ID
  replica_id[device] = 0; own_term = 0; has_contents[device] = false;
#endif
  has_sent_copy[device] = false; drop_refused_records()
}

#define may_send (own_term != 0 && is_head(device, own_term) && len(streams[own_term]) < 2)
#define has_record(term) (len(streams[term]) != 0 && tail_of(term) == device && own_term >= term)
#define can_adopt(term) \
  (term <= latest_term && term > own_term && (is_head(device, term) || is_tail(device, term)))
#define is_complete_member(device, id) \
  ((latest.head == device && latest.head_id == id) || \
   (latest.is_tail_complete && latest.tail == device && latest.tail_id == id))
#define other_member (latest.head == device -> latest.tail : latest.head)
#define other_id (latest.head == device -> latest.tail_id : latest.head_id)
#ifdef RESTORE_SILENT_MEMBER
#define may_replace_other true
#else
#ifdef RESTORE_EITHER_MEMORY
#define may_replace_other (replica_id[other_member] != other_id)
#else
/* The counter stands for a memory's position. */
#define may_replace_other \
  (replica_id[other_member] != other_id && counter[device] >= counter[other_member])
#endif
#endif

proctype run_device(byte device) {
  do
  :: d_step { may_send && request <= WRITE_COUNT -> execute_request() }
  :: d_step { may_send && tail_of(own_term) != NONE && !has_sent_copy[device] ->
              has_sent_copy[device] = true;
              streams[own_term] ! copy, counter[device], sequence[device]; drop_refused_records() }
  :: d_step { has_record(1) -> apply_record(1) }
  :: d_step { has_record(3) -> apply_record(3) }
  :: d_step { has_record(4) -> apply_record(4) }
#if MAX_TERM == 5
  :: d_step { has_record(5) -> apply_record(5) }
  :: d_step { can_adopt(5) -> own_term = 5; has_sent_copy[device] = false; drop_refused_records() }
#endif
  :: d_step { can_adopt(2) -> own_term = 2; has_sent_copy[device] = false; drop_refused_records() }
  :: d_step { can_adopt(3) -> own_term = 3; has_sent_copy[device] = false; drop_refused_records() }
  :: d_step { can_adopt(4) -> own_term = 4; has_sent_copy[device] = false; drop_refused_records() }
  /* Invariants 6 and 7: a tail joins empty, under a new id. */
  :: d_step { latest_term < MAX_TERM && latest.tail == NONE && latest.head != device ->
              replica_id[device] = latest_term + 1; saved_id[device] = 0; own_term = 0;
              counter[device] = 0; sequence[device] = 0; has_contents[device] = false;
              has_sent_copy[device] = false;
              commit_chain(latest.head, latest.head_id, device, latest_term + 1);
              drop_refused_records() }
  :: d_step { restart_count < MAX_RESTART_COUNT && replica_id[device] != 0 -> restart_device() }
  /* The memory returns as it was at the start, while the other member has every value. */
  :: d_step { restart_count == 0 && latest_term == 1 && replica_id[device] != 0 ->
              has_lost_memory = true; counter[device] = 0; sequence[device] = 0; restart_device() }
  :: d_step { latest_term < MAX_TERM && saved_id[device] != 0 && replica_id[device] == 0 &&
              is_complete_member(device, saved_id[device]) &&
              (!latest.is_tail_complete || may_replace_other) ->
              replica_id[device] = latest_term + 1; saved_id[device] = 0;
              has_contents[device] = true; commit_chain(device, latest_term + 1, NONE, 0) }
  od
}

#ifdef PROMOTE_INCOMPLETE_TAIL
#define may_promote_tail (latest.tail != NONE)
#else
#define may_promote_tail latest.is_tail_complete
#endif
#ifdef COMPLETE_LATER_TAIL
#define is_copy_reported (reported_term != 0)
#else
#define is_copy_reported (reported_term == latest_term)
#endif
/* A survivor must be running. With old memory, it would otherwise be restored as the only copy. */
#define is_running(device, id) (!has_lost_memory || replica_id[device] == id)

/* Stands for any number of controllers: each step is one compare-and-swap in the store. */
proctype run_controller() {
  do
  :: d_step { latest_term < MAX_TERM && latest.tail != NONE &&
              is_running(latest.head, latest.head_id) ->
              commit_chain(latest.head, latest.head_id, NONE, 0) }
  :: d_step { latest_term < MAX_TERM && may_promote_tail &&
              is_running(latest.tail, latest.tail_id) ->
              commit_chain(latest.tail, latest.tail_id, NONE, 0) }
  :: d_step { latest.tail != NONE && !latest.is_tail_complete && is_copy_reported ->
              latest.is_tail_complete = true }
  od
}

#define load_device(term) (tail_of(term) == NONE -> head_of(term) : tail_of(term))
#ifdef READ_INCOMPLETE_TAIL
#define is_readable(device) true
#else
#define is_readable(device) has_contents[device]
#endif
#define can_load(term) \
  (adopted_term[load_device(term)] == term && is_readable(load_device(term)) && \
   (is_tail(load_device(term), term) || is_head(load_device(term), term)))
#ifdef SKIP_TERM_CHECK
#define can_check(term) true
#else
#define can_check(term) serves_head(term)
#endif

/* Invariant 11. */
#ifdef READ_HEAD_AFTER_COPY
#define can_load_head(term) (serves_head(term) && term != 1)
#else
#define can_load_head(term) (serves_head(term) && !has_sent_copy[head_of(term)])
#endif

inline end_read() {
  assert(value >= min_value);
  max_returned = (value > max_returned -> value : max_returned);
  term = 0; value = 0; min_value = 0; has_value = false
}

/* Invariant 3: the load and the term check arrive in either order. A read begins at the first of
 * them and returns at the second, which is the strictest case. */
proctype run_reader() {
  byte term, value, min_value;
  bool has_value;
  do
  :: atomic {
       term == 0 -> select(term : 1 .. MAX_TERM);
       if
       :: term <= latest_term && can_check(term) -> min_value = max_returned
       :: term <= latest_term && can_load(term) ->
          min_value = max_returned; value = counter[load_device(term)]; has_value = true
       :: term <= latest_term && can_load_head(term) ->
          min_value = max_returned; value = counter[head_of(term)]; end_read()
       :: else -> term = 0
       fi }
  :: d_step { term != 0 && !has_value && can_load(term) ->
              value = counter[load_device(term)]; end_read() }
  :: d_step { has_value && can_check(term) -> end_read() }
  od
}

init {
  atomic {
    chains[0].head = NONE; chains[0].tail = NONE;
    chains[1].tail = 1; chains[1].head_id = 1; chains[1].tail_id = 1;
    chains[1].is_tail_complete = true; has_sent_copy[0] = true; reported_term = 1;
    replica_id[0] = 1; replica_id[1] = 1; adopted_term[0] = 1; adopted_term[1] = 1;
    has_contents[0] = true; has_contents[1] = true;
    run run_reader(); run run_device(0); run run_device(1); run run_device(2); run run_controller()
  }
}
