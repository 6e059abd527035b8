// The one routine behind every key switch.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "ckks/evaluator/decomposition.h"

namespace keylease::ckks {

// The terms of Evaluator::SumRotations, for keys of any role, grouped by key.
class SwitchSchedule {
 public:
  struct Use {
    size_t sum_index;
    // May be null.
    const Plaintext* plaintext;
  };

  // A distinct key of the terms, or the unswitched input if `key` is null.
  struct Rotation {
    const BoundKey* key;
    bool is_identity;
    // Within the source tile.
    std::vector<uint16_t> source_indices;
    // By source tile: the tile of the result that it becomes.
    std::vector<size_t> target_tiles;
    std::vector<Use> uses;
  };

  SwitchSchedule(std::span<const RotationTerm> terms, const Parameters& parameters);

  std::span<const Rotation> GetRotations() const { return rotations_; }

 private:
  std::vector<Rotation> rotations_;
};

// The switches of one polynomial.
struct SwitchTask {
  const Polynomial* switched;
  // What a switch adds to the two polynomials of its result, before the automorphism. Each is null
  // or has the basis of `switched`. An unswitched term is (addends[0], switched).
  std::array<const Polynomial*, 2> addends;
  const SwitchSchedule* schedule;
  // By sum index, each of two polynomials over the split's basis.
  std::span<Ciphertext> sums;
  // Whether an earlier task has written the sums, so that this one adds to them.
  bool accumulates = false;
  // What the caller reads next, which the key products load into the cache.
  std::span<const ByteRange> next_operands;
};

// Runs the tasks without validation. They advance together prime by prime, and consecutive ones
// with one schedule tile by tile, so that what they share is read from memory once.
void RunSwitchTasks(const Context& context, const ParallelFor& parallel_for,
                    const DigitSplit& split, std::span<const SwitchTask> tasks);

}  // namespace keylease::ckks
