#include "plan/check/recorder.h"

#include <algorithm>

namespace keylease::plan {
namespace {

using ckks::PrimeSet;
using ckks::Trace;

// Of another chunk than the first, whose weights are those of the first.
constexpr Tape::Node kRepeatedNode = Tape::kNoNode - 1;
constexpr size_t kRepeatedChunkIndex = kBatchIndex - 1;
// These exceed the memory of an entry of Tape::keys, and of Tape::plaintexts.
constexpr size_t kKeyEntryBytes = 2048;
constexpr size_t kPlaintextEntryBytes = 96;

}  // namespace

bool HasTranspose(const v1::Instruction& instruction) {
  switch (instruction.operation_case()) {
    case v1::Instruction::kCombine:
    case v1::Instruction::kSumRotations:
    case v1::Instruction::kKeySwitch:
    case v1::Instruction::kMaskRecords:
    case v1::Instruction::kRescale:
    case v1::Instruction::kModDown:
    case v1::Instruction::kCoefficientProduct:
    case v1::Instruction::kRaiseModulus:
      return true;
    default:
      return false;
  }
}

class Recorder::SectionObserver final : public ckks::Observer {
 public:
  SectionObserver(Recorder& recorder, SectionIndex index) : recorder_(recorder), index_(index) {}

  SectionIndex GetIndex() const { return index_; }

  uint32_t ObserveSum(PrimeSet primes, std::span<const ckks::SumTerm> terms) override {
    if (recorder_.has_failed_) return 0;
    std::vector<Tape::Node> operands;
    Tape::Sum sum;
    for (const ckks::SumTerm& term : terms) {
      const Tape::Node node =
          term.operand != nullptr ? recorder_.GetNode(*term.operand) : Tape::kNoNode;
      if (node == kRepeatedNode) continue;
      operands.push_back(node);
      std::vector<uint64_t> factors;
      factors.reserve(primes.GetCount());
      for (const size_t prime_index : primes) factors.push_back(term.get_factor(prime_index));
      sum.terms.push_back({std::move(factors), recorder_.GetConstant(term.plaintext)});
    }
    const size_t term_bytes = sizeof(Tape::Sum::Term) + primes.GetCount() * sizeof(uint64_t);
    return recorder_.AddOperation({index_, std::move(operands), 0, 1, std::move(sum)}, primes,
                                  terms.size() * term_bytes);
  }

  uint32_t ObserveSwitch(const ckks::SwitchTask& task,
                         const ckks::Decomposition& decomposition) override {
    if (recorder_.has_failed_) return 0;
    const ckks::DigitSplit& split = decomposition.GetSplit();
    std::vector<Tape::Node> operands;
    for (const ckks::Polynomial* operand :
         {task.addends[0], task.addends[1], task.switched, &decomposition.GetDecomposed()}) {
      operands.push_back(operand != nullptr ? recorder_.GetNode(operand->GetTrace())
                                            : Tape::kNoNode);
    }
    for (size_t index = 0; index < split.digits.size(); ++index) {
      operands.push_back(recorder_.GetNode(decomposition.GetRemainder(index).GetTrace()));
    }
    Tape::Switch details{split, task.switched->GetBasis()};
    size_t detail_bytes = 2 * split.digits.size() * sizeof(ckks::DigitSplit::Digit);
    for (const ckks::SwitchSchedule::Rotation& rotation : task.schedule->GetRotations()) {
      for (const ckks::SwitchSchedule::Use& use : rotation.uses)
        recorder_.GetConstant(use.plaintext);
      details.rotations.push_back({recorder_.CopyKey(rotation.key), rotation.uses});
      detail_bytes += sizeof(Tape::Switch::Rotation) + std::span(rotation.uses).size_bytes();
    }
    return recorder_.AddOperation(
        {index_, std::move(operands), 0, 2 * task.sums.size(), std::move(details)},
        split.basis.GetPrimes(), detail_bytes);
  }

