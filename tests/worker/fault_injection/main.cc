// Injects hardware faults into a simulated worker that runs the benchmark's circuits at full size,
// and counts their outcomes. Each trial is a forked process. Exits with 1 after a bad result.
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <climits>
#include <random>
#include <set>

#include "base/digest.h"
#include "base/file_io.h"
#include "compiler/compiler.h"
#include "plan/merge/merge_group.h"
#include "tests/compiler_support/sample_circuits.h"
#include "tests/worker/bootstrapped_plans.h"
#include "tests/worker/fault_injection/defective_kernels.h"
#include "tests/worker/fault_injection/timed_flip.h"
#include "tests/worker/test_worker.h"
#include "worker/memory/check_cache.h"

namespace keylease::test {
namespace {

// A trial's exit code is kFirstExitCode plus this.
enum Outcome {
  kHarmless,
  kDetected,
  kOtherError,
  kCrash,
  kUnreadable,
  kWrong,
  kNotInjected,
  kOutcomeCount
};
constexpr int kFirstExitCode = 40;
constexpr int kSkipExitCode = 77;

struct Options {
  std::vector<std::string> circuit_names;
  std::vector<std::string> circuit_files;
  bool merges_jobs = false;
  bool hits_segments = false;
  uint64_t member_record_count = 3;
  size_t flip_count = 700;
  size_t defect_count = 100;
  size_t process_count = 4;
  uint64_t seed = 1;
};

// By the fault's site.
using Counts = std::map<std::string, std::array<size_t, kOutcomeCount>>;

// A merged task has up to this many jobs, which leaves positions vacant.
constexpr size_t kMemberCount = 3;

// Returns what `compute` returns in a child process, which has the random numbers and page faults
// of a trial.
std::string RunInChild(const std::function<std::string()>& compute) {
  std::array<int, 2> descriptors{};
  if (pipe(descriptors.data()) != 0) throw std::runtime_error("pipe has failed");
  if (fork() == 0) {
    close(STDERR_FILENO);
    const std::string bytes = compute();
    _exit(write(descriptors[1], bytes.data(), bytes.size()) > 0 ? 0 : 1);
  }
  close(descriptors[1]);
  std::string bytes(PIPE_BUF, 0);
  const ssize_t size = read(descriptors[0], bytes.data(), bytes.size());
  close(descriptors[0]);
  wait(nullptr);
  if (size <= 0) throw std::runtime_error("a task without a fault has crashed");
  return bytes.substr(0, size);
}

class Campaign {
 public:
  Campaign(const Options& options, const v1::Plan& plan, Counts& counts)
      : options_(options), counts_(counts), random_(options.seed), tenant_(stores_, "north", plan) {
    if (options.merges_jobs) {
      CreateMembers();
    } else {
      jobs_ = {tenant_.CreateJob(
          std::min<uint64_t>(plan.max_records(), (plan.records_per_chunk() + 1) / 2))};
    }
  }

  // A fifth of the trials hit the task that builds the check, and the others a task that runs once.
  void Run() {
    // A plan's first two tasks have only the checks of their segments.
    if (options_.hits_segments) return RunTrials(options_.flip_count, options_.defect_count);
    for (uint32_t count = 1; count < worker::CheckCache::kMinUseCount; ++count) {
      const v1::TaskTrace trace = RunTasks().front().trace();
      if (trace.has_error()) throw std::runtime_error(trace.error().message());
    }
    RunTrials(options_.flip_count / 5, options_.defect_count / 5);
    RunTasks();
    const v1::TaskTrace trace = RunTasks().front().trace();
    if (!trace.ran_once() || trace.merged_job_count() != (merged_plan_index_ ? jobs_.size() : 0)) {
      throw std::runtime_error("the plan has got no check, or its jobs were not merged");
    }
    RunTrials(options_.flip_count - options_.flip_count / 5,
              options_.defect_count - options_.defect_count / 5);
  }

 private:
  // A client may choose an offset that overlaps an earlier job's.
  void CreateMembers() {
    const plan::MergeRules rules(tenant_.GetPlan());
    plan::MergeGroup group(rules);
    for (int attempt = 0; attempt < 20 && jobs_.size() < kMemberCount; ++attempt) {
      TestJob job = tenant_.CreateJob(options_.member_record_count);
      if (group.TryAdd(job.header)) jobs_.push_back(std::move(job));
    }
    const std::optional<plan::MergeLayout> layout = group.SelectLayout();
    if (!layout) throw std::runtime_error("jobs of this size do not merge; lower --records");
    jobs_.resize(layout->position_indexes.size());
    merged_plan_index_ = layout->merged_plan_index;
  }

