// Lexical operations on slash-separated paths.
#pragma once

#include <string_view>
#include <vector>

namespace rackpool::image {

// Returns the components of `path` other than "." and empty ones.
[[nodiscard]] inline std::vector<std::string_view> split_path(std::string_view path) {
  std::vector<std::string_view> names;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    if (!name.empty() && name != ".") names.push_back(name);
    path.remove_prefix(std::min(path.size(), name.size() + 1));
  }
  return names;
}

// As split_path, but ".." removes the preceding component, if there is one.
[[nodiscard]] inline std::vector<std::string_view> normalize_path(std::string_view path) {
  std::vector<std::string_view> names = split_path(path);
  std::size_t size = 0;
  for (const std::string_view name : names) {
    if (name != "..") {
      names[size++] = name;
    } else if (size > 0) {
      --size;
    }
  }
  names.resize(size);
  return names;
}

}  // namespace rackpool::image
