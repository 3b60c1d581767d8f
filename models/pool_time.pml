/* The pool's time on a head and a tail: src/core/fabric/executor/executor_clock.cc.
 *
 * Real time passes in ticks, during each of which any host's uptime may stop. A writer computes one
 * expiry time, and a reader asks for the time whenever it likes. A result is returned only once the
 * tail has its record, which may take any time. The head may fail at any step.
 *
 * Invariant: no result reaches the expiry time before TIME_TO_LIVE has passed since the writer's
 * call began.
 *
 * must fail: STAMP_FROM_OWN_UPTIME EXPIRE_BY_OWN_UPTIME SKIP_UNCHANGED_RECORD KEEP_HIGHEST_OFFSET RESPOND_BEFORE_TAIL
 */
#define MAX_TIME 5
#define TIME_TO_LIVE 2
#define NONE 255

byte real_time;
/* Each host's uptime plus its offset. */
byte head_time, tail_time, writer_time, reader_time;
bool has_failed_over;
/* The time of the record that is on its way to the tail, and of the latest one that was sent. */
byte record = NONE, sent_time;
byte expiry = NONE, deadline;

#define advance_or_stop(clock) if :: clock++ :: skip fi

active proctype pass_time() {
  do
  :: atomic {
       real_time < MAX_TIME;
       real_time++;
       advance_or_stop(head_time); advance_or_stop(tail_time);
       advance_or_stop(writer_time); advance_or_stop(reader_time)
     }
  od
}

active proctype follow_head() {
  do
  :: d_step {
       record != NONE && !has_failed_over;
#ifdef KEEP_HIGHEST_OFFSET
       tail_time = (record > tail_time -> record : tail_time);
#else
       tail_time = record;
#endif
       record = NONE
     }
  :: has_failed_over = true; break
  od
}

/* A request whose record is lost is repeated on the new head. */
inline request_time(result) {
  do
  :: atomic { has_failed_over; result = tail_time; break }
  :: atomic {
       !has_failed_over && record == NONE;
       result = head_time;
#ifdef SKIP_UNCHANGED_RECORD
       record = (head_time == sent_time -> NONE : head_time);
#else
       record = head_time;
#endif
       sent_time = head_time
     };
#ifdef RESPOND_BEFORE_TAIL
     break
#else
     if
     :: record == NONE -> break
     :: has_failed_over && record != NONE
     fi
#endif
  od
}

active proctype write_value() {
  byte time;
  deadline = real_time + TIME_TO_LIVE;
#ifdef STAMP_FROM_OWN_UPTIME
  time = writer_time;
#else
  request_time(time);
#endif
  expiry = time + TIME_TO_LIVE
}

active proctype read_value() {
  byte time;
  do
  ::
#ifdef EXPIRE_BY_OWN_UPTIME
     time = reader_time;
#else
     request_time(time);
#endif
     atomic { assert(time < expiry || real_time >= deadline); time = 0 }
  od
}
