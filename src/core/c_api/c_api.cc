#include <array>
#include <vector>

#include "core/base/errors.h"
#include "rackpool/node.h"
#include "rackpool/page_cache.h"
#include "rackpool/rackpool.h"

// NOLINTBEGIN(readability-identifier-naming): the C header names them.
struct rackpool_node : rackpool::Node {};
struct rackpool_session : rackpool::Session {
  // Scratch for one batch. The vectors only grow.
  std::vector<rackpool::Lookup> lookups;
  std::vector<rackpool::Write> writes;
  std::vector<rackpool::PutCompletion> completions;
};
struct rackpool_lock : rackpool::Lock {};
// NOLINTEND(readability-identifier-naming)

namespace rackpool {
namespace {

static_assert(RACKPOOL_INVALID_ARGUMENT == static_cast<int>(ErrorCode::invalid_argument) &&
              RACKPOOL_UNAVAILABLE == static_cast<int>(ErrorCode::unavailable) &&
              RACKPOOL_IO_ERROR == static_cast<int>(ErrorCode::io_error));

// It has no destructor, because `atexit` handlers and the destructors of thread keys run after
// those of thread-local objects. It has room for a message with a path of PATH_MAX bytes.
constinit thread_local std::array<char, 5 << 10> latest_error_message{};

rackpool_code record_error(const Error& error) noexcept {
  const std::string_view message = error.message.empty() ? to_string(error.code) : error.message;
  const std::size_t size =
      message.copy(latest_error_message.data(), latest_error_message.size() - 1);
  latest_error_message[size] = '\0';
  return static_cast<rackpool_code>(error.code);
}

// No exception may reach a C caller.
template <typename Operation>
rackpool_code run_operation(const Operation& operation) noexcept {
  Status status;
  try {
    status = operation();
  } catch (const std::bad_alloc&) {
    status = make_error(ErrorCode::io_error, "out of memory");
  } catch (const std::exception& exception) {
    status = make_error(ErrorCode::io_error, exception.what());
  }
  return status ? RACKPOOL_OK : record_error(status.error());
}

tl::unexpected<Error> make_null_error() {
  return make_error(ErrorCode::invalid_argument, "a required pointer argument is null");
}

template <typename... Pointers>
Status check_not_null(Pointers... pointers) {
  if ((... && (pointers != nullptr))) return {};
  return make_null_error();
}

Status check_buffer(const void* buffer, std::size_t size) {
  return size == 0 ? Status() : check_not_null(buffer);
}

Result<Key> convert_key(const rackpool_key* key) {
  RACKPOOL_TRY(check_not_null(key));
  RACKPOOL_TRY(check_not_null(key->tenant, key->name));
  return Key{key->tenant, {static_cast<const char*>(key->name), key->name_size}};
}

Duration convert_timeout(std::int64_t timeout_ms) {
  constexpr std::int64_t kMaxTimeoutMs = Duration::max() / std::chrono::milliseconds(1);
  if (timeout_ms < 0 || timeout_ms > kMaxTimeoutMs) return Duration::max();
  return std::chrono::milliseconds(timeout_ms);
}

std::optional<Version> convert_condition(const rackpool_version* version) {
  if (version == nullptr) return std::nullopt;
  return Version{version->writer, version->sequence};
}

Result<ScanOptions> convert_scan_options(const rackpool_scan_options& options) {
  RACKPOOL_TRY(check_buffer(options.prefix, options.prefix_size));
  if (options.tenant != nullptr && *options.tenant == '\0') {
    return make_error(ErrorCode::invalid_argument,
                      "the tenant name is empty; a null pointer selects every tenant");
  }
  return ScanOptions{options.tenant == nullptr ? "" : options.tenant,
                     {static_cast<const char*>(options.prefix), options.prefix_size},
                     options.reads_values,
                     options.part_index,
                     std::max<std::uint64_t>(options.part_count, 1)};
}

// Converts a sequence of keys, and measures their tenant only when it changes.
class KeyConverter {
 public:
  // Returns false if a pointer is null.
  bool convert_key(const rackpool_key& key, Key& output) {
    if (key.tenant == nullptr || key.name == nullptr) return false;
    if (key.tenant != tenant_.data()) tenant_ = key.tenant;
    output = {tenant_, {static_cast<const char*>(key.name), key.name_size}};
    return true;
  }

