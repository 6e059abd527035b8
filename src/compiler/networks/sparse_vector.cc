#include "compiler/networks/sparse_vector.h"

#include <algorithm>
#include <cmath>

namespace keylease::compiler {
namespace {

constexpr size_t kMaxReturnedEntryCount = size_t{1} << 25;
constexpr uint64_t kExcessiveWork = uint64_t{1} << 40;

}  // namespace

SparseView SelectEntries(SparseView vector, size_t begin, size_t end) {
  const auto find_entry = [&](size_t index) {
    return std::ranges::partition_point(
        vector, [&](const SparseEntry& entry) { return entry.index < index; });
  };
  return {find_entry(begin), find_entry(end)};
}

double SumEntryMagnitudes(SparseView vector) {
  double sum = 0;
  for (const SparseEntry& entry : vector) sum += std::abs(entry.value);
  return sum;
}

double SumEntrySquares(SparseView vector) {
  double sum = 0;
  for (const SparseEntry& entry : vector) sum += entry.value * entry.value;
  return sum;
}

void SparseAccumulator::AddMultiple(double factor, SparseView addend) {
  if (factor == 0 || addend.empty()) return;
  sums_.resize(std::max<size_t>(sums_.size(), addend.back().index + 1));
  for (const auto [index, value] : addend) {
    if (sums_[index] == 0) indices_.push_back(index);
    sums_[index] += factor * value;
  }
}

SparseVector SparseAccumulator::TakeSum() {
  if (!std::ranges::is_sorted(indices_)) std::ranges::sort(indices_);
  SparseVector sum;
  sum.reserve(std::min(indices_.size(), sums_.size()));
  for (const uint32_t index : indices_) {
    if (sums_[index] != 0) sum.push_back({index, sums_[index]});
    sums_[index] = 0;
  }
  indices_.clear();
  returned_entry_count_ += sum.size();
  if (returned_entry_count_ > kMaxReturnedEntryCount) budget_.Charge(kExcessiveWork);
  return sum;
}

}  // namespace keylease::compiler
