#include "client/connection/gateway_pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "absl/strings/match.h"
#include "base/digest.h"
#include "base/file_io.h"

namespace keylease::client {
namespace {

using namespace std::chrono_literals;

// A streamed call returns sooner than this, so a later deadline needs no timer.
constexpr auto kMaxStreamedCallTime = 1min;
// What socket buffers and a proxy hold of a streamed request.
constexpr size_t kBufferedStreamBytes = 8 << 20;
// A request's share of the slowest link that a gateway waits for.
constexpr size_t kMinRequestBytesPerMillisecond = 2;
// Each stall doubles the timeout of the next attempt.
constexpr int kMaxStallCount = 8;
constexpr auto kInitialBackoff = 10ms;
constexpr auto kMaxBackoff = 400ms;
// A retry hint ignores how many requests are waiting. So a refused request also waits for this
// fraction of the time since its first refusal, up to the maximum.
constexpr int kOverloadBackoffDivisor = 4;
// The random extra of up to a half makes it 5 s.
constexpr auto kMaxOverloadBackoff = 3333ms;
// How often a call that waits for its next attempt looks at its stop token.
constexpr auto kStopCheckInterval = 100ms;
constexpr auto kExpiryCheckInterval = 1s;
// The longest that a gateway lets a call wait for an unavailable role. An attempt that lasts longer
// waits for something else, such as a compilation.
constexpr auto kMaxOutageWait = 10s;
constexpr auto kUploadPollInterval = 5ms;
// Even with an `overloaded_timeout` of zero, a window's first waiter reaches the service.
constexpr auto kMinWindowWait = GatewayPool::kMaxWindowGrowthInterval + 100ms;
constexpr std::chrono::years kMaxWindowWait{1};

// OpenSSL's text is the only sign of this failure that gRPC passes on.
absl::Status ExplainUntrustedGateway(const absl::Status& status) {
  if (!absl::StrContains(status.message(), "certificate verify failed")) return status;
  return AddContext(status,
                    "the gateway's certificate has expired, or is not from the authority in "
                    "tls/authority.pem; after a rotation of the authority, ask the operator for a "
                    "new certificate");
}

// Returns a uniform value in [0, 1).
double DrawFraction() {
  thread_local std::minstd_rand generator{std::random_device()()};
  return std::uniform_real_distribution<double>()(generator);
}

// Rounded up, so that a call which ends at its timeout finds its deadline passed.
std::chrono::milliseconds GetRemainingTime(Deadline deadline) {
  if (deadline == kNoDeadline) return std::chrono::milliseconds::max();
  return std::chrono::ceil<std::chrono::milliseconds>(deadline - Deadline::clock::now()) + 1ms;
}

std::function<void()> MakeCanceller(const std::shared_ptr<grpc::ClientContext>& context) {
  return [weak_context = std::weak_ptr(context)] {
    if (const auto locked = weak_context.lock()) locked->TryCancel();
  };
}

std::string ReadDigest(const std::string& path) {
  return ComputeDigest(ReadFile(path).value_or(""));
}

absl::Status MakeShutdownError() {
  return MakeError(ErrorCode::kCancelled, "the client is closed");
}

}  // namespace

absl::StatusOr<std::unique_ptr<GatewayPool>> GatewayPool::Create(
    const v1::TlsFiles& tls_files, const std::vector<GatewayRoute>& routes,
    RetryOptions retry_options, std::unique_ptr<GatewayDiscovery> discovery) {
  // Read first, so that a renewal in between causes at most a needless reload.
  std::string identity_digest = ReadDigest(tls_files.identity());
  KL_ASSIGN_OR_RETURN(TlsContext tls, TlsContext::Load(tls_files));
  return std::unique_ptr<GatewayPool>(new GatewayPool(tls_files, std::move(identity_digest),
                                                      std::move(tls), routes, retry_options,
                                                      std::move(discovery)));
}

GatewayPool::GatewayPool(v1::TlsFiles tls_files, std::string identity_digest, TlsContext tls,
                         const std::vector<GatewayRoute>& routes, RetryOptions retry_options,
                         std::unique_ptr<GatewayDiscovery> discovery)
    : tls_files_(std::move(tls_files)),
      retry_options_(retry_options),
      connections_(std::move(tls), routes, std::move(discovery)),
      identity_digest_(std::move(identity_digest)) {}

GatewayPool::~GatewayPool() { Shutdown(); }

void GatewayPool::Shutdown() {
  std::list<std::shared_ptr<AsyncRequest>> delayed_requests;
  {
    const std::lock_guard lock(mutex_);
    is_shut_down_ = true;
    delayed_requests.swap(delayed_requests_);
    std::ranges::move(waiting_uploads_.TakeIf([](const auto& /*request*/) { return true; }),
                      std::back_inserter(delayed_requests));
    std::ranges::move(windows_.TakeWaiters(), std::back_inserter(delayed_requests));
    changed_.notify_all();
  }
  connections_.Shutdown();
  for (const auto& request : delayed_requests) FinishRequest(*request, MakeShutdownError());
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return open_request_count_ == 0; });
}

