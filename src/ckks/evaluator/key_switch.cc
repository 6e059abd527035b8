// Each limb of the result depends on that limb of the keys and plaintexts only, so the work goes
// limb by limb, and within a limb tile by tile: the digits of a tile are transformed and then
// multiplied by every key while they are still in the L2 cache.

#include "ckks/evaluator/key_switch.h"

#include <algorithm>
#include <array>

#include "ckks/evaluator/decomposition.h"
#include "ckks/keys/seed_expander.h"
#include "ckks/ring/automorphism.h"
#include "ckks/ring/limb_operations.h"

namespace keylease::ckks {
namespace {

// With one key, the digits that are transformed before they are multiplied.
constexpr size_t kMaxGroupSize = 8;

// A distinct key of the terms, or the unrotated input if `key` is null.
struct Rotation {
  const BoundKey* key;
  // Within the source tile.
  std::vector<uint16_t> source_indices;
  // By source tile: the tile of the result that it becomes.
  std::vector<size_t> target_tiles;
  size_t term_count = 0;
};

struct SumTerm {
  size_t rotation_index;
  const Plaintext* plaintext;
};

// The terms, grouped by key and by sum.
struct Schedule {
  std::vector<Rotation> rotations;
  std::vector<std::vector<SumTerm>> sums;

  // Whether a sum is one rotation that nothing else uses, and can be written in place.
  bool IsDirect(size_t sum_index) const {
    const std::vector<SumTerm>& terms = sums[sum_index];
    return terms.size() == 1 && terms[0].plaintext == nullptr &&
           rotations[terms[0].rotation_index].term_count == 1;
  }
};

Rotation MakeRotation(const BoundKey* key, size_t degree) {
  if (key == nullptr) return {key};
  const uint32_t element = std::max(key->GetSlice().galois_element(), kIdentityGaloisElement);
  const size_t tile_size = GetTileSize(degree);
  Rotation rotation{key, ComputeSourceIndices(degree, element),
                    std::vector<size_t>(degree / tile_size)};
  for (size_t tile = 0; tile < rotation.target_tiles.size(); ++tile) {
    rotation.target_tiles[rotation.source_indices[tile * tile_size] / tile_size] = tile;
  }
  for (uint16_t& index : rotation.source_indices) index &= tile_size - 1;
  return rotation;
}

Schedule MakeSchedule(std::span<const RotationTerm> terms, size_t sum_count, size_t degree) {
  Schedule schedule{{}, std::vector<std::vector<SumTerm>>(sum_count)};
  std::vector<Rotation>& rotations = schedule.rotations;
  for (const RotationTerm& term : terms) {
    size_t index = 0;
    while (index < rotations.size() && rotations[index].key != term.key) ++index;
    if (index == rotations.size()) rotations.push_back(MakeRotation(term.key, degree));
    ++rotations[index].term_count;
    schedule.sums[term.sum_index].push_back({index, term.plaintext});
  }
  return schedule;
}

// Computes one limb of every sum, for one input.
class LimbSwitcher {
 public:
  LimbSwitcher(const Context& context, const Schedule& schedule, const Decomposition& decomposition,
               size_t limb_index, std::vector<Ciphertext>& sums)
      : context_(context),
        schedule_(schedule),
        decomposition_(decomposition),
        input_(decomposition.GetInput()),
        sums_(sums),
        limb_index_(limb_index),
        limb_count_(input_.GetLimbCount()),
        degree_(context.GetRingDegree()),
        tile_size_(GetTileSize(degree_)),
        kernels_(context.GetKernels(limb_index, limb_count_)),
        rotated_(schedule.rotations.size()) {}

  void Run() {
    AssignRotatedLimbs();
    for (size_t index = 0; index < rotated_.size(); ++index) {
      if (schedule_.rotations[index].key != nullptr) {
        AddKeyedRotation(schedule_.rotations[index], rotated_[index]);
      } else {
        LiftInput(rotated_[index]);
      }
    }
    std::span<const Digit> digits = decomposition_.GetDigits();
    for (; !digits.empty() && !keyed_rotations_.empty(); digits = digits.subspan(group_.size())) {
      group_ = digits.first(GetGroupSize(digits.size()));
      SwitchGroup();
    }
    AccumulateSums();
  }

 private:
  using Digit = Decomposition::Digit;
  using LimbPair = std::array<uint64_t*, 2>;

  struct KeyedRotation {
    const Rotation* rotation;
    LimbPair outputs;
    size_t tile_bytes;
    // By data prime and half. The second half of a seeded key is null.
    std::vector<std::array<const uint8_t*, 2>> key_limbs;