  uint32_t BeginRemainder(const Trace& operand, PrimeSet divisor, PrimeSet targets) override {
    if (recorder_.has_failed_) return 0;
    std::vector<ckks::Block>& weights = GetSection().remainder_weights;
    const Tape::Remainder details{weights.size(), divisor};
    weights.emplace_back();
    const Tape::Node node =
        recorder_.AddOperation({index_, {recorder_.GetNode(operand)}, 0, 1, details}, targets, 0);
    if (recorder_.fractions_) {
      recorder_.fractions_->try_emplace(node, recorder_.ring_degree_ * sizeof(double));
    }
    return node;
  }

  void ObserveFractions(uint32_t remainder, const ckks::LimbKernels& kernels,
                        const ckks::Fractions& fractions, size_t offset) override {
    if (!recorder_.fractions_) return;
    const auto found = recorder_.fractions_->find(remainder);
    if (found == recorder_.fractions_->end()) return;
    kernels.StoreFractions(fractions, found->second.GetData<double>() + offset);
  }

  uint32_t BeginProduct(std::span<const ckks::Polynomial> left,
                        std::span<const ckks::Polynomial> right, PrimeSet primes) override {
    if (recorder_.has_failed_) return 0;
    const auto get_node = [this](const ckks::Polynomial& operand) {
      return recorder_.GetNode(operand.GetTrace());
    };
    const bool is_square = std::ranges::equal(left, right, {}, get_node, get_node);
    std::vector<Tape::Node> operands;
    std::ranges::transform(left, std::back_inserter(operands), get_node);
    if (!is_square) std::ranges::transform(right, std::back_inserter(operands), get_node);
    const size_t right_count = std::max<size_t>(right.size(), 1);
    return AddProduct({primes, left.size(), right_count, is_square}, std::move(operands),
                      left.size() + right_count - 1);
  }

  uint32_t BeginCubic(
      std::span<const ckks::Polynomial> operand, PrimeSet primes,
      absl::FunctionRef<ckks::CubicCoefficients(size_t)> get_coefficients) override {
    if (recorder_.has_failed_) return 0;
    ProductCheck product{primes, operand.size()};
    for (const size_t index : primes) product.cubic_coefficients.push_back(get_coefficients(index));
    return AddProduct(
        std::move(product),
        {recorder_.GetNode(operand[0].GetTrace()), recorder_.GetNode(operand[1].GetTrace())},
        ckks::kMaxPolynomialCount);
  }

  void ObserveOutputLimb(const Trace& operand, size_t prime_index, ckks::LimbForm form,
                         const uint64_t* /*limb*/) override {
    if (recorder_.has_failed_) return;
    std::vector<uint64_t>& scalars = GetSection().output_scalars;
    const Tape::OutputLimb details{scalars.size(), prime_index, form};
    scalars.emplace_back();
    recorder_.AddOperation({index_, {recorder_.GetNode(operand)}, 0, 0, details}, {}, 0);
  }

 private:
  CheckSection& GetSection() { return recorder_.tape_.sections[index_]; }

  uint32_t AddProduct(ProductCheck product, std::vector<Tape::Node> operands, size_t result_count) {
    const PrimeSet primes = product.primes;
    const size_t detail_bytes =
        sizeof(product) + std::span(product.cubic_coefficients).size_bytes();
    std::vector<ProductCheck>& products = GetSection().products;
    const Tape::Product details{products.size()};
    products.push_back(std::move(product));
    return recorder_.AddOperation({index_, std::move(operands), 0, result_count, details}, primes,
                                  detail_bytes);
  }

