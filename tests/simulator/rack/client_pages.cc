// The page operations of Client.
#include "core/page_cache/page_batch.h"
#include "simulator/checkers/value_pattern.h"
#include "simulator/rack/client.h"

namespace rackpool::simulation {

PageSource Client::make_page_source(std::uint32_t source_index, bool* has_failed) {
  const PageChecker::Source& source = world_.pages.get_source(source_index);
  const auto load = [=, this, &source, incarnation = session_->get_incarnation()](
                        std::uint64_t offset, MutableBytes output) -> Status {
    const auto running_load =
        world_.pages.begin_load({incarnation, source_index, offset, output.size()});
    // In some runs, a load of the random workload can outlast the fence of its node.
    const Configuration& configuration = world_.configuration;
    const bool is_slow = has_failed != nullptr && configuration.seed % 8 == 0;
    world_.scheduler.sleep_for(random_.draw_logarithmic(
        configuration.schedule.round_trip,
        is_slow ? configuration.pool.renew_deadline / 2 : configuration.pool.tick_interval));
    world_.pages.finish_load(running_load);
    if (has_failed != nullptr && random_.draw_percent(5)) {
      *has_failed = true;
      return make_error(ErrorCode::io_error);
    }
    fill_pattern(source.pattern, offset, output);
    return {};
  };
  return {source.get_key(), source.size, load};
}

template <typename Read>
bool Client::check_page_read(std::uint32_t source_index, std::size_t offset, std::size_t size,
                             const bool& has_loader_failed, const Read& read) {
  std::vector output(size, kUnwrittenByte);
  const Call call = begin_call("read_pages");
  const Result<ReadOutcome> result = read(output);
  if (has_loader_failed) {
    world_.fences.check_result(call, result, {ErrorCode::io_error}, output);
  } else {
    world_.fences.check_result(call, result, {}, output);
  }
  if (result) world_.pages.check_bytes(source_index, offset, output);
  return note_result(result);
}

bool Client::read_pages(std::uint32_t source_index, bool is_random) {
  bool has_failed = false;
  const PageSource source = make_page_source(source_index, is_random ? &has_failed : nullptr);
  const std::size_t offset = is_random ? random_.draw_below(source.size) : 0;
  const std::size_t size =
      is_random ? random_.draw_logarithmic(1, source.size - offset) : source.size;
  return check_page_read(source_index, offset, size, has_failed, [&](MutableBytes output) {
    return page_cache::read(*session_, source, offset, output);
  });
}

void Client::stream_pages(std::uint32_t source_index) {
  bool has_failed = false;
  PageReader reader(make_page_source(source_index, &has_failed));
  const std::size_t end = world_.pages.get_source(source_index).size;
  std::size_t offset = random_.draw_percent(50) ? 0 : random_.draw_below(end);
  if (random_.draw_percent(50)) reader.announce_range(offset, end - offset);
  // The reader is sometimes destroyed with loads in flight.
  while (offset < end && !random_.draw_percent(5)) {
    const std::size_t size = std::min<std::size_t>(
        end - offset, random_.draw_between(1, 3 * world_.configuration.tuning.page_bytes));
    const auto read = [&](MutableBytes output) { return reader.read(*session_, offset, output); };
    if (!check_page_read(source_index, offset, size, has_failed, read)) return;
    offset += size;
  }
}

// The page is the start of the source, under the source's own key, which `read` never uses.
void Client::change_pages(std::uint32_t source_index) {
  const PageChecker::Source& source = world_.pages.get_source(source_index);
  const Key key = source.get_key();
  std::vector page(std::min(source.size, world_.configuration.tuning.page_bytes), kUnwrittenByte);
  const auto check_call = [&](const char* name, const auto& function,
                              std::initializer_list<ErrorCode> allowed_errors) {
    const Call call = begin_call(name);
    const auto result = function();
    world_.fences.check_result(call, result, allowed_errors);
    return note_result(result);
  };
  const std::uint64_t choice = random_.draw_below(100);
  if (choice < 40) {
    fill_pattern(source.pattern, 0, page);
    const PlacementHint hint = world_.configuration.has_single_copies && choice < 35
                                   ? PlacementHint(choice % 3)
                                   : std::nullopt;
    PageWrite write{key, page, hint};
    const auto insert_page = [&] {
      return page_cache::insert_pages(*session_, {&write, 1}).and_then([&] {
        return write.result;
      });
    };
    check_call("insert_page", insert_page, {ErrorCode::full});
  } else if (choice < 75) {
    if (check_call("read_page", [&] { return page_cache::read_page(*session_, key, 0, page); },
                   {ErrorCode::not_found})) {
      world_.pages.check_bytes(source_index, 0, page);
    }
  } else if (choice < 85) {
    check_call("erase_page", [&] { return page_cache::erase_page(*session_, key); },
               {ErrorCode::not_found, ErrorCode::outcome_unknown});
  } else if (choice < 95) {
    const Duration duration = random_.draw_duration(world_.configuration.duration);
    check_call("protect_pages",
               [&] { return page_cache::protect_pages(*session_, {&key, 1}, duration); }, {});
  } else {
    check_call("evict_all_pages", [&] { return page_cache::evict_all_pages(*session_); }, {});
  }
}

}  // namespace rackpool::simulation