    // The tile of a half that multiplies `source_tile` of a digit, or null if it is not resident.
    const uint8_t* GetKeyTile(size_t prime_index, size_t half, size_t source_tile) const {
      const uint8_t* limb = key_limbs[prime_index][half];
      return limb == nullptr ? nullptr : limb + rotation->target_tiles[source_tile] * tile_bytes;
    }
  };

  void AddKeyedRotation(const Rotation& rotation, const LimbPair& outputs) {
    const BoundKey& key = *rotation.key;
    KeyedRotation& keyed = keyed_rotations_.emplace_back(KeyedRotation{&rotation, outputs});
    keyed.tile_bytes = key.GetStorage() == KeyStorage::kWords ? tile_size_ * sizeof(uint64_t)
                                                              : kernels_.GetPackedBytes(tile_size_);
    keyed.key_limbs.resize(limb_count_);
    for (size_t index = 0; index < limb_count_; ++index) {
      keyed.key_limbs[index] = key.GetLimbs(index, limb_index_, limb_count_);
    }
  }

  // A small group stays in the L3 cache until it is multiplied. With several keys, each group would
  // cost a pass over every key's result.
  size_t GetGroupSize(size_t remaining_count) const {
    if (keyed_rotations_.size() > 1) return remaining_count;
    const size_t group_count = (remaining_count + kMaxGroupSize - 1) / kMaxGroupSize;
    return (remaining_count + group_count - 1) / group_count;
  }

  size_t GetFirstPrime() const { return group_.front().primes.begin; }
  bool IsOwnDigit(const Digit& digit) const {
    return digit.primes.begin <= limb_index_ && limb_index_ < digit.primes.end;
  }

  // Each phase loads what the next one reads.
  void SwitchGroup() {
    digit_terms_.resize(group_.back().primes.end - GetFirstPrime());
    const size_t transform_count =
        group_.size() - std::count_if(group_.begin(), group_.end(),
                                      [&](const Digit& digit) { return IsOwnDigit(digit); });
    while (transforms_.size() < transform_count) transforms_.push_back(AllocateLimb());
    const size_t tile_count = degree_ / tile_size_;
    PrefetchQueue no_prefetch;
    if (tile_count > 1) BeginTransforms(no_prefetch);
    for (size_t tile = 0; tile < tile_count; ++tile) {
      ListProductOperands(keyed_rotations_.front(), tile);
      ListInputTiles(tile);
      prefetch_list_.LoadDuring(kPrefetchingPassCount * transform_count * tile_size_,
                                [&](PrefetchQueue& queue) {
                                  if (tile_count == 1) BeginTransforms(queue);
                                  FinishTransforms(tile, queue);
                                });
      for (size_t index = 0; index < keyed_rotations_.size(); ++index) {
        if (index + 1 < keyed_rotations_.size()) {
          ListProductOperands(keyed_rotations_[index + 1], tile);
        } else if (tile + 1 < tile_count) {
          for (const uint64_t* limb : std::span(transforms_).first(transform_count)) {
            prefetch_list_.Add(limb + (tile + 1) * tile_size_, tile_size_);
          }
        }
        MultiplyKey(keyed_rotations_[index], tile);
      }
    }
  }

  uint64_t* AllocateLimb() { return scratch_.emplace_back(degree_ * sizeof(uint64_t)).GetData(); }

  LimbPair GetSumLimbs(size_t sum_index) const {
    std::vector<Polynomial>& polynomials = sums_[sum_index].polynomials;
    return {polynomials[0].GetLimb(limb_index_).data(), polynomials[1].GetLimb(limb_index_).data()};
  }

  // From the start of `tile`. Null where an input over Q has no limb.
  const uint64_t* GetInputLimb(size_t polynomial_index, size_t tile = 0) const {
    const Polynomial& polynomial = input_.polynomials[polynomial_index];
    return limb_index_ < polynomial.GetTotalLimbCount()
               ? polynomial.GetLimb(limb_index_).data() + tile * tile_size_
               : nullptr;
  }

  uint64_t GetInputFactor() const {
    return input_.GetBasis() == Basis::kQP ? 1 : GetLiftFactor(context_, kernels_, Basis::kQP);
  }

  void AssignRotatedLimbs() {
    for (size_t index = 0; index < sums_.size(); ++index) {
      if (!schedule_.IsDirect(index)) continue;
      rotated_[schedule_.sums[index][0].rotation_index] = GetSumLimbs(index);
    }
    for (LimbPair& limbs : rotated_) {
      if (limbs[0] == nullptr) limbs = {AllocateLimb(), AllocateLimb()};
    }
  }

