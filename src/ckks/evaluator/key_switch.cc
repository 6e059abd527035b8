// Each limb of the result depends on that limb of the keys and plaintexts only, so the work goes
// limb by limb, and within a limb tile by tile: the digits of a tile are transformed and then
// multiplied by every key while they are still in the L2 cache.

#include "ckks/evaluator/key_switch.h"

#include <algorithm>
#include <bitset>
#include <optional>

#include "absl/container/inlined_vector.h"
#include "ckks/evaluator/limb_operations.h"
#include "ckks/kernels/prefetch_list.h"
#include "ckks/keys/seed_expander.h"
#include "ckks/ring/automorphism.h"
#include "ckks/ring/observer.h"

namespace keylease::ckks {
namespace {

using Rotation = SwitchSchedule::Rotation;

// A worker's threads share one arena, and a small switch takes only microseconds per prime.
template <typename Element>
using SmallVector = absl::InlinedVector<Element, 4>;

// With one key, the digits that are transformed before they are multiplied.
constexpr size_t kMaxGroupSize = 8;

Rotation MakeRotation(const BoundKey* key, const Parameters& parameters) {
  const size_t degree = parameters.GetRingDegree();
  const uint32_t element =
      std::max(key == nullptr ? 0 : key->GetSlice().galois_element(), kIdentityGaloisElement);
  const size_t tile_size = GetTileSize(degree);
  Rotation rotation{key, element == kIdentityGaloisElement,
                    ComputeSourceIndices(parameters, element),
                    std::vector<size_t>(degree / tile_size)};
  for (size_t tile = 0; tile < rotation.target_tiles.size(); ++tile) {
    rotation.target_tiles[rotation.source_indices[tile * tile_size] / tile_size] = tile;
  }
  for (uint16_t& index : rotation.source_indices) index &= tile_size - 1;
  return rotation;
}

bool IsShared(const Rotation& rotation) { return rotation.uses.size() > 1; }

// Runs one task on one prime.
class LimbSwitcher {
 public:
  LimbSwitcher(const Context& context, const SwitchTask& task, const Decomposition& decomposition,
               size_t prime_index)
      : context_(context),
        task_(task),
        decomposition_(decomposition),
        digits_(decomposition.GetSplit().digits),
        prime_index_(prime_index),
        degree_(context.GetRingDegree()),
        tile_size_(GetTileSize(degree_)),
        tile_count_(degree_ / tile_size_),
        kernels_(context.GetKernels(prime_index)),
        lift_factor_(GetLiftFactor(context, task.switched->GetBasis(),
                                   decomposition.GetSplit().basis, prime_index)) {}

  // Runs switchers with one schedule and split. They take turns on each tile of each key, so that
  // only the first reads it from memory, or expands it.
  static void RunTogether(std::span<LimbSwitcher> switchers) {
    LimbSwitcher& first = switchers.front();
    for (LimbSwitcher& switcher : switchers) switcher.Start(switchers);
    while (!first.products_.empty()) {
      for (LimbSwitcher& switcher : switchers) switcher.BeginGroup();
      for (size_t step = 0; step < first.tile_count_; ++step) {
        for (LimbSwitcher& switcher : switchers) switcher.PrepareTile(step);
        for (size_t index = 0; index < first.products_.size(); ++index) {
          for (LimbSwitcher& switcher : switchers) switcher.RunProduct(step, index);
        }
      }
      if (first.group_end_ == first.digits_.size()) break;
    }
    for (LimbSwitcher& switcher : switchers) switcher.AccumulateSharedProducts();
  }

 private:
  // The limbs of a sum, or of a rotation that several terms use.
  struct Target {
    std::array<uint64_t*, 2> limbs{};
    std::bitset<kMaxRingDegree / kMaxTileSize> written_tiles;
    // The products of one group of digits that add to each tile.
    size_t product_count = 0;
    // By tile, those that have run so far. The tile is a lazy sum until the last one.
    std::array<size_t, kMaxRingDegree / kMaxTileSize> added_counts{};
  };

  struct Product {
    const Rotation* rotation;
    Target* target;
    Factor weights;
    bool is_key_packed = false;
    size_t key_tile_bytes = 0;
    // By term of the current group, and half. The second half of a seeded key is null.
    SmallVector<std::array<const uint8_t*, 2>> key_limbs;
    // For a seeded key.
    std::optional<SeedExpander> expander;
  };