  std::vector<v1::TaskResult> RunTasks(bool forms_batch = true) {
    std::vector<v1::Task> tasks;
    tasks.reserve(jobs_.size());
    for (const TestJob& job : jobs_) tasks.push_back(tenant_.CreateTask(job));
    if (merged_plan_index_ && forms_batch) FormBatch(tasks, *merged_plan_index_);
    for (const v1::Task& task : tasks) worker_.StartTask(task);
    std::vector<v1::TaskResult> results;
    results.reserve(tasks.size());
    for (const v1::Task& task : tasks) results.push_back(worker_.WaitForResult(task));
    return results;
  }

  // A worker runs a member alone if it has left its batch. So a job may have that result, or that
  // of any subset of the members, in each of a trial's two tasks.
  void ComputeExpectedDigests() {
    expected_digests_.assign(jobs_.size(), {});
    const auto add_digests = [&](const std::function<std::vector<v1::TaskResult>()>& run_tasks) {
      const std::string digests = RunInChild([&] {
        std::string bytes;
        for (const v1::TaskResult& result : run_tasks()) {
          bytes += result.has_result() ? result.result().digest() : std::string(kDigestSize, 0);
        }
        return bytes;
      });
      for (size_t index = 0; index < jobs_.size(); ++index) {
        expected_digests_[index].insert(digests.substr(index * kDigestSize, kDigestSize));
      }
    };
    add_digests([&] { return RunTasks(/*forms_batch=*/false); });
    for (size_t index = 0; merged_plan_index_ && index < size_t{2} << jobs_.size(); ++index) {
      add_digests([&] {
        if (index % 2 == 1) RunTasks();
        for (size_t job_index = 0; job_index < jobs_.size(); ++job_index) {
          if ((index / 2 >> job_index & 1) != 0) jobs_[job_index].inputs.front() = invalid_input_;
        }
        return RunTasks();
      });
    }
  }

  Outcome ClassifyResult(size_t job_index, const v1::TaskResult& result) {
    if (result.trace().has_error()) {
      if (result.trace().error().code() == "DATA_LOSS") return kDetected;
      fmt::print("Other error: {}\n", result.trace().error().ShortDebugString());
      std::fflush(stdout);
      return kOtherError;
    }
    const std::string digest = ComputeDigest(stores_.GetContent(result.result()));
    if (digest != result.result().digest()) return kUnreadable;
    if (!expected_digests_[job_index].contains(digest)) return kWrong;
    const bool has_left = merged_plan_index_ && result.trace().merged_job_count() < jobs_.size();
    return has_left ? kDetected : kHarmless;
  }

  // Returns the worst outcome of any job.
  Outcome ClassifyTask() {
    const std::vector<v1::TaskResult> results = RunTasks();
    Outcome outcome = kHarmless;
    for (size_t index = 0; index < results.size(); ++index) {
      outcome = std::max(outcome, ClassifyResult(index, results[index]));
    }
    return outcome;
  }

  // A fault may stay in a cache, so a second task follows.
  Outcome ClassifyTwoTasks() {
    const Outcome outcome = ClassifyTask();
    return outcome == kHarmless ? ClassifyTask() : outcome;
  }

  void RunTrials(size_t flip_count, size_t defect_count) {
    ComputeExpectedDigests();
    const std::chrono::nanoseconds compute_time(std::stoll(RunInChild([&] {
      ScheduleFlip(FlipSite::kStack, std::chrono::hours(1), 0);
      RunTasks();
      return std::to_string(GetComputeTime().count());
    })));
    timeout_s_ = std::chrono::ceil<std::chrono::seconds>(20 * compute_time).count() + 2;
    for (size_t trial = 0; trial < flip_count; ++trial) {
      const size_t site = trial % kFlipSiteNames.size();
      const std::chrono::nanoseconds delay(random_() % compute_time.count());
      StartTrial(std::string(kFlipSiteNames[site]), [&, seed = random_()] {
        ScheduleFlip(static_cast<FlipSite>(site), delay, seed);
        const Outcome outcome = ClassifyTwoTasks();
        return outcome == kHarmless && !HasFlipped() ? kNotInjected : outcome;
      });
    }
    for (size_t trial = 0; trial < defect_count; ++trial) {
      // From one product in 2^8 to one in 2^24.
      const uint64_t mask = ((uint64_t{1} << (8 + random_() % 17)) - 1) << random_() % 16;
      const MultiplierDefect defect{mask, random_() & mask, uint64_t{1} << random_() % 52,
                                    static_cast<uint8_t>(1 << random_() % 8)};
      StartTrial("defective multiplier", [&] {
        multiplier_defect = defect;
        return ClassifyTwoTasks();
      });
    }
    while (!sites_by_process_.empty()) FinishTrial();
  }

  void StartTrial(std::string site, const std::function<Outcome()>& run_trial) {
    if (sites_by_process_.size() >= options_.process_count) FinishTrial();
    const pid_t process = fork();
    if (process < 0) throw std::runtime_error("fork has failed");
    if (process == 0) {
      // A flip can cause an endless loop or wait, which counts as a crash.
      alarm(timeout_s_);
      close(STDERR_FILENO);
      // An exception must not unwind into the parent's objects.
      [&]() noexcept {
        _exit(kFirstExitCode + run_trial());
      }();  // NOLINT(bugprone-exception-escape)
    }
    sites_by_process_[process] = std::move(site);
  }

