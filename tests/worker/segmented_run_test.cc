// A segmented run of plans with bootstraps, without a worker. Its keys and constants stay intact.
#include "plan/check/segmented_run.h"

#include <gmock/gmock.h>

#include <thread>

#include "ckks/bootstrap/bootstrap_settings.h"
#include "client/keys/key_generator.h"
#include "compiler/compiler.h"
#include "plan/basis.h"
#include "plan/ports.h"
#include "tests/worker/bit_flip_injector.h"
#include "tests/worker/bootstrapped_plans.h"

namespace keylease::plan {
namespace {

using test::BitFlipInjector;
using test::InjectionPoint;

// Passes all calls on to a run, and changes one residue just before one of them.
class FaultyMonitor final : public GroupMonitor {
 public:
  FaultyMonitor(GroupMonitor& target, size_t faulty_call_index, uint64_t error)
      : target_(target), faulty_call_index_(faulty_call_index), error_(error) {}

  size_t GetCallCount() const { return call_count_; }

  bool BeginGroup(const v1::Instruction& first, ValueMap& values) override {
    CountCall(values);
    return target_.BeginGroup(first, values);
  }
  void BeginRepetition(ValueMap& values) override {
    CountCall(values);
    target_.BeginRepetition(values);
  }
  void EndGroup(ValueMap& values) override {
    CountCall(values);
    target_.EndGroup(values);
  }

 private:
  // The last value is the newest, and every later value depends on its first limb.
  void CountCall(ValueMap& values) {
    if (values.empty() || call_count_++ != faulty_call_index_) return;
    std::vector<ckks::Polynomial>& polynomials = values.rbegin()->second.polynomials;
    polynomials[call_count_ % polynomials.size()].GetLimb(0)[5] ^= error_;
  }

  GroupMonitor& target_;
  const size_t faulty_call_index_;
  const uint64_t error_;
  size_t call_count_ = 0;
};

class SegmentedRunTest : public testing::Test, private ExecutionResources {
 protected:
  struct RunOptions {
    bool is_protected = true;
    ckks::ParallelFor parallel_for;
    size_t faulty_call_index = SIZE_MAX;
    uint64_t error = 1;
  };

  struct Outcome {
    std::string bytes;
    bool has_passed = false;
    size_t monitor_call_count = 0;
  };

  // Each call takes up to `max_stage_count` stages.
  void SetPlan(v1::Plan plan, size_t max_stage_count, uint32_t chunk_count = 1,
               uint64_t max_held_bytes = UINT64_MAX) {
    plan_ = std::move(plan);
    context_ = ckks::Context::FromProto(plan_.parameters()).value();
    secret_.emplace(context_);
    keys_.clear();
    stages_.resize(plan_.stages_size());
    std::iota(stages_.begin(), stages_.end(), 0);
    ASSERT_TRUE(SuitsSegmentedRun(plan_, stages_));
    task_ = {.chunk_count = chunk_count,
             .cached_constant_stages = stages_,
             .max_held_bytes = max_held_bytes};
    for (size_t first = 0; first < stages_.size(); first += max_stage_count) {
      task_.calls.push_back(
          std::span(stages_).subspan(first, std::min(max_stage_count, stages_.size() - first)));
    }
    schedule_ = ScheduleSegments(context_->GetParameters(), plan_, task_);
  }

  ckks::Ciphertext MakeInput(uint32_t chunk_index, uint32_t value_index) const {
    const v1::PlanValue& shape = plan_.values(value_index);
    ckks::Ciphertext value{{}, shape.scale()};
    const std::string seed(ckks::kSeedSize, static_cast<char>(chunk_index));
    for (size_t index = 0; index < 2; ++index) {
      value.polynomials.push_back(ckks::ExpandSeed(*context_, seed, 2 * value_index + index,
                                                   GetBasis(context_->GetParameters(), shape)));
    }
    return value;
  }