  Recorder& recorder_;
  const SectionIndex index_;
};

Recorder::Recorder(uint64_t max_tape_bytes, bool keeps_fractions)
    : max_tape_bytes_(max_tape_bytes),
      batch_observer_(std::make_unique<SectionObserver>(*this, kBatchSection)) {
  observers_.push_back(std::make_unique<SectionObserver>(*this, kChunkSection));
  tape_.sections.resize(kBatchSection + 1);
  if (keeps_fractions) fractions_.emplace();
}

Recorder::~Recorder() = default;

size_t Recorder::BeginSection(SectionIndex section) {
  const auto is_section = [&](const auto& observer) { return observer->GetIndex() == section; };
  if (has_failed_ || std::ranges::any_of(observers_, is_section)) return kRepeatedChunkIndex;
  tape_.sections.resize(std::max(tape_.sections.size(), section + 1));
  observers_.push_back(std::make_unique<SectionObserver>(*this, section));
  return observers_.size() - 1;
}

Recorder::SectionObserver* Recorder::FindObserver(size_t chunk_index) const {
  if (chunk_index == kBatchIndex) return batch_observer_.get();
  return chunk_index < observers_.size() ? observers_[chunk_index].get() : nullptr;
}

void Recorder::TraceInput(size_t chunk_index, uint32_t value_index,
                          const ckks::CiphertextShape& wire_shape, ckks::Ciphertext& value) {
  SectionObserver* const observer = FindObserver(chunk_index);
  if (has_failed_ || observer == nullptr) return;
  ring_degree_ = value.polynomials.front().GetLimbSize();
  const SectionIndex section = observer->GetIndex();
  std::vector<InputCheck>& inputs = tape_.sections[section].inputs;
  const Tape::Input details{inputs.size()};
  InputCheck& input = inputs.emplace_back(InputCheck{value_index, value.GetBasis()});
  const size_t count = value.polynomials.size();
  for (size_t index = 0; index < count; ++index) {
    input.forms.push_back(ckks::GetWireForm(wire_shape, index));
  }
  const PrimeSet primes = value.GetBasis().GetPrimes();
  Tape::Node node = AddOperation({section, {}, 0, count, details}, primes, sizeof(InputCheck));
  for (ckks::Polynomial& polynomial : value.polynomials) {
    polynomial.SetTrace({observer, node++});
  }
}

void Recorder::TraceTransfer(size_t chunk_index, ckks::Ciphertext& value) {
  for (ckks::Polynomial& polynomial : value.polynomials) {
    const Trace& trace = polynomial.GetTrace();
    polynomial.SetTrace(
        {FindObserver(chunk_index), trace.observer != nullptr ? trace.node : kRepeatedNode});
  }
}

void Recorder::AddConstant(std::shared_ptr<const ckks::Plaintext> plaintext) {
  const ckks::Plaintext* const address = plaintext.get();
  if (!has_failed_ && tape_.plaintexts.emplace(address, std::move(plaintext)).second) {
    tape_bytes_ += kPlaintextEntryBytes;
  }
}

std::optional<Tape> Recorder::TakeTape() {
  if (std::exchange(has_failed_, true)) return std::nullopt;
  return std::move(tape_);
}

std::vector<ckks::Block> Recorder::TakeFractions() {
  std::vector<ckks::Block> blocks;
  if (!fractions_) return blocks;
  for (auto& [node, block] : *fractions_) blocks.push_back(std::move(block));
  fractions_->clear();
  return blocks;
}

Tape::Node Recorder::GetNode(const Trace& trace) {
  has_failed_ |= trace.observer == nullptr;
  return trace.node;
}

const ckks::Plaintext* Recorder::GetConstant(const ckks::Plaintext* plaintext) {
  has_failed_ |= plaintext != nullptr && !tape_.plaintexts.contains(plaintext);
  return plaintext;
}

const ckks::BoundKey* Recorder::CopyKey(const ckks::BoundKey* key) {
  if (key == nullptr) return nullptr;
  const auto [entry, is_new] =
      tape_.keys.try_emplace({&key->GetHeader(), key->GetSlice().limb_count()}, *key);
  if (is_new) tape_bytes_ += kKeyEntryBytes;
  return &entry->second;
}

Tape::Node Recorder::AddOperation(Tape::Operation operation, PrimeSet result_primes,
                                  size_t detail_bytes) {
  // A vector may have twice its size.
  tape_bytes_ += 2 * (sizeof(operation) + operation.operands.size() * sizeof(Tape::Node) +
                      operation.result_count * sizeof(PrimeSet) + detail_bytes);
  has_failed_ |=
      tape_bytes_ > max_tape_bytes_ || std::ranges::count(operation.operands, kRepeatedNode) > 0;
  if (has_failed_) {
    tape_ = {};
    return 0;
  }
  operation.first_result = tape_.node_primes.size();
  tape_.node_primes.insert(tape_.node_primes.end(), operation.result_count, result_primes);
  return tape_.operations.emplace_back(std::move(operation)).first_result;
}

}  // namespace keylease::plan