  void FinishTrial() {
    int status = 0;
    const auto trial = sites_by_process_.extract(wait(&status));
    const int outcome = WIFEXITED(status) ? WEXITSTATUS(status) - kFirstExitCode : kCrash;
    ++counts_[trial.mapped()][outcome >= 0 && outcome < kOutcomeCount ? outcome : kCrash];
  }

  const Options& options_;
  Counts& counts_;
  std::mt19937_64 random_;
  TestStore stores_;
  simulation::Simulator simulator_{1};
  const TestTenant tenant_;
  const v1::ObjectReference invalid_input_ = stores_.Put("invalid");
  std::vector<TestJob> jobs_;
  // Set if the jobs are merged.
  std::optional<uint32_t> merged_plan_index_;
  TestWorker worker_{simulator_, stores_, "worker", {.key_bytes = uint64_t{8} << 30}};
  // By job.
  std::vector<std::set<std::string>> expected_digests_;
  unsigned timeout_s_ = 0;
  std::map<pid_t, std::string> sites_by_process_;
};

int RunCampaigns(Options options) {
  if (ckks::GetDefaultInstructionSet() != ckks::InstructionSet::kAvx512Ifma) {
    fmt::print("The defective multiplier needs AVX-512 IFMA, and is omitted.\n");
    if (options.flip_count == 0) return kSkipExitCode;
    options.defect_count = 0;
  }
  const rlimit no_core_dumps{};
  setrlimit(RLIMIT_CORE, &no_core_dumps);
  std::vector<compiler::Circuit> circuits = compiler::test::GenerateBenchmarkCircuits(options.seed);
  circuits.push_back(compiler::ParseCircuit(MakeMeanCircuit()).value());
  if (!options.circuit_files.empty()) circuits.clear();
  for (const std::string& path : options.circuit_files) {
    circuits.push_back(compiler::ParseCircuit(ReadFile(path).value()).value());
  }
  fmt::print(
      "| Circuit | Site | Harmless | Detected | Other error | Crash | Unreadable | Wrong | Not "
      "injected |\n");
  // The trials would inherit the buffer.
  std::fflush(stdout);
  size_t detected_count = 0;
  size_t wrong_count = 0;
  const auto run_campaign = [&](const std::string& name, const v1::Plan& plan) {
    Counts counts;
    Campaign(options, plan, counts).Run();
    for (const auto& [site, outcomes] : counts) {
      fmt::print("| {} | {} | {} |\n", name, site, fmt::join(outcomes, " | "));
      detected_count += outcomes[kDetected];
      wrong_count += outcomes[kWrong] + outcomes[kUnreadable];
    }
    std::fflush(stdout);
  };
  if (options.hits_segments) {
    circuits.clear();
    run_campaign("relu_network", CompileReluNetwork());
  }
  for (const compiler::Circuit& circuit : circuits) {
    if (!options.circuit_names.empty() &&
        std::ranges::count(options.circuit_names, circuit.name) == 0)
      continue;
    const v1::Plan plan =
        compiler::Compile(circuit, ckks::ParameterChoice(),
                          {.record_count = options.merges_jobs ? options.member_record_count : 0})
            .value();
    if (options.merges_jobs && plan.merged_plans().empty()) continue;
    run_campaign(circuit.name, plan);
  }
  fmt::print("{} faults were detected, and {} gave a wrong or unreadable result.\n", detected_count,
             wrong_count);
  return detected_count > 0 && wrong_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace keylease::test

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  keylease::test::Options options;
  CLI::App program("Injects hardware faults into a worker's tasks");
  program
      .add_option("--circuits", options.circuit_names, "By default the benchmark's four, and mean")
      ->delimiter(',');
  program.add_option("--circuit-files", options.circuit_files, "Instead of those")
      ->check(CLI::ExistingFile);
  program.add_flag("--merge", options.merges_jobs,
                   "Hit merged tasks, and omit the circuits that have none");
  program
      .add_flag("--segments", options.hits_segments,
                "Instead hit the first tasks of a network with bootstraps, at ring degree 256")
      ->excludes("--merge");
  program.add_option("--records", options.member_record_count, "Of each merged job")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  program.add_option("--flips", options.flip_count, "Per circuit")->capture_default_str();
  program.add_option("--defects", options.defect_count, "Per circuit")->capture_default_str();
  program.add_option("--processes", options.process_count, "Concurrent trials")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  program.add_option("--seed", options.seed)->capture_default_str();
  CLI11_PARSE(program, argument_count, arguments);
  return keylease::test::RunCampaigns(options);
}
