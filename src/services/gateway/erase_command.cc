// DEL and UNLINK outside a transaction.

#include <fmt/format.h>

#include "core/base/errors.h"
#include "core/node/batch_calls.h"
#include "services/gateway/command.h"

namespace rackpool::gateway {
namespace {

constexpr std::size_t kBatchSize = 256;

// Adds to `erased_count`. Of several errors, it returns `outcome_unknown` if there is one.
Status erase_keys(TenantStore& store, Arguments keys, std::int64_t& erased_count) {
  RACKPOOL_ASSIGN(session, store.get_session());
  for (const std::string_view key : keys) RACKPOOL_TRY(check_value_key(store.make_key(key)));
  const std::vector<std::string_view> distinct_keys = list_distinct_keys(keys);
  Status status;
  for (Arguments rest = distinct_keys; status && !rest.empty();) {
    store.report_progress();
    std::vector<Write> writes(std::min(rest.size(), kBatchSize));
    for (std::size_t index = 0; index < writes.size(); ++index)
      writes[index].key = store.make_key(rest[index]);
    rest = rest.subspan(writes.size());
    const CommitDeadline deadline(*session, std::chrono::steady_clock::now() + kRetryTimeout);
    erase_values(*session, writes);
    for (const Write& write : writes) {
      erased_count += write.result ? 1 : 0;
      if (!write.result && !has_error(write.result, ErrorCode::not_found) &&
          !has_error(status, ErrorCode::outcome_unknown))
        status = tl::unexpected(write.result.error());
    }
  }
  return status;
}

}  // namespace

void erase_keys_separately(Call& call) {
  std::int64_t erased_count = 0;
  Status status = erase_keys(call.store, call.arguments.subspan(1), erased_count);
  if (status) return call.reply.add_integer(erased_count);
  Error& error = status.error();
  if (erased_count != 0) {
    error.message = fmt::format("{}; {} keys were erased", error.describe(), erased_count);
    // The other codes promise that the command had no effect.
    if (error.code != ErrorCode::corrupt) error.code = ErrorCode::outcome_unknown;
  }
  call.fail_with_error(error);
}

}  // namespace rackpool::gateway