 private:
  std::string_view tenant_;
};

// Both convert all but the key, and return false if the buffer is null but has a size.
bool convert_request(const rackpool_lookup& lookup, Lookup& output) {
  output.output = {static_cast<std::byte*>(lookup.buffer), lookup.buffer_size};
  output.offset = lookup.offset;
  return lookup.buffer != nullptr || lookup.buffer_size == 0;
}

bool convert_request(const rackpool_write& write, Write& output) {
  output.value = {static_cast<const std::byte*>(write.value), write.value_size};
  output.expected = convert_condition(write.expected_version);
  return write.value != nullptr || write.value_size == 0;
}

void store_result(const Result<ValueInfo>& result, rackpool_lookup& lookup) {
  const ValueInfo info = result.value_or(ValueInfo());
  lookup.value_size = info.size;
  lookup.version = {info.version.writer, info.version.sequence};
  lookup.code = result ? RACKPOOL_OK : static_cast<rackpool_code>(result.error().code);
}

// `output` is a rackpool_write or a rackpool_completion.
void store_result(const Result<Version>& result, auto& output) {
  const Version version = result.value_or(kAbsent);
  output.version = {version.writer, version.sequence};
  output.code = result ? RACKPOOL_OK : static_cast<rackpool_code>(result.error().code);
}

// Calls `operation` of `session` on the `count` converted `elements`. A null pointer in any of them
// fails all.
template <typename Element, typename Request>
rackpool_code run_batch(rackpool_session* session, Element* elements, std::size_t count,
                        std::vector<Request> rackpool_session::* scratch,
                        Status (Session::*operation)(std::span<Request>)) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_buffer(elements, count));
    const auto fail_all = [&] {
      for (Element& element : std::span(elements, count)) store_result(make_null_error(), element);
      return make_null_error();
    };
    if (session == nullptr) return fail_all();
    if ((session->*scratch).size() < count) (session->*scratch).resize(count);
    const std::span requests((session->*scratch).data(), count);
    KeyConverter converter;
    for (std::size_t index = 0; index < count; ++index) {
      if (!converter.convert_key(elements[index].key, requests[index].key) ||
          !convert_request(elements[index], requests[index])) [[unlikely]] {
        return fail_all();
      }
    }
    Status status = (session->*operation)(requests);
    for (std::size_t index = 0; index < count; ++index)
      store_result(requests[index].result, elements[index]);
    return status;
  });
}

rackpool_code collect_completions(rackpool_session* session, rackpool_completion* completions,
                                  std::size_t capacity, std::size_t* completion_count,
                                  std::size_t (Session::*collect)(std::span<PutCompletion>)) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(completion_count));
    *completion_count = 0;
    RACKPOOL_TRY(check_not_null(session));
    RACKPOOL_TRY(check_buffer(completions, capacity));
    const std::size_t max_count = std::min(capacity, session->get_pending_put_count());
    if (session->completions.size() < max_count) session->completions.resize(max_count);
    *completion_count = (session->*collect)({session->completions.data(), max_count});
    Status status;
    for (std::size_t index = 0; index < *completion_count; ++index) {
      PutCompletion& completion = session->completions[index];
      completions[index].tag = completion.tag;
      store_result(completion.result, completions[index]);
      if (status && !completion.result)
        status = tl::unexpected(std::move(completion.result.error()));
    }
    return status;
  });
}

rackpool_code put_value(rackpool_session* session, const rackpool_key* key, const void* value,
                        std::size_t value_size, std::optional<Duration> time_to_live,
                        const rackpool_version* expected_version, rackpool_version* new_version) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(session));
    RACKPOOL_TRY(check_buffer(value, value_size));
    RACKPOOL_ASSIGN(name, convert_key(key));
    RACKPOOL_ASSIGN(expiry,
                    time_to_live ? session->compute_expiry(*time_to_live) : ExpiryTime::never);
    const Bytes bytes(static_cast<const std::byte*>(value), value_size);
    RACKPOOL_ASSIGN(version,
                    session->put(name, bytes, convert_condition(expected_version), expiry));
    if (new_version != nullptr) *new_version = {version.writer, version.sequence};
    return {};
  });
}

