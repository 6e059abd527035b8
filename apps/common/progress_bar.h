// A progress bar on standard error.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>

namespace keylease::cli {

// Unless standard error is a terminal, as under cron, it prints a line every few seconds instead.
// Thread-safe.
class ProgressBar {
 public:
  ProgressBar();
  // Erases the bar.
  ~ProgressBar();

  // A `total` of zero means that it is unknown; the bar then shows `completed` only.
  void Update(std::string_view label, uint64_t completed, uint64_t total);

  // Prints `line`, which ends with a newline, in place of the bar, on a terminal or not.
  void PrintLine(const std::string& line);

 private:
  using Clock = std::chrono::steady_clock;

  void MaybePrintProgressLine(std::string_view label, uint64_t completed, uint64_t total);

  const bool is_terminal_;
  const Clock::time_point start_time_ = Clock::now();

  // Guards the members below.
  std::mutex mutex_;
  std::string label_;
  Clock::time_point label_start_time_;
  Clock::time_point next_draw_time_;
};

}  // namespace keylease::cli
