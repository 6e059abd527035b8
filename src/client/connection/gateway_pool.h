// Calls to the tenant API, with retries and failover between gateways.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/status.h"
#include "client/connection/deadline.h"
#include "client/connection/fork_guard.h"
#include "client/connection/gateway_connections.h"
#include "client/connection/upload_queue.h"
#include "keylease/v1/gateway.grpc.pb.h"
#include "net/grpc/rpc.h"
#include "tenancy/submission_windows.h"

namespace keylease::client {

// How long one request is repeated, counted from the first sign of that kind of failure.
struct RetryOptions {
  // While no gateway answers, or the service answers UNAVAILABLE. A series of several answers
  // of OVERLOADED does not count, and restarts it if it lasts this long.
  std::chrono::milliseconds unavailable_timeout = std::chrono::seconds(30);
  // While the service answers OVERLOADED. Each retry waits for the service's hint, or for a slot of
  // its window.
  std::chrono::milliseconds overloaded_timeout = std::chrono::minutes(5);
};

// GatewayConnections chooses the gateway of each attempt. A request ends with the CallContext of
// the thread that made it.
//
// A submission with a payload waits here while its CongestionWindow is full, which counts toward
// `overloaded_timeout` only. An upload then waits until the link has room for it, which counts
// toward neither timeout. Thread-safe.
class GatewayPool {
 public:
  using Stub = v1::Gateway::Stub;
  // Names the unary methods, as in &Calls::GetJob.
  using Calls = class Stub::async;
  template <typename Request, typename Response>
  using Method = void (Calls::*)(grpc::ClientContext*, const Request*, Response*,
                                 std::function<void(grpc::Status)>);
  template <typename Response>
  using Callback = std::function<void(absl::StatusOr<Response>)>;

  // Keeps a submission in its window beyond its call, until ReleaseSlot. The service limits
  // unfinished jobs, so a job that outlasts its call's wait must not be replaced yet.
  class RetainedSlot {
    friend GatewayPool;
    // Both are guarded by `mutex_`.
    std::optional<SubmissionFlow> flow_;
    bool is_released_ = false;
  };

  // Requires at least one route. If a call is refused and the certificate in `tls_files` has been
  // renewed meanwhile, the call is repeated with the new one.
  static absl::StatusOr<std::unique_ptr<GatewayPool>> Create(
      const v1::TlsFiles& tls_files, const std::vector<GatewayRoute>& routes,
      RetryOptions retry_options, std::unique_ptr<GatewayDiscovery> discovery = nullptr);
  ~GatewayPool();

  // Opens the connections that light traffic uses, instead of at their first use.
  void OpenConnections() { connections_.OpenConnections(); }

  // Ends the outstanding and all later requests with CANCELLED, and waits for the callbacks.
  void Shutdown();
  bool IsShutDown() const {
    const std::lock_guard lock(mutex_);
    return is_shut_down_;
  }

  // Repeats a unary call until it has a final answer. `callback` must not block. The pool's thread
  // serializes and encrypts the request, so that one caller can feed many pools. Small requests
  // about jobs share a JobStream.
  template <typename Request, typename Response>
  void CallAsync(Method<Request, Response> method, Request request,
                 std::type_identity_t<Callback<Response>> callback,
                 std::shared_ptr<RetainedSlot> slot = nullptr) {
    if (absl::Status status = ClaimNetwork(); !status.ok()) return callback(status);
    const auto opened =
        OpenRequest(method, std::move(request), std::move(callback), std::move(slot));
    opened->is_streamed = JobStream::CanCarry(*opened->request_message, opened->request_bytes);
    ScheduleAttempt(opened, {});
  }

  // As CallAsync, but the caller's thread sends the first attempt, as a unary call.
  template <typename Request, typename Response>
  std::future<absl::StatusOr<Response>> StartCall(Method<Request, Response> method, Request request,
                                                  std::shared_ptr<RetainedSlot> slot = nullptr) {
    auto promise = std::make_shared<std::promise<absl::StatusOr<Response>>>();
    auto future = promise->get_future();
    if (absl::Status status = ClaimNetwork(); !status.ok()) {
      promise->set_value(status);
      return future;
    }
    StartAttempt(OpenRequest(
        method, std::move(request),
        [promise](absl::StatusOr<Response> response) { promise->set_value(std::move(response)); },
        std::move(slot)));
    return future;
  }

