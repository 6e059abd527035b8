#include "plan/check/segmented_run.h"

#include <algorithm>
#include <atomic>
#include <cmath>

#include "base/status.h"
#include "plan/check/check_builder.h"
#include "plan/check/checked_run.h"
#include "plan/position_tag.h"

namespace keylease::plan {
namespace {

// LimbKernels::SumFractions for fractions that have been stored.
double SumStoredFractions(std::span<const double> fractions, const double* weights) {
  // Independent sums, which the compiler vectorizes. Every ring degree is a multiple of their
  // count.
  std::array<double, 8> sums{};
  bool is_in_range = true;
  for (size_t offset = 0; offset < fractions.size(); offset += sums.size()) {
    for (size_t lane = 0; lane < sums.size(); ++lane) {
      const double fraction = fractions[offset + lane];
      sums[lane] += fraction * weights[offset + lane];
      is_in_range &= std::abs(fraction) <= kMaxFraction;
    }
  }
  double sum = 0;
  for (const double part : sums) sum += part;
  return is_in_range ? sum : NAN;
}

}  // namespace

// Sums the terms of one segment's identity. A trace's node is an index into the check's remainders.
class SegmentedRun::SegmentRun final : public ckks::Observer {
 public:
  // Records the segment if `check` is null, and then sets it.
  SegmentRun(SegmentedRun& owner, std::unique_ptr<LinearCheck>& check)
      : owner_(owner), context_(owner.context_), check_(check) {
    if (!check) recorder_.emplace(UINT64_MAX, /*keeps_fractions=*/true);
  }

  Recorder* GetRecorder() { return recorder_ ? &*recorder_ : nullptr; }

  // Gives `value` the traces that it has in this segment. Without any, it is an input.
  void AttachOperand(uint32_t value_index, ckks::Ciphertext& value) {
    if (const auto found = traces_.find(value_index); found != traces_.end()) {
      for (size_t index = 0; index < found->second.size(); ++index) {
        value.polynomials.at(index).SetTrace(found->second[index]);
      }
      return;
    }
    if (recorder_) {
      recorded_inputs_.emplace_back(value_index, value.Clone());
      recorder_->TraceInput(0, value_index, {}, value);
    } else {
      AddInput(value_index, value);
      for (ckks::Polynomial& polynomial : value.polynomials) polynomial.SetTrace({this});
    }
    KeepTraces(value_index, value);
  }

  void KeepTraces(uint32_t value_index, const ckks::Ciphertext& value) {
    std::vector<ckks::Trace>& traces = traces_[value_index];
    for (const auto& polynomial : value.polynomials) traces.push_back(polynomial.GetTrace());
  }

  void AddOutput(const ckks::Ciphertext& value, const Fingerprint& fingerprint) {
    for (size_t index = 0; index < fingerprint.size(); ++index) {
      const ckks::Trace& trace = value.polynomials[index].GetTrace();
      for (const size_t prime_index : value.GetBasis().GetPrimes()) {
        outputs_.emplace_back(prime_index, fingerprint[index][prime_index]);
        if (!recorder_ || trace.observer == nullptr) continue;
        trace.observer->ObserveOutputLimb(trace, prime_index, ckks::LimbForm::kNtt, nullptr);
      }
    }
  }

  // Returns whether the identity holds.
  bool Finish() {
    if (recorder_ && !BuildCheck()) return false;
    const CheckSection& section = GetSection();
    if (has_violation_ || input_count_ != section.inputs.size() ||
        remainder_count_ != section.remainder_weights.size() ||
        outputs_.size() != section.output_scalars.size()) {
      return false;
    }
    Phase sum = sum_ + section.offset;
    for (size_t index = 0; index < outputs_.size(); ++index) {
      const auto [prime_index, dot_product] = outputs_[index];
      sum -= GetProductPhase(context_.GetKernels(prime_index), dot_product,
                             section.output_scalars[index]);
    }
    return static_cast<double>(std::min(sum, -sum)) * 0x1p-64 <= kCheckTolerance;
  }

