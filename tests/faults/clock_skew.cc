// Preloaded with LD_PRELOAD, shifts a process's wall clock by KEYLEASE_CLOCK_SKEW_S seconds.
//
// Absolute timeouts are shifted back before they reach the kernel, including those of raw futex
// calls, with which Abseil and therefore gRPC wait.
#include <dlfcn.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdarg>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

time_t GetSkewSeconds() {
  const char* text = getenv("KEYLEASE_CLOCK_SKEW_S");
  return text == nullptr ? 0 : strtol(text, nullptr, 10);
}

template <typename Function>
Function* FindOriginal(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

timespec RemoveSkew(timespec deadline) {
  constexpr time_t kMaxSeconds = time_t{1} << 40;
  deadline.tv_sec =
      std::clamp<time_t>(std::min(deadline.tv_sec, kMaxSeconds) - GetSkewSeconds(), 0, kMaxSeconds);
  return deadline;
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  static const auto original = FindOriginal<int(clockid_t, timespec*)>("clock_gettime");
  const int result = original(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += GetSkewSeconds();
  return result;
}

int gettimeofday(timeval* now, void* /*timezone*/) noexcept {
  timespec precise{};
  clock_gettime(CLOCK_REALTIME, &precise);
  *now = {precise.tv_sec, precise.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* now) noexcept {
  timespec precise{};
  clock_gettime(CLOCK_REALTIME, &precise);
  if (now != nullptr) *now = precise.tv_sec;
  return precise.tv_sec;
}

// The servers' condition variables use the default clock attribute, which is the wall clock.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const timespec* deadline) {
  const timespec real_deadline = RemoveSkew(*deadline);
  return pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &real_deadline);
}

long syscall(long number, ...) noexcept {
  // A thread that waits for a static's initialization calls this function, and would recurse.
  static constinit std::atomic<long (*)(long, ...)> original = nullptr;
  if (original == nullptr) original = FindOriginal<long(long, ...)>("syscall");
  std::array<intptr_t, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (intptr_t& argument : arguments) argument = va_arg(list, intptr_t);
  va_end(list);
  timespec real_deadline{};
  if (number == SYS_futex && (arguments[1] & FUTEX_CLOCK_REALTIME) != 0 && arguments[3] != 0) {
    real_deadline = RemoveSkew(*reinterpret_cast<const timespec*>(arguments[3]));
    arguments[3] = reinterpret_cast<intptr_t>(&real_deadline);
  }
  return original.load()(number, arguments[0], arguments[1], arguments[2], arguments[3],
                         arguments[4], arguments[5]);
}

}  // extern "C"
