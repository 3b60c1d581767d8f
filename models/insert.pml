/* The insert protocol of src/core/index/tentative_insert.h.
 *
 * Three inserters share one fingerprint; two of them have the same key. An eraser removes committed
 * slots, so that inserters see different empty slots. A crash is a process that is never scheduled
 * again, and a retry is a new inserter. Invariant: no key is ever committed in two slots.
 *
 * must fail: SKIP_REREAD IGNORE_TENTATIVE_INSERT IGNORE_FAILED_CLEAR
 */
#define SLOT_COUNT 3
#define TENTATIVE 4
#define is_committed(word) (word != 0 && word < TENTATIVE)
#define get_key(word) (word == 3 -> 2 : 1)
#define has_key(word, key) (is_committed(word) && get_key(word) == key)

byte slots[SLOT_COUNT];

inline compare_exchange(index, expected, desired) {
  atomic {
    seen = slots[index];
    if :: seen == expected -> slots[index] = desired :: else fi
  }
}

proctype insert(byte word) {
  byte index, position = SLOT_COUNT, seen, other;
  byte words[SLOT_COUNT];
  for (index : 0 .. SLOT_COUNT - 1) {
    atomic {
      if
      :: has_key(slots[index], get_key(word)) -> goto done
      :: slots[index] == 0 -> if :: position = index :: position < SLOT_COUNT fi
      :: else
      fi
    }
  }
  if :: position == SLOT_COUNT -> goto done :: else fi;
  compare_exchange(position, 0, word + TENTATIVE);
  if :: seen != 0 -> goto done :: else fi;

#ifndef SKIP_REREAD
  for (index : 0 .. SLOT_COUNT - 1) { words[index] = slots[index] }
#endif
  for (index : 0 .. SLOT_COUNT - 1) {
    atomic { other = (index == position -> 0 : words[index]); words[index] = 0 }
    do
    :: has_key(other, get_key(word)) ->
       compare_exchange(position, word + TENTATIVE, 0);
       goto done
#ifndef IGNORE_TENTATIVE_INSERT
    :: other > TENTATIVE ->
       atomic {
         compare_exchange(index, other, 0);
#ifdef IGNORE_FAILED_CLEAR
         other = 0
#else
         other = (seen == other -> 0 : seen)
#endif
       }
#endif
    :: else -> break
    od
  }
  atomic {
    compare_exchange(position, word + TENTATIVE, word);
    assert(has_key(slots[0], 1) + has_key(slots[1], 1) + has_key(slots[2], 1) <= 1)
  }
done: skip;
  d_step { index = 0; position = 0; seen = 0; other = 0; words[0] = 0; words[1] = 0; words[2] = 0 }
}

proctype erase() {
  atomic {
    if
    :: is_committed(slots[0]) -> slots[0] = 0
    :: is_committed(slots[1]) -> slots[1] = 0
    :: is_committed(slots[2]) -> slots[2] = 0
    fi
  }
}

init { atomic { run insert(1); run insert(2); run insert(3); run erase() } }
