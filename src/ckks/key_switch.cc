// Each limb of the result depends on that limb of the keys and plaintexts only, so the work goes
// limb by limb, and within a limb tile by tile: the digits of a tile are transformed and then
// multiplied by every key while they are still in the L2 cache.

#include "ckks/key_switch.h"

#include <algorithm>
#include <array>

#include "ckks/automorphism.h"
#include "ckks/limb_operations.h"
#include "ckks/seed_expander.h"

namespace keylease::ckks {
namespace {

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

// The polynomial to be switched, over Q, and the centered coefficients of each of its limbs.
class Decomposition {
 public:
  Decomposition(const Context& context, const ParallelFor& parallel_for, const Ciphertext& input)
      : input_(&input), digits_(context.GetRingDegree(), input.GetLimbCount(), Basis::kQ) {
    const size_t limb_count = input.GetLimbCount();
    if (input.GetBasis() == Basis::kQP) {
      divided_ = Polynomial(context.GetRingDegree(), limb_count, Basis::kQ);
      DivideAndRound(context, parallel_for, input.polynomials.back(), limb_count, divided_);
    }
    RunLoop(parallel_for, limb_count, [&](size_t index) {
      context.GetKernels(index, limb_count)
          .InverseNtt(GetTransformedDigit(index),
                      reinterpret_cast<int64_t*>(digits_.GetLimb(index).data()));
    });
  }

  const Ciphertext& GetInput() const { return *input_; }
  const int64_t* GetDigit(size_t index) const {
    return reinterpret_cast<const int64_t*>(digits_.GetLimb(index).data());
  }
  // A digit's NTT modulo its own prime, which needs no computation.
  const uint64_t* GetTransformedDigit(size_t index) const {
    const bool is_divided = input_->GetBasis() == Basis::kQP;
    return (is_divided ? divided_ : input_->polynomials.back()).GetLimb(index).data();
  }

 private:
  const Ciphertext* input_;
  Polynomial divided_;
  Polynomial digits_;
};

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

        digits_(limb_count_),
        rotated_(schedule.rotations.size()) {}

  void Run() {
    AssignRotatedLimbs();
    std::vector<size_t> keyed_rotations;
    for (size_t index = 0; index < rotated_.size(); ++index) {
      if (schedule_.rotations[index].key != nullptr) {
        keyed_rotations.push_back(index);
      } else {
        LiftInput(rotated_[index]);
      }
    }
    const size_t group_size = GetGroupSize(keyed_rotations.size());
    for (; first_digit_ < limb_count_ && !keyed_rotations.empty(); first_digit_ += group_size) {
      digit_terms_.resize(std::min(group_size, limb_count_ - first_digit_));
      for (size_t tile = 0; tile < degree_ / tile_size_; ++tile) SwitchTile(tile, keyed_rotations);
    }
    AccumulateSums();
  }

 private:
  using LimbPair = std::array<uint64_t*, 2>;

  // The digits to transform before they are multiplied. With one key, a small group stays in the
  // cache between the two. With several, each group would cost a pass over every key's result.
  size_t GetGroupSize(size_t key_count) const {
    if (key_count > 1) return limb_count_;
    return degree_ > 16384 ? 2 : 4;
  }

