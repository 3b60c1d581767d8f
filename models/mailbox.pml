/* The rounds of an executor: src/core/fabric/transport/ring/redo_log.cc.
 *
 * A node sends two requests. Each writes a line, which is not logged, and increments the word
 * `first`, then `second`, then `first` again.
 * The stores between two fences land in any order. The executor may fail twice, at any step,
 * which loses the stores that have not landed. Its successor starts with no private state.
 *
 * Invariants: the words never decrease, `second` never overtakes the increment before it, and a
 * response is visible only when its request has taken effect exactly once.
 *
 * must fail: WORDS_BEFORE_LOG RESPONSE_BEFORE_WORDS LOG_BEFORE_RESPONSE SKIP_STAGE_FENCE
 * must fail: SKIP_CHECKPOINT SKIP_RECOVERY LOG_BEFORE_LINE
 */
#define REQUEST_COUNT 2
#define FIRST 0
#define SECOND 1
#define RESPONSE 2
/* The log is whole if its header and its body name the same request. */
#define HEADER 3
#define BODY 4
#define CHECKPOINT 5
#define LINE 6
#define WORD_COUNT 7
#define NONE 255

byte device[WORD_COUNT];
byte buffered[WORD_COUNT] = NONE;
byte failure_count;

#define is_drained (buffered[0] == NONE && buffered[1] == NONE && buffered[2] == NONE && \
                    buffered[3] == NONE && buffered[4] == NONE && buffered[5] == NONE && \
                    buffered[6] == NONE)

active [WORD_COUNT] proctype land() {
  do
  :: d_step {
       buffered[_pid] != NONE;
       assert(_pid > SECOND || buffered[_pid] >= device[_pid]);
       assert(_pid != RESPONSE || buffered[_pid] == device[RESPONSE] ||
              (device[FIRST] == 2 * buffered[_pid] && device[SECOND] == buffered[_pid] &&
               device[LINE] == buffered[_pid]));
       device[_pid] = buffered[_pid];
       buffered[_pid] = NONE;
       assert(2 * device[SECOND] <= device[FIRST] + 1)
     }
  od
}

active proctype serve() {
  /* `body` is the request's number times 16, plus the value of `first` before it. */
  byte body;
restart:
  {
#ifndef SKIP_RECOVERY
    if
    :: device[HEADER] != 0 && device[HEADER] == device[BODY] / 16 ->
       body = device[BODY];
       if :: device[CHECKPOINT] == body / 16 -> goto last_stage :: else -> goto first_stage fi
    :: else
    fi;
#endif
    body = 16 * device[RESPONSE];
    do
    :: body / 16 < REQUEST_COUNT ->
       body = (body / 16 + 1) * 16 + device[FIRST];
       buffered[LINE] = body / 16;
#ifndef LOG_BEFORE_LINE
       is_drained;
#endif
       buffered[BODY] = body;
       buffered[HEADER] = body / 16;
#ifndef WORDS_BEFORE_LOG
       is_drained;
#endif
first_stage:
       buffered[FIRST] = body % 16 + 1;
#ifndef SKIP_STAGE_FENCE
       is_drained;
#endif
       buffered[SECOND] = body % 16 / 2 + 1;
       is_drained;
last_stage:
#ifndef SKIP_CHECKPOINT
       buffered[CHECKPOINT] = body / 16;
       is_drained;
#endif
       buffered[FIRST] = body % 16 + 2;
#ifndef RESPONSE_BEFORE_WORDS
       is_drained;
#endif
       buffered[RESPONSE] = body / 16;
#ifndef LOG_BEFORE_RESPONSE
       is_drained
#endif
    od
  } unless {
    atomic { failure_count % 2 == 1 -> failure_count++; body = 0; goto restart }
  }
}

active [2] proctype fail() {
  byte word;
  d_step {
    failure_count % 2 == 0;
    failure_count++;
    for (word : 0 .. WORD_COUNT - 1) { buffered[word] = NONE }
    word = 0
  }
}