absl::Status GatewayPool::CallBlocking(const StreamingCall& call) {
  KL_RETURN_IF_ERROR(ClaimNetwork());
  const CallContext& context = GetCallContext();
  if (context.deadline == kNoDeadline && !context.stop_token.stop_possible()) {
    return RepeatStreamingCall(call);
  }
  std::future<absl::Status> outcome =
      std::async(std::launch::async, [this, owned_call = call, context]() mutable {
        const ScopedCallContext scoped_context(context);
        // Frees the request when the call ends, although `abandoned_calls_` may keep the future.
        return RepeatStreamingCall(std::exchange(owned_call, {}));
      });
  while (outcome.wait_for(kExpiryCheckInterval) != std::future_status::ready) {
    absl::Status expiry = context.Check();
    if (expiry.ok()) continue;
    const std::lock_guard lock(mutex_);
    std::erase_if(abandoned_calls_, [](const auto& abandoned_call) {
      return abandoned_call.wait_for(0s) == std::future_status::ready;
    });
    abandoned_calls_.push_back(std::move(outcome));
    return expiry;
  }
  return outcome.get();
}

absl::Status GatewayPool::RepeatStreamingCall(const StreamingCall& call) {
  const auto run_attempt = [&](RetryState& retry) {
    absl::StatusOr<Attempt> attempt =
        BeginAttempt(kBufferedStreamBytes, CallKind::kStreamedRequest, retry);
    if (!attempt.ok()) return DecideRetryWithoutAttempt(attempt.status(), retry);
    if (retry.context.deadline != kNoDeadline) {
      SetTimeout(*attempt->context, GetRemainingTime(retry.context.deadline));
    }
    const std::stop_callback on_stop(retry.context.stop_token, MakeCanceller(attempt->context));
    const absl::Status status = FromGrpcStatus(
        call(*attempt->stub, *attempt->context, [&] { connections_.RecordProgress(*attempt); }));
    return EndAttempt(*std::move(attempt), status, retry);
  };
  for (RetryState retry;;) {
    const RetryDecision decision = run_attempt(retry);
    if (!decision.retry_delay) return decision.status;
    const Clock::time_point retry_time = Clock::now() + *decision.retry_delay;
    std::unique_lock lock(mutex_);
    while (!is_shut_down_ && Clock::now() < retry_time &&
           !retry.context.stop_token.stop_requested()) {
      changed_.wait_until(lock, std::min(retry_time, Clock::now() + kStopCheckInterval));
    }
  }
}

uint64_t GatewayPool::GetOverloadedCount() const {
  const std::lock_guard lock(mutex_);
  return overloaded_count_;
}