  void SwitchTile(size_t tile, const std::vector<size_t>& keyed_rotations) {
    TransformDigits(tile, keyed_rotations);
    for (size_t position = 0; position < keyed_rotations.size(); ++position) {
      prefetch_ranges_.clear();
      if (position + 1 < keyed_rotations.size()) {
        for (size_t index = 0; index < digit_terms_.size(); ++index) {
          QueueKeyTiles(schedule_.rotations[keyed_rotations[position + 1]], first_digit_ + index,
                        tile);
        }
      }
      const size_t index = keyed_rotations[position];
      MultiplyKey(tile, schedule_.rotations[index], rotated_[index]);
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

  size_t GetKeyTileBytes(const BoundKey& key) const {
    return key.GetStorage() == KeyStorage::kWords ? tile_size_ * sizeof(uint64_t)
                                                  : kernels_.GetPackedBytes(tile_size_);
  }

  // The tile of a resident half that multiplies `source_tile` of a digit.
  ByteRange GetKeyTile(const Rotation& rotation, size_t digit_index, size_t half,
                       size_t source_tile) const {
    const size_t byte_count = GetKeyTileBytes(*rotation.key);
    const uint8_t* begin = rotation.key->GetLimb(digit_index, limb_index_, limb_count_, half) +
                           rotation.target_tiles[source_tile] * byte_count;
    return {begin, begin + byte_count};
  }

  static size_t CountResidentHalves(const Rotation& rotation) {
    return rotation.key->GetStorage() == KeyStorage::kSeeded ? 1 : 2;
  }

  void QueueKeyTiles(const Rotation& rotation, size_t digit_index, size_t source_tile) {
    for (size_t half = 0; half < CountResidentHalves(rotation); ++half) {
      prefetch_ranges_.push_back(GetKeyTile(rotation, digit_index, half, source_tile));
    }
  }

  // Queues what FinishForwardNtt reads after this tile of the digit at `index` in the group.
  void QueueNextInput(size_t index, size_t tile) {
    const size_t count = digit_terms_.size();
    size_t next = tile * count + index + 1;
    if (first_digit_ + next % count == limb_index_) ++next;
    if (next < count || next / count >= degree_ / tile_size_) return;
    const auto* input =
        reinterpret_cast<const uint8_t*>(digits_[next % count] + next / count * tile_size_);
    prefetch_ranges_.push_back({input, input + tile_size_ * sizeof(uint64_t)});
  }

  PrefetchQueue GetPrefetchQueue() const {
    return {prefetch_ranges_.data(), prefetch_ranges_.data() + prefetch_ranges_.size()};
  }

  // Completes one tile of the NTT of each digit in the group.
  void TransformDigits(size_t tile, const std::vector<size_t>& keyed_rotations) {
    for (size_t index = 0; index < digit_terms_.size(); ++index) {
      const size_t digit_index = first_digit_ + index;
      if (digit_index == limb_index_) {
        digit_terms_[index].digit =
            decomposition_.GetTransformedDigit(digit_index) + tile * tile_size_;
        continue;
      }
      uint64_t*& digit = digits_[index];
      if (digit == nullptr) digit = AllocateLimb();
      prefetch_ranges_.clear();
      // Digits that stay in the cache leave the bandwidth for the first key.
      if (degree_ == tile_size_ || keyed_rotations.size() == 1) {
        QueueKeyTiles(schedule_.rotations[keyed_rotations.front()], digit_index, tile);
      } else {
        QueueNextInput(index, tile);
      }
      PrefetchQueue prefetch = GetPrefetchQueue();
      if (tile == 0) {
        kernels_.BeginForwardNtt(decomposition_.GetDigit(digit_index),
                                 context_.GetParameters().GetDataPrimes()[digit_index] / 2, degree_,
                                 digit, prefetch);
      }
      // Every finished tile replaces the first, which is still cached.
      kernels_.FinishForwardNtt(digit, degree_, tile, Reduction::kLazy, digit, prefetch);
      digit_terms_[index].digit = digit;
    }
  }

  void ExpandUniformTiles(const BoundKey& key, size_t target_tile) {
    SeedExpander expander(context_, key.GetHeader().seed());
    for (size_t index = 0; index < digit_terms_.size(); ++index) {
      if (index == uniform_tiles_.size())
        uniform_tiles_.emplace_back(tile_size_ * sizeof(uint64_t));
      auto* packed = uniform_tiles_[index].GetData<uint8_t>();
      expander.ExpandTile(first_digit_ + index, limb_index_, limb_count_, target_tile, packed,
                          digit_terms_[index].key_halves[0]);
      digit_terms_[index].key_halves[1] = packed;
    }
  }

  void MultiplyKey(size_t source_tile, const Rotation& rotation, const LimbPair& outputs) {
    for (size_t index = 0; index < digit_terms_.size(); ++index) {
      for (size_t half = 0; half < CountResidentHalves(rotation); ++half) {
        digit_terms_[index].key_halves[half] =
            GetKeyTile(rotation, first_digit_ + index, half, source_tile).begin;
      }
    }
    const size_t target_tile = rotation.target_tiles[source_tile];
    const KeyStorage storage = rotation.key->GetStorage();
    if (storage == KeyStorage::kSeeded) ExpandUniformTiles(*rotation.key, target_tile);
    const size_t offset = target_tile * tile_size_;
    KeyProduct product{.terms = digit_terms_.data(),
                       .term_count = digit_terms_.size(),
                       .is_key_packed = storage != KeyStorage::kWords,
                       .source_indices = rotation.source_indices.data() + offset,
                       .addend_factor = GetInputFactor(),
                       .outputs = {outputs[0] + offset, outputs[1] + offset},
                       .accumulates = first_digit_ > 0};
    for (size_t half = 0; half + 1 < input_.polynomials.size() && first_digit_ == 0; ++half) {
      product.addends[half] = GetInputLimb(half, source_tile);
    }
    PrefetchQueue prefetch = GetPrefetchQueue();
    kernels_.MultiplyKey(product, tile_size_, prefetch);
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

  std::vector<ByteRange> prefetch_ranges_;
  std::vector<Block> scratch_;

  // The current group of digits starts here, and the next three vectors are indexed within it.
  size_t first_digit_ = 0;
  std::vector<DigitTerm> digit_terms_;
  // The NTT of each digit modulo this limb's prime.
  std::vector<uint64_t*> digits_;
  std::vector<Block> uniform_tiles_;
  // By rotation.
  std::vector<LimbPair> rotated_;
};

}  // namespace

std::vector<std::vector<Ciphertext>> SumKeySwitches(const Context& context,
                                                    const ParallelFor& parallel_for,
                                                    std::span<const Ciphertext* const> inputs,
                                                    std::span<const RotationTerm> terms,
                                                    std::span<const double> sum_scales) {
  const Schedule schedule = MakeSchedule(terms, sum_scales.size(), context.GetRingDegree());
  const size_t limb_count = inputs.front()->GetLimbCount();
  std::vector<Decomposition> decompositions;
  std::vector<std::vector<Ciphertext>> results;
  for (const Ciphertext* input : inputs) {
    decompositions.emplace_back(context, parallel_for, *input);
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
