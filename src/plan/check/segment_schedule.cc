#include "plan/check/segment_schedule.h"

#include <algorithm>
#include <bit>
#include <map>
#include <ranges>

#include "ckks/evaluator/operation_figures.h"
#include "plan/basis.h"
#include "plan/check/check_builder.h"
#include "plan/check/fingerprint.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::plan {
namespace {

using ckks::PrimeSet;
using v1::Instruction;

// Relative to one unprotected run of a segment.
constexpr double kBuildCost = 2;
constexpr double kCheckedRunCost = 1.03;
// Of a dot product with one limb, relative to a pass that writes it.
constexpr double kReadCost = 0.7;
// A group that recurs less often cannot repay a build.
constexpr size_t kMinUseCount = 3;
// One check for a whole chunk of this estimated time takes about a gigabyte.
constexpr double kMinChunkMicroseconds = 1e6;
// Each takes a fingerprint, and about 3 microseconds of the thread that schedules the task.
constexpr int kMaxValueCount = 100'000;
constexpr size_t kAfterTask = SIZE_MAX;

bool IsDivision(const Instruction& instruction) {
  return instruction.has_rescale() || instruction.has_mod_down();
}

bool HasProduct(const Instruction& instruction) {
  return std::ranges::any_of(instruction.combine().terms(),
                             [](const auto& term) { return term.has_right() || term.is_cube(); });
}

// The groups [begin, end).
struct Segment {
  size_t begin = 0;
  size_t end = 0;
};

// Equal for segments with the same arithmetic.
using Signature = std::vector<uint64_t>;

struct GroupFigures {
  double cost_us = 0;
  size_t remainder_count = 0;
  size_t digit_count = 0;
  // The most primes of any polynomial.
  size_t limb_count = 0;
};

// The segments that one check would serve.
struct Candidate {
  std::vector<Segment> segments;
  double saved_us = 0;
  uint64_t check_bytes = 0;
  // Until the first segment ends.
  uint64_t recording_bytes = 0;
};

class SegmentScheduler {
 public:
  SegmentScheduler(const ckks::Parameters& parameters, const v1::Plan& plan,
                   const SegmentedTask& task)
      : parameters_(parameters),
        plan_(plan),
        task_(task),
        limb_bytes_(parameters.GetRingDegree() * sizeof(uint64_t)),
        last_uses_(plan.values_size()) {}

  SegmentSchedule Run() && {
    for (const std::span<const uint32_t> stages : task_.calls) {
      for (InstructionGroup& group : ListInstructionGroups(plan_, stages))
        AddGroup(std::move(group));
    }
    schedule_.input_values = ListInputs({0, groups_.size()});
    std::set<uint32_t>& exported = schedule_.exported_values;
    exported.insert(task_.kept_values.begin(), task_.kept_values.end());
    for (const auto* block : ListBlocks(plan_.outputs())) exported.insert(block->value_index());
    for (const uint32_t value : exported) last_uses_[value] = kAfterTask;
    for (const uint32_t stage : task_.cached_constant_stages) {
      const auto& constants = plan_.stages(stage).constants();
      cached_constants_.insert(constants.begin(), constants.end());
    }
    // The fingerprints, the table, and each thread's unpacked weights.
    held_bytes_.assign(groups_.size(), (plan_.values_size() +
                                        2 * task_.chunk_count * schedule_.input_values.size()) *
                                               kMaxFingerprintBytes +
                                           (1 + task_.thread_count) * limb_bytes_);
    SelectChecks(ListSegments());
    SelectChecks(ListUnprotectedGroups());
    schedule_.held_bytes = std::ranges::max(held_bytes_);
    schedule_.relative_cost = EstimateRelativeCost();
    return std::move(schedule_);
  }

 private:
  ckks::Basis GetValueBasis(uint32_t value) const {
    return GetBasis(parameters_, plan_.values(value));
  }

  size_t CountLimbs(uint32_t value) const {
    return plan_.values(value).polynomial_count() * GetValueBasis(value).GetPrimes().GetCount();
  }

  size_t CountLimbs(std::span<const uint32_t> values) const {
    size_t count = 0;
    for (const uint32_t value : values) count += CountLimbs(value);
    return count;
  }