  uint32_t BeginRemainder(const ckks::Trace& /*operand*/, ckks::PrimeSet /*divisor*/,
                          ckks::PrimeSet /*targets*/) override {
    return remainder_count_++;
  }

  void ObserveFractions(uint32_t remainder, const ckks::LimbKernels& kernels,
                        const ckks::Fractions& fractions, size_t offset) override {
    if (const double* const weights = FindRemainderWeights(remainder)) {
      AddRealTerm(kernels.SumFractions(fractions, weights + offset, kMaxFraction), fractions.count);
    }
  }

 private:
  const CheckSection& GetSection() const { return check_->sections[kChunkSection]; }

  const double* FindRemainderWeights(size_t index) const {
    const std::vector<ckks::Block>& weights = GetSection().remainder_weights;
    return index < weights.size() ? weights[index].GetData<double>() : nullptr;
  }

  void AddRealTerm(double term, size_t fraction_count) {
    const std::optional<Phase> phase = ConvertToPhase(term, fraction_count);
    if (!phase) has_violation_ = true;
    sum_ += phase.value_or(0);
  }

  // A multiple of the table takes the expected fingerprint, so its limb is not read. Any other limb
  // is compared with the fingerprint after its weights have read it, so no flip escapes between.
  void AddInput(uint32_t value_index, const ckks::Ciphertext& value) {
    const Fingerprint& expected = owner_.fingerprints_[value_index];
    const std::vector<InputCheck>& inputs = GetSection().inputs;
    const size_t input_index = input_count_++;
    if (input_index >= inputs.size() || inputs[input_index].basis != value.GetBasis() ||
        inputs[input_index].forms.size() != value.polynomials.size() ||
        expected.size() != value.polynomials.size()) {
      has_violation_ = true;
      return;
    }
    const ckks::PrimeSet primes = value.GetBasis().GetPrimes();
    ckks::ForEachPrime(owner_.parallel_for_, primes, [&](size_t prime_index) {
      const ckks::LimbKernels& kernels = context_.GetKernels(prime_index);
      for (size_t index = 0; index < expected.size(); ++index) {
        const LimbWeights& weights =
            inputs[input_index].limbs[index * primes.GetCount() + primes.GetPosition(prime_index)];
        uint64_t dot_product = expected[index][prime_index];
        if (weights.weights.GetData() != nullptr) {
          const uint64_t* const limb = value.polynomials[index].FindLimb(prime_index);
          const ckks::Block unpacked(context_.GetRingDegree() * sizeof(uint64_t));
          const bool is_canonical = kernels.Unpack(weights.weights.GetData<uint8_t>(),
                                                   context_.GetRingDegree(), unpacked.GetData());
          dot_product = kernels.ComputeDotProduct(unpacked.GetData(), limb);
          if (!is_canonical || kernels.ComputeDotProduct(owner_.table_.GetData(), limb) !=
                                   expected[index][prime_index]) {
            has_violation_ = true;
          }
        }
        sum_ += GetProductPhase(kernels, dot_product, weights.scalar);
      }
    });
  }

  // Also adds the terms that the recorded run could not.
  bool BuildCheck() {
    std::optional<Tape> tape = recorder_->TakeTape();
    if (!tape) return false;
    {
      CheckBuilder builder(context_, *std::move(tape), owner_.random_(), &owner_.table_,
                           owner_.parallel_for_);
      while (!check_) check_ = builder.Advance();
    }
    check_->table = {};
    for (const auto& [value_index, value] : recorded_inputs_) AddInput(value_index, value);
    const std::vector<ckks::Block> fractions = recorder_->TakeFractions();
    remainder_count_ = fractions.size();
    const size_t degree = context_.GetRingDegree();
    ckks::RunLoop(owner_.parallel_for_, fractions.size(), [&](size_t index) {
      if (const double* const weights = FindRemainderWeights(index)) {
        AddRealTerm(SumStoredFractions({fractions[index].GetData<double>(), degree}, weights),
                    degree);
      }
    });
    return true;
  }

