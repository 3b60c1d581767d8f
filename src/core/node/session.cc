#include "rackpool/session.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool {

// A draft's bytes are staged privately and stored at publish, in whole lines with their checksums.
struct detail::DraftState : ProcessLocalState<DraftState> {
  DraftState(std::shared_ptr<Member> member, Key key, std::uint64_t block_bytes,
             std::size_t value_size)
      : member(std::move(member)),
        tenant(key.tenant),
        name(key.name),
        block_bytes(block_bytes),
        value(value_size) {}
  DraftState(const DraftState&) = delete;
  ~DraftState() { member->allocator.remove_draft(block_bytes); }

  std::shared_ptr<Member> member;
  std::string tenant;
  std::string name;
  std::uint64_t block_bytes;
  std::vector<std::byte> value;
};

namespace {

Status check_range(std::size_t offset, std::size_t size, std::size_t value_size) {
  if (offset <= value_size && size <= value_size - offset) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate(size, " bytes at offset ", offset, " lie outside a value of ",
                                value_size, " bytes"));
}

Status get_values(detail::SessionState& session, std::span<Lookup> lookups) {
  return session.is_inherited() ? detail::fail_inherited_requests(lookups)
                                : session.get_batch(lookups);
}

Result<ValueInfo> get_value(detail::SessionState& session, Key key, MutableBytes output,
                            std::size_t offset) {
  Lookup lookup{key, output, offset};
  static_cast<void>(session.is_inherited() ? detail::fail_inherited_requests<Lookup>({&lookup, 1})
                                           : session.look_up(ObjectKind::value, {&lookup, 1}));
  return std::move(lookup.result);
}

}  // namespace

Status ObjectView::load(std::size_t offset, MutableBytes output) const {
  if (fields_.session->is_inherited()) {
    std::ranges::fill(output, std::byte{0});
    return ProcessOrigin::make_inherited_error();
  }
  if (fields_.session->get_sections().get_serial() != fields_.section_serial) {
    return make_error(ErrorCode::invalid_argument, "the view's read section has ended");
  }
  RACKPOOL_TRY(check_range(offset, output.size(), fields_.info.size));
  return fields_.session->load(std::bit_cast<FoundObject>(fields_.object), offset, output);
}

ReadSection::ReadSection(detail::SessionState& session) : session_(session) {
  if (!session_.is_inherited()) session_.begin_read();
}

ReadSection::~ReadSection() {
  if (session_.is_inherited()) return;
  session_.get_sections().leave();
  session_.finish_deferred_wait();
}

Result<ObjectView> ReadSection::find(Key key) & {
  RACKPOOL_TRY(session_.check_process());
  Lookup lookup{key};
  FoundObject found{};
  RACKPOOL_TRY(session_.look_up(ObjectKind::value, {&lookup, 1}, {&found, 1}));
  RACKPOOL_TRY(lookup.result);
  using Words = decltype(ObjectView::Fields::object);
  return Result<ObjectView>(tl::in_place,
                            ObjectView::Fields{&session_, session_.get_sections().get_serial(),
                                               std::bit_cast<Words>(found), *lookup.result});
}

Result<ValueInfo> ReadSection::get(Key key, MutableBytes output, std::size_t offset) {
  return get_value(session_, key, output, offset);
}

Status ReadSection::get_batch(std::span<Lookup> lookups) { return get_values(session_, lookups); }

Draft::Draft(std::unique_ptr<detail::DraftState> state) : state_(std::move(state)) {}
Draft::Draft(Draft&&) noexcept = default;
Draft& Draft::operator=(Draft&&) noexcept = default;
Draft::~Draft() = default;

Status Draft::store(std::size_t offset, Bytes bytes) {
  RACKPOOL_TRY(state_->check_process());
  RACKPOOL_TRY(check_range(offset, bytes.size(), state_->value.size()));
  Member& member = *state_->member;
  member.port.register_thread();
  RACKPOOL_TRY(member.check_attached());
  std::ranges::copy(bytes, state_->value.begin() + static_cast<std::ptrdiff_t>(offset));
  return {};
}

Session::Session(std::unique_ptr<detail::SessionState> state) : state_(std::move(state)) {}
Session::Session(Session&&) noexcept = default;
Session& Session::operator=(Session&&) noexcept = default;
Session::~Session() = default;

ReadSection Session::begin_read() { return ReadSection(*state_); }

Result<ValueInfo> Session::get(Key key, MutableBytes output, std::size_t offset) {
  return get_value(*state_, key, output, offset);
}

Result<std::string> Session::get_string(Key key) {
  RACKPOOL_ASSIGN(versioned, get_versioned(key));
  return std::move(versioned.value);
}

