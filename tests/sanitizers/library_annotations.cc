// Tells ThreadSanitizer about the synchronization inside Debian's gRPC and Abseil, which are not
// instrumented. This library precedes them in the symbol lookup order, so each function below
// receives their calls, adds the ordering that the original guarantees, and calls the original.

#include <dlfcn.h>
#include <grpc/grpc.h>
#include <grpcpp/support/server_callback.h>
#include <sanitizer/tsan_interface.h>

#include <cstdlib>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "absl/synchronization/notification.h"

namespace {

// Returns the next definition of the symbol whose code contains `address`.
void* FindOriginal(void* address) {
  Dl_info symbol{};
  if (dladdr(address, &symbol) == 0 || symbol.dli_sname == nullptr) std::abort();
  return dlsym(RTLD_NEXT, symbol.dli_sname);
}

// Calls the definition that the calling function hides. A method passes `this` as the first
// argument. `Caller` is a distinct type at each call site, so that each has its own `kOriginal`.
template <typename Result = void, typename Caller = decltype([] {}), typename... Arguments>
[[gnu::noinline]] Result CallOriginal(Arguments... arguments) {
  static void* const kOriginal = FindOriginal(__builtin_return_address(0));
  return reinterpret_cast<Result (*)(Arguments...)>(kOriginal)(arguments...);
}

// A wait on a condition variable unlocks `mutex` and locks it again.
class ScopedWait {
 public:
  explicit ScopedWait(absl::Mutex* mutex) : mutex_(mutex) { __tsan_release(mutex_); }
  ~ScopedWait() { __tsan_acquire(mutex_); }

 private:
  absl::Mutex* mutex_;
};

grpc_event AcquireEvent(grpc_event event) {
  if (event.type == GRPC_OP_COMPLETE && event.tag != nullptr) __tsan_acquire(event.tag);
  return event;
}

}  // namespace

// The start of a batch of operations precedes the delivery of its completion.
grpc_call_error grpc_call_start_batch(grpc_call* call, const grpc_op* ops, size_t nops, void* tag,
                                      void* reserved) {
  if (tag != nullptr) __tsan_release(tag);
  return CallOriginal<grpc_call_error>(call, ops, nops, tag, reserved);
}

grpc_event grpc_completion_queue_next(grpc_completion_queue* cq, gpr_timespec deadline,
                                      void* reserved) {
  return AcquireEvent(CallOriginal<grpc_event>(cq, deadline, reserved));
}

// The handlers of a server's call precede OnDone, also if the library drops the last reference.
void grpc::internal::ServerCallbackCall::ScheduleOnDone(bool inline_ondone) {
  __tsan_acquire(&callbacks_outstanding_);
  CallOriginal(this, inline_ondone);
}

// The service method precedes OnCancel, also if the library meets the last condition for it.
void grpc::internal::ServerCallbackCall::CallOnCancel(ServerReactor* reactor) {
  __tsan_acquire(&on_cancel_conditions_remaining_);
  CallOriginal(this, reactor);
}

// The lock-free queue behind gRPC's combiners and completion queues. Its header is not installed.
namespace grpc_core {

class MultiProducerSingleConsumerQueue {
 public:
  struct Node;
  bool Push(Node* node);
  Node* PopAndCheckEnd(bool* is_empty);
};

bool MultiProducerSingleConsumerQueue::Push(Node* node) {
  __tsan_release(node);
  return CallOriginal<bool>(this, node);
}

auto MultiProducerSingleConsumerQueue::PopAndCheckEnd(bool* is_empty) -> Node* {
  auto* const node = CallOriginal<Node*>(this, is_empty);
  if (node != nullptr) __tsan_acquire(node);
  return node;
}

}  // namespace grpc_core

// gRPC's locks and condition variables are Abseil's.
void absl::Mutex::Lock() {
  CallOriginal(this);
  __tsan_acquire(this);
}

bool absl::Mutex::TryLock() {
  const bool is_locked = CallOriginal<bool>(this);
  if (is_locked) __tsan_acquire(this);
  return is_locked;
}

void absl::Mutex::Unlock() {
  __tsan_release(this);
  CallOriginal(this);
}

void absl::CondVar::Wait(Mutex* mu) {
  const ScopedWait wait(mu);
  CallOriginal(this, mu);
}

bool absl::CondVar::WaitWithTimeout(Mutex* mu, Duration timeout) {
  const ScopedWait wait(mu);
  return CallOriginal<bool>(this, mu, timeout);
}

bool absl::CondVar::WaitWithDeadline(Mutex* mu, Time deadline) {
  const ScopedWait wait(mu);
  return CallOriginal<bool>(this, mu, deadline);
}

// The inline HasBeenNotified acquires `notified_yet_` in instrumented code.
void absl::Notification::Notify() {
  __tsan_release(&notified_yet_);
  CallOriginal(this);
}

void absl::Notification::WaitForNotification() const {
  CallOriginal(this);
  if (!HasBeenNotified()) std::abort();
}

// Copies of an error share their message. Every use precedes the release of the last reference.
void absl::Status::UnrefNonInlined(uintptr_t rep) {
  // Abseil's own decrement would hide which thread frees the message.
  std::atomic<int32_t>& reference_count = RepToPointer(rep)->ref;
  if (reference_count.fetch_sub(1, std::memory_order_acq_rel) > 1) return;
  reference_count.store(1, std::memory_order_relaxed);
  CallOriginal(rep);
}
