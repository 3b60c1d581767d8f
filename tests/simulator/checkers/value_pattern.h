// Self-describing bytes. Each 8-byte word of a value holds a marker, the value's id, the word's
// index and a check, so that any whole word found anywhere names the write that produced it.
#pragma once

#include <functional>

#include "rackpool/types.h"
#include "simulator/checkers/linearizability.h"

namespace rackpool::simulation {

inline constexpr ValueId kMaxPatternId = 0xffff;

// Fills `output` with the bytes of `value` from `offset`.
void fill_pattern(ValueId value, std::size_t offset, MutableBytes output);

// Calls `visit(value)` for each run of whole words of one value in `bytes`, at any alignment.
void visit_pattern_words(Bytes bytes, const std::function<void(ValueId)>& visit);

}  // namespace rackpool::simulation