Status join_pool(const PoolLocation& location, rackpool_node** output) {
  RACKPOOL_TRY(check_not_null(output));
  *output = nullptr;
  RACKPOOL_ASSIGN(node, Node::join({.location = location}));
  *output = new rackpool_node{std::move(node)};
  return {};
}

Status call_loader(const rackpool_page_source& source, std::uint64_t offset, MutableBytes output) {
  const int code = source.load(source.context, offset, output.data(), output.size());
  if (code == RACKPOOL_OK) return {};
  const bool is_known = code > RACKPOOL_OK && code <= RACKPOOL_IO_ERROR;
  return make_error(is_known ? static_cast<ErrorCode>(code) : ErrorCode::io_error,
                    concatenate("the loader returned ", code, " for offset ", offset));
}

}  // namespace
}  // namespace rackpool

using namespace rackpool;

const char* rackpool_get_error_message() {
  return latest_error_message[0] == '\0' ? "no call has failed on this thread"
                                         : latest_error_message.data();
}

rackpool_code rackpool_join(const char* rack_directory, rackpool_node** node) {
  return run_operation(
      [&] { return join_pool({rack_directory == nullptr ? "" : rack_directory}, node); });
}

rackpool_code rackpool_join_address(const char* address, const char* credentials_directory,
                                    rackpool_node** node) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(address));
    return join_pool({{}, address, credentials_directory == nullptr ? "" : credentials_directory},
                     node);
  });
}

rackpool_code rackpool_leave(rackpool_node* node) {
  const std::unique_ptr<rackpool_node> owned_node(node);
  return run_operation([&] { return node == nullptr ? Status{} : node->leave(); });
}

rackpool_code rackpool_open_session(rackpool_node* node, int64_t timeout_ms,
                                    rackpool_session** session) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(node, session));
    *session = nullptr;
    RACKPOOL_ASSIGN(opened_session, node->open_session(convert_timeout(timeout_ms)));
    *session = new rackpool_session{std::move(opened_session)};
    return {};
  });
}

void rackpool_close_session(rackpool_session* session) { delete session; }

rackpool_code rackpool_get(rackpool_session* session, rackpool_lookup* lookup) {
  const rackpool_code code = rackpool_get_batch(session, lookup, 1);
  if (code != RACKPOOL_OK || lookup->code == RACKPOOL_OK) return code;
  return record_error(session->lookups[0].result.error());
}

rackpool_code rackpool_get_batch(rackpool_session* session, rackpool_lookup* lookups,
                                 size_t lookup_count) {
  return run_batch(session, lookups, lookup_count, &rackpool_session::lookups, &Session::get_batch);
}

rackpool_code rackpool_scan(rackpool_session* session, const rackpool_scan_options* options,
                            bool (*visit)(void* context, const rackpool_scan_entry* entry),
                            void* context) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(session, options, visit));
    RACKPOOL_ASSIGN(selection, convert_scan_options(*options));
    std::string tenant;
    return session->scan(selection, [&](const ScanEntry& entry) {
      tenant = entry.key.tenant;
      const Bytes name = to_bytes(entry.key.name);
      const rackpool_scan_entry converted{{tenant.c_str(), name.data(), name.size()},
                                          tenant.size(),
                                          entry.value.data(),
                                          entry.info.size,
                                          {entry.info.version.writer, entry.info.version.sequence}};
      return visit(context, &converted);
    });
  });
}

rackpool_code rackpool_put(rackpool_session* session, const rackpool_key* key, const void* value,
                           size_t value_size, const rackpool_version* expected_version,
                           rackpool_version* new_version) {
  return put_value(session, key, value, value_size, std::nullopt, expected_version, new_version);
}