  double EstimateReads(size_t limb_count) const {
    return kReadCost * ckks::EstimatePassMicroseconds(parameters_, limb_count);
  }

  void AddGroup(InstructionGroup instructions) {
    ScheduledGroup& group = schedule_.groups.emplace_back(ScheduledGroup{instructions.front()});
    // The sums that a continuation extends never exist by themselves.
    std::vector<uint32_t> partial_sums;
    for (const Instruction* instruction : instructions) {
      for (const uint32_t operand : instruction->operands()) {
        last_uses_[operand] = groups_.size();
        if (std::erase(group.results, operand) > 0) partial_sums.push_back(operand);
        if (std::ranges::count(partial_sums, operand) +
                std::ranges::count(group.operands, operand) ==
            0) {
          group.operands.push_back(operand);
        }
      }
      std::ranges::copy(instruction->results(), std::back_inserter(group.results));
    }
    if (CanDeriveFingerprint(plan_, *instructions.front())) {
      group.protection = GroupProtection::kFingerprints;
    }
    figures_.push_back(EstimateGroup(instructions));
    operation_ids_.push_back(GetOperationId(instructions));
    groups_.push_back(std::move(instructions));
  }

  // Equal for groups that differ only in their values.
  size_t GetOperationId(const InstructionGroup& group) {
    std::string description;
    for (const Instruction* instruction : group) {
      Instruction operation = *instruction;
      std::ranges::fill(*operation.mutable_operands(), 0);
      std::ranges::fill(*operation.mutable_results(), 0);
      // An added scalar is rounded at the result's scale.
      if (operation.combine().scalar() != 0) {
        description +=
            std::to_string(std::bit_cast<uint64_t>(plan_.values(instruction->results(0)).scale()));
      }
      description += ' ' + std::to_string(operation.ByteSizeLong()) + ' ';
      operation.AppendToString(&description);
    }
    return operations_.try_emplace(std::move(description), operations_.size()).first->second;
  }

  GroupFigures EstimateGroup(const InstructionGroup& group) const {
    const Instruction& first = *group.front();
    const ckks::Basis basis = GetValueBasis(group.back()->results(0));
    const ckks::Basis operand = GetValueBasis(first.operands(0));
    const size_t polynomial_count = plan_.values(first.operands(0)).polynomial_count();
    GroupFigures figures{.limb_count = (basis.GetPrimes() | operand.GetPrimes()).GetCount()};
    if (IsDivision(first) || first.has_raise_modulus()) {
      figures.remainder_count = polynomial_count;
      figures.cost_us =
          ckks::EstimateDivisionMicroseconds(parameters_, operand, basis.data, polynomial_count);
      return figures;
    }
    std::optional<v1::KeySlice> key;
    if (first.has_key_switch()) key = first.key_switch();
    std::set<uint32_t> elements;
    // Of passes over a result.
    size_t pass_count = first.operands_size() - 1 + first.has_combine();
    for (const Instruction* instruction : group) {
      const Instruction::SumRotations& sums = instruction->sum_rotations();
      for (const auto& term : sums.terms()) {
        pass_count += sums.is_unweighted() ? 0 : 1;
        if (term.galois_element() == 0) continue;
        elements.insert(term.galois_element());
        if (!key) key = MakeHoistedKey(parameters_, sums, term.galois_element(), basis.data);
      }
    }
    figures.cost_us = ckks::EstimatePassMicroseconds(
        parameters_, pass_count * CountLimbs(group.back()->results(0)));
    if (!key) return figures;
    ckks::KeySwitchShape shape = ckks::GetKeyShape(parameters_, *key);
    for (PrimeSet& digit : shape.digits) digit = digit & basis.data;
    std::erase_if(shape.digits, std::mem_fn(&PrimeSet::IsEmpty));
    const size_t switch_count = polynomial_count == ckks::kMaxPolynomialCount ? 2 : 1;
    const size_t division_count = 2 * (switch_count - 1) + (operand.special.IsEmpty() ? 0 : 1);
    figures.digit_count = switch_count * shape.digits.size();
    figures.remainder_count = figures.digit_count + division_count;
    figures.cost_us +=
        switch_count * ckks::EstimateKeySwitchMicroseconds(parameters_, shape,
                                                           std::max<size_t>(elements.size(), 1)) +
        ckks::EstimateDivisionMicroseconds(parameters_, basis, basis.data, division_count);
    return figures;
  }

