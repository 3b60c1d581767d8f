#include "services/image/unpack/posix_acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <vector>

namespace rackpool::image {
namespace {

using AclEntry = posix_acl_xattr_entry;

// POSIX_ACL_XATTR_VERSION.
constexpr std::string_view kAclHeader("\2\0\0\0", sizeof(posix_acl_xattr_header));

std::vector<AclEntry> decode_entries(std::string_view acl) {
  std::vector<AclEntry> entries((acl.size() - kAclHeader.size()) / sizeof(AclEntry));
  acl.copy(reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(AclEntry),
           kAclHeader.size());
  return entries;
}

std::string encode_entries(const std::vector<AclEntry>& entries) {
  return std::string(kAclHeader)
      .append(reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(AclEntry));
}

std::size_t count_entries(const std::vector<AclEntry>& entries, int tag) {
  return std::ranges::count(entries, tag, &AclEntry::e_tag);
}

bool are_entries_valid(const std::vector<AclEntry>& entries) {
  const std::size_t named_count =
      count_entries(entries, ACL_USER) + count_entries(entries, ACL_GROUP);
  const std::size_t mask_count = count_entries(entries, ACL_MASK);
  return std::ranges::is_sorted(entries, {}, &AclEntry::e_tag) &&
         std::ranges::all_of(entries, [](const AclEntry& entry) { return entry.e_perm <= 07; }) &&
         count_entries(entries, ACL_USER_OBJ) == 1 && count_entries(entries, ACL_GROUP_OBJ) == 1 &&
         count_entries(entries, ACL_OTHER) == 1 &&
         entries.size() == (mask_count == 1 ? 4 + named_count : 3);
}

}  // namespace

Result<std::optional<std::string>> normalize_acl(std::string_view value) {
  if (value.empty() || value == kAclHeader) return std::string();
  if (!value.starts_with(kAclHeader)) return std::nullopt;
  std::vector<AclEntry> entries = decode_entries(value);
  if (value.size() % sizeof(AclEntry) != kAclHeader.size() || !are_entries_valid(entries)) {
    return make_error(ErrorCode::corrupt, "the POSIX ACL is invalid");
  }
  for (AclEntry& entry : entries) {
    if (entry.e_tag != ACL_USER && entry.e_tag != ACL_GROUP) entry.e_id = ACL_UNDEFINED_ID;
  }
  return encode_entries(entries);
}

std::string apply_mode_to_acl(std::string_view acl, std::uint32_t mode) {
  std::vector<AclEntry> entries = decode_entries(acl);
  if (count_entries(entries, ACL_MASK) == 0) return {};
  for (AclEntry& entry : entries) {
    if (entry.e_tag == ACL_USER_OBJ) entry.e_perm = mode >> 6 & 07;
    if (entry.e_tag == ACL_MASK) entry.e_perm = mode >> 3 & 07;
    if (entry.e_tag == ACL_OTHER) entry.e_perm = mode & 07;
  }
  return encode_entries(entries);
}

}  // namespace rackpool::image