  void Start(std::span<const LimbSwitcher> switchers) {
    switchers_ = switchers;
    const std::span<const Rotation> rotations = task_.schedule->GetRotations();
    targets_.reserve(task_.sums.size() + std::ranges::count_if(rotations, IsShared));
    products_.reserve(rotations.size());
    for (Ciphertext& sum : task_.sums) {
      Target& target = targets_.emplace_back();
      for (size_t half = 0; half < 2; ++half) {
        target.limbs[half] = sum.polynomials[half].GetLimb(prime_index_).data();
      }
      if (task_.accumulates) target.written_tiles.set();
    }
    for (const Rotation& rotation : rotations) AddProduct(rotation);
  }

  bool IsFirst() const { return this == switchers_.data(); }

  uint64_t* AllocateLimb() { return scratch_.emplace_back(degree_ * sizeof(uint64_t)).GetData(); }

  // A rotation with one use is weighted and added to its sum in registers.
  void AddProduct(const Rotation& rotation) {
    const BoundKey* const key = rotation.key;
    if (key == nullptr && lift_factor_ == 0) return;
    Product& product = products_.emplace_back(Product{&rotation});
    if (IsShared(rotation)) {
      product.target = &targets_.emplace_back(Target{{AllocateLimb(), AllocateLimb()}});
    } else {
      const auto [sum_index, plaintext] = rotation.uses.front();
      product.target = &targets_[sum_index];
      if (plaintext != nullptr)
        product.weights = GetPlaintextFactor(context_, *plaintext, prime_index_);
    }
    ++product.target->product_count;
    if (key == nullptr) {
      has_unswitched_product_ = true;
      return;
    }
    ++key_count_;
    product.is_key_packed = key->GetStorage() != KeyStorage::kWords;
    product.key_tile_bytes =
        product.is_key_packed ? kernels_.GetPackedBytes(tile_size_) : tile_size_ * sizeof(uint64_t);
    if (key->GetStorage() == KeyStorage::kSeeded && IsFirst()) {
      product.expander.emplace(context_, key->GetHeader().seed());
    }
  }

  // A small group stays in the L3 cache until it is multiplied. With several keys, each group would
  // cost a pass over every key's result.
  void SelectNextGroup() {
    group_begin_ = group_end_;
    ++started_group_count_;
    const size_t remaining_count = digits_.size() - group_begin_;
    const size_t max_size = key_count_ > 1 ? kMaxTermCount : kMaxGroupSize;
    const size_t group_count = std::max<size_t>((remaining_count + max_size - 1) / max_size, 1);
    group_end_ += (remaining_count + group_count - 1) / group_count;
    key_digit_indices_.clear();
    transform_count_ = 0;
    for (size_t index = group_begin_; index < group_end_; ++index) {
      const std::vector<size_t>& indices = digits_[index].key_digit_indices;
      key_digit_indices_.insert(key_digit_indices_.end(), indices.begin(), indices.end());
      if (!IsOwnDigit(index)) ++transform_count_;
    }
    while (transforms_.size() < transform_count_) transforms_.push_back(AllocateLimb());
    digit_terms_.resize(key_digit_indices_.size());
    for (Product& product : products_) {
      if (product.rotation->key == nullptr) continue;
      product.key_limbs.clear();
      for (const size_t index : key_digit_indices_) {
        product.key_limbs.push_back(product.rotation->key->GetLimbs({index, prime_index_}));
      }
    }
  }

  bool IsOwnDigit(size_t digit_index) const {
    return digits_[digit_index].primes.Contains(prime_index_);
  }

  // Each tile is followed by its mirror image, whose weights in a compact plaintext are the same.
  size_t GetTileAt(size_t step) const {
    return step % 2 == 0 ? step / 2 : tile_count_ - 1 - step / 2;
  }

  void BeginGroup() {
    SelectNextGroup();
    PrefetchQueue no_prefetch;
    if (tile_count_ > 1) BeginTransforms(no_prefetch);
  }

  // This phase and each product load what the next one reads.
  void PrepareTile(size_t step) {
    const size_t tile = GetTileAt(step);
    ListProductOperands(products_.front(), tile);
    ListInputTiles(tile);
    prefetch_list_.LoadDuring(kPrefetchingPassCount * transform_count_ * tile_size_,
                              [&](PrefetchQueue& queue) {
                                if (tile_count_ == 1) BeginTransforms(queue);
                                FinishTransforms(tile, queue);
                              });
    LoadInputTiles(tile);
  }