  // The values that `segment` reads from other groups.
  std::vector<uint32_t> ListInputs(Segment segment) const {
    std::vector<uint32_t> inputs;
    std::set<uint32_t> known;
    for (size_t index = segment.begin; index < segment.end; ++index) {
      const ScheduledGroup& group = schedule_.groups[index];
      for (const uint32_t operand : group.operands) {
        if (known.insert(operand).second) inputs.push_back(operand);
      }
      known.insert(group.results.begin(), group.results.end());
    }
    return inputs;
  }

  std::vector<uint32_t> ListOutputs(size_t group_index, size_t segment_end) const {
    std::vector<uint32_t> outputs = schedule_.groups[group_index].results;
    std::erase_if(outputs, [&](uint32_t value) { return last_uses_[value] < segment_end; });
    return outputs;
  }

  Signature ComputeSignature(Segment segment) const {
    Signature signature;
    std::map<uint32_t, uint64_t> local_indices;
    const auto add_value = [&](uint32_t value) {
      const ckks::Basis basis = GetValueBasis(value);
      signature.insert(
          signature.end(),
          {local_indices.try_emplace(value, local_indices.size()).first->second,
           basis.data.GetMask(), basis.special.GetMask(), plan_.values(value).polynomial_count()});
    };
    for (size_t index = segment.begin; index < segment.end; ++index) {
      signature.push_back(operation_ids_[index]);
      for (const Instruction* instruction : groups_[index]) {
        std::ranges::for_each(instruction->operands(), add_value);
        for (const uint32_t result : instruction->results()) {
          add_value(result);
          signature.push_back(last_uses_[result] >= segment.end ? 1 : 0);
        }
      }
    }
    return signature;
  }

  // The linear groups that have no cheaper protection than two runs yet.
  std::vector<Segment> ListUnprotectedGroups() const {
    std::vector<Segment> segments;
    for (size_t index = 0; index < groups_.size(); ++index) {
      if (schedule_.groups[index].protection == GroupProtection::kTwoRuns &&
          !HasProduct(*groups_[index].front())) {
        segments.push_back({index, index + 1});
      }
    }
    return segments;
  }

  // Each has only groups that recur, and ends at a division if it can: there, the fewest limbs
  // leave it.
  std::vector<Segment> ListSegments() const {
    std::map<Signature, std::vector<size_t>> equal_groups;
    for (const Segment group : ListUnprotectedGroups()) {
      equal_groups[ComputeSignature(group)].push_back(group.begin);
    }
    std::vector<bool> recurs(groups_.size());
    for (const auto& [signature, indices] : equal_groups) {
      for (const size_t index : indices) {
        recurs[index] = indices.size() * task_.chunk_count >= kMinUseCount;
      }
    }
    std::vector<Segment> segments;
    bool is_open = false;
    for (size_t index = 0; index < groups_.size(); ++index) {
      const Instruction& instruction = *groups_[index].front();
      if (recurs[index]) {
        if (!is_open) segments.push_back({index});
        segments.back().end = index + 1;
        is_open = !IsDivision(instruction);
      } else if (schedule_.groups[index].protection != GroupProtection::kFingerprints ||
                 HasProduct(instruction)) {
        is_open = false;
      }
    }
    return segments;
  }

  // By value, the primes on which its first two polynomials may get other weights than multiples of
  // the table. Any further polynomial gets them on all.
  std::map<uint32_t, PrimeSet> FindDensePrimes(Segment segment) const {
    std::map<uint32_t, PrimeSet> dense_primes;
    for (size_t index = segment.end; index-- > segment.begin;) {
      const ScheduledGroup& group = schedule_.groups[index];
      const Instruction& instruction = *group.first_instruction;
      PrimeSet inherited;
      for (const uint32_t result : group.results) inherited = inherited | dense_primes[result];
      for (const uint32_t operand : group.operands) {
        PrimeSet& primes = dense_primes[operand];
        const PrimeSet all_primes = GetValueBasis(operand).GetPrimes();
        primes = primes | (inherited & all_primes);
        if (operand != instruction.operands(0) || instruction.has_combine()) continue;
        if (IsDivision(instruction)) {
          primes = primes | (all_primes - GetValueBasis(group.results.front()).data);
        } else if (plan_.values(operand).polynomial_count() != 3 || !instruction.has_key_switch()) {
          primes = all_primes;
        }
      }
    }
    return dense_primes;
  }

