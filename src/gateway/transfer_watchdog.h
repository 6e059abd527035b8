// Cancels calls whose client is too slow to send the request or to read the response.
#pragma once

#include <grpcpp/server_context.h>

#include <atomic>
#include <chrono>
#include <list>
#include <mutex>
#include <thread>

namespace keylease::gateway {

// Thread-safe.
class TransferWatchdog {
 public:
  // Watches one call for as long as it exists, which must not be longer than the call's context.
  class Timer {
   public:
    Timer(TransferWatchdog& watchdog, grpc::CallbackServerContext& context);
    ~Timer();
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;

    // Time counts only while the call waits for its client, and accumulates over all such waits.
    void SetRunning(bool is_running) { is_running_.store(is_running, std::memory_order_relaxed); }

   private:
    friend TransferWatchdog;

    TransferWatchdog& watchdog_;
    grpc::CallbackServerContext& context_;
    std::list<Timer*>::iterator registration_;
    std::atomic<bool> is_running_ = false;
    std::chrono::seconds elapsed_{};
  };

  explicit TransferWatchdog(std::chrono::seconds timeout);

 private:
  void AdvanceTimers();

  const std::chrono::seconds timeout_;
  std::mutex mutex_;
  std::list<Timer*> timers_;
  std::jthread thread_;
};

}  // namespace keylease::gateway
