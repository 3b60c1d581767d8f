#include "services/registry/download.h"

#include <algorithm>
#include <charconv>

#include "core/base/errors.h"
#include "core/base/parallel.h"

namespace rackpool::registry {
namespace {

// glibc gives an allocation of kMappedTextBytes its own mapping, whose untouched pages cost
// nothing. A smaller one would stay resident in its thread's arena after it is freed.
constexpr std::size_t kMappedTextBytes = 32 << 20;
constexpr std::size_t kMaxArenaTextBytes = 1 << 20;

// Returns the decimal number that follows the first `delimiter` in `text`.
std::optional<std::uint64_t> parse_number_after(std::string_view text, char delimiter) {
  const std::size_t position = text.find(delimiter);
  std::uint64_t number = 0;
  if (position == std::string_view::npos ||
      std::from_chars(text.begin() + position + 1, text.end(), number).ec != std::errc()) {
    return std::nullopt;
  }
  return number;
}

}  // namespace

bool DocumentDownload::reserve_text(std::uint64_t size) {
  is_oversized_ = size > options_.max_bytes;
  if (is_oversized_) return false;
  is_cancelled_ = options_.wait_for_memory && !options_.wait_for_memory(size);
  if (!is_cancelled_ && size > kMaxArenaTextBytes) text_.reserve(kMappedTextBytes);
  return !is_cancelled_;
}

bool DocumentDownload::begin_body(const HttpResponse& response) {
  text_.clear();
  announced_digest_ = response.content_digest;
  return reserve_text(uses_head_ ? 0 : response.content_length.value_or(0));
}

bool DocumentDownload::read_body(Bytes bytes) {
  received_bytes_ += bytes.size();
  if (!reserve_text(text_.size() + bytes.size())) return false;
  text_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  return true;
}

std::vector<std::string> DocumentDownload::get_request_headers() const {
  return {"Accept: " + options_.accepted_types};
}

Attempt<void> DocumentDownload::load_cached_text() {
  const auto announced = ContentDigest::parse(announced_digest_);
  if (announced && options_.expected_digest.value_or(*announced) == *announced) {
    text_ = options_.find_cached_text(*announced);
    digest_ = compute_content_digest(to_bytes(text_), *announced);
    if (!text_.empty() && digest_ == *announced) return {};
  }
  return tl::unexpected(
      Failure{.error = {ErrorCode::not_found, "the document is not cached"}, .status = 200});
}

Attempt<void> DocumentDownload::finish_attempt() {
  if (uses_head_) return load_cached_text();
  if (is_cancelled_)
    return make_failure(ErrorCode::io_error, "the request was cancelled", Failure::Scope::call);
  if (is_oversized_) {
    return make_failure(
        ErrorCode::invalid_argument,
        concatenate("the response exceeds the limit of ", options_.max_bytes, " bytes"));
  }
  std::optional<ContentDigest> expected = options_.expected_digest;
  // The announced digest of a signed schema 1 manifest omits its signatures. The manifest parser
  // refuses that format with a clearer message.
  if (const auto announced = ContentDigest::parse(announced_digest_);
      !expected && announced && text_.find("\"fsLayers\"") == std::string::npos) {
    expected = *announced;
  }
  digest_ = compute_content_digest(to_bytes(text_), expected.value_or(ContentDigest()));
  if (expected && digest_ != *expected) {
    return make_failure(ErrorCode::corrupt,
                        concatenate("digest mismatch: expected ", expected->to_string(),
                                    ", but the response has ", digest_.to_string()));
  }
  const Status status = options_.check_text ? options_.check_text(text_) : Status{};
  if (!status) return tl::unexpected(Failure{status.error()});
  return {};
}

bool BlobDownload::reject_response(std::string message) {
  failure_ = Failure{{ErrorCode::corrupt, std::move(message)}};
  return false;
}

bool BlobDownload::begin_body(const HttpResponse& response) {
  failure_.reset();
  response_offset_ = 0;
  std::optional<std::uint64_t> actual_size = response.content_length;
  if (response.status == 206) {
    // Content-Range: bytes FIRST-LAST/SIZE
    const auto first_offset = parse_number_after(response.content_range, ' ');
    if (!first_offset || *first_offset > next_offset_) {
      return reject_response(
          concatenate("the response's Content-Range does not include offset ", next_offset_));
    }
    response_offset_ = *first_offset;
    actual_size = parse_number_after(response.content_range, '/');
  } else if (requires_stated_size_ && !actual_size) {
    return reject_response("the response has neither Content-Range nor Content-Length");
  }
  if (blob_size_ == kUnknownSize) blob_size_ = actual_size.value_or(kUnknownSize);
  if (actual_size && *actual_size != blob_size_) {
    return reject_response(concatenate("size mismatch: the manifest states ", blob_size_,
                                       " bytes, but the registry has ", *actual_size));
  }
  return true;
}

bool BlobDownload::read_body(Bytes bytes) {
  received_bytes_.fetch_add(bytes.size(), std::memory_order_relaxed);
  const std::uint64_t start = response_offset_;
  response_offset_ += bytes.size();
  if (response_offset_ > blob_size_) {
    return reject_response(concatenate("size mismatch: the blob exceeds the ", blob_size_,
                                       " bytes that the manifest states"));
  }
  const std::uint64_t end = std::min(response_offset_, get_end_offset());
  if (next_offset_ < get_end_offset()) {
    const Bytes part =
        end > next_offset_ ? bytes.subspan(next_offset_ - start, end - next_offset_) : Bytes();
    // The caller is libcurl, which an exception must not unwind.
    if (Status status = catch_exceptions([&] { return sink_(part); }); !status) {
      failure_ = Failure{std::move(status.error()), Failure::Scope::call};
      return false;
    }
    next_offset_ += part.size();
  }
  // A response that ends with the range is read to its end, which keeps its connection.
  return response_offset_ <= get_end_offset();
}

std::vector<std::string> BlobDownload::get_request_headers() const {
  if (next_offset_ == 0 && range_.length == blob_size_) return {};
  return {concatenate("Range: bytes=", next_offset_, "-", get_end_offset() - 1)};
}

Attempt<void> BlobDownload::finish_attempt() {
  if (failure_) return tl::unexpected(*failure_);
  if (next_offset_ == get_end_offset()) return {};
  return make_failure(
      ErrorCode::corrupt,
      concatenate("the blob is truncated at byte ", next_offset_, " of ", blob_size_),
      Failure::Scope::attempt);
}

}  // namespace rackpool::registry