absl::StatusOr<GatewayPool::Attempt> GatewayPool::BeginAttempt(size_t request_bytes, CallKind kind,
                                                               RetryState& retry) {
  KL_RETURN_IF_ERROR(retry.context.Check());
  retry.renewal_count = renewal_count_;
  return connections_.BeginAttempt(request_bytes, kind);
}

GatewayPool::RetryDecision GatewayPool::DecideRetryWithoutAttempt(const absl::Status& status,
                                                                  RetryState& retry) const {
  if (!HasErrorCode(status, ErrorCode::kUnavailable)) return {status};
  if (const auto hint = GetRetryAfter(status); hint > 0ms) {
    // The delay grows, because all requests of all clients may be waiting.
    const auto delay =
        std::min(kMaxBackoff, hint * ++retry.deferral_count) * (1 + DrawFraction() / 2);
    return {status, std::chrono::duration_cast<Clock::duration>(delay)};
  }
  return DecideRetry(retry.last_error.ok() ? status : retry.last_error, retry);
}

bool GatewayPool::ReloadCertificate(const RetryState& retry) {
  const std::lock_guard lock(mutex_);
  if (std::string digest = ReadDigest(tls_files_.identity()); digest != identity_digest_) {
    absl::StatusOr<TlsContext> tls = TlsContext::Load(tls_files_);
    if (!tls.ok()) return false;
    connections_.ReplaceCredentials(*std::move(tls));
    identity_digest_ = std::move(digest);
    ++renewal_count_;
  }
  return retry.renewal_count != renewal_count_;
}

void GatewayPool::StartAttempt(const std::shared_ptr<AsyncRequest>& request) {
  if (request->job_header == nullptr) return SendAttempt(request);
  const SubmissionFlow flow = GetSubmissionFlow(*request->job_header);
  const Clock::time_point now = Clock::now();
  std::unique_lock lock(mutex_);
  const bool has_begun = windows_.TryBeginCall(flow, now);
  ScheduleWindowPoll();
  if (has_begun || is_shut_down_) {
    lock.unlock();
    return has_begun ? SendAttempt(request) : FinishRequest(*request, MakeShutdownError());
  }
  RetryState& retry = request->retry;
  if (!retry.overloaded_since) retry.overloaded_since = now;
  retry.wait_start_time = now;
  // In floating point, because a timeout may exceed the range of the clock.
  const std::chrono::duration<double> wait_duration = std::clamp<std::chrono::duration<double>>(
      std::chrono::duration<double>(retry_options_.overloaded_timeout) -
          (now - *retry.overloaded_since),
      kMinWindowWait, kMaxWindowWait);
  const Clock::time_point expiry_time = std::min(
      retry.context.deadline, now + std::chrono::duration_cast<Clock::duration>(wait_duration));
  windows_.AddWaiter(flow, request, now, expiry_time).IgnoreError();
}

bool GatewayPool::EndSubmission(const AsyncRequest& request, const absl::Status& status) {
  if (request.job_header == nullptr) return false;
  SubmissionFlow flow = GetSubmissionFlow(*request.job_header);
  std::unique_lock lock(mutex_);
  if (status.ok() && request.slot && !request.slot->is_released_) {
    request.slot->flow_ = std::move(flow);
    return false;
  }
  Windows::Decisions decisions = windows_.EndCall(flow, status, Clock::now());
  const bool has_refused_one_of_several =
      HasErrorCode(status, ErrorCode::kOverloaded) && windows_.HasCallsOrWaiters(flow);
  lock.unlock();
  ApplyWindowDecisions(std::move(decisions));
  return has_refused_one_of_several;
}

void GatewayPool::ReleaseSlot(RetainedSlot& slot) {
  // The lock may have been held during a fork.
  if (!ClaimNetwork().ok()) return;
  std::unique_lock lock(mutex_);
  if (std::exchange(slot.is_released_, true) || !slot.flow_) return;
  Windows::Decisions decisions = windows_.EndCall(*slot.flow_, absl::OkStatus(), Clock::now());
  lock.unlock();
  ApplyWindowDecisions(std::move(decisions));
}