  template <typename Request, typename Response>
  absl::StatusOr<Response> Call(Method<Request, Response> method, Request request) {
    return StartCall(method, std::move(request)).get();
  }

  // Must follow every call that was given `slot`, whatever its result.
  void ReleaseSlot(RetainedSlot& slot);

  // A call that streams a large request. It calls `record_progress` after each message.
  using StreamingCall = std::function<grpc::Status(Stub&, grpc::ClientContext&,
                                                   const std::function<void()>& record_progress)>;
  // Repeats `call` until it has a final answer. `call` must own its data: after a timeout or a
  // cancellation, a copy may still be blocked in a write on another thread.
  absl::Status CallBlocking(const StreamingCall& call);

  // Each refusal wastes the transfer of a payload, so they become this rare in a long overload.
  static constexpr std::chrono::milliseconds kMaxWindowGrowthInterval{4000};

  // The number of attempts that the service has answered with OVERLOADED.
  uint64_t GetOverloadedCount() const;

 private:
  using Clock = std::chrono::steady_clock;
  using AttemptCallback = std::function<void(grpc::Status)>;
  using AttemptStarter = std::function<void(Stub&, grpc::ClientContext&, AttemptCallback)>;

  using Attempt = GatewayConnections::Attempt;
  using CallKind = GatewayConnections::CallKind;

  struct RetryState {
    CallContext context = GetCallContext();
    // The value of `renewal_count_` when the last attempt began.
    uint64_t renewal_count = 0;
    int failure_count = 0;
    int stall_count = 0;
    int deferral_count = 0;
    std::optional<Clock::time_point> unavailable_since;
    Clock::time_point last_unavailable_time;
    std::optional<Clock::time_point> overloaded_since;
    // Of the answers of OVERLOADED since the last one of UNAVAILABLE.
    int refusal_count = 0;
    Clock::time_point last_refusal_time;
    // Of the last attempt that found the service unavailable.
    absl::Status last_error;
    // When it last began to wait for its window or for other uploads.
    Clock::time_point wait_start_time;
  };

  // What follows an attempt: a retry after `retry_delay` if that is set, and else `status`.
  struct RetryDecision {
    absl::Status status;
    std::optional<Clock::duration> retry_delay;
  };

  struct AsyncRequest {
    AttemptStarter start_attempt;
    // Only its first call has an effect.
    std::function<void(const absl::Status&)> finish;
    size_t request_bytes;
    // `start_attempt` owns these three. The header is set if the request has a job's payload.
    const google::protobuf::Message* request_message;
    google::protobuf::Message* response_message;
    const v1::JobHeader* job_header;
    std::shared_ptr<RetainedSlot> slot;
    bool is_streamed = false;
    RetryState retry;
  };

  struct RunningAttempt {
    Attempt attempt;
    const Clock::time_point start_time = Clock::now();
    std::function<void()> cancel;
    std::optional<std::stop_callback<std::function<void()>>> on_stop;
    // Whether it was cancelled at the end of `unavailable_timeout`.
    std::atomic<bool> has_timed_out = false;
  };

  using Windows = SubmissionWindows<std::shared_ptr<AsyncRequest>>;

  static const v1::JobHeader* FindPayloadHeader(const google::protobuf::Message& /*request*/) {
    return nullptr;
  }
  static const v1::JobHeader* FindPayloadHeader(const v1::SubmitJobRequest& request) {
    return request.payload().empty() ? nullptr : &request.header();
  }

  template <typename Request, typename Response>
  std::shared_ptr<AsyncRequest> OpenRequest(Method<Request, Response> method, Request request,
                                            std::type_identity_t<Callback<Response>> callback,
                                            std::shared_ptr<RetainedSlot> slot) {
    auto messages = std::make_shared<std::pair<Request, Response>>(std::move(request), Response());
    ++open_request_count_;
    const auto opened = std::make_shared<AsyncRequest>(AsyncRequest{
        [method, messages](Stub& stub, grpc::ClientContext& context, AttemptCallback done) {
          (stub.async()->*method)(&context, &messages->first, &messages->second, std::move(done));
        },
        [messages, callback = std::move(callback),
         is_finished = std::make_shared<std::atomic<bool>>()](const absl::Status& status) {
          if (is_finished->exchange(true)) return;
          status.ok() ? callback(std::move(messages->second)) : callback(status);
        },
        messages->first.ByteSizeLong(), &messages->first, &messages->second,
        FindPayloadHeader(messages->first), std::move(slot)});
    ScheduleExpiryCheck(opened);
    return opened;
  }

