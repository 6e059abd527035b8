#include "client/gateway_pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

namespace keylease::client {
namespace {

using namespace std::chrono_literals;

// Probes detect an unresponsive gateway. This timeout only ends a call that its handler lost.
constexpr auto kAttemptTimeout = 10min;
constexpr auto kSilenceCheckInterval = 250ms;
constexpr auto kSilenceBeforeProbe = 400ms;
constexpr auto kSharedProbeTimeout = 400ms;
constexpr auto kProbeTimeout = 800ms;
// One thread at a time encrypts for a connection. A request takes the next connection when the
// previous ones each have this many more bytes outstanding, so a light client opens only one.
constexpr size_t kBytesPerConnection = 2 << 20;
constexpr size_t kConnectionsPerGateway = 4;
constexpr auto kInitialBackoff = 10ms;
constexpr auto kMaxBackoff = 400ms;

// Returns a uniform value in [0, 1).
double DrawFraction() {
  thread_local std::minstd_rand generator{std::random_device()()};
  return std::uniform_real_distribution<double>()(generator);
}

// Returns whether the gateway answered.
bool SendProbe(GatewayPool::Stub& stub, std::chrono::milliseconds timeout) {
  grpc::ClientContext context;
  SetTimeout(context, timeout);
  v1::GetTenantResponse response;
  const grpc::Status status = stub.GetTenant(&context, {}, &response);
  // Only a gateway's own errors have details.
  return status.ok() || !status.error_details().empty();
}

void SendAdmissionRequest(GatewayPool::Stub& stub, grpc::ClientContext& context,
                          const v1::JobHeader& header, std::function<void(grpc::Status)> done) {
  auto messages =
      std::make_shared<std::pair<v1::UploadJobPartRequest, v1::UploadJobPartResponse>>();
  *messages->first.mutable_header() = header;
  stub.async()->UploadJobPart(
      &context, &messages->first, &messages->second,
      [messages, done = std::move(done)](const grpc::Status& status) { done(status); });
}

absl::Status MakeShutdownError() {
  return MakeError(ErrorCode::kCancelled, "the client is closed");
}

}  // namespace

GatewayPool::GatewayPool(const TlsContext& tls, const std::vector<std::string>& addresses,
                         RetryOptions retry_options)
    : retry_options_(retry_options), preferred_index_(std::random_device()() % addresses.size()) {
  for (const std::string& address : addresses) {
    Gateway& gateway = gateways_.emplace_back(Gateway{.address = address});
    const auto create_stub = [&] {
      return v1::Gateway::NewStub(tls.CreateChannel(address, Role::kGateway));
    };
    gateway.probe_stub = create_stub();
    while (gateway.connections.size() < kConnectionsPerGateway)
      gateway.connections.push_back({create_stub()});
  }
}

GatewayPool::~GatewayPool() { Shutdown(); }

void GatewayPool::OpenConnections() const {
  for (const Gateway& gateway : gateways_) {
    SendProbe(*gateway.connections.front().stub, kProbeTimeout);
    if (gateways_.size() > 1) SendProbe(*gateway.probe_stub, kProbeTimeout);
  }
}

void GatewayPool::Shutdown() {
  std::list<std::shared_ptr<AsyncRequest>> delayed_requests;
  {
    const std::lock_guard lock(mutex_);
    is_shut_down_ = true;
    delayed_requests.swap(delayed_requests_);
    changed_.notify_all();
  }
  for (size_t index = 0; index < gateways_.size(); ++index) CancelAttempts(index);
  for (const auto& request : delayed_requests) FinishRequest(*request, MakeShutdownError());
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return open_request_count_ == 0; });
}

absl::Status GatewayPool::CallBlocking(
    const std::function<grpc::Status(Stub&, grpc::ClientContext&)>& call) {
  for (RetryState retry;;) {
    KL_ASSIGN_OR_RETURN(const Attempt attempt, BeginAttempt(kBytesPerConnection));
    const grpc::Status status = call(*attempt.connection->stub, *attempt.context);
    const Verdict verdict = EndAttempt(attempt, status, retry);
    if (!verdict.retry_delay) return verdict.status;
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, *verdict.retry_delay, [this] { return is_shut_down_; });
  }
}