  uint64_t CountUncachedConstantBytes(Segment segment) const {
    uint64_t byte_count = 0;
    const auto add_constant = [&](uint32_t index) {
      if (!cached_constants_.contains(index)) byte_count += plan_.constants(index).memory_bytes();
    };
    for (size_t index = segment.begin; index < segment.end; ++index) {
      for (const Instruction* instruction : groups_[index]) {
        if (instruction->combine().has_constant()) add_constant(instruction->combine().constant());
        if (instruction->sum_rotations().is_unweighted()) continue;
        for (const auto& term : instruction->sum_rotations().terms()) add_constant(term.constant());
      }
    }
    return byte_count;
  }

  // Of one run of a group that no check covers.
  double EstimateUncheckedCost(size_t index) const {
    const ScheduledGroup& group = schedule_.groups[index];
    if (group.protection == GroupProtection::kFingerprints) return figures_[index].cost_us;
    return 2 * figures_[index].cost_us +
           EstimateReads(CountLimbs(group.operands) + CountLimbs(group.results));
  }

  Candidate EstimateCandidate(std::vector<Segment> segments) const {
    const Segment segment = segments.front();
    const double use_count = segments.size() * task_.chunk_count;
    Candidate candidate{std::move(segments)};
    size_t read_count = 0;
    for (size_t index = segment.begin; index < segment.end; ++index) {
      const GroupFigures& figures = figures_[index];
      candidate.saved_us += use_count * EstimateUncheckedCost(index) -
                            (kBuildCost + use_count * kCheckedRunCost) * figures.cost_us;
      candidate.check_bytes += figures.remainder_count * limb_bytes_;
      read_count += CountLimbs(ListOutputs(index, segment.end));
    }
    candidate.recording_bytes = candidate.check_bytes + CountUncachedConstantBytes(segment);
    std::map<uint32_t, PrimeSet> dense_primes = FindDensePrimes(segment);
    for (const uint32_t input : ListInputs(segment)) {
      const v1::PlanValue& value = plan_.values(input);
      for (size_t index = 0; index < value.polynomial_count(); ++index) {
        for (const size_t prime :
             index < 2 ? dense_primes[input] : GetValueBasis(input).GetPrimes()) {
          // Packed, with padding.
          candidate.check_bytes +=
              limb_bytes_ / 64 * (std::bit_width(parameters_.GetPrime(prime)) + 1);
          read_count += 2;
        }
      }
      candidate.recording_bytes += value.memory_bytes();
    }
    candidate.saved_us -= use_count * EstimateReads(read_count);
    return candidate;
  }

  // A value has weights for as long as it is live in a run.
  uint64_t BoundBuildBytes(Segment segment) const {
    std::vector<uint32_t> live_values = ListInputs(segment);
    size_t max_count = 0;
    size_t table_count = 0;
    for (size_t index = segment.begin; index < segment.end; ++index) {
      const GroupFigures& figures = figures_[index];
      std::erase_if(live_values, [&](uint32_t value) { return last_uses_[value] < index; });
      std::ranges::copy(schedule_.groups[index].results, std::back_inserter(live_values));
      // Also of the digits, the divided operand, and a remainder with its numerators.
      max_count = std::max(
          max_count, CountLimbs(live_values) + (figures.digit_count + 4) * figures.limb_count);
      table_count = std::max(table_count, figures.limb_count);
    }
    return (max_count + 2 * table_count + task_.thread_count * kBuildThreadLimbCount) * limb_bytes_;
  }

