// This is the cutting stock problem, with at most 113 sizes. Its linear relaxation is solved by
// column generation and rounded down, which is repeated for the blocks that remain.
#include "core/base/segment_packing.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace rackpool {
namespace {

// A segment's size in units. Every planned size class is a whole number of them.
constexpr std::uint64_t kUnitCount = 2048;
constexpr double kEpsilon = 1e-7;

struct Demand {
  std::uint64_t block_bytes;
  std::uint64_t unit_count;
  std::uint64_t block_count;

  [[nodiscard]] std::uint64_t get_max_count_per_segment() const {
    return std::min(block_count, kUnitCount / unit_count);
  }
};

// One number for each demand.
using Vector = std::vector<double>;

// A pattern of the basis, with its row of the inverse matrix.
struct Column {
  Vector block_counts;
  double segment_count;
  Vector inverse_row;
};

double compute_dot_product(const Vector& first, const Vector& second) {
  return std::inner_product(first.begin(), first.end(), second.begin(), 0.0);
}

// Solves the bounded knapsack problem: returns the pattern with the highest sum of `prices`.
Vector find_best_pattern(const std::vector<Demand>& demands, const Vector& prices) {
  struct Item {
    std::size_t demand_index;
    std::uint64_t block_count;
    std::vector<std::uint8_t> is_taken = std::vector<std::uint8_t>(kUnitCount + 1);
  };
  std::vector<Item> items;
  Vector best_prices(kUnitCount + 1);
  for (std::size_t index = 0; index < demands.size(); ++index) {
    if (prices[index] <= kEpsilon) continue;
    std::uint64_t remaining_count = demands[index].get_max_count_per_segment();
    for (std::uint64_t count = 1; remaining_count != 0; count *= 2) {
      Item& item = items.emplace_back(Item{index, std::min(count, remaining_count)});
      remaining_count -= item.block_count;
      const std::uint64_t unit_count = item.block_count * demands[index].unit_count;
      const double price = static_cast<double>(item.block_count) * prices[index];
      for (std::uint64_t capacity = kUnitCount; capacity >= unit_count; --capacity) {
        const double total_price = best_prices[capacity - unit_count] + price;
        item.is_taken[capacity] = total_price > best_prices[capacity] ? 1 : 0;
        best_prices[capacity] = std::max(best_prices[capacity], total_price);
      }
    }
  }
  Vector pattern(demands.size());
  std::uint64_t capacity = kUnitCount;
  for (auto item = items.rbegin(); item != items.rend(); ++item) {
    if (item->is_taken[capacity] == 0) continue;
    pattern[item->demand_index] += static_cast<double>(item->block_count);
    capacity -= item->block_count * demands[item->demand_index].unit_count;
  }
  return pattern;
}

// One step of the revised simplex method. Returns false if `pattern` can replace no column.
bool add_to_basis(std::vector<Column>& basis, Vector pattern) {
  Vector direction;
  std::size_t pivot_index = basis.size();
  double min_ratio = INFINITY;
  for (std::size_t index = 0; index < basis.size(); ++index) {
    const double step =
        direction.emplace_back(compute_dot_product(basis[index].inverse_row, pattern));
    if (step <= kEpsilon || basis[index].segment_count / step >= min_ratio) continue;
    min_ratio = basis[index].segment_count / step;
    pivot_index = index;
  }
  if (pivot_index == basis.size()) return false;
  Column& pivot = basis[pivot_index];
  pivot.block_counts = std::move(pattern);
  pivot.segment_count = min_ratio;
  for (double& element : pivot.inverse_row) element /= direction[pivot_index];
  for (std::size_t index = 0; index < basis.size(); ++index) {
    if (index == pivot_index) continue;
    Column& column = basis[index];
    column.segment_count = std::max(column.segment_count - direction[index] * min_ratio, 0.0);
    for (std::size_t element = 0; element < basis.size(); ++element)
      column.inverse_row[element] -= direction[index] * pivot.inverse_row[element];
  }
  return true;
}

// Returns patterns with fractional numbers of segments, whose sum is minimal.
std::vector<Column> solve_relaxation(const std::vector<Demand>& demands) {
  const std::size_t size = demands.size();
  std::vector<Column> basis(size, {Vector(size), 0, Vector(size)});
  double min_segment_count = 0;
  for (std::size_t index = 0; index < size; ++index) {
    const auto count = static_cast<double>(demands[index].get_max_count_per_segment());
    basis[index].block_counts[index] = count;
    basis[index].segment_count = static_cast<double>(demands[index].block_count) / count;
    basis[index].inverse_row[index] = 1 / count;
    min_segment_count +=
        static_cast<double>(demands[index].block_count * demands[index].unit_count) / kUnitCount;
  }
  // A degenerate basis could cycle.
  for (std::size_t iteration = 0; iteration < 50 * size; ++iteration) {
    Vector prices(size);
    double segment_count = 0;
    for (const Column& column : basis) {
      std::ranges::transform(prices, column.inverse_row, prices.begin(), std::plus());
      segment_count += column.segment_count;
    }
    Vector pattern = find_best_pattern(demands, prices);
    // Farley's bound. The last iterations would gain too little for their time.
    min_segment_count =
        std::max(min_segment_count, segment_count / compute_dot_product(pattern, prices));
    if (segment_count - min_segment_count < 0.05 || !add_to_basis(basis, std::move(pattern))) break;
  }
  return basis;
}

// Moves the blocks of up to `segment_count` segments from `blocks` to `patterns`.
void take_blocks(const std::vector<Demand>& demands, const Vector& block_counts,
                 std::uint64_t segment_count, BlockCounts& blocks,
                 std::vector<SegmentPattern>& patterns) {
  SegmentPattern pattern{{}, segment_count};
  for (std::size_t index = 0; index < demands.size(); ++index) {
    const std::uint64_t block_bytes = demands[index].block_bytes;
    const auto count =
        std::min<std::uint64_t>(std::llround(block_counts[index]), blocks[block_bytes]);
    if (count == 0) continue;
    pattern.blocks[block_bytes] = count;
    pattern.segment_count = std::min(pattern.segment_count, blocks[block_bytes] / count);
  }
  if (pattern.blocks.empty()) return;
  for (const auto& [block_bytes, count] : pattern.blocks)
    blocks[block_bytes] -= count * pattern.segment_count;
  patterns.push_back(std::move(pattern));
}

}  // namespace

std::vector<SegmentPattern> plan_segment_packing(BlockCounts blocks, std::uint64_t segment_bytes) {
  std::vector<SegmentPattern> patterns;
  while (true) {
    std::vector<Demand> demands;
    for (const auto& [block_bytes, count] : blocks) {
      if (count == 0) continue;
      demands.push_back({block_bytes, (block_bytes * kUnitCount - 1) / segment_bytes + 1, count});
    }
    if (demands.empty()) return patterns;
    std::vector<Column> basis = solve_relaxation(demands);
    std::ranges::sort(basis, std::greater(), &Column::segment_count);
    // The first pattern is rounded up if necessary, so that each round takes some blocks.
    basis.front().segment_count = std::max(basis.front().segment_count, 1.0);
    for (const Column& column : basis) {
      const auto segment_count = static_cast<std::uint64_t>(column.segment_count + kEpsilon);
      if (segment_count == 0) break;
      take_blocks(demands, column.block_counts, segment_count, blocks, patterns);
    }
  }
}

}  // namespace rackpool
