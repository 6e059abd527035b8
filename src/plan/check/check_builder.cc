#include "plan/check/check_builder.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "ckks/evaluator/limb_operations.h"
#include "ckks/keys/seed_expander.h"

namespace keylease::plan {
namespace {

using ckks::Block;
using ckks::LimbForm;
using ckks::PrimeSet;

// The residues of operands that one call of Advance covers, before its last operation.
constexpr size_t kResiduesPerAdvance = size_t{1} << 22;

// The limbs that the transpose of `operation` allocates for itself.
size_t CountScratchLimbs(const Tape& tape, const Tape::Operation& operation) {
  if (const auto* remainder = std::get_if<Tape::Remainder>(&operation.details)) {
    return 2 * tape.node_primes[operation.first_result].GetCount() + remainder->divisor.GetCount();
  }
  // The indices of four rotations take one limb.
  const auto* details = std::get_if<Tape::Switch>(&operation.details);
  return details != nullptr ? details->rotations.size() / 4 : 0;
}

// Follows the transposes without computing them. A limb of weights is dense unless it is a multiple
// of the table, and the check stores only dense limbs.
class DenseLimbCounter {
 public:
  DenseLimbCounter(const ckks::Context& context, const Tape& tape)
      : context_(context), tape_(tape), dense_primes_(tape.node_primes.size()) {}

  // Takes the operations in reverse order. Returns the bytes that `operation` adds to the check.
  size_t CountStoredBytes(const Tape::Operation& operation) {
    return std::visit([&](const auto& details) { return Follow(operation, details); },
                      operation.details);
  }

 private:
  size_t Follow(const Tape::Operation& operation, const Tape::Input& input) const {
    const InputCheck& check = tape_.sections[operation.section].inputs[input.index];
    size_t byte_count = 0;
    for (size_t index = 0; index < operation.result_count; ++index) {
      const auto& primes = check.forms[index] == LimbForm::kNtt ? dense_primes_ : tape_.node_primes;
      byte_count += GetPackedBytes(primes[operation.first_result + index]);
    }
    return byte_count;
  }

  size_t Follow(const Tape::Operation& operation, const Tape::Sum& sum) {
    for (size_t index = 0; index < sum.terms.size(); ++index) {
      const auto& primes =
          sum.terms[index].plaintext == nullptr ? dense_primes_ : tape_.node_primes;
      MarkDense(operation.operands[index], primes[operation.first_result]);
    }
    return 0;
  }

  size_t Follow(const Tape::Operation& operation, const Tape::Remainder& remainder) {
    MarkDense(operation.operands.front(), remainder.divisor);
    return context_.GetRingDegree() * sizeof(double);
  }

  // Only a relinearization passes its results' weights to the addends unpermuted.
  size_t Follow(const Tape::Operation& operation, const Tape::Switch& details) {
    const auto keeps_multiples = [](const Tape::Switch::Rotation& rotation) {
      return (rotation.key == nullptr || rotation.key->GetSlice().galois_element() <= 1) &&
             std::ranges::all_of(rotation.uses,
                                 [](const auto& use) { return use.plaintext == nullptr; });
    };
    const PrimeSet all_primes = details.split.basis.GetPrimes();
    PrimeSet addend_primes =
        std::ranges::all_of(details.rotations, keeps_multiples) ? PrimeSet() : all_primes;
    for (size_t index = 0; index < operation.result_count; ++index) {
      addend_primes = addend_primes | dense_primes_[operation.first_result + index];
    }
    for (size_t index = 0; index < operation.operands.size(); ++index) {
      MarkDense(operation.operands[index],
                index < Tape::Switch::kDecomposed ? addend_primes : all_primes);
    }
    return 0;
  }

  size_t Follow(const Tape::Operation& operation, const Tape::Product& /*product*/) const {
    size_t byte_count = 0;
    for (size_t index = 0; index < operation.result_count; ++index) {
      byte_count += GetPackedBytes(dense_primes_[operation.first_result + index]);
    }
    return byte_count;
  }