  // A check is freed after its last segment.
  bool TryReserve(const Candidate& candidate) {
    std::vector<uint64_t> held_bytes = held_bytes_;
    const Segment first = candidate.segments.front();
    const Segment lifetime = task_.chunk_count > 1
                                 ? Segment{0, groups_.size()}
                                 : Segment{first.begin, candidate.segments.back().end};
    for (size_t index = lifetime.begin; index < lifetime.end; ++index) {
      held_bytes[index] += candidate.check_bytes;
      if (index >= first.begin && index < first.end) held_bytes[index] += candidate.recording_bytes;
      if (held_bytes[index] > task_.max_held_bytes) return false;
    }
    held_bytes_ = std::move(held_bytes);
    return true;
  }

  // Takes the checks that save the most time per byte first.
  void SelectChecks(const std::vector<Segment>& segments) {
    std::map<Signature, std::vector<Segment>> equal_segments;
    for (const Segment segment : segments) {
      equal_segments[ComputeSignature(segment)].push_back(segment);
    }
    std::vector<Candidate> candidates;
    for (auto& [signature, equal] : equal_segments) {
      if (equal.size() * task_.chunk_count < kMinUseCount) continue;
      Candidate candidate = EstimateCandidate(std::move(equal));
      if (candidate.saved_us > 0) candidates.push_back(std::move(candidate));
    }
    std::ranges::stable_sort(candidates, std::greater(), [&](const Candidate& candidate) {
      return candidate.saved_us / (candidate.check_bytes + limb_bytes_);
    });
    for (const Candidate& candidate : candidates) {
      if (TryReserve(candidate)) AddCheck(candidate);
    }
  }

  void AddCheck(const Candidate& candidate) {
    for (const Segment segment : candidate.segments) {
      for (size_t index = segment.begin; index < segment.end; ++index) {
        // So that the estimate of the whole task counts it as before.
        checked_us_ += EstimateUncheckedCost(index);
        ScheduledGroup& group = schedule_.groups[index];
        group.protection = GroupProtection::kSegmentCheck;
        group.check_index = schedule_.use_counts.size();
        group.outputs = ListOutputs(index, segment.end);
        group.ends_segment = index + 1 == segment.end;
      }
    }
    checked_us_ -= candidate.saved_us / task_.chunk_count;
    schedule_.use_counts.push_back(candidate.segments.size() * task_.chunk_count);
    schedule_.build_bytes =
        std::max(schedule_.build_bytes, BoundBuildBytes(candidate.segments.front()));
  }

  double EstimateRelativeCost() const {
    double cost_us = checked_us_;
    double run_us = 0;
    for (size_t index = 0; index < groups_.size(); ++index) {
      run_us += figures_[index].cost_us;
      if (schedule_.groups[index].protection != GroupProtection::kSegmentCheck) {
        cost_us += EstimateUncheckedCost(index);
      }
    }
    return cost_us / (2 * run_us);
  }

  const ckks::Parameters& parameters_;
  const v1::Plan& plan_;
  const SegmentedTask& task_;
  const uint64_t limb_bytes_;
  // By value, the index of the last group that reads it.
  std::vector<size_t> last_uses_;
  std::set<uint32_t> cached_constants_;
  std::map<std::string, size_t> operations_;
  // These four are by group.
  std::vector<InstructionGroup> groups_;
  std::vector<GroupFigures> figures_;
  std::vector<size_t> operation_ids_;
  std::vector<uint64_t> held_bytes_;
  // Of the checked segments of one chunk, with their share of the builds.
  double checked_us_ = 0;
  SegmentSchedule schedule_;
};

}  // namespace

bool SuitsSegmentedRun(const v1::Plan& plan, absl::Span<const uint32_t> stages) {
  if (plan.is_per_batch() || plan.has_merging()) return false;
  bool has_bootstrap = false;
  double cost_us = 0;
  for (const uint32_t stage : stages) {
    cost_us += plan.stages(stage).cost_us();
    for (const Instruction& instruction : plan.stages(stage).instructions()) {
      if (instruction.has_mask_records() || instruction.has_coefficient_product()) return false;
      has_bootstrap = has_bootstrap || instruction.has_raise_modulus();
    }
  }
  return has_bootstrap ||
         (cost_us >= kMinChunkMicroseconds && plan.values_size() <= kMaxValueCount);
}

SegmentSchedule ScheduleSegments(const ckks::Parameters& parameters, const v1::Plan& plan,
                                 const SegmentedTask& task) {
  return SegmentScheduler(parameters, plan, task).Run();
}

}  // namespace keylease::plan