// The string is allocated between two read sections, so the second may find a larger value.
Result<VersionedValue> Session::get_versioned(Key key) {
  std::string value(kChunkBytes, '\0');
  while (true) {
    RACKPOOL_ASSIGN(info, get(key, std::as_writable_bytes(std::span(value))));
    if (info.size > value.size()) {
      value.assign(std::max(info.size, 2 * value.size()), '\0');
      continue;
    }
    value.resize(info.size);
    value.shrink_to_fit();
    return VersionedValue{std::move(value), info.version, info.expiry};
  }
}

Status Session::get_batch(std::span<Lookup> lookups) { return get_values(*state_, lookups); }

Status Session::get_snapshot(std::span<Lookup> lookups) {
  if (state_->is_inherited()) return detail::fail_inherited_requests(lookups);
  return state_->get_snapshot(lookups);
}

Status Session::grow_index(
    std::uint64_t capacity,
    const std::function<void(std::uint64_t, std::uint64_t)>& report_progress) {
  RACKPOOL_TRY(check_attached());
  if (state_->get_sections().is_open())
    return make_error(ErrorCode::invalid_argument, "grow_index cannot wait inside a read section");
  return rackpool::grow_index(state_->get_member(), capacity, report_progress);
}

Result<Draft> Session::allocate(Key key, std::size_t value_size) {
  RACKPOOL_TRY(check_attached());
  RACKPOOL_ASSIGN(block_bytes, state_->get_writer().add_draft(key, value_size));
  return Draft(
      std::make_unique<detail::DraftState>(state_->share_member(), key, block_bytes, value_size));
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): publishing consumes the draft.
Result<Version> Session::publish(Draft draft, std::optional<Version> expected, ExpiryTime expiry) {
  detail::DraftState* state = draft.state_.get();
  if (state == nullptr || state->member != state_->share_member()) {
    if (state != nullptr) RACKPOOL_TRY(draft.store(0, {}));
    return make_error(ErrorCode::invalid_argument,
                      "the draft was not allocated on this session's node");
  }
  return put({state->tenant, state->name}, state->value, expected, expiry);
}

Result<Version> Session::put(Key key, Bytes value, std::optional<Version> expected,
                             ExpiryTime expiry) {
  RACKPOOL_TRY(state_->check_process());
  return state_->get_writer().put_value(key, value, expected, expiry);
}

Status Session::put_batch(std::span<Write> writes) {
  if (state_->is_inherited()) return detail::fail_inherited_requests(writes);
  return state_->get_writer().put_batch(writes);
}

Status Session::put_atomic(std::span<Write> writes) {
  if (state_->is_inherited()) return detail::fail_inherited_requests(writes);
  return state_->get_writer().put_atomic(writes);
}

Status Session::erase(Key key, std::optional<Version> expected) {
  RACKPOOL_TRY(state_->check_process());
  return state_->get_writer().erase_value(key, expected);
}

void Session::put_async(const Write& write, std::uint64_t tag) {
  state_->get_put_queue().submit_put(write, tag);
}

std::size_t Session::poll_completions(std::span<PutCompletion> completions) {
  return state_->get_put_queue().collect_completions(completions);
}

std::size_t Session::wait_for_completions(std::span<PutCompletion> completions) {
  return state_->get_put_queue().collect_completions(completions);
}

std::size_t Session::get_pending_put_count() const {
  return state_->get_put_queue().get_pending_count();
}

Result<ExpiryTime> Session::compute_expiry(Duration time_to_live) {
  RACKPOOL_TRY(state_->check_process());
  if (time_to_live <= Duration::zero()) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("time_to_live is ", time_to_live.count(), " ns, but must be positive"));
  }
  Member& member = state_->get_member();
  member.port.register_thread();
  const SectionStack::PacedCall call(state_->get_sections());
  return member.clock.compute_expiry(time_to_live);
}

Duration Session::get_time_to_live(ExpiryTime expiry) {
  if (state_->is_inherited()) return Duration::zero();
  state_->get_member().port.register_thread();
  return state_->get_member().clock.get_time_to_live(expiry);
}

bool detail::Access::is_direct(Session& session) {
  return get_state(session).get_member().port.is_direct();
}

Incarnation Session::get_incarnation() const { return state_->get_member().port.get_incarnation(); }

Status Session::check_attached() {
  RACKPOOL_TRY(state_->check_process());
  state_->get_member().port.register_thread();
  const SectionStack::PacedCall call(state_->get_sections());
  return state_->get_member().check_attached();
}

}  // namespace rackpool