  void LiftInput(const LimbPair& outputs) const {
    for (size_t half = 0; half < 2; ++half) {
      if (const uint64_t* limb = GetInputLimb(half)) {
        kernels_.Scale(limb, GetInputFactor(), 0, degree_, outputs[half]);
      } else {
        std::fill_n(outputs[half], degree_, 0);
      }
    }
  }

  // The polynomials that are added to the first group's product instead of being switched.
  std::array<const uint64_t*, 2> GetAddends(size_t tile) const {
    std::array<const uint64_t*, 2> addends{};
    for (size_t half = 0; half + 1 < input_.polynomials.size() && GetFirstPrime() == 0; ++half) {
      addends[half] = GetInputLimb(half, tile);
    }
    return addends;
  }

  // What the products of all keys read of the input.
  void ListInputTiles(size_t tile) {
    for (const uint64_t* addend : GetAddends(tile)) prefetch_list_.Add(addend, tile_size_);
    for (const Digit& digit : group_) {
      if (!IsOwnDigit(digit)) continue;
      prefetch_list_.Add(decomposition_.GetLimb(limb_index_) + tile * tile_size_, tile_size_);
    }
  }

  void ListProductOperands(const KeyedRotation& keyed, size_t source_tile) {
    const size_t offset = keyed.rotation->target_tiles[source_tile] * tile_size_;
    for (size_t half = 0; half < 2; ++half) {
      for (size_t index = 0; index < digit_terms_.size(); ++index) {
        prefetch_list_.Add(keyed.GetKeyTile(GetFirstPrime() + index, half, source_tile),
                           keyed.tile_bytes);
      }
      prefetch_list_.Add(keyed.outputs[half] + offset, tile_size_);
    }
    prefetch_list_.Add(keyed.rotation->source_indices.data() + offset, tile_size_);
  }

  void BeginTransforms(PrefetchQueue& queue) {
    auto transform = transforms_.begin();
    for (const Digit& digit : group_) {
      if (IsOwnDigit(digit)) continue;
      kernels_.BeginForwardNtt(digit.remainder.GetCoefficients(), degree_, *transform++, queue);
    }
  }

  // Completes one tile of the NTT of each digit in the group.
  void FinishTransforms(size_t tile, PrefetchQueue& queue) {
    auto transform = transforms_.begin();
    for (const Digit& digit : group_) {
      const uint64_t* residues = nullptr;
      if (IsOwnDigit(digit)) {
        residues = decomposition_.GetLimb(limb_index_) + tile * tile_size_;
      } else {
        // Every finished tile replaces the first, which is still cached.
        kernels_.FinishForwardNtt(*transform, degree_, tile, Reduction::kLazy, *transform, queue);
        residues = *transform++;
      }
      for (size_t index = digit.primes.begin; index < digit.primes.end; ++index) {
        digit_terms_[index - GetFirstPrime()].digit = residues;
      }
    }
  }

  void ExpandUniformTiles(const BoundKey& key, size_t target_tile, PrefetchQueue& queue) {
    SeedExpander expander(context_, key.GetHeader().seed());
    for (size_t index = 0; index < digit_terms_.size(); ++index) {
      if (index == uniform_tiles_.size()) {
        uniform_tiles_.emplace_back(tile_size_ * sizeof(uint64_t));
      }
      auto* packed = uniform_tiles_[index].GetData<uint8_t>();
      expander.ExpandTile(GetFirstPrime() + index, limb_index_, limb_count_, target_tile, packed,
                          queue);
      digit_terms_[index].key_halves[1] = packed;
    }
  }

  void MultiplyKey(const KeyedRotation& keyed, size_t source_tile) {
    for (size_t index = 0; index < digit_terms_.size(); ++index) {
      for (size_t half = 0; half < 2; ++half) {
        digit_terms_[index].key_halves[half] =
            keyed.GetKeyTile(GetFirstPrime() + index, half, source_tile);
      }
    }
    const Rotation& rotation = *keyed.rotation;
    const size_t target_tile = rotation.target_tiles[source_tile];
    const size_t offset = target_tile * tile_size_;
    const KeyStorage storage = rotation.key->GetStorage();
    const std::array<const uint64_t*, 2> addends = GetAddends(source_tile);
    const KeyProduct product{.terms = digit_terms_.data(),
                             .term_count = digit_terms_.size(),
                             .is_key_packed = storage != KeyStorage::kWords,
                             .source_indices = rotation.source_indices.data() + offset,
                             .addends = {addends[0], addends[1]},
                             .addend_factor = GetInputFactor(),
                             .outputs = {keyed.outputs[0] + offset, keyed.outputs[1] + offset},
                             .accumulates = GetFirstPrime() > 0};
    const bool is_seeded = storage == KeyStorage::kSeeded;
    const size_t residue_count = (is_seeded ? 2 : 1) * digit_terms_.size() * tile_size_;
    prefetch_list_.LoadDuring(residue_count, [&](PrefetchQueue& queue) {
      if (is_seeded) ExpandUniformTiles(*rotation.key, target_tile, queue);
      kernels_.MultiplyKey(product, tile_size_, queue);
    });
  }

