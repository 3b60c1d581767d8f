// rackpool resize.

#include <iostream>

#include "core/node/access.h"
#include "core/node/pool_resize.h"
#include "tools/cli/command.h"
#include "tools/cli/settings_options.h"
#include "tools/cli/table.h"
#include "tools/rack/launcher.h"

namespace rackpool::cli {
namespace {

// Prints a line a second.
GrowthObserver make_progress_printer(std::string step_name) {
  using Clock = std::chrono::steady_clock;
  return [step_name = std::move(step_name), print_time = Clock::now()](
             std::uint64_t done_count, std::uint64_t total_count) mutable {
    if (Clock::now() - print_time < std::chrono::seconds(1)) return;
    print_time = Clock::now();
    std::cerr << concatenate(step_name, ": ", format_percentage(done_count, total_count), '\n');
  };
}

class ResizeCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    size_option_ = add_size_option(parser, "--pool-size", pool_bytes_, "The new size of the pool");
    index_option_ = add_number_option(parser, "--index-capacity", index_capacity_,
                                      "The new number of values and pages");
    nodes_option_ = add_number_option(parser, "--nodes", node_count_,
                                      "The new number of nodes. A rack of 'up' starts them");
    settings_.add_options(parser, daemon::kInspectScope);
    parser.footer("Nothing can shrink. If the command is interrupted, repeat it.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    if (size_option_->empty() && index_option_->empty() && nodes_option_->empty())
      return make_error(ErrorCode::invalid_argument,
                        "resize needs --pool-size, --index-capacity or --nodes");
    PoolOptions pool;
    RACKPOOL_TRY(settings_.modify_pool(options, [&](Node& node) -> Status {
      // A restart of the pool process, or a long pause, fences this command's node.
      constexpr int kMaxAttemptCount = 10;
      Status status = grow_pool(node);
      for (int count = 1; count < kMaxAttemptCount && has_error(status, ErrorCode::fenced); ++count)
        status = grow_pool(node);
      RACKPOOL_TRY(status);
      return detail::Access::get_pool_options(node).map(
          [&](const PoolOptions& current) { pool = current; });
    }));
    if (!nodes_option_->empty()) {
      RACKPOOL_TRY(rack::start_added_nodes({options.rack_directory},
                                           make_progress_printer("Starting the nodes")));
    }
    std::cout << "The pool has " << format_size(pool.pool_bytes) << ", an index for "
              << pool.index_capacity << " keys and " << pool.node_count
              << (pool.node_count == 1 ? " node\n" : " nodes\n");
    return 0;
  }

 private:
  // All checks precede the first change, and the steps that can still be refused come first.
  Status grow_pool(Node& node) const {
    RACKPOOL_ASSIGN(session, node.open_session());
    if (!size_option_->empty()) RACKPOOL_TRY(check_pool_bytes(session, pool_bytes_));
    if (!nodes_option_->empty()) RACKPOOL_TRY(check_node_count(session, node_count_));
    if (!index_option_->empty())
      RACKPOOL_TRY(check_index_capacity(session, index_capacity_, pool_bytes_));
    if (!size_option_->empty())
      RACKPOOL_TRY(grow_pool_bytes(session, pool_bytes_, make_progress_printer("Allocating")));
    if (!index_option_->empty())
      RACKPOOL_TRY(session.grow_index(index_capacity_, make_progress_printer("Growing the index")));
    if (!nodes_option_->empty()) RACKPOOL_TRY(grow_node_count(session, node_count_));
    return {};
  }

  SettingsOptions settings_;
  CLI::Option* size_option_ = nullptr;
  CLI::Option* index_option_ = nullptr;
  CLI::Option* nodes_option_ = nullptr;
  std::uint64_t pool_bytes_ = 0;
  std::uint64_t index_capacity_ = 0;
  std::uint32_t node_count_ = 0;
};

const CommandRegistration<ResizeCommand> registration("resize", CommandGroup::rack,
                                                      "Grow a running pool");

}  // namespace
}  // namespace rackpool::cli