uint64_t GatewayPool::GetOverloadedCount() const {
  const std::lock_guard lock(mutex_);
  return overloaded_count_;
}

void GatewayPool::StartAttempt(const std::shared_ptr<AsyncRequest>& request) {
  if (request->job_header == nullptr || request->is_admitted) {
    return SendAttempt(request, /*asks_for_admission=*/false);
  }
  const absl::StatusOr<bool> needs_admission = backoff_.CheckSubmission();
  if (needs_admission.ok()) return SendAttempt(request, *needs_admission);
  ApplyRetryDecision(request, DecideRetry(needs_admission.status(), request->retry));
}

void GatewayPool::SendAttempt(const std::shared_ptr<AsyncRequest>& request,
                              bool asks_for_admission) {
  const absl::StatusOr<Attempt> attempt =
      BeginAttempt(asks_for_admission ? 0 : request->request_bytes);
  if (!attempt.ok()) return FinishRequest(*request, attempt.status());
  auto finish_attempt = [this, request, asks_for_admission,
                         running =
                             std::make_shared<Attempt>(*attempt)](const grpc::Status& status) {
    if (request->job_header != nullptr) backoff_.RecordAnswer(FromGrpcStatus(status));
    const Verdict verdict = EndAttempt(*running, status, request->retry);
    // The context refers to its channel. Released before the pool can end, it is never the last
    // reference, so gRPC's own thread never destroys the channel.
    running->context.reset();
    if (!asks_for_admission || !status.ok()) return ApplyRetryDecision(request, verdict);
    request->is_admitted = true;
    ScheduleAttempt(request, {});
  };
  Stub& stub = *attempt->connection->stub;
  if (asks_for_admission) {
    return SendAdmissionRequest(stub, *attempt->context, *request->job_header,
                                std::move(finish_attempt));
  }
  request->start_attempt(stub, *attempt->context, std::move(finish_attempt));
}

void GatewayPool::ApplyRetryDecision(const std::shared_ptr<AsyncRequest>& request,
                                     const Verdict& verdict) {
  verdict.retry_delay ? ScheduleAttempt(request, *verdict.retry_delay)
                      : FinishRequest(*request, verdict.status);
}

void GatewayPool::ScheduleAttempt(const std::shared_ptr<AsyncRequest>& request,
                                  Clock::duration delay) {
  std::unique_lock lock(mutex_);
  if (is_shut_down_) {
    lock.unlock();
    return FinishRequest(*request, MakeShutdownError());
  }
  const auto registration = delayed_requests_.insert(delayed_requests_.end(), request);
  attempt_loop_.PostAfter(delay, [this, request, registration] {
    {
      const std::lock_guard timer_lock(mutex_);
      if (is_shut_down_) return;
      delayed_requests_.erase(registration);
    }
    StartAttempt(request);
  });
}

void GatewayPool::FinishRequest(const AsyncRequest& request, const absl::Status& status) {
  request.finish(status);
  const std::lock_guard lock(mutex_);
  if (--open_request_count_ == 0) changed_.notify_all();
}

absl::StatusOr<GatewayPool::Attempt> GatewayPool::BeginAttempt(size_t request_bytes) {
  auto context = std::make_shared<grpc::ClientContext>();
  SetTimeout(*context, kAttemptTimeout);
  const std::lock_guard lock(mutex_);
  if (is_shut_down_) return MakeShutdownError();
  Gateway& gateway = gateways_[preferred_index_];
  if (gateway.contexts.empty()) gateway.silent_since = Clock::now();
  ScheduleSilenceCheck();
  const auto connection = std::min_element(gateway.connections.begin(), gateway.connections.end(),
                                           [](const Connection& left, const Connection& right) {
                                             return left.request_bytes / kBytesPerConnection <
                                                    right.request_bytes / kBytesPerConnection;
                                           });
  connection->request_bytes += request_bytes;
  return Attempt{preferred_index_, &*connection, request_bytes, context,
                 gateway.contexts.insert(gateway.contexts.end(), context)};
}

