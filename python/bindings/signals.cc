#include "python/bindings/signals.h"

#include <sys/eventfd.h>

#include <cerrno>
#include <optional>
#include <stop_token>
#include <utility>

#include "base/file_io.h"
#include "client/deadline.h"
#include "python/bindings/bindings.h"

namespace keylease::python {
namespace {

// A context manager, which must be left on the thread that entered it.
class CallScope {
 public:
  using Seconds = std::chrono::duration<double>;

  CallScope(std::optional<Seconds> timeout, const std::stop_source* stop_source)
      : context_(client::GetCallContext()) {
    using Clock = client::Deadline::clock;
    if (stop_source != nullptr) context_.stop_token = stop_source->get_token();
    if (!timeout) return;
    context_.deadline =
        std::min(context_.deadline, Clock::now() + std::chrono::ceil<Clock::duration>(*timeout));
  }

  void Enter() { scope_.emplace(context_); }
  void Exit(const nb::args& /*exception*/) { scope_.reset(); }

 private:
  client::CallContext context_;
  std::optional<client::ScopedCallContext> scope_;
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
      .def(nb::init<std::optional<CallScope::Seconds>, const std::stop_source*>(), nb::arg().none(),
           nb::arg().none())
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