rackpool_code rackpool_put_expiring(rackpool_session* session, const rackpool_key* key,
                                    const void* value, size_t value_size, int64_t time_to_live_ms,
                                    const rackpool_version* expected_version,
                                    rackpool_version* new_version) {
  return put_value(session, key, value, value_size,
                   convert_timeout(std::max<int64_t>(time_to_live_ms, 0)), expected_version,
                   new_version);
}

rackpool_code rackpool_get_time_to_live(rackpool_session* session, const rackpool_key* key,
                                        int64_t* time_to_live_ms) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(session, time_to_live_ms));
    RACKPOOL_ASSIGN(name, convert_key(key));
    RACKPOOL_ASSIGN(info, session->get(name, {}));
    *time_to_live_ms = info.expiry == ExpiryTime::never
                           ? -1
                           : session->get_time_to_live(info.expiry) / std::chrono::milliseconds(1);
    return {};
  });
}

rackpool_code rackpool_put_batch(rackpool_session* session, rackpool_write* writes,
                                 size_t write_count) {
  return run_batch(session, writes, write_count, &rackpool_session::writes, &Session::put_batch);
}

rackpool_code rackpool_put_atomic(rackpool_session* session, rackpool_write* writes,
                                  size_t write_count) {
  return run_batch(session, writes, write_count, &rackpool_session::writes, &Session::put_atomic);
}

rackpool_code rackpool_put_async(rackpool_session* session, const rackpool_write* write,
                                 uint64_t tag) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(session, write));
    Write converted;
    if (!KeyConverter().convert_key(write->key, converted.key) ||
        !convert_request(*write, converted))
      return make_null_error();
    session->put_async(converted, tag);
    return {};
  });
}

rackpool_code rackpool_poll_completions(rackpool_session* session, rackpool_completion* completions,
                                        size_t capacity, size_t* completion_count) {
  return collect_completions(session, completions, capacity, completion_count,
                             &Session::poll_completions);
}

rackpool_code rackpool_wait_for_completions(rackpool_session* session,
                                            rackpool_completion* completions, size_t capacity,
                                            size_t* completion_count) {
  return collect_completions(session, completions, capacity, completion_count,
                             &Session::wait_for_completions);
}

rackpool_code rackpool_erase(rackpool_session* session, const rackpool_key* key) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(session));
    RACKPOOL_ASSIGN(name, convert_key(key));
    return session->erase(name);
  });
}

rackpool_code rackpool_erase_version(rackpool_session* session, const rackpool_key* key,
                                     const rackpool_version* expected_version) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(session, expected_version));
    RACKPOOL_ASSIGN(name, convert_key(key));
    return session->erase(name, convert_condition(expected_version));
  });
}

rackpool_code rackpool_acquire_lock(rackpool_session* session, const rackpool_key* name,
                                    int64_t timeout_ms, rackpool_lock** lock,
                                    uint64_t* fencing_token) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(session, lock));
    *lock = nullptr;
    RACKPOOL_ASSIGN(key, convert_key(name));
    RACKPOOL_ASSIGN(held_lock, session->acquire_lock(key, convert_timeout(timeout_ms)));
    if (fencing_token != nullptr) *fencing_token = held_lock.get_fencing_token();
    *lock = new rackpool_lock{std::move(held_lock)};
    return {};
  });
}

rackpool_code rackpool_release_lock(rackpool_lock* lock) {
  const std::unique_ptr<rackpool_lock> owner(lock);
  return run_operation([&] { return lock != nullptr ? lock->unlock() : check_not_null(lock); });
}

rackpool_code rackpool_read_pages(rackpool_session* session, const rackpool_page_source* source,
                                  uint64_t offset, void* buffer, size_t size) {
  return run_operation([&]() -> Status {
    RACKPOOL_TRY(check_not_null(session, source));
    RACKPOOL_TRY(check_not_null(source->load));
    RACKPOOL_TRY(check_buffer(buffer, size));
    RACKPOOL_ASSIGN(key, convert_key(&source->key));
    const PageSource pages{key, source->size, std::bind_front(call_loader, std::cref(*source))};
    RACKPOOL_TRY(
        page_cache::read(*session, pages, offset, {static_cast<std::byte*>(buffer), size}));
    return {};
  });
}