  void RunProduct(size_t step, size_t index) {
    const size_t tile = GetTileAt(step);
    if (index + 1 < products_.size()) {
      ListProductOperands(products_[index + 1], tile);
    } else if (step + 1 < tile_count_) {
      for (const uint64_t* limb : std::span(transforms_).first(transform_count_)) {
        prefetch_list_.Add(limb + GetTileAt(step + 1) * tile_size_, tile_size_);
      }
    }
    if (index == 0 && group_begin_ == 0) ListNextOperands(step);
    MultiplyTile(products_[index], tile);
  }

  // Null if there is no such polynomial or limb. Only the first group adds it.
  const uint64_t* GetAddendTile(const Polynomial* polynomial, size_t tile) const {
    if (polynomial == nullptr || group_begin_ > 0 || lift_factor_ == 0) return nullptr;
    return polynomial->GetLimb(prime_index_).data() + tile * tile_size_;
  }

  // What the products of all keys read of the input.
  void ListInputTiles(size_t tile) {
    for (const Polynomial* addend : task_.addends) {
      prefetch_list_.Add(GetAddendTile(addend, tile), tile_size_);
    }
    if (transform_count_ < group_end_ - group_begin_) {
      prefetch_list_.Add(decomposition_.GetLimb(prime_index_) + tile * tile_size_, tile_size_);
    }
  }

  // Lists an equal part for each step of each prime.
  void ListNextOperands(size_t step) {
    const PrimeSet primes = decomposition_.GetSplit().basis.GetPrimes();
    for (const auto [begin, end] : task_.next_operands) {
      const size_t part_size = (end - begin) / (primes.GetCount() * tile_count_);
      prefetch_list_.Add(
          begin + (primes.GetPosition(prime_index_) * tile_count_ + step) * part_size, part_size);
    }
  }

  void ListProductOperands(const Product& product, size_t source_tile) {
    const size_t target_tile = product.rotation->target_tiles[source_tile];
    const size_t offset = target_tile * tile_size_;
    const bool is_streamed =
        product.key_limbs.size() <= kMaxStreamedTermCount && product.is_key_packed;
    const size_t key_bytes =
        is_streamed ? std::min(kKeyStreamBytes, product.key_tile_bytes) : product.key_tile_bytes;
    // Each switcher loads an equal part of what all of them read.
    const auto add_shared = [&](const auto* array, size_t count) {
      const size_t part_size = count / switchers_.size();
      prefetch_list_.Add(array + (this - switchers_.data()) * part_size, part_size);
    };
    for (size_t half = 0; half < 2; ++half) {
      for (const auto& limbs : product.key_limbs) {
        if (limbs[half] == nullptr) continue;
        add_shared(limbs[half] + target_tile * product.key_tile_bytes, key_bytes);
      }
      if (product.target->limbs[0] + offset == last_listed_output_) continue;
      prefetch_list_.Add(product.target->limbs[half] + offset, tile_size_);
    }
    last_listed_output_ = product.target->limbs[0] + offset;
    add_shared(product.rotation->source_indices.data() + offset, tile_size_);
    if (const Factor& weights = product.weights; weights.residues != nullptr) {
      const size_t mirrored = degree_ - tile_size_ - offset;
      const size_t begin = weights.is_compact ? std::min(offset, mirrored) : offset;
      add_shared(weights.residues + (begin >> weights.repeat_shift),
                 tile_size_ >> weights.repeat_shift);
    }
  }

  void BeginTransforms(PrefetchQueue& queue) {
    auto transform = transforms_.begin();
    for (size_t index = group_begin_; index < group_end_; ++index) {
      if (IsOwnDigit(index)) continue;
      kernels_.BeginForwardNtt(decomposition_.GetRemainder(index).GetCoefficients(prime_index_),
                               degree_, *transform++, queue);
    }
  }

  // Completes one tile of the NTT of each digit in the group.
  void FinishTransforms(size_t tile, PrefetchQueue& queue) {
    for (uint64_t* const limb : std::span(transforms_).first(transform_count_)) {
      // Every finished tile replaces the first, which is still cached.
      kernels_.FinishForwardNtt(limb, degree_, tile, Reduction::kLazy, limb, queue);
    }
  }

