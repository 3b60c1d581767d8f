#pragma once

#include <string>
#include <vector>

namespace rackpool::cli {

using TableRow = std::vector<std::string>;

// Returns `rows` as lines with left-aligned columns.
[[nodiscard]] std::string format_table(const std::vector<TableRow>& rows);
// Replaces control characters by \xNN, so that users' text cannot act on a terminal.
[[nodiscard]] std::string escape_text(std::string_view text);
// Returns "-" if `total` is 0.
[[nodiscard]] std::string format_percentage(std::uint64_t part, std::uint64_t total);

}  // namespace rackpool::cli