void GatewayPool::ApplyWindowDecisions(Windows::Decisions decisions) {
  for (auto& [request, status] : decisions) {
    if (status.ok()) {
      // Otherwise two brief outages with a long wait between them would count as one long outage.
      RetryState& retry = request->retry;
      if (retry.unavailable_since) *retry.unavailable_since += Clock::now() - retry.wait_start_time;
      attempt_loop_.Post([this, request = std::move(request)] { SendAttempt(request); });
      continue;
    }
    const absl::Status expiry = request->retry.context.Check();
    FinishRequest(*request, expiry.ok() ? DescribeTimeout(status) : expiry);
  }
}

void GatewayPool::ScheduleWindowPoll() {
  if (!windows_.HasFlows() || std::exchange(is_window_poll_scheduled_, true)) return;
  attempt_loop_.PostAfter(Windows::kPollInterval, [this] {
    std::unique_lock lock(mutex_);
    Windows::Decisions decisions = windows_.Poll(Clock::now());
    is_window_poll_scheduled_ = false;
    ScheduleWindowPoll();
    lock.unlock();
    ApplyWindowDecisions(std::move(decisions));
  });
}

void GatewayPool::SendAttempt(const std::shared_ptr<AsyncRequest>& request) {
  std::unique_lock lock(mutex_, std::defer_lock);
  if (request->request_bytes >= GatewayConnections::kMinUploadBytes) lock.lock();
  if (!lock || !is_upload_poll_scheduled_) {
    if (lock) lock.unlock();
    if (TrySendAttempt(request)) return;
    lock.lock();
  }
  if (is_shut_down_) {
    lock.unlock();
    return FinishRequest(*request, MakeShutdownError());
  }
  request->retry.wait_start_time = Clock::now();
  if (request->retry.unavailable_since) {
    waiting_uploads_.AddFirst(request);
  } else {
    const v1::JobHeader* const header = request->job_header;
    waiting_uploads_.Add(request, header != nullptr ? header->plan_digest() : "",
                         request->request_bytes);
  }
  if (std::exchange(is_upload_poll_scheduled_, true)) return;
  attempt_loop_.Post([this] { SendWaitingUploads(); });
}

void GatewayPool::SendWaitingUploads() {
  std::unique_lock lock(mutex_);
  is_upload_poll_scheduled_ = !waiting_uploads_.IsEmpty();
  if (!is_upload_poll_scheduled_) return;
  auto entry = waiting_uploads_.TakeFirst();
  const std::shared_ptr<AsyncRequest> request = entry.mapped();
  lock.unlock();
  RetryState& retry = request->retry;
  if (retry.unavailable_since) {
    const Clock::time_point now = Clock::now();
    *retry.unavailable_since += now - std::exchange(retry.wait_start_time, now);
  }
  const bool has_started = TrySendAttempt(request);
  lock.lock();
  if (!has_started && is_shut_down_) {
    lock.unlock();
    return FinishRequest(*request, MakeShutdownError());
  }
  if (is_shut_down_) return;
  has_started ? waiting_uploads_.RecordStart(entry) : waiting_uploads_.PutBack(std::move(entry));
  attempt_loop_.PostAfter(has_started ? 0ms : kUploadPollInterval,
                          [this] { SendWaitingUploads(); });
}

void GatewayPool::FailWaitingUploads(const absl::Status& status) {
  std::vector<std::shared_ptr<AsyncRequest>> requests;
  {
    const std::lock_guard lock(mutex_);
    const Clock::time_point now = Clock::now();
    requests = waiting_uploads_.TakeIf([&](const std::shared_ptr<AsyncRequest>& request) {
      const RetryState& retry = request->retry;
      return now - retry.unavailable_since.value_or(retry.wait_start_time) >=
             retry_options_.unavailable_timeout;
    });
  }
  for (const std::shared_ptr<AsyncRequest>& request : requests) {
    EndSubmission(*request, status);
    FinishRequest(*request, status);
  }
}