  size_t Follow(const Tape::Operation& operation, const Tape::OutputLimb& output) {
    if (output.form == LimbForm::kCoefficients) {
      MarkDense(operation.operands.front(), PrimeSet{output.prime_index});
    }
    return 0;
  }

  size_t GetPackedBytes(PrimeSet primes) const {
    size_t byte_count = 0;
    for (const size_t prime_index : primes) {
      byte_count += context_.GetKernels(prime_index).GetPackedBytes(context_.GetRingDegree());
    }
    return byte_count;
  }

  void MarkDense(Tape::Node node, PrimeSet primes) {
    if (node == Tape::kNoNode) return;
    dense_primes_[node] = dense_primes_[node] | (primes & tape_.node_primes[node]);
  }

  const ckks::Context& context_;
  const Tape& tape_;
  // By node.
  std::vector<PrimeSet> dense_primes_;
};

// sum += weights * one half of one digit of a key. `scratch` holds one limb.
void AddKeyProduct(const ckks::Context& context, const ckks::BoundKey& key, ckks::KeyEntry entry,
                   size_t half, const uint64_t* weights, const Block& scratch, uint64_t* sum) {
  const size_t degree = context.GetRingDegree();
  const auto [digit_index, prime_index] = entry;
  const ckks::LimbKernels& kernels = context.GetKernels(prime_index);
  const uint8_t* limb = key.GetLimbs(entry)[half];
  if (key.GetStorage() == ckks::KeyStorage::kWords) {
    const ckks::ProductTerm term{{reinterpret_cast<const uint64_t*>(limb)}, {weights}};
    uint64_t* const outputs[] = {sum};
    ckks::SumManyProducts(kernels, {&term, 1}, outputs, /*accumulates=*/true, 0, degree / 2);
    return;
  }
  if (limb == nullptr) {
    ckks::SeedExpander(context, key.GetHeader().seed())
        .ExpandLimb(digit_index, prime_index, scratch.GetData<uint8_t>());
    limb = scratch.GetData<uint8_t>();
  }
  kernels.AddPackedProduct(sum, ckks::Reduction::kCanonical, weights, limb, degree, sum);
}

}  // namespace

BuildMemory GetBuildMemory(const ckks::Context& context, const Tape& tape) {
  std::vector<bool> has_weights(tape.node_primes.size());
  DenseLimbCounter counter(context, tape);
  PrimeSet table_primes;
  const uint64_t limb_bytes = context.GetRingDegree() * sizeof(uint64_t);
  BuildMemory memory{.check_bytes = limb_bytes};
  size_t limb_count = 0;
  for (auto operation = tape.operations.rbegin(); operation != tape.operations.rend();
       ++operation) {
    for (const Tape::Node node : operation->operands) {
      if (node == Tape::kNoNode || has_weights[node]) continue;
      has_weights[node] = true;
      limb_count += tape.node_primes[node].GetCount();
      table_primes = table_primes | tape.node_primes[node];
    }
    memory.check_bytes += counter.CountStoredBytes(*operation);
    memory.peak_bytes = std::max(
        memory.peak_bytes,
        memory.check_bytes + (limb_count + CountScratchLimbs(tape, *operation)) * limb_bytes);
    for (size_t index = 0; index < operation->result_count; ++index) {
      const Tape::Node node = operation->first_result + index;
      if (has_weights[node]) limb_count -= tape.node_primes[node].GetCount();
    }
  }
  memory.peak_bytes += (table_primes.GetCount() + kBuildThreadLimbCount) * limb_bytes;
  return memory;
}

Block GenerateTable(size_t ring_degree, std::mt19937_64& random) {
  Block table(ring_degree * sizeof(uint64_t));
  std::generate_n(table.GetData(), ring_degree,
                  [&] { return random() >> (64 - ckks::kMaxUnreducedWeightBits); });
  // A multiple of the table then starts with its scalar, whatever the prime.
  table.GetData()[0] = 1;
  return table;
}

CheckBuilder::CheckBuilder(const ckks::Context& context, Tape tape, uint64_t seed,
                           const Block* table, ckks::ParallelFor parallel_for)
    : context_(context),
      parallel_for_(std::move(parallel_for)),
      degree_(context.GetRingDegree()),
      tape_(std::move(tape)),
      random_(seed),
      check_(std::make_unique<LinearCheck>(
          LinearCheck{table != nullptr ? AllocateLimb() : GenerateTable(degree_, random_),
                      std::move(tape_.sections)})) {
  if (table != nullptr) std::copy_n(table->GetData(), degree_, check_->table.GetData());
}

std::unique_ptr<LinearCheck> CheckBuilder::Advance() {
  for (size_t residue_count = 0; !tape_.operations.empty(); tape_.operations.pop_back()) {
    if (residue_count >= kResiduesPerAdvance) return nullptr;
    const Tape::Operation& operation = tape_.operations.back();
    Results results;
    for (size_t index = 0; index < operation.result_count; ++index) {
      auto entry = weights_by_node_.extract(operation.first_result + index);
      results.push_back(entry.empty() ? Weights(context_) : std::move(entry.mapped()));
    }
    for (const Tape::Node node : operation.operands) {
      if (node == Tape::kNoNode) continue;
      weights_by_node_.try_emplace(node, context_, tape_.node_primes[node]);
      residue_count += tape_.node_primes[node].GetCount() * degree_;
    }
    std::visit([&](const auto& details) { Transpose(operation, details, results); },
               operation.details);
  }
  return std::move(check_);
}

void CheckBuilder::Transpose(const Tape::Operation& operation, const Tape::Input& input,
                             Results& results) {
  InputCheck& check = check_->sections[operation.section].inputs[input.index];
  const PrimeSet primes = check.basis.GetPrimes();
  check.limbs.resize(results.size() * primes.GetCount());
  // The threads must find them.
  for (const size_t prime_index : primes) {
    const auto has_limb = [&](const Weights& weights) {
      return weights.FindLimb(prime_index) != nullptr;
    };
    if (std::ranges::any_of(results, has_limb)) GetReducedTable(prime_index);
  }
  ckks::ForEachPrime(parallel_for_, primes, [&](size_t prime_index) {
    for (size_t index = 0; index < results.size(); ++index) {
      const Block limb = results[index].TakeLimb(prime_index);
      if (limb.GetData() != nullptr && check.forms[index] == LimbForm::kCoefficients) {
        ConvertWeights(context_, prime_index, LimbForm::kCoefficients, limb.GetData());
      }
      check.limbs[index * primes.GetCount() + primes.GetPosition(prime_index)] =
          CompressWeights(limb, prime_index);
    }
  });
}

void CheckBuilder::Transpose(const Tape::Operation& operation, const Tape::Sum& sum,
                             Results& results) {
  const PrimeSet primes = tape_.node_primes[operation.first_result];
  ckks::ForEachPrime(parallel_for_, primes, [&](size_t prime_index) {
    Block result = results.front().TakeLimb(prime_index);
    const uint64_t* const weights = result.GetData();
    for (size_t index = 0; weights != nullptr && index < sum.terms.size(); ++index) {
      const auto& [factors, plaintext] = sum.terms[index];
      const uint64_t factor = factors[primes.GetPosition(prime_index)];
      if (factor == 0) continue;
      Weights product(context_);
      if (plaintext != nullptr) {
        product.AddProduct(prime_index, weights,
                           ckks::GetPlaintextFactor(context_, *plaintext, prime_index));
      }
      const uint64_t* const limb = plaintext != nullptr ? product.FindLimb(prime_index) : weights;
      if (const Tape::Node node = operation.operands[index]; node != Tape::kNoNode) {
        if (plaintext != nullptr) {
          GetWeights(node).AddMultiple(prime_index, product.TakeLimb(prime_index), factor);
        } else if (index + 1 == sum.terms.size()) {
          return GetWeights(node).AddMultiple(prime_index, std::move(result), factor);
        } else {
          GetWeights(node).AddMultiple(prime_index, limb, factor);
        }
        continue;
      }
      const ckks::Modulus& modulus = context_.GetKernels(prime_index).GetModulus();
      const uint64_t total =
          std::accumulate(limb, limb + degree_, ckks::Uint128{0}) % modulus.GetValue();
      std::atomic_ref(check_->sections[operation.section].offset) +=
          GetPhase(modulus.Multiply(total, factor), modulus.GetValue());
    }
  });
}

void CheckBuilder::Transpose(const Tape::Operation& operation, const Tape::Remainder& remainder,
                             Results& results) {
  if (results.front().IsZero()) return;
  check_->sections[operation.section].remainder_weights[remainder.index] =
      TransposeRemainder(context_, parallel_for_, std::move(results.front()),
                         tape_.node_primes[operation.first_result], remainder.divisor,
                         GetWeights(operation.operands.front()));
}

void CheckBuilder::Transpose(const Tape::Operation& operation, const Tape::Switch& details,
                             Results& results) {
  std::vector<std::vector<uint16_t>> indices;
  indices.reserve(details.rotations.size());
  for (const Tape::Switch::Rotation& rotation : details.rotations) {
    indices.push_back(ComputeTransposedIndices(
        context_.GetParameters(),
        rotation.key != nullptr ? rotation.key->GetSlice().galois_element() : 0));
  }
  // The digits' weights for one prime stay in the cache while all keys pass.
  ckks::ForEachPrime(parallel_for_, details.split.basis.GetPrimes(), [&](size_t prime_index) {
    for (size_t index = 0; index < indices.size(); ++index) {
      TransposeRotation(operation, details.rotations[index], indices[index], prime_index, results);
    }
  });
}

void CheckBuilder::TransposeRotation(const Tape::Operation& operation,
                                     const Tape::Switch::Rotation& rotation,
                                     const std::vector<uint16_t>& indices, size_t prime_index,
                                     const Results& results) {
  const auto& details = std::get<Tape::Switch>(operation.details);
  const bool is_identity =
      rotation.key == nullptr || rotation.key->GetSlice().galois_element() <= 1;
  const auto add_permuted = [&](size_t operand_index, const uint64_t* limb, uint64_t factor) {
    const Tape::Node node = operation.operands[operand_index];
    if (node == Tape::kNoNode || factor == 0) return;
    if (is_identity) return GetWeights(node).AddMultiple(prime_index, limb, factor);
    Block permuted = AllocateLimb();
    context_.GetKernels(prime_index).Permute(limb, indices.data(), degree_, permuted.GetData());
    GetWeights(node).AddMultiple(prime_index, std::move(permuted), factor);
  };
  // Of the rotated ciphertext. They are null if zero, and else point into `results` or `sums`.
  std::array<const uint64_t*, 2> halves{};
  std::array<Weights, 2> sums = {Weights(context_), Weights(context_)};
  for (size_t half = 0; half < 2; ++half) {
    for (const auto [sum_index, plaintext] : rotation.uses) {
      const uint64_t* const weights = results[2 * sum_index + half].FindLimb(prime_index);
      if (weights == nullptr) continue;
      if (plaintext != nullptr) {
        sums[half].AddProduct(prime_index, weights,
                              ckks::GetPlaintextFactor(context_, *plaintext, prime_index));
      } else if (rotation.uses.size() > 1) {
        sums[half].AddMultiple(prime_index, weights);
      }
      halves[half] = sums[half].IsZero() ? weights : sums[half].FindLimb(prime_index);
    }
    if (halves[half] == nullptr) continue;
    const bool is_unswitched = half == 1 && rotation.key == nullptr;
    add_permuted(
        is_unswitched ? Tape::Switch::kSwitched : Tape::Switch::kFirstAddend + half, halves[half],
        ckks::GetLiftFactor(context_, details.input_basis, details.split.basis, prime_index));
  }
  if (rotation.key == nullptr || (halves[0] == nullptr && halves[1] == nullptr)) return;
  const Block scratch = AllocateLimb();
  for (size_t index = 0; index < details.split.digits.size(); ++index) {
    const ckks::DigitSplit::Digit& digit = details.split.digits[index];
    Block sum = AllocateLimb();
    std::fill_n(sum.GetData(), degree_, 0);
    for (const size_t key_digit_index : digit.key_digit_indices) {
      for (size_t half = 0; half < 2; ++half) {
        if (halves[half] == nullptr) continue;
        AddKeyProduct(context_, *rotation.key, {key_digit_index, prime_index}, half, halves[half],
                      scratch, sum.GetData());
      }
    }
    const size_t operand_index = digit.primes.Contains(prime_index)
                                     ? Tape::Switch::kDecomposed
                                     : Tape::Switch::kFirstDigit + index;
    if (is_identity) {
      GetWeights(operation.operands[operand_index]).AddMultiple(prime_index, std::move(sum));
    } else {
      add_permuted(operand_index, sum.GetData(), 1);
    }
  }
}

// The operands get new random weights, and the results keep those of the later operations.
void CheckBuilder::Transpose(const Tape::Operation& operation, const Tape::Product& product,
                             Results& results) {
  ProductCheck& check = check_->sections[operation.section].products[product.index];
  check.limbs.reserve(check.primes.GetCount());
  for (const size_t prime_index : check.primes) {
    ProductCheck::Limb& limb = check.limbs.emplace_back();
    for (size_t index = 0; index < results.size(); ++index) {
      limb.results[index] = CompressWeights(results[index].TakeLimb(prime_index), prime_index);
    }
    for (size_t index = 0; index < operation.operands.size(); ++index) {
      limb.operand_scalars[index] =
          AddRandomWeights(operation.operands[index], prime_index, LimbForm::kNtt);
    }
  }
}

void CheckBuilder::Transpose(const Tape::Operation& operation, const Tape::OutputLimb& output,
                             Results& /*results*/) {
  check_->sections[operation.section].output_scalars[output.index] =
      AddRandomWeights(operation.operands.front(), output.prime_index, output.form);
}

Weights& CheckBuilder::GetWeights(Tape::Node node) { return weights_by_node_.at(node); }

uint64_t CheckBuilder::AddRandomWeights(Tape::Node node, size_t prime_index, LimbForm form) {
  const uint64_t scalar = 1 + random_() % (context_.GetParameters().GetPrime(prime_index) - 1);
  const uint64_t* weights = GetReducedTable(prime_index);
  Block converted;
  if (form == LimbForm::kCoefficients) {
    converted = AllocateLimb();
    std::copy_n(weights, degree_, converted.GetData());
    ConvertWeights(context_, prime_index, LimbForm::kNtt, converted.GetData());
    weights = converted.GetData();
  }
  GetWeights(node).AddMultiple(prime_index, weights, scalar);
  return scalar;
}

const uint64_t* CheckBuilder::GetReducedTable(size_t prime_index) {
  const auto [entry, is_new] = reduced_tables_.try_emplace(prime_index, degree_ * sizeof(uint64_t));
  if (is_new) {
    context_.GetKernels(prime_index)
        .ReduceSigned(check_->table.GetData<int64_t>(), nullptr, 0,
                      uint64_t{1} << ckks::kMaxUnreducedWeightBits, degree_,
                      entry->second.GetData());
  }
  return entry->second.GetData();
}

LimbWeights CheckBuilder::CompressWeights(const Block& limb, size_t prime_index) {
  const uint64_t* const weights = limb.GetData();
  if (weights == nullptr) return {};
  const ckks::LimbKernels& kernels = context_.GetKernels(prime_index);
  const ckks::Modulus& modulus = kernels.GetModulus();
  const uint64_t* const table = GetReducedTable(prime_index);
  const uint64_t scalar = weights[0];
  if (modulus.Multiply(scalar, table[1]) == weights[1]) {
    const Block multiple = AllocateLimb();
    kernels.Scale(table, scalar, 0, degree_, multiple.GetData());
    if (std::equal(weights, weights + degree_, multiple.GetData())) return {Block(), scalar};
  }
  Block packed(kernels.GetPackedBytes(degree_));
  kernels.Pack(weights, degree_, packed.GetData<uint8_t>());
  return {std::move(packed), 1};
}

}  // namespace keylease::plan