  SegmentedRun& owner_;
  const ckks::Context& context_;
  std::unique_ptr<LinearCheck>& check_;
  std::optional<Recorder> recorder_;
  // With their value indices.
  std::vector<std::pair<uint32_t, ckks::Ciphertext>> recorded_inputs_;
  // By value index. A value has its traces only while a group runs.
  std::map<uint32_t, std::vector<ckks::Trace>> traces_;
  // For each limb, its prime's index and its dot product with the table.
  std::vector<std::pair<size_t, uint64_t>> outputs_;
  size_t input_count_ = 0;
  uint32_t remainder_count_ = 0;
  std::atomic<Phase> sum_ = 0;
  std::atomic<bool> has_violation_ = false;
};

SegmentedRun::SegmentedRun(const ckks::Context& context, ckks::ParallelFor parallel_for,
                           const v1::Plan& plan, const SegmentSchedule& schedule, uint64_t seed)
    : context_(context),
      parallel_for_(std::move(parallel_for)),
      plan_(plan),
      schedule_(schedule),
      random_(seed),
      table_(GenerateTable(context.GetRingDegree(), random_)),
      deriver_(context, plan, table_.GetData()),
      checks_(schedule.use_counts.size()),
      remaining_use_counts_(schedule.use_counts) {}

SegmentedRun::~SegmentedRun() = default;

absl::Status SegmentedRun::AddInput(size_t chunk_index, uint32_t value_index,
                                    std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(const ckks::Ciphertext value, ckks::ParseCiphertext(context_, bytes));
  chunk_inputs_[chunk_index][value_index] = {
      ReadValue(&value), value.tag.Shift(-int64_t{GetTagOffset(plan_, value_index)})};
  return absl::OkStatus();
}

void SegmentedRun::BeginCall(size_t chunk_index, ValueMap& inputs) {
  call_inputs_ = &inputs;
  auto entry = chunk_inputs_.extract(chunk_index);
  if (entry.empty()) return;
  has_violation_ |= group_index_ != 0;
  fingerprints_.assign(plan_.values_size(), {});
  chunk_tag_ = {};
  for (auto& [value_index, input] : entry.mapped()) {
    fingerprints_[value_index] = std::move(input.fingerprint);
    if (input.tag.IsPresent()) chunk_tag_ = input.tag;
  }
}

void SegmentedRun::VerifyExports(const ValueMap& values) {
  for (const auto& [value_index, value] : values) {
    if (!schedule_.exported_values.contains(value_index)) continue;
    VerifyValue(value_index, &value);
    const ckks::Tag tag = value.tag.Shift(-int64_t{GetTagOffset(plan_, value_index)});
    has_violation_ |= value.scale != plan_.values(value_index).scale() ||
                      (tag.IsPresent() && tag.value != chunk_tag_.value);
  }
}

ckks::EncodingPath SegmentedRun::GetEncodingPath() const {
  const bool is_recording = segment_ && segment_->GetRecorder() != nullptr;
  return is_repeating_ || is_recording ? ckks::EncodingPath::kNegated : ckks::EncodingPath::kDirect;
}

void SegmentedRun::AddConstant(std::shared_ptr<const ckks::Plaintext> plaintext) {
  Recorder* const recorder = segment_ ? segment_->GetRecorder() : nullptr;
  if (recorder != nullptr) recorder->AddConstant(std::move(plaintext));
}

ckks::Ciphertext* SegmentedRun::FindValue(uint32_t value_index, ValueMap& values) const {
  for (ValueMap* const map : {&values, call_inputs_}) {
    const auto found = map->find(value_index);
    if (found != map->end()) return found->second.polynomials.empty() ? nullptr : &found->second;
  }
  return nullptr;
}

Fingerprint SegmentedRun::ReadValue(const ckks::Ciphertext* value, bool checks_range) const {
  if (value == nullptr) return {};
  return ReadFingerprint(context_, parallel_for_, table_.GetData(), *value, checks_range);
}

void SegmentedRun::VerifyValue(uint32_t value_index, const ckks::Ciphertext* value) {
  const Fingerprint& expected = fingerprints_[value_index];
  has_violation_ |= expected.empty() || ReadValue(value, /*checks_range=*/true) != expected;
}

bool SegmentedRun::BeginGroup(const v1::Instruction& first, ValueMap& values) {
  const ScheduledGroup& group = schedule_.groups[group_index_];
  has_violation_ |= group.first_instruction != &first || fingerprints_.empty();
  if (has_violation_) return false;
  if (group.protection == GroupProtection::kSegmentCheck) BeginSegmentGroup(group, values);
  if (group.protection == GroupProtection::kFingerprints) {
    deriver_.BeginInstruction(first);
    for (const uint32_t value_index : group.operands) {
      ckks::Ciphertext* const value = FindValue(value_index, values);
      if (value == nullptr) continue;
      for (ckks::Polynomial& polynomial : value->polynomials) polynomial.SetTrace({&deriver_});
    }
  }
  return group.protection == GroupProtection::kTwoRuns;
}

// A flip in an operand before this shows here, and a later one changes only the second run.
void SegmentedRun::BeginRepetition(ValueMap& values) {
  const ScheduledGroup& group = schedule_.groups[group_index_];
  for (const uint32_t value_index : group.results) {
    fingerprints_[value_index] = ReadValue(FindValue(value_index, values));
    values.erase(value_index);
  }
  for (const uint32_t value_index : group.operands) {
    VerifyValue(value_index, FindValue(value_index, values));
  }
  is_repeating_ = true;
}

void SegmentedRun::EndGroup(ValueMap& values) {
  const ScheduledGroup& group = schedule_.groups[group_index_];
  if (!has_violation_ && group.protection == GroupProtection::kSegmentCheck) {
    EndSegmentGroup(group, values);
  }
  if (!has_violation_ && group.protection == GroupProtection::kFingerprints) {
    Fingerprint& fingerprint = fingerprints_[group.results.front()];
    fingerprint = deriver_.EndInstruction(fingerprints_);
    has_violation_ = fingerprint.empty();
  }
  for (const std::vector<uint32_t>* indices : {&group.operands, &group.results}) {
    for (const uint32_t value_index : *indices) {
      ckks::Ciphertext* const value = FindValue(value_index, values);
      if (value == nullptr) continue;
      for (ckks::Polynomial& polynomial : value->polynomials) polynomial.SetTrace({});
    }
  }
  if (has_violation_) segment_ = nullptr;
  is_repeating_ = false;
  group_index_ = (group_index_ + 1) % schedule_.groups.size();
}

void SegmentedRun::BeginSegmentGroup(const ScheduledGroup& group, ValueMap& values) {
  if (!segment_) segment_ = std::make_unique<SegmentRun>(*this, checks_[group.check_index]);
  for (const uint32_t value_index : group.operands) {
    ckks::Ciphertext* const value = FindValue(value_index, values);
    has_violation_ |= value == nullptr;
    if (value != nullptr) segment_->AttachOperand(value_index, *value);
  }
}

void SegmentedRun::EndSegmentGroup(const ScheduledGroup& group, ValueMap& values) {
  for (const uint32_t value_index : group.results) {
    const ckks::Ciphertext* const value = FindValue(value_index, values);
    has_violation_ |= value == nullptr;
    if (value == nullptr) return;
    segment_->KeepTraces(value_index, *value);
    if (std::ranges::count(group.outputs, value_index) == 0) continue;
    fingerprints_[value_index] = ReadValue(value);
    segment_->AddOutput(*value, fingerprints_[value_index]);
  }
  if (!group.ends_segment) return;
  has_violation_ |= !std::exchange(segment_, nullptr)->Finish();
  if (--remaining_use_counts_[group.check_index] == 0) checks_[group.check_index] = nullptr;
}

}  // namespace keylease::plan