bool GatewayPool::TrySendAttempt(const std::shared_ptr<AsyncRequest>& request) {
  const absl::StatusOr<Attempt> attempt =
      BeginAttempt(request->request_bytes,
                   request->is_streamed ? CallKind::kJobStream : CallKind::kUnary, request->retry);
  if (HasErrorCode(attempt.status(), ErrorCode::kOverloaded)) return false;
  if (!attempt.ok()) {
    EndSubmission(*request, attempt.status());
    ApplyRetryDecision(request, DecideRetryWithoutAttempt(attempt.status(), request->retry));
    return true;
  }
  const auto running = std::make_shared<RunningAttempt>();
  running->attempt = *attempt;
  auto on_finished = [this, request, running](absl::Status status) {
    if (running->has_timed_out && (HasErrorCode(status, ErrorCode::kCancelled) ||
                                   HasErrorCode(status, ErrorCode::kDeadlineExceeded))) {
      status = MakeError(ErrorCode::kUnavailable, "it cannot reach the stores or the coordinator");
    }
    RetryDecision decision = EndAttempt(std::move(running->attempt), status, request->retry);
    // The window delays the retry. During a backoff, later submissions would pass it.
    if (EndSubmission(*request, status) && decision.retry_delay) decision.retry_delay.emplace();
    ApplyRetryDecision(request, decision);
  };
  const std::stop_token stop_token = request->retry.context.stop_token;
  const std::optional<Clock::time_point> unavailable_since =
      request->retry.refusal_count > 0 ? std::nullopt : request->retry.unavailable_since;
  running->cancel = attempt->stream
                        ? SendStreamed(*request, *attempt->stream, std::move(on_finished))
                        : SendUnary(*request, *attempt, std::move(on_finished));
  running->on_stop.emplace(stop_token, running->cancel);
  // In milliseconds, because a timeout may exceed the range of the clock.
  if (unavailable_since &&
      std::chrono::floor<std::chrono::milliseconds>(Clock::now() - *unavailable_since) +
              kMaxOutageWait >
          retry_options_.unavailable_timeout) {
    ScheduleOutageCheck(running, attempt->connection,
                        *unavailable_since + retry_options_.unavailable_timeout);
  }
  return true;
}

void GatewayPool::ScheduleOutageCheck(std::weak_ptr<RunningAttempt> running,
                                      decltype(Attempt::connection)::weak_type connection,
                                      Clock::time_point time) {
  attempt_loop_.PostAt(
      time, [this, running = std::move(running), connection = std::move(connection)] {
        const std::shared_ptr<RunningAttempt> locked = running.lock();
        if (!locked || Clock::now() > locked->start_time + kMaxOutageWait) return;
        if (!connections_.GetUnservedTime(connection)) {
          return ScheduleOutageCheck(running, connection, Clock::now() + kStopCheckInterval);
        }
        locked->has_timed_out = true;
        locked->cancel();
      });
}

std::function<void()> GatewayPool::SendUnary(const AsyncRequest& request, const Attempt& attempt,
                                             JobStream::Callback on_finished) {
  const std::chrono::milliseconds timeout =
      GatewayConnections::kAttemptTimeout +
      std::chrono::milliseconds(attempt.request_bytes / kMinRequestBytesPerMillisecond);
  SetTimeout(*attempt.context, std::min(timeout, GetRemainingTime(request.retry.context.deadline)));
  request.start_attempt(*attempt.stub, *attempt.context,
                        [on_finished = std::move(on_finished)](const grpc::Status& status) {
                          on_finished(FromGrpcStatus(status));
                        });
  return MakeCanceller(attempt.context);
}

