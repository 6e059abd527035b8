#include "bench/store/measurement.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

namespace keylease::store {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

struct Usage {
  double cpu_s;
  double written_bytes;
};

Usage GetUsage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
          512.0 * static_cast<double>(usage.ru_oublock)};
}

// Bounds the operations in progress and records their latencies.
class OperationWindow {
 public:
  // Waits until fewer than `limit` operations are in progress.
  OperationDone AddOperation(size_t limit, std::optional<Clock::time_point> scheduled_time) {
    std::unique_lock lock(mutex_);
    operation_ended_.wait(lock, [&] { return active_count_ < limit; });
    ++active_count_;
    return [this, start_time = scheduled_time.value_or(Clock::now())](const absl::Status& status) {
      const std::lock_guard callback_lock(mutex_);
      status_.Update(status);
      latencies_s_.push_back(Seconds(Clock::now() - start_time).count());
      --active_count_;
      operation_ended_.notify_one();
    };
  }

  std::vector<double> WaitForLatencies() {
    std::unique_lock lock(mutex_);
    operation_ended_.wait(lock, [this] { return active_count_ == 0; });
    ThrowIfError(status_);
    std::sort(latencies_s_.begin(), latencies_s_.end());
    return latencies_s_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable operation_ended_;
  size_t active_count_ = 0;
  absl::Status status_;
  std::vector<double> latencies_s_;
};

double Round(double value) { return std::round(value * 100) / 100; }

}  // namespace

nlohmann::ordered_json MeasureLoad(const LoadOptions& options, size_t thread_count,
                                   const StartOperation& start) {
  const Usage initial_usage = GetUsage();
  const Clock::time_point start_time = Clock::now();
  OperationWindow window;
  std::atomic<uint64_t> next_index = 0;
  const auto generate_load = [&] {
    while (Clock::now() - start_time < Seconds(options.duration_s)) {
      const uint64_t index = next_index++;
      std::optional<Clock::time_point> scheduled_time;
      if (options.operations_per_second > 0) {
        scheduled_time =
            start_time + std::chrono::duration_cast<Clock::duration>(
                             Seconds(static_cast<double>(index) / options.operations_per_second));
        std::this_thread::sleep_until(*scheduled_time);
      }
      start(index, window.AddOperation(options.concurrency, scheduled_time));
    }
  };
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(generate_load);
  threads.clear();

  const std::vector<double> latencies_s = window.WaitForLatencies();
  const double elapsed_s = Seconds(Clock::now() - start_time).count();
  const Usage usage = GetUsage();
  const double cpu_s = usage.cpu_s - initial_usage.cpu_s;
  const auto count = static_cast<double>(latencies_s.size());
  const double bytes = count * static_cast<double>(options.object_size);
  return {
      {"operations_per_s", std::round(count / elapsed_s)},
      {"gb_per_s", Round(bytes / 1e9 / elapsed_s)},
      {"p50_ms", Round(1e3 * latencies_s[latencies_s.size() / 2])},
      {"p99_ms", Round(1e3 * latencies_s[latencies_s.size() * 99 / 100])},
      {"cpu_us_per_operation", std::round(1e6 * cpu_s / count)},
      {"cpu_s_per_gb", Round(cpu_s * 1e9 / bytes)},
      {"disk_bytes_per_byte", Round((usage.written_bytes - initial_usage.written_bytes) / bytes)}};
}

std::string GetIndexedName(std::string_view prefix, uint64_t index) {
  return fmt::format("{}{:012}", prefix, index);
}

void ThrowIfError(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
}

}  // namespace keylease::store
