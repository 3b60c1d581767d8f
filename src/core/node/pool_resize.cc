#include "core/node/pool_resize.h"

#include <bit>
#include <system_error>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "core/membership/node_count.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool {
namespace {

Result<Member*> refresh_member(Session& session) {
  RACKPOOL_TRY(session.check_attached());
  Member& member = detail::Access::get_state(session).get_member();
  if (const Error* const loss = member.port.get_shard_loss()) return tl::unexpected(*loss);
  member.layout.refresh_size();
  RACKPOOL_TRY(member.check_attached());
  return &member;
}

tl::unexpected<Error> make_refusal_error(const Layout& layout, std::uint64_t segment_count,
                                         GrowthRefusal refusal) {
  const std::uint64_t pool_bytes = segment_count << layout.geometry.segment_shift;
  const std::string prefix = concatenate(
      "growing the pool from ", format_size(layout.get_data_bytes()), " to ",
      format_size(pool_bytes), " needs ", format_size(pool_bytes - layout.get_data_bytes()));
  const int error_number = refusal.error_number;
  if (error_number == EFAULT) {
    return make_error(ErrorCode::full, prefix +
                                           ", but its executor has an address-space limit; "
                                           "restart that process without RLIMIT_AS");
  }
  if (error_number != ENOMEM && error_number != ENOSPC) {
    return make_error(
        error_number == EDQUOT || error_number == EFBIG ? ErrorCode::full : ErrorCode::io_error,
        concatenate(prefix, ", which cannot be allocated: ",
                    std::generic_category().message(error_number)));
  }
  return make_error(
      ErrorCode::full,
      concatenate(
          prefix, ", but ",
          error_number == ENOMEM ? "the memory of its machine" : "its file system or device",
          " has only ",
          format_size(std::uint64_t{refusal.available_unit_count} << GrowthRefusal::kUnitShift),
          " available"));
}

// Concurrent callers take turns: each replaces only a request that has ended.
Status request_segments(Member& member, std::uint32_t segment_count,
                        const GrowthObserver& report_progress) {
  const Layout& layout = member.layout;
  const auto make_load = [&](SizeWord kind) {
    return WordOperation{.offset = get_size_word_offset(layout.geometry, kind)};
  };
  const std::uint64_t first_count = layout.get_segment_count();
  std::optional<std::uint64_t> own_word;
  for (;; member.runtime.sleep_for(layout.parameters.tick_interval)) {
    std::array loads{make_load(SizeWord::request), make_load(SizeWord::progress),
                     make_load(SizeWord::refusal), make_load(SizeWord::segment_count)};
    member.port.execute(loads);
    RACKPOOL_TRY(member.check_attached());
    const auto& [request_load, progress_load, refusal_load, count_load] = loads;
    layout.adopt_size_word(SizeWord::segment_count, count_load.result);
    if (layout.get_segment_count() >= segment_count) return {};

    const std::uint64_t word = request_load.result;
    const auto request =
        std::bit_cast<GrowthRequest>(decode_size_word(SizeWord::request, word).value_or(0));
    const auto refusal = decode_size_word(SizeWord::refusal, refusal_load.result, word);
    if (refusal && word == own_word)
      return make_refusal_error(layout, segment_count, std::bit_cast<GrowthRefusal>(*refusal));
    if (refusal || request.segment_count <= layout.get_segment_count()) {
      const GrowthRequest next{segment_count, static_cast<std::uint8_t>(request.serial + 1U)};
      own_word = encode_size_word(SizeWord::request, std::bit_cast<std::uint32_t>(next));
      std::ignore = member.port.compare_exchange(request_load.offset, word, *own_word);
    } else if (const std::uint32_t count =
                   decode_size_word(SizeWord::progress, progress_load.result, word).value_or(0);
               count > first_count && report_progress) {
      const std::uint64_t shift = layout.geometry.segment_shift;
      report_progress((std::min(count, segment_count) - first_count) << shift,
                      (segment_count - first_count) << shift);
    }
  }
}

}  // namespace

Status check_pool_bytes(Session& session, std::uint64_t pool_bytes) {
  RACKPOOL_ASSIGN(member, refresh_member(session));
  const Layout& layout = member->layout;
  const std::uint64_t segment_count = pool_bytes >> layout.geometry.segment_shift;
  const std::string prefix =
      concatenate("the requested size is ", format_size(pool_bytes), ", but the pool has ",
                  format_size(layout.get_data_bytes()));
  if (segment_count < layout.get_segment_count())
    return make_error(ErrorCode::invalid_argument, prefix + " and cannot shrink");
  if (segment_count > layout.geometry.get_segment_capacity()) {
    return make_error(
        ErrorCode::full,
        concatenate(prefix, " and tables for at most ",
                    format_size(layout.geometry.get_capacity_end_offset() - layout.data_begin)));
  }
  if (segment_count > layout.get_segment_count() && member->port.has_shards())
    return make_error(ErrorCode::invalid_argument, prefix + " on several devices, which is fixed");
  return {};
}

Status check_node_count(Session& session, std::uint64_t node_count) {
  RACKPOOL_ASSIGN(member, refresh_member(session));
  const Layout& layout = member->layout;
  const std::string prefix = concatenate("the requested node count is ", node_count,
                                         ", but the pool has ", layout.get_node_count());
  if (node_count < layout.get_node_count())
    return make_error(ErrorCode::invalid_argument, prefix + " and cannot shrink");
  if (node_count <= layout.parameters.node_capacity) return {};
  return make_error(ErrorCode::full,
                    concatenate(prefix, " and ids for at most ", layout.parameters.node_capacity));
}

Status check_index_capacity(Session& session, std::uint64_t capacity, std::uint64_t pool_bytes) {
  RACKPOOL_ASSIGN(member, refresh_member(session));
  const std::uint64_t count = member->layout.get_segment_count();
  const std::uint64_t new_count =
      std::max(count, pool_bytes >> member->layout.geometry.segment_shift);
  return check_index_growth(*member, capacity, new_count - count);
}

std::uint64_t get_index_segment_bytes(Session& session) {
  const Layout& layout = detail::Access::get_state(session).get_member().layout;
  return layout.levels->get_segment_count() * layout.geometry.get_segment_bytes();
}

Status grow_pool_bytes(Session& session, std::uint64_t pool_bytes,
                       const GrowthObserver& report_progress) {
  RACKPOOL_TRY(check_pool_bytes(session, pool_bytes));
  Member& member = detail::Access::get_state(session).get_member();
  RACKPOOL_TRY(request_segments(member, pool_bytes >> member.layout.geometry.segment_shift,
                                report_progress));
  return member.wait_for_polls();
}

Status grow_node_count(Session& session, std::uint64_t node_count) {
  RACKPOOL_TRY(check_node_count(session, node_count));
  Member& member = detail::Access::get_state(session).get_member();
  raise_node_count(member.port, member.layout, node_count);
  return member.wait_for_polls();
}

}  // namespace rackpool
