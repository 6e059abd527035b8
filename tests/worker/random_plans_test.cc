// Random and stored plans, cut into random tasks, under the linear check. Without a fault it raises
// no alarm, and after a flipped bit a task either fails or gives the same bytes.
#include <gmock/gmock.h>

#include <cstdlib>
#include <random>

#include "base/file_io.h"
#include "ckks/bootstrap/bootstrap_settings.h"
#include "compiler/compiler.h"
#include "keylease/v1/backup.pb.h"
#include "plan/plan.h"
#include "tests/compiler_support/random_circuit.h"
#include "tests/compiler_support/random_trees.h"
#include "tests/compiler_support/sample_circuits.h"
#include "tests/worker/bit_flip_injector.h"
#include "tests/worker/test_worker.h"
#include "worker/memory/check_cache.h"

namespace keylease::test {
namespace {

class RandomPlansTest : public WorkerTest {
 protected:
  struct JobRun {
    std::vector<std::string> digests;
    std::string error_code;
    bool ran_once = true;
  };

  // Each part runs the per-chunk stages as one task for each of `end_stages`. A task that goes
  // beyond those stages does so only for the last part.
  static JobRun RunJobInTasks(TestWorker& worker, const TestTenant& tenant, const TestJob& job,
                              const std::vector<int>& end_stages) {
    const v1::Plan& plan = tenant.GetPlan();
    const int batch_begin =
        std::ranges::find_if(plan.stages(), &v1::Stage::is_per_batch) - plan.stages().begin();
    JobRun run;
    std::vector<v1::Task> producers;
    for (uint32_t part = 0; part < job.inputs.size(); ++part) {
      const int last_end = part + 1 == job.inputs.size() ? plan.stages_size() : batch_begin;
      for (int begin = 0; begin < last_end;) {
        const int end = std::min(*std::ranges::upper_bound(end_stages, begin), last_end);
        v1::Task task = tenant.CreateTask(job, part, std::exchange(begin, end), end);
        AddReadValues(plan, producers, worker, task);
        const v1::TaskResult result = worker.RunTask(producers.emplace_back(task));
        run.error_code = result.trace().error().code();
        if (!run.error_code.empty()) return run;
        run.ran_once = run.ran_once && result.trace().ran_once();
        if (result.has_result()) run.digests.push_back(result.result().digest());
      }
    }
    return run;
  }

  static void AddReadValues(const v1::Plan& plan, const std::vector<v1::Task>& producers,
                            const TestWorker& worker, v1::Task& task) {
    std::set<uint32_t> read_values;
    for (const uint32_t stage : task.stages()) {
      read_values.insert(plan.stages(stage).input_values().begin(),
                         plan.stages(stage).input_values().end());
    }
    for (v1::Task producer : producers) {
      auto& kept = *producer.mutable_kept_values();
      kept.erase(std::remove_if(kept.begin(), kept.end(),
                                [&](uint32_t value) {
                                  return !read_values.contains(value) ||
                                         (producer.part_index() != task.part_index() &&
                                          !plan.values(value).is_summed_over_batch());
                                }),
                 kept.end());
      if (!kept.empty()) AddSource(producer, worker.GetPeer(), task);
    }
  }

  void CheckPlan(const v1::Plan& plan, size_t flip_count) {
    const TestTenant tenant(stores_, "south", plan);
    std::vector<int> end_stages;
    for (int end = 1; end <= plan.stages_size(); ++end) {
      if (end == plan.stages_size() || random_() % 8 == 0) end_stages.push_back(end);
      for (const v1::Instruction& instruction : plan.stages(end - 1).instructions()) {
        features_.insert(instruction.has_key_switch()
                             ? v1::KeyRole_Name(instruction.key_switch().role())
                             : v1::Instruction::descriptor()
                                   ->FindFieldByNumber(instruction.operation_case())
                                   ->name());
      }
    }
    const uint64_t max_record_count =
        std::min<uint64_t>(plan.max_records(), 3 * plan.records_per_chunk());
    const auto create_job = [&] { return tenant.CreateJob(1 + random_() % max_record_count); };
    const TestJob job = create_job();
    constexpr const char* kStorages[] = {"auto", "words", "packed", "seeded"};
    Budgets budgets{.key_bytes = uint64_t{8} << 30,
                    .thread_count = random_() % 2 == 0 ? 1U : 3U,
                    .key_storage = kStorages[random_() % std::size(kStorages)],
                    .uses_linear_checks = false};
    const JobRun expected = RunJobInTasks(StartWorker(budgets), tenant, job, end_stages);
    ASSERT_EQ(expected.error_code, "");
    budgets.uses_linear_checks = true;
    for (size_t flip = 0; flip <= flip_count; ++flip) {
      workers_.clear();
      TestWorker& worker = StartWorker(budgets);
      BitFlipInjector injector(InjectionPoint::kBlockAllocation, SIZE_MAX);
      // The check must not depend on the job during which it was built.
      const TestJob other_job = flip == 0 ? create_job() : job;
      for (uint32_t count = 0; count < worker::CheckCache::kMinUseCount; ++count) {
        ASSERT_EQ(RunJobInTasks(worker, tenant, other_job, end_stages).error_code, "");
      }
      const size_t first_event = injector.GetEventCount();
      JobRun run = RunJobInTasks(worker, tenant, job, end_stages);
      ASSERT_EQ(run.error_code, "");
      ASSERT_TRUE(run.digests == expected.digests);
      if (flip == 0) {
        EXPECT_TRUE(run.ran_once || other_job.inputs.size() != job.inputs.size());
        continue;
      }
      ASSERT_TRUE(run.ran_once);
      const size_t event_count = injector.GetEventCount() - first_event;
      injector.ScheduleFlip(injector.GetEventCount() + random_() % event_count, random_());
      run = RunJobInTasks(worker, tenant, job, end_stages);
      ASSERT_TRUE(run.error_code == "DATA_LOSS" || run.digests == expected.digests)
          << run.error_code;
      ++(run.error_code.empty() ? harmless_count_ : detected_count_);
    }
    workers_.clear();
    ++plan_count_;
  }