  // Points the terms to their digits, and makes the lazy tiles that all products share.
  void LoadInputTiles(size_t tile) {
    size_t scratch_index = 0;
    const auto make_lazy = [&](const uint64_t* residues, uint64_t factor) -> const uint64_t* {
      if (residues == nullptr) return nullptr;
      if (scratch_index == input_tiles_.size())
        input_tiles_.emplace_back(tile_size_ * sizeof(uint64_t));
      return kernels_.MakeLazy(residues, factor, tile_size_,
                               input_tiles_[scratch_index++].GetData());
    };
    auto transform = transforms_.begin();
    auto term = digit_terms_.begin();
    for (size_t index = group_begin_; index < group_end_; ++index) {
      const uint64_t* const residues =
          IsOwnDigit(index) ? make_lazy(decomposition_.GetLimb(prime_index_) + tile * tile_size_, 1)
                            : *transform++;
      term = std::fill_n(term, digits_[index].key_digit_indices.size(), DigitTerm{residues});
    }
    for (size_t half = 0; half < 2; ++half) {
      addend_tiles_[half] = make_lazy(GetAddendTile(task_.addends[half], tile), lift_factor_);
    }
    if (has_unswitched_product_)
      switched_tile_ = make_lazy(GetAddendTile(task_.switched, tile), lift_factor_);
  }

  // Points the terms to the key's tiles, and expands the uniform ones of a seeded key.
  void LoadKeyTiles(Product& product, size_t target_tile) {
    for (size_t index = 0; index < product.key_limbs.size(); ++index) {
      const auto [b, a] = product.key_limbs[index];
      const size_t offset = target_tile * product.key_tile_bytes;
      digit_terms_[index].key_halves[0] = b + offset;
      if (!IsFirst()) {
        digit_terms_[index].key_halves[1] = switchers_.front().digit_terms_[index].key_halves[1];
        continue;
      }
      if (!product.expander) {
        digit_terms_[index].key_halves[1] = a + offset;
        continue;
      }
      if (index == uniform_tiles_.size())
        uniform_tiles_.emplace_back(tile_size_ * sizeof(uint64_t));
      auto* packed = uniform_tiles_[index].GetData<uint8_t>();
      product.expander->ExpandTile(key_digit_indices_[index], prime_index_, target_tile, packed);
      digit_terms_[index].key_halves[1] = packed;
    }
  }

  void MultiplyTile(Product& product, size_t source_tile) {
    const Rotation& rotation = *product.rotation;
    const bool is_switched = rotation.key != nullptr;
    const size_t target_tile = rotation.target_tiles[source_tile];
    const size_t offset = target_tile * tile_size_;
    Target& target = *product.target;
    size_t& added_count = target.added_counts[target_tile];
    if (added_count++ == 0 && target.written_tiles[target_tile]) {
      for (uint64_t* limb : target.limbs)
        kernels_.MakeLazy(limb + offset, 1, tile_size_, limb + offset);
    }
    const bool is_last =
        group_end_ == digits_.size() && added_count == started_group_count_ * target.product_count;
    const KeyProduct arguments{
        .terms = digit_terms_.data(),
        .term_count = product.key_limbs.size(),
        .is_key_packed = product.is_key_packed,
        .source_indices = rotation.source_indices.data() + offset,
        .addends = {addend_tiles_[0], is_switched ? addend_tiles_[1] : switched_tile_},
        .weights = product.weights,
        .weight_offset = offset,
        .outputs = {target.limbs[0] + offset, target.limbs[1] + offset},
        .accumulates = target.written_tiles[target_tile],
        .reduction = is_last ? Reduction::kCanonical : Reduction::kLazy,
        .is_identity = rotation.is_identity};
    target.written_tiles[target_tile] = true;
    LoadKeyTiles(product, target_tile);
    const size_t pass_count = std::max<size_t>(arguments.term_count, 1);
    prefetch_list_.LoadDuring(pass_count * tile_size_, [&](PrefetchQueue& queue) {
      kernels_.MultiplyKey(arguments, tile_size_, queue);
    });
  }

  void AddUnweighted(const Target& source, Target& sum) const {
    for (size_t half = 0; half < 2; ++half) {
      if (sum.written_tiles.any()) {
        kernels_.Add(sum.limbs[half], source.limbs[half], degree_, sum.limbs[half]);
      } else {
        std::copy_n(source.limbs[half], degree_, sum.limbs[half]);
      }
    }
    sum.written_tiles.set();
  }