std::function<void()> GatewayPool::SendStreamed(const AsyncRequest& request, JobStream& stream,
                                                JobStream::Callback on_finished) {
  const Deadline deadline = request.retry.context.deadline;
  const uint64_t call_id =
      stream.StartCall(*request.request_message, *request.response_message, std::move(on_finished));
  std::function<void()> abandon = [weak_stream = stream.weak_from_this(), call_id] {
    if (const auto locked = weak_stream.lock()) locked->AbandonCall(call_id);
  };
  if (deadline < Clock::now() + kMaxStreamedCallTime) attempt_loop_.PostAt(deadline, abandon);
  return abandon;
}

void GatewayPool::ApplyRetryDecision(const std::shared_ptr<AsyncRequest>& request,
                                     const RetryDecision& decision) {
  // Otherwise the uploads would reach their timeouts one after another.
  if (!decision.retry_delay && request->request_bytes >= GatewayConnections::kMinUploadBytes &&
      HasErrorCode(decision.status, ErrorCode::kUnavailable)) {
    FailWaitingUploads(decision.status);
  }
  decision.retry_delay ? ScheduleAttempt(request, *decision.retry_delay)
                       : FinishRequest(*request, decision.status);
}

void GatewayPool::ScheduleAttempt(const std::shared_ptr<AsyncRequest>& request,
                                  Clock::duration delay) {
  std::unique_lock lock(mutex_);
  if (is_shut_down_) {
    lock.unlock();
    return FinishRequest(*request, MakeShutdownError());
  }
  const auto registration = delayed_requests_.insert(delayed_requests_.end(), request);
  const Clock::duration step = request->retry.context.stop_token.stop_possible()
                                   ? std::min<Clock::duration>(delay, kStopCheckInterval)
                                   : delay;
  attempt_loop_.PostAfter(step, [this, request, registration, remaining = delay - step] {
    {
      const std::lock_guard timer_lock(mutex_);
      if (is_shut_down_) return;
      delayed_requests_.erase(registration);
    }
    if (request->retry.context.stop_token.stop_requested()) {
      return FinishRequest(*request, request->retry.context.Check());
    }
    remaining > Clock::duration::zero() ? ScheduleAttempt(request, remaining)
                                        : StartAttempt(request);
  });
}

void GatewayPool::ScheduleExpiryCheck(const std::shared_ptr<AsyncRequest>& request) {
  const CallContext& context = request->retry.context;
  if (context.deadline == kNoDeadline && !context.stop_token.stop_possible()) return;
  attempt_loop_.PostAfter(kExpiryCheckInterval, [this, weak_request = std::weak_ptr(request)] {
    const std::shared_ptr<AsyncRequest> open_request = weak_request.lock();
    if (!open_request) return;
    const absl::Status expiry = open_request->retry.context.Check();
    {
      const std::lock_guard lock(mutex_);
      if (is_shut_down_) return;
      if (expiry.ok()) return ScheduleExpiryCheck(open_request);
      ++open_request_count_;
    }
    FinishRequest(*open_request, expiry);
  });
}

void GatewayPool::FinishRequest(const AsyncRequest& request, const absl::Status& status) {
  request.finish(status);
  const std::lock_guard lock(mutex_);
  if (--open_request_count_ == 0) changed_.notify_all();
}

