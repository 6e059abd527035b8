// Injects hardware faults into a simulated worker that runs the benchmark's circuits at full size,
// and counts their outcomes. Each trial is a forked process. Exits with 1 after a bad result.
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <random>

#include "base/digest.h"
#include "compiler/compiler.h"
#include "tests/compiler_support/sample_circuits.h"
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
  size_t flip_count = 700;
  size_t defect_count = 100;
  size_t process_count = 4;
  uint64_t seed = 1;
};

// By the fault's site.
using Counts = std::map<std::string, std::array<size_t, kOutcomeCount>>;

class Campaign {
 public:
  Campaign(const Options& options, const v1::Plan& plan, Counts& counts)
      : options_(options),
        counts_(counts),
        random_(options.seed),
        tenant_(stores_, "north", plan),
        job_(tenant_.CreateJob(
            std::min<uint64_t>(plan.max_records(), (plan.records_per_chunk() + 1) / 2))) {}

  // A fifth of the trials hit the task that builds the check, and the others a task that runs once.
  void Run() {
    for (uint32_t count = 1; count < worker::CheckCache::kMinUseCount; ++count) {
      expected_digest_ = RunTask().result().digest();
    }
    RunTrials(options_.flip_count / 5, options_.defect_count / 5);
    RunTask();
    if (!RunTask().trace().ran_once()) throw std::runtime_error("the plan has got no check");
    RunTrials(options_.flip_count - options_.flip_count / 5,
              options_.defect_count - options_.defect_count / 5);
  }

 private:
  v1::TaskResult RunTask() { return worker_.RunTask(tenant_.CreateTask(job_)); }

  Outcome ClassifyTask() {
    const v1::TaskResult result = RunTask();
    if (result.trace().has_error())
      return result.trace().error().code() == "DATA_LOSS" ? kDetected : kOtherError;
    const std::string digest = ComputeDigest(stores_.GetContent(result.result()));
    if (digest != result.result().digest()) return kUnreadable;
    return digest == expected_digest_ ? kHarmless : kWrong;
  }

  // A fault may stay in a cache, so a second task follows.
  Outcome ClassifyTwoTasks() {
    const Outcome outcome = ClassifyTask();
    return outcome == kHarmless ? ClassifyTask() : outcome;
  }

  void RunTrials(size_t flip_count, size_t defect_count) {
    const std::chrono::nanoseconds compute_time = MeasureComputeTime();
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

  // In a child, which has the page faults of a trial.
  std::chrono::nanoseconds MeasureComputeTime() {
    std::array<int, 2> descriptors{};
    if (pipe(descriptors.data()) != 0) throw std::runtime_error("pipe has failed");
    std::chrono::nanoseconds duration{};
    if (fork() == 0) {
      ScheduleFlip(FlipSite::kStack, std::chrono::hours(1), 0);
      RunTask();
      duration = GetComputeTime();
      _exit(write(descriptors[1], &duration, sizeof(duration)) > 0 ? 0 : 1);
    }
    close(descriptors[1]);
    const bool has_duration = read(descriptors[0], &duration, sizeof(duration)) > 0;
    close(descriptors[0]);
    wait(nullptr);
    if (!has_duration) throw std::runtime_error("a task without a fault has crashed");
    return duration;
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
  const TestJob job_;
  TestWorker worker_{simulator_, stores_, "worker", {.key_bytes = uint64_t{8} << 30}};
  std::string expected_digest_;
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
  fmt::print(
      "| Circuit | Site | Harmless | Detected | Other error | Crash | Unreadable | Wrong | Not "
      "injected |\n");
  size_t detected_count = 0;
  size_t wrong_count = 0;
  for (const compiler::Circuit& circuit : circuits) {
    if (!options.circuit_names.empty() &&
        std::ranges::count(options.circuit_names, circuit.name) == 0)
      continue;
    Counts counts;
    Campaign(options, compiler::Compile(circuit, ckks::ParameterChoice(), {}).value(), counts)
        .Run();
    for (const auto& [site, outcomes] : counts) {
      fmt::print("| {} | {} | {} |\n", circuit.name, site, fmt::join(outcomes, " | "));
      detected_count += outcomes[kDetected];
      wrong_count += outcomes[kWrong] + outcomes[kUnreadable];
    }
    std::fflush(stdout);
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
  program.add_option("--flips", options.flip_count, "Per circuit")->capture_default_str();
  program.add_option("--defects", options.defect_count, "Per circuit")->capture_default_str();
  program.add_option("--processes", options.process_count, "Concurrent trials")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  program.add_option("--seed", options.seed)->capture_default_str();
  CLI11_PARSE(program, argument_count, arguments);
  return keylease::test::RunCampaigns(options);
}