  void AddRotations(const std::vector<SumTerm>& terms, const LimbPair& outputs) const {
    for (size_t half = 0; half < 2; ++half) {
      const uint64_t* sum = rotated_[terms[0].rotation_index][half];
      if (terms.size() == 1) std::copy_n(sum, degree_, outputs[half]);
      for (size_t index = 1; index < terms.size(); ++index) {
        kernels_.Add(sum, rotated_[terms[index].rotation_index][half], degree_, outputs[half]);
        sum = outputs[half];
      }
    }
  }

  void AccumulateSums() const {
    std::vector<std::vector<ProductTerm>> products(sums_.size());
    for (size_t index = 0; index < sums_.size(); ++index) {
      const std::vector<SumTerm>& terms = schedule_.sums[index];
      if (terms[0].plaintext == nullptr) {
        if (!schedule_.IsDirect(index)) AddRotations(terms, GetSumLimbs(index));
        continue;
      }
      products[index].reserve(terms.size());
      for (const SumTerm& term : terms) {
        const LimbPair& limbs = rotated_[term.rotation_index];
        products[index].push_back(MakeProductTerm(context_, *term.plaintext, limb_index_,
                                                  limb_count_, limbs[0], limbs[1]));
      }
    }
    for (size_t begin = 0; begin < degree_ / 2; begin += tile_size_ / 2) {
      for (size_t index = 0; index < sums_.size(); ++index) {
        SumManyProducts(kernels_, products[index], GetSumLimbs(index), begin,
                        begin + tile_size_ / 2);
      }
    }
  }

  const Context& context_;
  const Schedule& schedule_;
  const Decomposition& decomposition_;
  const Ciphertext& input_;
  std::vector<Ciphertext>& sums_;
  const size_t limb_index_;
  const size_t limb_count_;
  const size_t degree_;
  const size_t tile_size_;
  const LimbKernels& kernels_;

  PrefetchList prefetch_list_;
  std::vector<Block> scratch_;
  std::vector<KeyedRotation> keyed_rotations_;

  std::span<const Digit> group_;
  // By prime of the group.
  std::vector<DigitTerm> digit_terms_;
  std::vector<Block> uniform_tiles_;
  // The NTTs of the group's digits modulo this limb's prime, except for a digit that has the prime.
  std::vector<uint64_t*> transforms_;
  // By rotation.
  std::vector<LimbPair> rotated_;
};

}  // namespace

std::vector<std::vector<Ciphertext>> SumKeySwitches(const Context& context,
                                                    const ParallelFor& parallel_for,
                                                    std::span<const Ciphertext* const> inputs,
                                                    std::span<const RotationTerm> terms,
                                                    std::span<const double> sum_scales,
                                                    DigitWidth digit_width) {
  const Schedule schedule = MakeSchedule(terms, sum_scales.size(), context.GetRingDegree());
  const size_t limb_count = inputs.front()->GetLimbCount();
  std::vector<Decomposition> decompositions;
  std::vector<std::vector<Ciphertext>> results;
  for (const Ciphertext* input : inputs) {
    decompositions.emplace_back(context, parallel_for, *input, digit_width);
    std::vector<Ciphertext>& sums = results.emplace_back();
    for (const double scale : sum_scales) {
      sums.push_back(AllocateCiphertext(context, {.limb_count = limb_count, .basis = Basis::kQP},
                                        input->scale * scale));
    }
  }
  RunLoop(parallel_for, limb_count + 1, [&](size_t limb_index) {
    for (size_t index = 0; index < inputs.size(); ++index) {
      LimbSwitcher(context, schedule, decompositions[index], limb_index, results[index]).Run();
    }
  });
  return results;
}

size_t GetWorkspaceBytes(const Parameters& parameters, size_t limb_count, size_t key_count,
                         size_t thread_count) {
  const size_t degree = parameters.GetRingDegree();
  // A Decomposition and a remainder, and per thread a LimbSwitcher with the unrotated input.
  const size_t shared_words = (2 * limb_count + 2) * degree;
  const size_t thread_words =
      (limb_count + 2 * (key_count + 1)) * degree + limb_count * GetTileSize(degree);
  return (shared_words + std::min(thread_count, limb_count + 1) * thread_words) * sizeof(uint64_t) +
         key_count * degree * sizeof(uint16_t);
}

}  // namespace keylease::ckks
