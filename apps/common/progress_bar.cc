#include "apps/common/progress_bar.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "apps/common/command_registry.h"

namespace keylease::cli {
namespace {

constexpr int kBarWidth = 30;
constexpr std::chrono::milliseconds kDrawInterval{100};
constexpr std::chrono::seconds kFirstLineDelay{2};
constexpr std::chrono::seconds kLineInterval{10};
constexpr const char* kEraseLine = "\r\x1b[K";

bool AreStandardOutputsShared() {
  struct stat output{};
  struct stat error{};
  return fstat(STDOUT_FILENO, &output) == 0 && fstat(STDERR_FILENO, &error) == 0 &&
         output.st_dev == error.st_dev && output.st_ino == error.st_ino;
}

std::string FormatBar(double fraction, double elapsed_s) {
  std::string bar = fmt::format("[{:<{}}] {:3.0f}%", std::string(fraction * kBarWidth, '#'),
                                kBarWidth, fraction * 100);
  if (elapsed_s >= 1 && fraction > 0 && fraction < 1) {
    bar += fmt::format(", {:.0f} s left", elapsed_s * (1 - fraction) / fraction);
  }
  return bar;
}

}  // namespace

ProgressBar::ProgressBar() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (!label_.empty()) std::fputs(kEraseLine, stderr);
}

void ProgressBar::PrintLine(const std::string& line) {
  const std::lock_guard lock(mutex_);
  std::fputs(((is_terminal_ ? kEraseLine : "") + line).c_str(), stderr);
  label_.clear();
}

void ProgressBar::MaybePrintProgressLine(std::string_view label, uint64_t completed,
                                         uint64_t total) {
  const Clock::time_point now = Clock::now();
  if (now < std::max(next_draw_time_, start_time_ + kFirstLineDelay)) return;
  next_draw_time_ = now + kLineInterval;
  if (IsJsonOutput() && AreStandardOutputsShared()) return;
  std::string line = fmt::format("{} s: {}", (now - start_time_) / std::chrono::seconds(1), label);
  if (completed > 0) line += fmt::format(" {}", completed);
  if (completed > 0 && total > 0) line += fmt::format(" of {}", total);
  std::fputs((line + "\n").c_str(), stderr);
}

void ProgressBar::Update(std::string_view label, uint64_t completed, uint64_t total) {
  const std::lock_guard lock(mutex_);
  if (!is_terminal_) return MaybePrintProgressLine(label, completed, total);
  const Clock::time_point now = Clock::now();
  if (label != label_) {
    label_ = label;
    label_start_time_ = now;
  } else if (now < next_draw_time_ && completed != total) {
    return;
  }
  next_draw_time_ = now + kDrawInterval;
  std::string state = completed == 0 ? "" : std::to_string(completed);
  if (total > 0) {
    state = FormatBar(std::min(1.0, static_cast<double>(completed) / total),
                      std::chrono::duration<double>(now - label_start_time_).count());
  }
  std::fputs(fmt::format("{}{} {}", kEraseLine, label, state).c_str(), stderr);
}

}  // namespace keylease::cli
