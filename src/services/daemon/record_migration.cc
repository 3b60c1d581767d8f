#include "services/daemon/record_migration.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>

#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "core/base/hash.h"
#include "core/base/units.h"
#include "services/image/catalog/catalog.h"
#include "services/mount/layers/mount_layout.h"
#include "services/mount/tree_record.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"
#include "services/support/record_directory_migration.h"

namespace rackpool::daemon {
namespace {

namespace fs = std::filesystem;
using image::Owner;
using nlohmann::json;

// One owner's record of an image.
struct ImageFile {
  image::ImageRecord record;
  // Such a record was kept for a tree that still used it.
  bool is_removed = false;
};

Result<std::vector<fs::path>> list_directory(const fs::path& directory) {
  std::error_code error;
  std::vector<fs::path> paths(fs::directory_iterator(directory, error), {});
  if (!error || error == std::errc::no_such_file_or_directory) return paths;
  return make_error(ErrorCode::io_error,
                    concatenate("cannot list ", directory, ": ", error.message()));
}

Result<std::string> read_whole_file(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error(concatenate("cannot open ", path));
  return read_descriptor(file.get(), path.native(), SIZE_MAX);
}

// The file has the CBOR map of image::encode_record, with the members "pin" and "is_removed".
std::optional<ImageFile> decode_image_file(std::string_view bytes) try {
  json document = json::from_cbor(bytes);
  const auto encode_document = [&] {
    std::string encoded;
    json::to_cbor(document, encoded);
    return encoded;
  };
  // Version 0.1.0 wrote no checksum.
  if (!document.contains("checksum")) document["checksum"] = hash_text(encode_document(), 0);
  std::optional<image::ImageRecord> record = image::decode_record(encode_document());
  if (!record) return std::nullopt;
  const std::string pin = document.at("pin");
  record->owner = pin.empty()           ? Owner::tag
                  : pin == "containerd" ? Owner::snapshotter
                                        : Owner::mount_command;
  record->credentials_sequence = record->sequence;
  return ImageFile{std::move(*record), document.at("is_removed")};
} catch (const json::exception&) {
  return std::nullopt;
}

// The file holds "1 <chain id> <tenant's byte count> <tenant>".
std::optional<mount::TreeKey> decode_tree_key(const std::string& text) {
  std::istringstream stream(text);
  std::uint32_t format_version = 0;
  std::string chain_id_text;
  std::size_t tenant_bytes = 0;
  (stream >> format_version >> chain_id_text >> tenant_bytes).ignore();
  std::string tenant(std::istreambuf_iterator<char>(stream), {});
  const auto chain_id = registry::Digest::parse(chain_id_text);
  if (!stream || format_version != 1 || tenant.size() != tenant_bytes || !chain_id)
    return std::nullopt;
  return mount::TreeKey{std::move(tenant), *chain_id};
}

class Migration {
 public:
  explicit Migration(image::Catalog& catalog) : catalog_(catalog) {}

  Status import_images(std::span<const fs::path> paths) {
    std::multimap<std::uint64_t, ImageFile> files_by_sequence;
    for (const fs::path& path : paths) {
      const Result<std::string> bytes = read_whole_file(path);
      if (!bytes) {
        spdlog::error("an image record is not migrated yet: {}", bytes.error().describe());
        has_unreadable_image_ = true;
        continue;
      }
      imported_paths_.push_back(path);
      if (FileReplacement::is_temporary_path(path)) continue;
      if (std::optional<ImageFile> file = decode_image_file(*bytes)) {
        files_by_sequence.emplace(file->record.sequence, std::move(*file));
      } else {
        spdlog::warn("deleting the incomplete or damaged image record {}", path.native());
      }
    }
    for (const auto& [sequence, file] : files_by_sequence) {
      RACKPOOL_TRY(catalog_.add_record(file.record));
      if (file.is_removed)
        RACKPOOL_TRY(catalog_.release_images({{file.record.make_lease_key(file.record.owner)}}));
    }
    return {};
  }

  // The layer numbers are not imported, because the next server replaces the FUSE mount.
  Status import_tree(const fs::path& directory) {
    const Result<std::string> text = read_whole_file(directory / "key");
    if (!text) {
      spdlog::error("a mount is not migrated yet: {}", text.error().describe());
      return {};
    }
    const auto number = parse_integer<std::uint64_t>(directory.filename().native());
    if (const auto key = decode_tree_key(*text); key && number) {
      if (has_unreadable_image_ && !catalog_.find_record(key->tenant, key->chain_id)) return {};
      image::LeaseChanges changes{{mount::TreeRecord{{*key, *number}}.encode_lease()}};
      if (::access((directory / "snapshotter").c_str(), F_OK) == 0)
        changes.written_leases.push_back({key->make_lease_key(Owner::snapshot)});
      RACKPOOL_TRY(catalog_.get_leases().commit_changes(std::move(changes)));
    } else {
      spdlog::warn("deleting the incomplete or damaged mount record {}", directory.native());
    }
    // Without "key", no later call looks at the other files.
    for (const char* name : {"key", "layers", "snapshotter", "command", "current"})
      imported_paths_.push_back(directory / name);
    return {};
  }

  // The deletions are durable too, so that no file returns after its image has been removed.
  Status delete_imported_files() const {
    RACKPOOL_TRY(catalog_.sync_records());
    std::set<fs::path> directories;
    for (const fs::path& path : imported_paths_) {
      if (::unlink(path.c_str()) != 0 && errno != ENOENT)
        return make_system_error(concatenate("cannot delete ", path));
      directories.insert(path.parent_path());
    }
    for (const fs::path& directory : directories) RACKPOOL_TRY(sync_file(directory));
    return {};
  }

 private:
  image::Catalog& catalog_;
  std::vector<fs::path> imported_paths_;
  bool has_unreadable_image_ = false;
};

}  // namespace

Status migrate_records(const ProcessLayout& layout, const registry::Client& client) {
  RACKPOOL_TRY(create_private_directory(layout.get_images_directory()));
  RACKPOOL_TRY(replace_old_record_directory(layout.get_images_directory()));
  const fs::path records_directory = layout.get_images_directory() / kUnmigratedDirectoryName;
  RACKPOOL_ASSIGN(image_paths, list_directory(records_directory));
  RACKPOOL_ASSIGN(tree_paths, list_directory(layout.get_mount_directory() / mount::kTreesName));
  std::erase_if(tree_paths, [](const fs::path& path) {
    return ::access((path / "key").c_str(), F_OK) != 0 && errno == ENOENT;
  });
  if (!image_paths.empty() || !tree_paths.empty()) {
    // Version 0.1.0 had its FUSE mount here.
    ::umount2((layout.get_mount_directory() / mount::kRootsName).c_str(),
              MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW);
    image::Catalog catalog(layout.get_images_directory(), client, get_system_clock());
    RACKPOOL_TRY(catalog.load_records());
    Migration migration(catalog);
    RACKPOOL_TRY(migration.import_images(image_paths));
    for (const fs::path& path : tree_paths) RACKPOOL_TRY(migration.import_tree(path));
    RACKPOOL_TRY(migration.delete_imported_files());
  }
  ::rmdir(records_directory.c_str());
  return {};
}

}  // namespace rackpool::daemon