  GatewayPool(v1::TlsFiles tls_files, std::string identity_digest, TlsContext tls,
              const std::vector<GatewayRoute>& routes, RetryOptions retry_options,
              std::unique_ptr<GatewayDiscovery> discovery);

  absl::Status RepeatStreamingCall(const StreamingCall& call);
  absl::StatusOr<Attempt> BeginAttempt(size_t request_bytes, CallKind kind, RetryState& retry);
  // `status` is the error of BeginAttempt.
  RetryDecision DecideRetryWithoutAttempt(const absl::Status& status, RetryState& retry) const;
  // Returns whether the certificate is now another than that of the last attempt of `retry`.
  bool ReloadCertificate(const RetryState& retry);
  void StartAttempt(const std::shared_ptr<AsyncRequest>& request);
  void SendAttempt(const std::shared_ptr<AsyncRequest>& request);
  // Returns false if `request` is an upload that must wait.
  bool TrySendAttempt(const std::shared_ptr<AsyncRequest>& request);
  // From `time` on, cancels a retry whose gateway still reports that it cannot serve. The gateway
  // would let it wait for the stores or the coordinator.
  void ScheduleOutageCheck(std::weak_ptr<RunningAttempt> running,
                           decltype(Attempt::connection)::weak_type connection,
                           Clock::time_point time);
  void SendWaitingUploads();
  // Ends the uploads that have waited through the outage that `status` reports.
  void FailWaitingUploads(const absl::Status& status);
  // Returns whether the request was refused while its flow has other submissions.
  bool EndSubmission(const AsyncRequest& request, const absl::Status& status);
  void ApplyWindowDecisions(Windows::Decisions decisions);
  // Requires `mutex_`.
  void ScheduleWindowPoll();
  // These two return a function that ends the attempt early.
  static std::function<void()> SendUnary(const AsyncRequest& request, const Attempt& attempt,
                                         JobStream::Callback on_finished);
  std::function<void()> SendStreamed(const AsyncRequest& request, JobStream& stream,
                                     JobStream::Callback on_finished);
  void ApplyRetryDecision(const std::shared_ptr<AsyncRequest>& request,
                          const RetryDecision& decision);
  void ScheduleAttempt(const std::shared_ptr<AsyncRequest>& request, Clock::duration delay);
  // gRPC ends a cancelled or expired call only after its pending write, which blocks on a dropped
  // connection. So the callback runs without that, and the request stays open until gRPC ends it.
  void ScheduleExpiryCheck(const std::shared_ptr<AsyncRequest>& request);
  void FinishRequest(const AsyncRequest& request, const absl::Status& status);
  RetryDecision EndAttempt(Attempt attempt, absl::Status status, RetryState& retry);
  absl::Status DescribeTimeout(const absl::Status& status) const;
  RetryDecision DecideRetry(const absl::Status& status, RetryState& retry) const;

  const v1::TlsFiles tls_files_;
  const RetryOptions retry_options_;
  GatewayConnections connections_;

  // Guards the members below.
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  // Decremented only under the lock.
  std::atomic<size_t> open_request_count_ = 0;
  // Requests that wait for their next attempt.
  std::list<std::shared_ptr<AsyncRequest>> delayed_requests_;
  // SendWaitingUploads is scheduled or running while the flag is set.
  UploadQueue<std::shared_ptr<AsyncRequest>> waiting_uploads_;
  bool is_upload_poll_scheduled_ = false;
  Windows windows_{kMaxWindowGrowthInterval};
  bool is_window_poll_scheduled_ = false;
  uint64_t overloaded_count_ = 0;
  // Of the file from which the connections have their certificate.
  std::string identity_digest_;
  // Incremented only under the lock.
  std::atomic<uint64_t> renewal_count_ = 0;
  bool is_shut_down_ = false;
  // Of CallBlocking. Destruction waits for their threads, which use the members above.
  std::vector<std::future<absl::Status>> abandoned_calls_;

  EventLoop attempt_loop_;
};

}  // namespace keylease::client