  Outcome RunTask(const RunOptions& options) {
    const ckks::Evaluator evaluator(context_, options.parallel_for);
    SegmentedRun run(*context_, options.parallel_for, plan_, schedule_, ++seed_);
    FaultyMonitor monitor(run, options.faulty_call_index, options.error);
    run_ = &run;
    const auto blocks = ListBlocks(plan_.inputs());
    Outcome outcome;
    for (uint32_t chunk_index = 0; chunk_index < task_.chunk_count; ++chunk_index) {
      ValueMap values;
      for (const v1::PlanInput* block : blocks) {
        const uint32_t index = block->value_index();
        values[index] = MakeInput(chunk_index, index);
        const std::string bytes =
            ckks::SerializeCiphertext(*context_, MakeInput(chunk_index, index));
        EXPECT_TRUE(run.AddInput(chunk_index, index, bytes).ok() || is_injecting_);
      }
      for (const std::span<const uint32_t> stages : task_.calls) {
        run.BeginCall(chunk_index, values);
        const ChunkInputs chunk{.values = &values,
                                .record_count = 1,
                                .monitor = options.is_protected ? &monitor : nullptr};
        ValueMap yielded =
            std::move(ExecuteStagesOnChunks(evaluator, plan_, stages, {&chunk, 1}, *this)->front());
        for (const auto& [index, value] : yielded) {
          if (!schedule_.exported_values.contains(index)) continue;
          outcome.bytes += ckks::SerializeCiphertext(*context_, value);
        }
        run.VerifyExports(yielded);
        values.merge(yielded);
        std::erase_if(values,
                      [&](const auto& entry) { return !IsReadAfter(entry.first, stages.back()); });
      }
    }
    outcome.has_passed = run.HasPassed();
    outcome.monitor_call_count = monitor.GetCallCount();
    return outcome;
  }

  // Of the blocks that `options` take at once.
  uint64_t MeasurePeakBytes(const RunOptions& options) {
    ckks::ResetPeakMemoryUsage();
    RunTask(options);
    const ckks::MemoryPoolUsage usage = ckks::GetMemoryPoolUsage();
    return usage.peak_allocated_bytes - usage.allocated_bytes;
  }

  size_t CountGroups(GroupProtection protection) const {
    return std::ranges::count(schedule_.groups, protection, &ScheduledGroup::protection);
  }

  SegmentSchedule schedule_;
  // A flip can then also make an input unreadable.
  bool is_injecting_ = false;

 private:
  bool IsReadAfter(uint32_t value_index, uint32_t stage_index) const {
    return std::any_of(plan_.stages().begin() + stage_index + 1, plan_.stages().end(),
                       [&](const v1::Stage& stage) {
                         return std::ranges::count(stage.input_values(), value_index) > 0;
                       });
  }

  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) override {
    const v1::GenerationIdentity identity = secret_->MakeIdentity("north", 1);
    auto& [digest, key] = keys_[slice.SerializeAsString()];
    if (!key) {
      const ckks::SerializedKey generated = client::GenerateKey(*secret_, identity, slice).value();
      digest = generated.entry.key_digest();
      key = ckks::ResidentKey::Load(context_, identity, generated.entry, generated.bytes).value();
    }
    return key->Bind(identity, digest, slice);
  }

  absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> GetConstant(
      const v1::PlanConstant& constant) override {
    std::shared_ptr<const ckks::Plaintext>& plaintext = constants_[constant.digest()];
    if (!plaintext) {
      plaintext =
          std::make_shared<ckks::Plaintext>(EncodeConstant(*context_, plan_, constant).value());
    }
    run_->AddConstant(plaintext);
    return plaintext;
  }

  absl::Status CheckCancellation() override { return absl::OkStatus(); }