GatewayPool::Verdict GatewayPool::EndAttempt(const Attempt& attempt,
                                             const grpc::Status& grpc_status, RetryState& retry) {
  absl::Status status = FromGrpcStatus(grpc_status);
  const std::lock_guard lock(mutex_);
  Gateway& gateway = gateways_[attempt.gateway_index];
  gateway.contexts.erase(attempt.registration);
  attempt.connection->request_bytes -= attempt.request_bytes;
  if (is_shut_down_ && !status.ok()) return {MakeShutdownError()};
  if (HasErrorCode(status, ErrorCode::kOverloaded)) {
    ++overloaded_count_;
  } else if (IsRetryable(status)) {
    status = AddContext(status, "gateway " + gateway.address);
    if (preferred_index_ == attempt.gateway_index) {
      preferred_index_ = (preferred_index_ + 1) % gateways_.size();
    }
    return DecideRetry(status, retry);
  }
  gateway.silent_since = Clock::now();
  return DecideRetry(status, retry);
}

GatewayPool::Verdict GatewayPool::DecideRetry(const absl::Status& status, RetryState& retry) const {
  if (!IsRetryable(status)) return {status};
  const bool is_overloaded = HasErrorCode(status, ErrorCode::kOverloaded);
  if (is_overloaded) retry.unavailable_since.reset();
  auto& since = is_overloaded ? retry.overloaded_since : retry.unavailable_since;
  const auto timeout =
      is_overloaded ? retry_options_.overloaded_timeout : retry_options_.unavailable_timeout;
  const Clock::time_point now = Clock::now();
  if (!since) since = now;
  if (now - *since >= timeout) {
    return {AddContext(status, fmt::format("the service was {} for {:g} s",
                                           is_overloaded ? "overloaded" : "unavailable",
                                           std::chrono::duration<double>(timeout).count()))};
  }
  const auto backoff = std::min(kMaxBackoff, kInitialBackoff * (1 << retry.failure_count));
  if (backoff < kMaxBackoff) ++retry.failure_count;
  const auto hint = GetRetryAfter(status);
  // The random extra keeps refused clients from returning together.
  const auto delay = (hint > 0ms ? hint : backoff) * (1 + DrawFraction() / 2);
  return {status, std::chrono::duration_cast<Clock::duration>(delay)};
}

void GatewayPool::ScheduleSilenceCheck() {
  if (gateways_.size() == 1 || std::exchange(is_silence_check_scheduled_, true)) return;
  probe_loop_.PostAfter(kSilenceCheckInterval, [this] { CheckSilence(); });
}

void GatewayPool::CheckSilence() {
  for (size_t index = 0; index < gateways_.size(); ++index) {
    Gateway& gateway = gateways_[index];
    std::unique_lock lock(mutex_);
    const Clock::time_point silent_since = gateway.silent_since;
    if (gateway.contexts.empty() || Clock::now() - silent_since < kSilenceBeforeProbe) continue;
    lock.unlock();
    const size_t responsive_index = FindResponsiveGateway(index);
    lock.lock();
    const bool is_still_silent = std::exchange(gateway.silent_since, Clock::now()) == silent_since;
    if (responsive_index == index || !is_still_silent) continue;
    preferred_index_ = responsive_index;
    lock.unlock();
    CancelAttempts(index);
  }
  const std::lock_guard lock(mutex_);
  is_silence_check_scheduled_ = false;
  const auto is_busy = [](const Gateway& gateway) { return !gateway.contexts.empty(); };
  if (std::any_of(gateways_.begin(), gateways_.end(), is_busy)) ScheduleSilenceCheck();
}

size_t GatewayPool::FindResponsiveGateway(size_t silent_index) const {
  // A TLS handshake takes about 10 ms of CPU time, so the one in use is tried first.
  if (SendProbe(*gateways_[silent_index].connections.front().stub, kSharedProbeTimeout)) {
    return silent_index;
  }
  for (size_t offset = 0; offset < gateways_.size(); ++offset) {
    const size_t index = (silent_index + offset) % gateways_.size();
    if (SendProbe(*gateways_[index].probe_stub, kProbeTimeout)) return index;
  }
  return silent_index;
}

void GatewayPool::CancelAttempts(size_t gateway_index) {
  std::unique_lock lock(mutex_);
  const auto contexts = gateways_[gateway_index].contexts;
  lock.unlock();
  for (const auto& context : contexts) context->TryCancel();
}

}  // namespace keylease::client