  void TearDown() override {
    std::cout << plan_count_ << " plans; flips: " << detected_count_ << " detected, "
              << harmless_count_ << " harmless\n";
  }

  std::mt19937_64 random_{1};
  std::set<std::string> features_;
  size_t plan_count_ = 0;
  size_t detected_count_ = 0;
  size_t harmless_count_ = 0;
};

// KEYLEASE_RANDOM_PLAN_COUNT sets the number of circuits.
TEST_F(RandomPlansTest, CompiledPlansPassOrFailAsTheyShould) {
  const char* const count_text = std::getenv("KEYLEASE_RANDOM_PLAN_COUNT");
  const uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 80;
  // The last two have primes for the portable kernels only, and the narrowest that a check allows.
  const std::vector<ckks::ParameterChoice> choices = {
      ckks::ParameterChoice::FromName("model-256").value(),
      ckks::ParameterChoice::FromName("model-512").value(),
      ckks::Parameters::FromBitSizes(256, {60, 55, 51, 50, 46, 45, 60, 58, 52, 60, 60}).value(),
      ckks::Parameters::FromBitSizes(256, {50, 40, 40, 23, 30, 36, 45, 50, 50, 50, 50}).value()};
  for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    random_.seed(seed);
    const auto kind = static_cast<compiler::test::CircuitKind>(seed % 5);
    const compiler::Circuit circuit =
        compiler::ParseCircuit(
            compiler::test::GenerateRandomCircuit(seed, seed % 7 == 0 ? 300 : 16, kind))
            .value();
    const absl::StatusOr<v1::Plan> plan = compiler::Compile(
        circuit, choices[seed % choices.size()],
        {.record_count = uint64_t{1} << random_() % 12,
         .key_form = seed % 3 == 0 ? compiler::KeyForm::kChain : compiler::KeyForm::kHybrid,
         .max_work_units = 100'000'000});
    if (plan.ok()) CheckPlan(*plan, 2);
  }
  EXPECT_GT(detected_count_, plan_count_ / 2);
  EXPECT_THAT(features_,
              testing::IsSupersetOf({"combine", "sum_rotations", "mask_records", "rescale",
                                     "KEY_ROLE_RELINEARIZATION", "KEY_ROLE_ROTATION"}));
}

TEST_F(RandomPlansTest, TreeEnsemblesPassOrFailAsTheyShould) {
  const compiler::Circuit circuit =
      compiler::ParseCircuit(compiler::test::MakeTreeCircuit({}, 1).dump()).value();
  const auto small_ring = ckks::ParameterChoice::FromName("model-1024").value();
  CheckPlan(compiler::Compile(circuit, small_ring, {.tree_layout = compiler::TreeLayout::kColumns})
                .value(),
            4);
  // A grid needs a large ring.
  for (const bool is_ordered : {false, true}) {
    CheckPlan(compiler::Compile(
                  circuit, ckks::ParameterChoice(),
                  {.tree_layout = compiler::TreeLayout::kGrid, .allows_ordered_grid = is_ordered})
                  .value(),
              0);
  }
  EXPECT_GT(detected_count_, 0);
}

TEST_F(RandomPlansTest, APlanWithBootstrapsPassesOrFailsAsItShould) {
  const nlohmann::json step = {{"op", "polynomial"}, {"coefficients", {1 / 32.0, 1, -1 / 32.0}}};
  const compiler::Circuit circuit =
      compiler::ParseCircuit(
          compiler::test::MakeChainJson(2, -1, 1, std::vector(18, step),
                                        {{"max_error", 0.001}, {"max_records", 100}}))
          .value();
  CheckPlan(compiler::Compile(circuit, ckks::MakeBootstrapRing(256).value(), {}).value(), 1);
  EXPECT_THAT(features_, testing::Contains("raise_modulus"));
}

TEST_F(RandomPlansTest, PlansOfEarlierReleasesPassOrFailAsTheyShould) {
  // Most files are no pages.
  const google::protobuf::LogSilencer silencer;
  std::set<std::string> contents;
  for (const auto& file :
       std::filesystem::recursive_directory_iterator(KEYLEASE_RELEASED_DATA_DIRECTORY)) {
    v1::BackupPage page;
    if (!file.is_regular_file() || !page.ParseFromString(ReadFile(file.path()).value())) continue;
    for (const v1::StoredObject& object : page.objects()) {
      if (object.name().find("/plans/") == std::string::npos || object.content().empty()) continue;
      contents.insert(object.content());
    }
  }
  for (const std::string& content : contents) {
    const v1::Plan plan = plan::ParsePlan(content).value();
    SCOPED_TRACE(plan.circuit_name());
    CheckPlan(plan, 2);
  }
  EXPECT_GE(plan_count_, 10);
}

}  // namespace
}  // namespace keylease::test