GatewayPool::RetryDecision GatewayPool::EndAttempt(Attempt attempt, absl::Status status,
                                                   RetryState& retry) {
  const bool is_overloaded = HasErrorCode(status, ErrorCode::kOverloaded);
  const absl::Status expiry = IsRetryable(status) ? retry.context.Check() : absl::OkStatus();
  const bool has_failed = IsRetryable(status) && !is_overloaded;
  if (has_failed) {
    status = AddContext(status, connections_.DescribeGateway(attempt.gateway_index));
    retry.last_error = status;
  }
  // A gateway waits for an unavailable role before it fails a call, but its pings do not.
  std::optional<Clock::time_point> outage_start_time;
  if (has_failed && !retry.unavailable_since) {
    outage_start_time = connections_.GetUnservedTime(attempt.connection);
    if (outage_start_time) outage_start_time = std::max(*outage_start_time, attempt.start_time);
  }
  const bool was_delayed = connections_.EndAttempt(std::move(attempt), has_failed);
  if (!expiry.ok()) return {expiry};
  if (HasErrorCode(status, ErrorCode::kPermissionDenied) && ReloadCertificate(retry)) {
    return {status, Clock::duration::zero()};
  }
  // The service was available during such an attempt, so its failure begins a new outage.
  if (was_delayed && ++retry.stall_count <= kMaxStallCount) retry.unavailable_since.reset();
  const std::lock_guard lock(mutex_);
  if (is_shut_down_ && !status.ok()) return {MakeShutdownError()};
  if (is_overloaded) ++overloaded_count_;
  RetryDecision decision = DecideRetry(status, retry);
  // After the decision, so that another gateway still gets an attempt.
  if (outage_start_time && !was_delayed) retry.unavailable_since = outage_start_time;
  return decision;
}

absl::Status GatewayPool::DescribeTimeout(const absl::Status& status) const {
  const bool is_overloaded = HasErrorCode(status, ErrorCode::kOverloaded);
  const std::chrono::duration<double> timeout =
      is_overloaded ? retry_options_.overloaded_timeout : retry_options_.unavailable_timeout;
  return AddContext(ExplainUntrustedGateway(status),
                    fmt::format("the service was {} for {:g} s",
                                is_overloaded ? "overloaded" : "unavailable", timeout.count()));
}

GatewayPool::RetryDecision GatewayPool::DecideRetry(const absl::Status& status,
                                                    RetryState& retry) const {
  if (!IsRetryable(status)) return {status};
  const bool is_overloaded = HasErrorCode(status, ErrorCode::kOverloaded);
  const Clock::time_point now = Clock::now();
  // An outage also fills quotas, so OVERLOADED ends it only after a whole unavailable_timeout.
  if (!is_overloaded) {
    retry.last_unavailable_time = now;
  } else if (now - retry.last_unavailable_time >= retry_options_.unavailable_timeout) {
    retry.unavailable_since.reset();
  }
  if (retry.unavailable_since && retry.refusal_count >= (is_overloaded ? 1 : 2)) {
    retry.unavailable_since =
        std::min(now, *retry.unavailable_since + (now - retry.last_refusal_time));
  }
  retry.refusal_count = is_overloaded ? retry.refusal_count + 1 : 0;
  if (is_overloaded) retry.last_refusal_time = now;
  auto& since = is_overloaded ? retry.overloaded_since : retry.unavailable_since;
  const auto timeout =
      is_overloaded ? retry_options_.overloaded_timeout : retry_options_.unavailable_timeout;
  if (!since) since = now;
  if (now - *since >= timeout) return {DescribeTimeout(status)};
  const auto backoff = std::min(kMaxBackoff, kInitialBackoff * (1 << retry.failure_count));
  if (backoff < kMaxBackoff) ++retry.failure_count;
  const auto hint = GetRetryAfter(status);
  Clock::duration min_delay = hint > 0ms ? hint : backoff;
  if (is_overloaded) {
    min_delay = std::max(
        min_delay,
        std::min<Clock::duration>((now - *since) / kOverloadBackoffDivisor, kMaxOverloadBackoff));
  }
  // The random extra keeps refused clients from returning together.
  const auto delay = min_delay * (1 + DrawFraction() / 2);
  return {status, std::min(std::chrono::duration_cast<Clock::duration>(delay),
                           retry.context.deadline - now)};
}

}  // namespace keylease::client