  // Adds each rotation with several uses to their sums. A sum that nothing has written is zero.
  void AccumulateSharedProducts() {
    SmallVector<std::vector<ProductTerm>> terms(task_.sums.size());
    for (const Product& product : products_) {
      if (!IsShared(*product.rotation)) continue;
      const auto [first, second] = product.target->limbs;
      for (const auto [sum_index, plaintext] : product.rotation->uses) {
        if (plaintext == nullptr) {
          AddUnweighted(*product.target, targets_[sum_index]);
        } else {
          terms[sum_index].push_back(
              {GetPlaintextFactor(context_, *plaintext, prime_index_), {first, second}});
        }
      }
    }
    for (size_t begin = 0; targets_.size() > terms.size() && begin < degree_ / 2;
         begin += tile_size_ / 2) {
      for (size_t index = 0; index < terms.size(); ++index) {
        SumManyProducts(kernels_, terms[index], targets_[index].limbs,
                        targets_[index].written_tiles.any(), begin, begin + tile_size_ / 2);
      }
    }
    for (size_t index = 0; index < terms.size(); ++index) {
      if (!terms[index].empty() || targets_[index].written_tiles.any()) continue;
      for (uint64_t* limb : targets_[index].limbs) std::fill_n(limb, degree_, 0);
    }
  }

  const Context& context_;
  const SwitchTask& task_;
  const Decomposition& decomposition_;
  const std::vector<DigitSplit::Digit>& digits_;
  const size_t prime_index_;
  const size_t degree_;
  const size_t tile_size_;
  const size_t tile_count_;
  const LimbKernels& kernels_;
  const uint64_t lift_factor_;

  // Those that run together with this one, which is among them.
  std::span<const LimbSwitcher> switchers_;
  PrefetchList prefetch_list_;
  // Consecutive products often add to one tile, which is then cached.
  const uint64_t* last_listed_output_ = nullptr;
  SmallVector<Block> scratch_;
  // The sums come first. Start reserves its capacity, because products point into it.
  SmallVector<Target> targets_;
  SmallVector<Product> products_;
  size_t key_count_ = 0;
  bool has_unswitched_product_ = false;

  // The current tile of the task's polynomials, lazy and lifted, or null.
  std::array<const uint64_t*, 2> addend_tiles_{};
  const uint64_t* switched_tile_ = nullptr;
  SmallVector<Block> input_tiles_;

  // The digits that are being multiplied.
  size_t started_group_count_ = 0;
  size_t group_begin_ = 0;
  size_t group_end_ = 0;
  // By term of the group.
  SmallVector<size_t> key_digit_indices_;
  SmallVector<DigitTerm> digit_terms_;
  SmallVector<Block> uniform_tiles_;
  // The NTTs of the group's digits modulo this prime, except for the digit that has the prime.
  SmallVector<uint64_t*> transforms_;
  size_t transform_count_ = 0;
};

void TraceSwitch(const SwitchTask& task, const Decomposition& decomposition) {
  Observer* const observer = task.switched->GetTrace().observer;
  if (observer == nullptr) return;
  Trace result{observer, observer->ObserveSwitch(task, decomposition)};
  for (Ciphertext& sum : task.sums) {
    for (Polynomial& polynomial : sum.polynomials) {
      polynomial.SetTrace(
          task.accumulates ? TraceSum(polynomial.GetPrimes(), {{&polynomial.GetTrace()}, {&result}})
                           : result);
      ++result.node;
    }
  }
}

}  // namespace

SwitchSchedule::SwitchSchedule(std::span<const RotationTerm> terms, const Parameters& parameters) {
  for (const RotationTerm& term : terms) {
    size_t index = 0;
    while (index < rotations_.size() && rotations_[index].key != term.key) ++index;
    if (index == rotations_.size()) rotations_.push_back(MakeRotation(term.key, parameters));
    rotations_[index].uses.push_back({term.sum_index, term.plaintext});
  }
}

void RunSwitchTasks(const Context& context, const ParallelFor& parallel_for,
                    const DigitSplit& split, std::span<const SwitchTask> tasks) {
  std::vector<Decomposition> decompositions;
  decompositions.reserve(tasks.size());
  for (const SwitchTask& task : tasks) {
    TraceSwitch(task, decompositions.emplace_back(context, parallel_for, *task.switched, split));
  }
  ForEachPrime(parallel_for, split.basis.GetPrimes(), [&](size_t prime_index) {
    for (size_t index = 0; index < tasks.size();) {
      const SwitchTask& first = tasks[index];
      absl::InlinedVector<LimbSwitcher, 1> switchers;
      for (; index < tasks.size() && tasks[index].schedule == first.schedule &&
             tasks[index].switched->GetBasis() == first.switched->GetBasis();
           ++index) {
        switchers.emplace_back(context, tasks[index], decompositions[index], prime_index);
      }
      LimbSwitcher::RunTogether(switchers);
    }
  });
}

}  // namespace keylease::ckks