  v1::Plan plan_;
  std::shared_ptr<const ckks::Context> context_;
  std::optional<client::SecretKey> secret_;
  std::map<std::string, std::pair<std::string, std::shared_ptr<ckks::ResidentKey>>> keys_;
  std::map<std::string, std::shared_ptr<const ckks::Plaintext>> constants_;
  std::vector<uint32_t> stages_;
  SegmentedTask task_;
  SegmentedRun* run_ = nullptr;
  uint64_t seed_ = 0;
};

TEST_F(SegmentedRunTest, PassesWithTheBytesOfAnUnprotectedRunForAnyCalls) {
  for (const v1::Plan& plan : {test::CompileReluNetwork(), test::CompileDeepPolynomial()}) {
    for (const auto [max_stage_count, chunk_count] : {std::pair(1, 1), {4, 3}, {1000, 2}}) {
      SCOPED_TRACE(testing::Message() << plan.stages_size() << " " << max_stage_count);
      SetPlan(plan, max_stage_count, chunk_count);
      const Outcome outcome = RunTask({});
      EXPECT_TRUE(outcome.has_passed);
      EXPECT_TRUE(outcome.bytes == RunTask({.is_protected = false}).bytes);
      EXPECT_GT(CountGroups(GroupProtection::kSegmentCheck), 0);
    }
  }
}

TEST_F(SegmentedRunTest, PassesOnSeveralThreads) {
  SetPlan(test::CompileReluNetwork(), 1000);
  size_t loop_count = 0;
  // A new thread for every loop would take too long.
  const auto parallel_for = [&](size_t count, const std::function<void(size_t)>& body) {
    const auto run_indices = [&](size_t first) {
      for (size_t index = first; index < count; index += 2) body(index);
    };
    const std::jthread helper =
        ++loop_count % 17 == 0 ? std::jthread(run_indices, 1) : std::jthread();
    run_indices(0);
    if (!helper.joinable()) run_indices(1);
  };
  EXPECT_TRUE(RunTask({.parallel_for = parallel_for}).has_passed);
}

TEST_F(SegmentedRunTest, ANetworkTakesFarLessThanTwoRuns) {
  SetPlan(test::CompileReluNetwork(), 1000);
  EXPECT_LT(schedule_.relative_cost, 0.8);
  EXPECT_THAT(schedule_.use_counts, testing::Each(testing::Ge(2)));
}

TEST_F(SegmentedRunTest, StaysWithinItsMemory) {
  const v1::Plan plan = test::CompileReluNetwork();
  SetPlan(plan, 1);
  const uint64_t full_bytes = schedule_.held_bytes;
  const size_t full_count = schedule_.use_counts.size();
  SetPlan(plan, 1, 1, 0);
  const uint64_t least_bytes = schedule_.held_bytes;
  EXPECT_TRUE(RunTask({}).has_passed);
  for (const uint64_t max_bytes : {(least_bytes + full_bytes) / 2, full_bytes}) {
    SetPlan(plan, 1, 1, max_bytes);
    EXPECT_LE(schedule_.held_bytes, max_bytes);
    EXPECT_EQ(schedule_.use_counts.size() < full_count, max_bytes < full_bytes);
    EXPECT_TRUE(RunTask({}).has_passed);
    // The fingerprints are no blocks, so only the table and one thread's weights remain.
    const uint64_t check_bytes = schedule_.held_bytes - least_bytes + 2 * 256 * sizeof(uint64_t);
    EXPECT_LE(MeasurePeakBytes({}),
              check_bytes + schedule_.build_bytes + MeasurePeakBytes({.is_protected = false}));
  }
}

TEST_F(SegmentedRunTest, AWrongResidueInAnyResultFails) {
  SetPlan(test::CompileReluNetwork(), 1000);
  for (const GroupProtection protection :
       {GroupProtection::kFingerprints, GroupProtection::kSegmentCheck,
        GroupProtection::kTwoRuns}) {
    ASSERT_GT(CountGroups(protection), 20);
  }
  const Outcome expected = RunTask({});
  constexpr size_t kTrialCount = 45;
  size_t failure_count = 0;
  for (size_t trial = 0; trial < kTrialCount; ++trial) {
    const size_t call_index = trial * expected.monitor_call_count / kTrialCount;
    // Some kernels ignore the upper bits of a residue.
    const uint64_t error = uint64_t{1} << (trial % 3 == 0 ? 60 : trial);
    const Outcome outcome = RunTask({.faulty_call_index = call_index, .error = error});
    ASSERT_TRUE(!outcome.has_passed || outcome.bytes == expected.bytes) << call_index;
    failure_count += outcome.has_passed ? 0 : 1;
  }
  EXPECT_GE(failure_count, 2 * kTrialCount / 3);
}

// KEYLEASE_FLIP_COUNT sets the number of trials.
TEST_F(SegmentedRunTest, AFlipInAnyLiveBlockFailsOrChangesNothing) {
  const char* const count_text = std::getenv("KEYLEASE_FLIP_COUNT");
  const size_t trial_count = count_text != nullptr ? std::stoull(count_text) : 40;
  SetPlan(test::CompileReluNetwork(), 3);
  const Outcome expected = RunTask({});
  size_t event_count = 0;
  {
    const BitFlipInjector counter(InjectionPoint::kBlockAllocation, SIZE_MAX);
    RunTask({});
    event_count = counter.GetEventCount();
  }
  is_injecting_ = true;
  size_t failure_count = 0;
  for (size_t trial = 0; trial < trial_count; ++trial) {
    const size_t event_index = (2 * trial + 1) * event_count / (2 * trial_count);
    const BitFlipInjector injector(InjectionPoint::kBlockAllocation, event_index);
    const Outcome outcome = RunTask({});
    ASSERT_TRUE(!outcome.has_passed || outcome.bytes == expected.bytes) << event_index;
    failure_count += outcome.has_passed ? 0 : 1;
  }
  std::cout << failure_count << " of " << trial_count << " flips were detected\n";
  EXPECT_GT(failure_count, trial_count / 4);
}

}  // namespace
}  // namespace keylease::plan
