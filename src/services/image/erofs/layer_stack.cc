#include "services/image/erofs/layer_stack.h"

#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "core/base/errors.h"
#include "services/image/format/path.h"
#include "services/image/unpack/archive_reader.h"
#include "services/image/unpack/posix_acl.h"
#include "services/registry/text.h"

namespace rackpool::image {
namespace {

constexpr std::string_view kWhiteoutPrefix = ".wh.";
constexpr std::string_view kOpaqueMarker = ".wh..wh..opq";
constexpr std::uint32_t kDefaultDirectoryMode = S_IFDIR | 0755;
// For lchown(2), this id keeps the current one.
constexpr std::uint32_t kUnchangedId = -1;
// The memory of one extended attribute, apart from its name and value.
constexpr std::uint64_t kXattrOverheadBytes = 64;
// The cost of an entry apart from its path, in lookups.
constexpr std::uint64_t kLookupsPerEntry = 8;
constexpr std::uint64_t kPathBytesPerLookup = 8;
constexpr std::size_t kMaxShortTargetBytes = 32;
// The intervals between calls of `on_progress_`.
constexpr std::uint64_t kProgressLookupCount = 4096;
constexpr std::uint64_t kProgressMetadataBytes = 1 << 20;

StackInode* find_child(const StackInode* directory, std::string_view name) {
  if (directory == nullptr) return nullptr;
  const auto found = directory->children.find(name);
  return found == directory->children.end() ? nullptr : found->second;
}

// Removes the entry `name` and everything below it.
void remove_entry(StackInode& parent, std::string_view name) {
  const auto removed = parent.children.extract(name);
  if (!removed) return;
  for (std::vector<StackInode*> pending{removed.mapped()}; !pending.empty();) {
    StackInode* const inode = pending.back();
    pending.pop_back();
    --inode->record.link_count;
    for (const auto& child : inode->children) pending.push_back(child.second);
  }
}

// Gives a new inode what Linux takes from its directory: the group, and the default ACL.
void inherit_from_parent(StackInode& inode, const StackInode& parent) {
  if ((parent.record.mode & S_ISGID) != 0) inode.record.gid = parent.record.gid;
  const auto default_acl = parent.xattrs.find(kDefaultAclName);
  if (default_acl == parent.xattrs.end() || S_ISLNK(inode.record.mode)) return;
  inode.xattrs[kAccessAclName] = default_acl->second;
  if (inode.is_directory()) inode.xattrs[kDefaultAclName] = default_acl->second;
}

std::uint64_t count_xattr_bytes(const StackInode& inode) {
  std::uint64_t size = 0;
  for (const auto& [name, value] : inode.xattrs) {
    size += kXattrOverheadBytes + name.size() + value.size();
  }
  return size;
}

}  // namespace

bool StackInode::is_whiteout() const {
  return S_ISCHR(record.mode) && record.first == 0 && record.second == 0;
}

bool StackInode::is_directory() const { return S_ISDIR(record.mode); }

void MergedInode::add_lower_inode(StackInode& inode) {
  if (is_complete) return;
  if (inode.is_directory() || (inodes.empty() && !inode.is_whiteout())) inodes.push_back(&inode);
  is_complete = !inode.is_directory() || inode.is_opaque;
}

Status LayerStack::add_layer(const LayerTable& layer, std::uint32_t first_page_index) {
  roots_.push_back(&create_inode(kDefaultDirectoryMode));
  for (const EntryRecord& entry : layer.entries) {
    if (Status status = apply_entry(layer, entry, first_page_index); !status) {
      return make_error(status.error().code,
                        concatenate("layer ", roots_.size(), ", entry ",
                                    registry::quote_text(layer.shared.get_string(entry.path)), ": ",
                                    status.error().message));
    }
  }
  return {};
}

Status LayerStack::apply_entry(const LayerTable& layer, const EntryRecord& entry,
                               std::uint32_t first_page_index) {
  Names names = normalize_path(layer.shared.get_string(entry.path));
  RACKPOOL_TRY(charge_lookups(kLookupsPerEntry + entry.path.length / kPathBytesPerLookup));
  if (names.empty()) return {};
  const std::string_view name = names.back();
  names.pop_back();
  RACKPOOL_ASSIGN(parent, create_parents(names));
  if (name.starts_with(kWhiteoutPrefix)) return apply_whiteout(*parent, name);

  const InodeRecord& header = entry.inode;
  StackInode* inode = find_child(parent, name);
  if (inode == nullptr || !inode->is_directory() || !S_ISDIR(header.mode)) {
    remove_entry(*parent, name);
    if ((header.mode & S_IFMT) == kNoFileType) return {};
    if ((header.mode & S_IFMT) == 0) {
      RACKPOOL_ASSIGN(target,
                      find_link_target(layer.shared.get_string({header.first, header.second})));
      inode = target;
    } else {
      inode = &create_inode(header.mode);
      inherit_from_parent(*inode, *parent);
      inode->record.size = header.size;
      inode->record.first = header.first + (S_ISREG(header.mode) ? first_page_index : 0);
      inode->record.second = header.second;
      if (S_ISLNK(header.mode)) {
        inode->link_target = layer.shared.get_string({header.first, header.second});
      }
    }
    RACKPOOL_TRY(link_inode(*parent, name, *inode));
  }
  RACKPOOL_TRY(apply_attributes(*inode, layer, header));
  return charge_metadata(count_xattr_bytes(*inode) + inode->link_target.size());
}

Status LayerStack::apply_attributes(StackInode& inode, const LayerTable& layer,
                                    const InodeRecord& header) {
  InodeRecord& record = inode.record;
  if (header.uid != kUnchangedId) record.uid = header.uid;
  if (header.gid != kUnchangedId) record.gid = header.gid;
  record.modification_time_ns = header.modification_time_ns;
  record.mode = (record.mode & S_IFMT) | (S_ISLNK(record.mode) ? 0777 : header.mode & ALLPERMS);
  if (!inode.is_directory()) inode.xattrs.erase("security.capability");
  for (const auto& xattr : layer.shared.xattrs.subspan(header.first_xattr, header.xattr_count)) {
    RACKPOOL_TRY(set_xattr(inode, layer.shared.get_string(xattr.name),
                           layer.shared.get_string(xattr.value)));
  }
  update_access_acl(inode);
  return {};
}

Status LayerStack::set_xattr(StackInode& inode, std::string_view name, std::string_view value) {
  const std::uint32_t mode = inode.record.mode;
  if (name != kAccessAclName && name != kDefaultAclName) {
    if (S_ISREG(mode) || S_ISDIR(mode) || !name.starts_with("user.")) inode.xattrs[name] = value;
    return {};
  }
  if (S_ISLNK(mode) || (name == kDefaultAclName && !S_ISDIR(mode))) return {};
  RACKPOOL_ASSIGN(acl, normalize_acl(value));
  if (acl) store_acl(inode, name, *acl);
  return {};
}

void LayerStack::update_access_acl(StackInode& inode) {
  const auto acl = inode.xattrs.find(kAccessAclName);
  if (acl == inode.xattrs.end()) return;
  store_acl(inode, kAccessAclName, apply_mode_to_acl(acl->second, inode.record.mode));
}

void LayerStack::store_acl(StackInode& inode, std::string_view name, const std::string& acl) {
  if (acl.empty()) {
    inode.xattrs.erase(name);
  } else {
    inode.xattrs[name] = *acls_.insert(acl).first;
  }
}

Status LayerStack::apply_whiteout(StackInode& parent, std::string_view name) {
  if (name == kOpaqueMarker) {
    parent.is_opaque = true;
    return {};
  }
  name.remove_prefix(kWhiteoutPrefix.size());
  if (name.empty() || name == "." || name == "..") {
    return make_error(ErrorCode::corrupt, "the whiteout names no file");
  }
  // containerd unpacks the bottom layer without overlayfs, where a whiteout deletes its target.
  if (roots_.size() == 1) {
    remove_entry(parent, name);
    return {};
  }
  // A whiteout applies to lower layers only.
  if (StackInode* const existing = find_child(&parent, name)) {
    existing->is_opaque = true;
    return {};
  }
  return link_inode(parent, name, create_inode(S_IFCHR));
}

Result<StackInode*> LayerStack::find_link_target(std::string_view target) {
  const auto report_error = [&](std::string_view problem) {
    return make_error(ErrorCode::corrupt, concatenate("the hard link's target ",
                                                      registry::quote_text(target), " ", problem));
  };
  Names names = split_path(target);
  if (names.empty()) return report_error("is a directory");
  RACKPOOL_ASSIGN(path, resolve_links(*roots_.back(), std::span(names).first(names.size() - 1)));
  path.names.push_back(names.back());

  MergedInode current{get_roots()};
  for (const std::string_view name : path.names) {
    RACKPOOL_TRY(charge_lookups(current.inodes.size()));
    MergedInode child;
    for (const StackInode* directory : current.inodes) {
      if (StackInode* const inode = find_child(directory, name)) child.add_lower_inode(*inode);
    }
    current = std::move(child);
  }
  if (current.inodes.empty()) return report_error("does not exist");
  StackInode* const inode = current.inodes.front();
  if (inode->is_directory()) return report_error("is a directory");
  if (inode == find_child(path.inode, names.back())) return inode;

  // The target is in a lower layer. As overlayfs would, copy it up first.
  StackInode& copy = create_inode(0);
  copy = *inode;
  copy.record.link_count = 0;
  path.names.pop_back();
  RACKPOOL_ASSIGN(parent, create_parents(path.names));
  RACKPOOL_TRY(link_inode(*parent, names.back(), copy));
  return &copy;
}

Result<LayerStack::ResolvedPath> LayerStack::resolve_links(
    StackInode& root, std::span<const std::string_view> names) {
  std::vector<std::string_view> pending(names.rbegin(), names.rend());
  std::vector<StackInode*> ancestors{&root};
  ResolvedPath path;
  for (int link_count = 0; !pending.empty();) {
    const std::string_view name = pending.back();
    pending.pop_back();
    RACKPOOL_TRY(charge_lookups(1));
    StackInode* const child = find_child(ancestors.back(), name);
    if (name == "..") {
      if (!path.names.empty()) path.names.pop_back();
    } else if (child == nullptr || !S_ISLNK(child->record.mode)) {
      path.names.push_back(name);
      ancestors.push_back(child);
    } else if (++link_count > kMaxSymbolicLinkCount) {
      return make_error(ErrorCode::corrupt, "the path has too many symbolic links");
    } else {
      if (child->link_target.starts_with('/')) path.names.clear();
      const auto target_names = split_link_target(*child);
      pending.insert(pending.end(), target_names.rbegin(), target_names.rend());
    }
    ancestors.resize(path.names.size() + 1);
  }
  path.inode = ancestors.back();
  return path;
}

LayerStack::Names LayerStack::split_link_target(const StackInode& link) {
  if (link.link_target.size() <= kMaxShortTargetBytes) return split_path(link.link_target);
  const auto [entry, is_new] = compact_targets_.try_emplace(&link);
  if (is_new) {
    for (const std::string_view name : split_path(link.link_target)) {
      entry->second.append(name).push_back('/');
    }
  }
  return split_path(entry->second);
}

Result<StackInode*> LayerStack::create_parents(const Names& names) {
  // Almost every entry is in a directory that its layer has created already.
  StackInode* directory = roots_.back();
  for (const std::string_view name : names) directory = find_child(directory, name);
  if (directory != nullptr && directory->is_directory()) return directory;

  RACKPOOL_ASSIGN(path, resolve_links(*roots_.back(), names));
  std::size_t path_bytes = 0;
  directory = roots_.back();
  for (std::size_t index = 0; index < path.names.size(); ++index) {
    path_bytes += path.names[index].size() + 1;
    RACKPOOL_TRY(check_limit("the resolved path length", path_bytes, kMaxPathBytes));
    StackInode* child = find_child(directory, path.names[index]);
    if (child == nullptr) {
      child = &create_inode(kDefaultDirectoryMode);
      inherit_from_parent(*child, *directory);
      RACKPOOL_TRY(inherit_attributes(*child, std::span(path.names).first(index + 1)));
      update_access_acl(*child);
      RACKPOOL_TRY(charge_metadata(count_xattr_bytes(*child)));
      RACKPOOL_TRY(link_inode(*directory, path.names[index], *child));
    } else if (!child->is_directory()) {
      return make_error(ErrorCode::corrupt,
                        concatenate("the parent ", registry::quote_text(path.names[index]),
                                    " is not a directory"));
    }
    directory = child;
  }
  return directory;
}

Status LayerStack::inherit_attributes(StackInode& directory,
                                      std::span<const std::string_view> names) {
  for (StackInode* root : roots_ | std::views::reverse | std::views::drop(1)) {
    RACKPOOL_TRY(charge_lookups(1));
    if (find_child(root, names.front()) == nullptr) continue;
    RACKPOOL_ASSIGN(path, resolve_links(*root, names));
    if (path.inode == nullptr) continue;
    if (!path.inode->is_directory()) break;
    directory.record = path.inode->record;
    for (const auto& [name, value] : path.inode->xattrs) directory.xattrs[name] = value;
    break;
  }
  return {};
}

StackInode& LayerStack::create_inode(std::uint32_t mode) {
  StackInode& inode = inodes_.emplace_back(&memory_);
  inode.record.mode = mode;
  return inode;
}

Status LayerStack::link_inode(StackInode& parent, std::string_view name, StackInode& inode) {
  RACKPOOL_TRY(check_limit("a file name length", name.size(), kMaxNameBytes));
  // A zero byte ends the last name of an EROFS directory block.
  if (name.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::corrupt, "a file name contains a zero byte");
  }
  RACKPOOL_TRY(check_limit("the image's entry count", ++entry_count_, limits_.max_entry_count));
  if (!parent.children.emplace(name, &inode).second) {
    return make_error(ErrorCode::corrupt, "the hard link names itself");
  }
  ++inode.record.link_count;
  return charge_metadata(name.size());
}

Status LayerStack::charge_lookups(std::uint64_t count) {
  lookup_count_ += count;
  if (lookup_count_ % kProgressLookupCount < count) RACKPOOL_TRY(on_progress_());
  if (lookup_count_ <= limits_.max_lookup_count) return {};
  return make_error(ErrorCode::invalid_argument,
                    concatenate("resolving the image's paths exceeds the limit of ",
                                limits_.max_lookup_count, " lookups"));
}

Status LayerStack::charge_metadata(std::uint64_t size) {
  metadata_bytes_ += size;
  if (metadata_bytes_ % kProgressMetadataBytes < size) RACKPOOL_TRY(on_progress_());
  return check_limit("the size of the image's names and attributes", metadata_bytes_,
                     limits_.max_metadata_bytes);
}

}  // namespace rackpool::image
