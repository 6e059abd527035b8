#include "python/bindings/signals.h"

#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <optional>
#include <stop_token>
#include <thread>
#include <utility>

#include "base/file_io.h"
#include "client/connection/deadline.h"
#include "python/bindings/bindings.h"

namespace keylease::python {
namespace {

// Requests a stop after SIGINT, because Python raises KeyboardInterrupt only once a call has
// returned or runs a callback. Only for the main thread.
//
// Another library may install a handler that calls the one before it, which then stays in the chain
// for good. So each installation has a handler of its own, and none is in the chain twice.
class InterruptMonitor {
 public:
  explicit InterruptMonitor(const std::stop_source& stop_source) {
    const auto handlers = ListHandlers(std::make_index_sequence<kMaxHandlerCount>());
    if (index_ == kMaxHandlerCount) return;
    struct sigaction action{};
    sigaction(SIGINT, nullptr, &action);
    if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) return;
    previous_actions[index_] = action;
    ++handler_count;
    thread_ = std::jthread(ForwardInterrupt, stop_source, interrupt_count.load());
    action.sa_sigaction = handler_ = handlers[index_];
    action.sa_flags |= SA_SIGINFO;
    sigaction(SIGINT, &action, nullptr);
  }
  InterruptMonitor(const InterruptMonitor&) = delete;
  InterruptMonitor& operator=(const InterruptMonitor&) = delete;
  ~InterruptMonitor() {
    struct sigaction action{};
    sigaction(SIGINT, nullptr, &action);
    if (handler_ == nullptr || action.sa_sigaction != handler_) return;
    sigaction(SIGINT, &previous_actions[index_], nullptr);
    handler_count = index_;
  }

 private:
  using Handler = void (*)(int, siginfo_t*, void*);
  static constexpr size_t kMaxHandlerCount = 16;

  template <size_t Index>
  static void HandleSignal(int signal_number, siginfo_t* info, void* context) {
    ++interrupt_count;
    const struct sigaction& previous_action = previous_actions[Index];
    if ((previous_action.sa_flags & SA_SIGINFO) != 0) {
      previous_action.sa_sigaction(signal_number, info, context);
    } else {
      previous_action.sa_handler(signal_number);
    }
  }

  template <size_t... Indexes>
  static std::array<Handler, kMaxHandlerCount> ListHandlers(
      std::index_sequence<Indexes...> /*all*/) {
    return {HandleSignal<Indexes>...};
  }

  // A signal handler cannot request a stop itself.
  static void ForwardInterrupt(const std::stop_token& token, const std::stop_source& stop_source,
                               uint64_t earlier_count) {
    constexpr std::chrono::milliseconds kPollInterval{200};
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!token.stop_requested()) {
      if (interrupt_count != earlier_count) stop_source.request_stop();
      stopped.wait_for(lock, token, kPollInterval, [] { return false; });
    }
  }

  // The handlers that may be in the chain.
  static inline size_t handler_count = 0;
  static inline std::array<struct sigaction, kMaxHandlerCount> previous_actions{};
  static inline std::atomic<uint64_t> interrupt_count = 0;
  const size_t index_ = handler_count;
  Handler handler_ = nullptr;
  std::jthread thread_;
};

// A context manager, which must be left on the thread that entered it.
class CallScope {
 public:
  using Seconds = std::chrono::duration<double>;

  CallScope(std::optional<Seconds> timeout, const std::stop_source* stop_source,
            bool stops_on_interrupt, bool keeps_jobs_on_stop)
      : context_(client::GetCallContext()) {
    using Clock = client::Deadline::clock;
    if (stop_source != nullptr) context_.stop_token = stop_source->get_token();
    context_.keeps_jobs_on_stop = keeps_jobs_on_stop;
    if (stops_on_interrupt && (stop_source != nullptr || !context_.stop_token.stop_possible())) {
      interrupt_source_ = stop_source != nullptr ? *stop_source : std::stop_source();
      context_.stop_token = interrupt_source_->get_token();
    }
    if (!timeout) return;
    context_.deadline =
        std::min(context_.deadline, Clock::now() + std::chrono::ceil<Clock::duration>(*timeout));
  }

  void Enter() {
    if (interrupt_source_) monitor_.emplace(*interrupt_source_);
    scope_.emplace(context_);
  }
  void Exit(const nb::args& /*exception*/) {
    scope_.reset();
    monitor_.reset();
  }

 private:
  client::CallContext context_;
  std::optional<client::ScopedCallContext> scope_;
  std::optional<std::stop_source> interrupt_source_;
  std::optional<InterruptMonitor> monitor_;
};

}  // namespace

SignalQueue::SignalQueue() : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (event_.Get() < 0) Unwrap(MakeFileError("create", "an eventfd", errno));
}

void SignalQueue::Push(uint64_t signal_id) {
  const std::lock_guard lock(mutex_);
  if (signal_ids_.empty()) eventfd_write(event_.Get(), 1);
  signal_ids_.push_back(signal_id);
}

std::vector<uint64_t> SignalQueue::TakeIds() {
  const std::lock_guard lock(mutex_);
  eventfd_t count = 0;
  eventfd_read(event_.Get(), &count);
  return std::exchange(signal_ids_, {});
}

void BindSignals(nb::module_& module) {
  nb::class_<std::stop_source>(module, "StopSource")
      .def(nb::init<>())
      .def("request_stop", [](std::stop_source& self) { self.request_stop(); }, ReleaseGil());
  nb::class_<CallScope>(module, "CallScope")
      .def(nb::init<std::optional<CallScope::Seconds>, const std::stop_source*, bool, bool>(),
           nb::arg().none(), nb::arg().none(), nb::arg(), nb::arg())
      .def("__enter__", &CallScope::Enter)
      .def("__exit__", &CallScope::Exit);
  const nb::class_<Signal> signal_class(module, "Signal");
  // The queue is no Python object, because a client's thread may release it last.
  struct QueueHandle {
    std::shared_ptr<SignalQueue> queue = std::make_shared<SignalQueue>();
  };
  nb::class_<QueueHandle>(module, "SignalQueue")
      .def(nb::init<>())
      .def("fileno", [](const QueueHandle& self) { return self.queue->GetDescriptor(); })
      .def("take_ids", [](const QueueHandle& self) { return self.queue->TakeIds(); })
      .def("create_signal", [](const QueueHandle& self, uint64_t signal_id) {
        return Signal{self.queue, signal_id};
      });
}

}  // namespace keylease::python
