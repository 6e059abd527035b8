// Retries, failover and asynchronous jobs, against scripted gateways.
#include "client/jobs/job_service.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <atomic>
#include <deque>
#include <future>
#include <set>
#include <stop_token>
#include <thread>

#include "client/jobs/idempotency.h"
#include "client/records/label_service.h"
#include "runtime/asio/socket.h"
#include "tests/client/test_support.h"
#include "tests/support/await.h"
#include "tests/support/tcp_relay.h"
#include "tests/support/test_authority.h"
#include "tests/support/wait_until.h"

namespace keylease::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using CallKind = GatewayConnections::CallKind;

GatewayStub OpenStub(const TlsContext& tls, const std::string& address) {
  const auto sockets = std::make_shared<ChannelSockets>();
  return CreateGatewayStub(
      {address, tls.CreateChannel({address, Role::kGateway, ""}, {.sockets = sockets}), sockets});
}

// What all gateways share, as the real ones share the coordinator.
struct Backend {
  std::mutex mutex;
  std::condition_variable changed;
  std::condition_variable submitted;
  // Each submission takes the next status, if there is one.
  std::deque<absl::Status> submission_errors;
  // The same for each request for admission alone.
  std::vector<std::string> submitted_job_ids;
  std::vector<std::string> uploaded_payloads;
  // The gateway that gets the next submission after `submission_errors` stops answering.
  bool pause_on_submission = false;
  // Whether it still responds to a ping, with UNAVAILABLE.
  bool paused_gateway_reports = false;
  // Each gateway responds late to its ping of this index, as after a lost packet.
  std::atomic<int> delayed_ping_index = -1;
  v1::JobState final_state = v1::JOB_STATE_SUCCEEDED;
  // Each GetJob returns the next of these, if there is one.
  std::deque<absl::StatusOr<v1::JobRecord>> job_lookups;
};

absl::Status TakeNextStatus(std::deque<absl::Status>& errors) {
  if (errors.empty()) return absl::OkStatus();
  absl::Status error = errors.front();
  errors.pop_front();
  return error;
}

class ScriptedGateway final : public v1::Gateway::Service {
 public:
  ScriptedGateway(const TlsContext& tls, Backend& backend)
      : backend_(backend),
        server_(tls.StartServer(address_, {this}, {.keepalive_timeout = kTenantKeepaliveTimeout})
                    .value()) {}
  ~ScriptedGateway() override { StopServer(*server_); }

  const std::string& GetAddress() const { return address_; }
  int GetPingCount() const { return ping_count_; }

  void Resume() {
    const std::lock_guard lock(backend_.mutex);
    is_paused_ = false;
  }

  grpc::Status Ping(grpc::ServerContext* context, const v1::PingRequest* /*request*/,
                    v1::PingResponse* /*response*/) override {
    if (ping_count_++ == backend_.delayed_ping_index) std::this_thread::sleep_for(2s);
    {
      const std::lock_guard lock(backend_.mutex);
      if (is_paused_ && backend_.paused_gateway_reports) {
        return ToGrpcStatus(MakeError(ErrorCode::kUnavailable, "no store is reachable"));
      }
    }
    Enter(*context);
    return grpc::Status::OK;
  }

  grpc::Status UploadJobPart(grpc::ServerContext* context, const v1::UploadJobPartRequest* request,
                             v1::UploadJobPartResponse* response) override {
    const auto lock = Enter(*context);
    if (request->payload().empty()) return grpc::Status::OK;
    backend_.uploaded_payloads.push_back(request->payload());
    response->mutable_upload_token()->set_name(request->payload());
    return grpc::Status::OK;
  }

  grpc::Status SubmitJob(grpc::ServerContext* context, const v1::SubmitJobRequest* request,
                         v1::JobResponse* response) override {
    {
      const std::lock_guard lock(backend_.mutex);
      backend_.submitted_job_ids.push_back(request->header().job_id());
      backend_.submitted.notify_all();
      if (backend_.submission_errors.empty()) {
        is_paused_ |= std::exchange(backend_.pause_on_submission, false);
      }
    }
    const auto lock = Enter(*context);
    if (const absl::Status status = TakeNextStatus(backend_.submission_errors); !status.ok()) {
      return ToGrpcStatus(status);
    }
    *response->mutable_job()->mutable_header() = request->header();
    *response->mutable_job()->mutable_inputs() = request->upload_tokens();
    response->mutable_job()->set_state(v1::JOB_STATE_QUEUED);
    return grpc::Status::OK;
  }

  grpc::Status GetJob(grpc::ServerContext* context, const v1::GetJobRequest* request,
                      v1::JobResponse* response) override {
    auto lock = Enter(*context);
    if (!backend_.job_lookups.empty()) {
      const absl::StatusOr<v1::JobRecord> lookup = backend_.job_lookups.front();
      backend_.job_lookups.pop_front();
      *response->mutable_job() = lookup.value_or(v1::JobRecord());
      return ToGrpcStatus(lookup.status());
    }
    if (backend_.final_state == v1::JOB_STATE_RUNNING) backend_.changed.wait_for(lock, 10ms);
    v1::JobRecord& job = *response->mutable_job();
    job.mutable_header()->set_job_id(request->job_id());
    job.set_state(backend_.final_state);
    if (job.state() == v1::JOB_STATE_FAILED) {
      *job.mutable_error() = ToErrorProto(MakeError(ErrorCode::kStaleGeneration, "retired"));
    }
    for (int index = 0; index < 3; ++index) job.add_results();
    response->set_result("0");
    return grpc::Status::OK;
  }

  // Serves one call at a time.
  grpc::Status StreamJobs(
      grpc::ServerContext* context,
      grpc::ServerReaderWriter<v1::StreamJobsResponse, v1::StreamJobsRequest>* stream) override {
    for (v1::StreamJobsRequest message; stream->Read(&message);) {
      for (const v1::StreamedRequest& request : message.requests()) {
        if (!request.has_submit_job() && !request.has_get_job()) continue;
        v1::StreamJobsResponse reply;
        v1::StreamedResponse& response = *reply.add_responses();
        response.set_call_id(request.call_id());
        *response.mutable_error() = ToErrorProto(FromGrpcStatus(
            request.has_submit_job()
                ? SubmitJob(context, &request.submit_job(), response.mutable_submit_job())
                : GetJob(context, &request.get_job(), response.mutable_get_job())));
        stream->Write(reply);
      }
    }
    return grpc::Status::OK;
  }

  grpc::Status GetResultPart(grpc::ServerContext* /*context*/,
                             const v1::GetResultPartRequest* request,
                             v1::GetResultPartResponse* response) override {
    response->set_payload(std::to_string(request->part_index()));
    return grpc::Status::OK;
  }

 private:
  std::unique_lock<std::mutex> Enter(const grpc::ServerContext& context) {
    std::unique_lock lock(backend_.mutex);
    while (is_paused_ && !context.IsCancelled()) backend_.changed.wait_for(lock, 10ms);
    return lock;
  }

  Backend& backend_;
  bool is_paused_ = false;
  std::atomic<int> ping_count_ = 0;
  const std::string address_ = test::PickLoopbackAddress();
  const std::unique_ptr<grpc::Server> server_;
};

class JobServiceTest : public testing::Test {
 protected:
  JobService& Connect(const std::vector<std::string>& addresses, RetryOptions options = {}) {
    std::vector<GatewayRoute> routes;
    routes.reserve(addresses.size());
    for (const std::string& address : addresses) routes.push_back({address});
    pool_ = GatewayPool::Create(authority_.IssueFiles(Role::kTenant, "tenant"), routes, options)
                .value();
    return jobs_.emplace(*pool_);
  }

  JobService& Connect(RetryOptions options = {}) {
    return Connect({first_.GetAddress(), second_.GetAddress()}, options);
  }

  static absl::StatusOr<JobResult> RunAsync(JobService& jobs, const MemoryBatch& batch) {
    return AwaitResult<absl::StatusOr<JobResult>>(
        [&](auto done) { jobs.SubmitAndWaitAsync(batch, std::move(done)); });
  }

  // Holds the mutex until the end of the expression. A sanitizer sees no order across a socket.
  auto LockBackend() {
    backend_.mutex.lock();
    const auto unlock_backend = [](Backend* backend) { backend->mutex.unlock(); };
    return std::unique_ptr<Backend, decltype(unlock_backend)>(&backend_, unlock_backend);
  }

  const test::TestAuthority authority_{};
  const TlsContext gateway_tls_ = authority_.IssueContext(Role::kGateway, "gateway");
  Backend backend_;
  ScriptedGateway first_{gateway_tls_, backend_};
  ScriptedGateway second_{gateway_tls_, backend_};
  std::unique_ptr<GatewayPool> pool_;
  std::optional<JobService> jobs_;
  const MemoryBatch batch_ = MemoryBatch({}, {"part"}).CopyWithNewJobId();
  const std::string job_id_ = batch_.GetHeader().job_id();
};

TEST_F(JobServiceTest, RetriesKeepTheJobIdentifierAndHonourTheHint) {
  LockBackend()->submission_errors = {MakeError(ErrorCode::kOverloaded, "full", 200ms),
                                      MakeError(ErrorCode::kUnavailable, "no coordinator")};
  const auto start = std::chrono::steady_clock::now();
  EXPECT_THAT(Connect().Submit(batch_), IsOk());
  EXPECT_GE(std::chrono::steady_clock::now() - start, 200ms);
  EXPECT_THAT(LockBackend()->submitted_job_ids, ElementsAre(job_id_, job_id_, job_id_));
  EXPECT_EQ(pool_->GetOverloadedCount(), 1);
}

TEST_F(JobServiceTest, SavingLabelsDoesNotWaitForTheService) {
  const test::TemporaryDirectory home;
  const Keyring keyring(home.GetPath());
  const LabelStore store(home.GetPath());
  // No gateway listens there, so a call fails only after the timeout.
  Connect({ScriptedGateway(gateway_tls_, backend_).GetAddress()}, {.unavailable_timeout = 1h});
  const JobService jobs(*pool_, &store);
  LabelService labels(home.GetPath(), keyring, store, jobs, [](const auto&) { return false; });
  ASSERT_THAT(store.Save(batch_.GetHeader(), "", {}), IsOk());
  MemoryBatch batch = batch_.CopyWithNewJobId();
  batch.SetLabels({}, std::make_shared<RowLabels>());
  const ScopedDeadline deadline(std::chrono::steady_clock::now() + 30s);
  EXPECT_THAT(labels.SaveLabels(batch), IsOk());
  EXPECT_THAT(GetCallContext().Check(), IsOk());
}

// Releases before 0.5.0 bound the labels under the secret of the last output alone.
TEST_F(JobServiceTest, KnownIssueEarlierLabelsCannotBeVerifiedWithoutTheirTarget) {
  const test::TemporaryDirectory home;
  const Keyring keyring(home.GetPath());
  const LabelStore store(home.GetPath());
  const LabelService service(home.GetPath(), keyring, store, Connect(),
                             [](const auto&) { return false; });
  v1::JobHeader header = batch_.GetHeader();
  header.set_record_count(2);
  const RowLabels labels = MakeRowNumbers(2);
  const auto binding = ComputeLabelBinding(keyring.AddTarget("registry").value(), labels);
  header.set_label_commitment(ComputeLabelCommitment(header.job_id(), binding.value().hmac()));
  ASSERT_THAT(service.CheckLabels(header, labels), IsOk());
  ASSERT_THAT(keyring.RemoveTarget("registry"), IsOk());
  const bool is_verified = service.CheckLabels(header, labels).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_verified), "is_verified");
}

TEST_F(JobServiceTest, ASubmissionWithoutRetriesReachesTheServiceAfterARefusal) {
  JobService& jobs = Connect({.overloaded_timeout = 0ms});
  LockBackend()->submission_errors = {MakeError(ErrorCode::kOverloaded, "full", 10min)};
  EXPECT_THAT(jobs.Submit(batch_), FailsWith(ErrorCode::kOverloaded, "full"));
  EXPECT_THAT(RunAsync(jobs, batch_), IsOk());
}

TEST_F(JobServiceTest, ABacklogWaitsInTheClientWhileTheServiceRefuses) {
  constexpr size_t kJobCount = 200;
  const absl::Status refusal = MakeError(ErrorCode::kOverloaded, "full", 1s);
  LockBackend()->submission_errors.assign(2 * kJobCount, refusal);
  JobService& jobs = Connect({.overloaded_timeout = 0ms});
  EXPECT_THAT(jobs.Submit(batch_), FailsWith(ErrorCode::kOverloaded, "full"));
  std::atomic<size_t> refused_count = 0;
  for (size_t index = 0; index < kJobCount; ++index) {
    jobs.SubmitAndWaitAsync(batch_, [&](const absl::StatusOr<JobResult>& result) {
      refused_count += HasErrorCode(result.status(), ErrorCode::kOverloaded);
    });
  }
  EXPECT_TRUE(test::WaitUntil([&] { return refused_count == kJobCount; }));
  EXPECT_LT(LockBackend()->submitted_job_ids.size(), kJobCount / 2);
  pool_->Shutdown();
}

TEST_F(JobServiceTest, ARefusedJobGoesFirstAndUnfinishedJobsKeepTheirSlots) {
  constexpr size_t kBacklogSize = 200;
  LockBackend()->final_state = v1::JOB_STATE_RUNNING;
  JobService& jobs = Connect({first_.GetAddress()});
  std::atomic<size_t> success_count = 0;
  const auto start_job = [&](const MemoryBatch& batch) {
    jobs.SubmitAndWaitAsync(batch, [&](const auto& result) { success_count += result.ok(); });
  };
  const auto count_submissions = [&] { return LockBackend()->submitted_job_ids.size(); };
  LockBackend()->submission_errors = {absl::OkStatus(),
                                      MakeError(ErrorCode::kOverloaded, "full", 10min)};
  const auto start_time = std::chrono::steady_clock::now();
  start_job(batch_.CopyWithNewJobId());
  start_job(batch_);
  EXPECT_TRUE(test::WaitUntil([&] { return count_submissions() == 3; }));

  for (size_t index = 0; index < kBacklogSize; ++index) start_job(batch_.CopyWithNewJobId());
  EXPECT_TRUE(test::WaitUntil([&] { return count_submissions() >= 5; }));
  const size_t submission_count = count_submissions();
  // No job has finished, so the window has grown by at most one a second.
  EXPECT_LE(submission_count, 3 + (std::chrono::steady_clock::now() - start_time) / 1s);
  LockBackend()->final_state = v1::JOB_STATE_SUCCEEDED;
  EXPECT_TRUE(test::WaitUntil([&] { return success_count == kBacklogSize + 2; }));
  pool_->Shutdown();
}

TEST_F(JobServiceTest, DoesNotRepeatAFinalRefusal) {
  LockBackend()->submission_errors = {MakeError(ErrorCode::kExceedsBudget, "too large")};
  EXPECT_THAT(Connect().Submit(batch_), FailsWith(ErrorCode::kExceedsBudget, "too large"));
  EXPECT_EQ(LockBackend()->submitted_job_ids.size(), 1);
}

TEST_F(JobServiceTest, ReportsBackpressureAfterItsTimeout) {
  LockBackend()->submission_errors.assign(1000, MakeError(ErrorCode::kOverloaded, "full", 5ms));
  EXPECT_THAT(Connect({.overloaded_timeout = 50ms}).Submit(batch_),
              FailsWith(ErrorCode::kOverloaded, "overloaded for 0.05 s: full"));
}

TEST_F(JobServiceTest, BriefOverloadsDoNotRestartTheTimeoutOfAnOutage) {
  for (int index = 0; index < 5000; ++index) {
    LockBackend()->submission_errors.push_back(MakeError(ErrorCode::kUnavailable, "down", 1ms));
    LockBackend()->submission_errors.push_back(MakeError(ErrorCode::kOverloaded, "full", 1ms));
  }
  EXPECT_THAT(Connect({.unavailable_timeout = 2s, .overloaded_timeout = 20s}).Submit(batch_),
              FailsWith(ErrorCode::kUnavailable, "unavailable for 2 s"));
}

TEST_F(JobServiceTest, ALongOverloadSeparatesTwoOutages) {
  const absl::Status outage = MakeError(ErrorCode::kUnavailable, "down", 1ms);
  const absl::Status refusal = MakeError(ErrorCode::kOverloaded, "full", 100ms);
  LockBackend()->submission_errors = {outage, refusal, refusal, outage};
  EXPECT_THAT(Connect({.unavailable_timeout = 100ms}).Submit(batch_), IsOk());
}

TEST_F(JobServiceTest, ShortOverloadsDoNotCountTowardAnOutage) {
  // Each pair of refusals is 1 to 1.5 s apart, and the outages take a few milliseconds each.
  const absl::Status outage = MakeError(ErrorCode::kUnavailable, "down", 1ms);
  for (int index = 0; index < 3; ++index) {
    LockBackend()->submission_errors.push_back(outage);
    LockBackend()->submission_errors.push_back(MakeError(ErrorCode::kOverloaded, "full", 1s));
    LockBackend()->submission_errors.push_back(MakeError(ErrorCode::kOverloaded, "full", 1ms));
  }
  LockBackend()->submission_errors.push_back(outage);
  EXPECT_THAT(Connect({.unavailable_timeout = 3s}).Submit(batch_), IsOk());
}

TEST_F(JobServiceTest, TheWaitForAWindowSeparatesTwoOutages) {
  const absl::Status outage = MakeError(ErrorCode::kUnavailable, "down", 1ms);
  const absl::Status refusal = MakeError(ErrorCode::kOverloaded, "full", 1s);
  LockBackend()->final_state = v1::JOB_STATE_RUNNING;
  // Beside the first job, the second waits for 1, 2 and 4 s.
  LockBackend()->submission_errors = {absl::OkStatus(),
                                      outage,
                                      refusal,
                                      refusal,
                                      refusal,
                                      outage,
                                      MakeError(ErrorCode::kExceedsBudget, "last attempt")};
  JobService& jobs = Connect({first_.GetAddress()}, {.unavailable_timeout = 6s});
  jobs.SubmitAndWaitAsync(batch_.CopyWithNewJobId(), [](const auto& /*result*/) {});
  EXPECT_THAT(RunAsync(jobs, batch_), FailsWith(ErrorCode::kExceedsBudget, "last attempt"));
  pool_->Shutdown();
}

TEST_F(JobServiceTest, RetriesBecomeRarerDuringALongOverload) {
  LockBackend()->submission_errors.assign(2000, MakeError(ErrorCode::kOverloaded, "full", 1ms));
  EXPECT_THAT(Connect({.overloaded_timeout = 1s}).Submit(batch_),
              FailsWith(ErrorCode::kOverloaded, "full"));
  // A delay of a quarter of the elapsed time permits 31 attempts. A slow machine makes fewer.
  EXPECT_LE(LockBackend()->submitted_job_ids.size(), 31);
}

TEST_F(JobServiceTest, AnIdempotencyKeyOutlivesTheDeletionOfItsFailedJob) {
  const test::TemporaryDirectory home;
  const auto request = IdempotentRequest::Create(home.GetPath(), "key", {}, {}, nullptr).value();
  const JobService& jobs = Connect();
  const absl::Status not_found = MakeError(ErrorCode::kNotFound, "unknown");
  LockBackend()->job_lookups = {not_found};
  const std::string request_hmac = request.FindJob(jobs).value().request_hmac;
  const auto make_job = [&](v1::JobState state) {
    v1::JobRecord job;
    job.mutable_header()->set_request_hmac(request_hmac);
    job.set_state(state);
    return job;
  };
  const absl::Status deleted = MakeError(ErrorCode::kDeleted, "deleted");

  LockBackend()->job_lookups = {deleted, make_job(v1::JOB_STATE_SUCCEEDED)};
  EXPECT_TRUE(request.FindJob(jobs).value().record.has_value());
  LockBackend()->job_lookups = {deleted, make_job(v1::JOB_STATE_FAILED), not_found};
  EXPECT_FALSE(request.FindJob(jobs).value().record.has_value());
  // The last job may have succeeded, so no further one is created.
  LockBackend()->job_lookups = {deleted, deleted, not_found};
  EXPECT_THAT(request.FindJob(jobs), FailsWith(ErrorCode::kDeleted, "use a new key"));
}

TEST_F(JobServiceTest, NamesTheJobAndAnUnreachableGatewayAfterItsTimeout) {
  const std::string address = test::PickLoopbackAddress();
  EXPECT_THAT(Connect({address}, {.unavailable_timeout = 50ms}).Submit(batch_),
              testing::AllOf(FailsWith(ErrorCode::kUnavailable, address),
                             FailsWith(ErrorCode::kUnavailable, job_id_)));
}

TEST_F(JobServiceTest, SkipsGatewaysThatAreDown) {
  EXPECT_THAT(
      Connect({test::PickLoopbackAddress(), first_.GetAddress(), test::PickLoopbackAddress()})
          .SubmitAndWait(batch_),
      IsOk());
}

TEST_F(JobServiceTest, LeavesAPausedGateway) {
  LockBackend()->pause_on_submission = true;
  EXPECT_THAT(RunAsync(Connect(), batch_), IsOk());
  EXPECT_THAT(LockBackend()->submitted_job_ids, ElementsAre(job_id_, job_id_));
}

TEST_F(JobServiceTest, LeavesAGatewayThatCannotServe) {
  LockBackend()->pause_on_submission = true;
  LockBackend()->paused_gateway_reports = true;
  EXPECT_THAT(Connect().Submit(batch_), IsOk());
  EXPECT_THAT(LockBackend()->submitted_job_ids, ElementsAre(job_id_, job_id_));
}

TEST_F(JobServiceTest, ARetryThatWaitsForTheStoresEndsWithTheTimeout) {
  LockBackend()->submission_errors = {MakeError(ErrorCode::kUnavailable, "down")};
  LockBackend()->pause_on_submission = true;
  LockBackend()->paused_gateway_reports = true;
  const ScopedDeadline deadline(Deadline::clock::now() + 30s);
  EXPECT_THAT(Connect({first_.GetAddress()}, {.unavailable_timeout = 1s}).Submit(batch_),
              FailsWith(ErrorCode::kUnavailable, "unavailable for 1 s"));
}

TEST_F(JobServiceTest, TheFirstAttemptsWaitForTheStoresCountsTowardTheTimeout) {
  LockBackend()->pause_on_submission = true;
  LockBackend()->paused_gateway_reports = true;
  JobService& jobs = Connect({first_.GetAddress()}, {.unavailable_timeout = 2s});
  auto submission = std::async(std::launch::async, [&] { return jobs.Submit(batch_); });
  EXPECT_TRUE(test::WaitUntil([&] { return first_.GetPingCount() >= 3; }));
  std::this_thread::sleep_for(2s);
  LockBackend()->submission_errors.assign(2, MakeError(ErrorCode::kUnavailable, "down"));
  first_.Resume();
  EXPECT_THAT(submission.get(), FailsWith(ErrorCode::kUnavailable, "unavailable for 2 s"));
}

TEST_F(JobServiceTest, ADeadlineEndsACallAndItsRetries) {
  LockBackend()->pause_on_submission = true;
  for (const std::string& address : {first_.GetAddress(), test::PickLoopbackAddress()}) {
    JobService& jobs = Connect({address}, {.unavailable_timeout = 1h});
    const ScopedDeadline deadline(Deadline::clock::now() + 200ms);
    EXPECT_THAT(jobs.Submit(batch_), FailsWith(ErrorCode::kDeadlineExceeded, "timeout"));
  }
}

TEST_F(JobServiceTest, ADeadlineEndsAStreamedCall) {
  LockBackend()->pause_on_submission = true;
  JobService& jobs = Connect({first_.GetAddress()}, {.unavailable_timeout = 1h});
  const ScopedDeadline deadline(Deadline::clock::now() + 200ms);
  EXPECT_THAT(RunAsync(jobs, batch_), FailsWith(ErrorCode::kDeadlineExceeded, "timeout"));
}

TEST_F(JobServiceTest, AStopRequestEndsUnaryAndStreamedCalls) {
  LockBackend()->pause_on_submission = true;
  JobService& jobs = Connect({first_.GetAddress()}, {.unavailable_timeout = 1h});
  const std::stop_source stop_source;
  const auto start_call = [&](auto call) {
    return std::async(std::launch::async, [&stop_source, call] {
      const ScopedCallContext context({.stop_token = stop_source.get_token()});
      return call().status();
    });
  };
  auto unary = start_call([&] { return jobs.Submit(batch_); });
  auto streamed = start_call([&] { return RunAsync(jobs, batch_); });
  {
    std::unique_lock lock(backend_.mutex);
    backend_.submitted.wait(lock, [this] { return backend_.submitted_job_ids.size() >= 2; });
  }
  stop_source.request_stop();
  EXPECT_THAT(unary.get(), FailsWith(ErrorCode::kCancelled, "the call was cancelled"));
  EXPECT_THAT(streamed.get(), FailsWith(ErrorCode::kCancelled, "the call was cancelled"));
}

TEST_F(JobServiceTest, AStopRequestEndsTheWaitForTheNextAttempt) {
  LockBackend()->submission_errors = {MakeError(ErrorCode::kOverloaded, "full", 2min)};
  JobService& jobs = Connect();
  const std::stop_source stop_source;
  auto submission = std::async(std::launch::async, [&] {
    const ScopedCallContext context({.stop_token = stop_source.get_token()});
    return jobs.Submit(batch_).status();
  });
  ASSERT_TRUE(test::WaitUntil([&] { return pool_->GetOverloadedCount() == 1; }));
  stop_source.request_stop();
  EXPECT_EQ(submission.wait_for(60s), std::future_status::ready);
  pool_->Shutdown();
  EXPECT_THAT(submission.get(), FailsWith(ErrorCode::kCancelled, "the call was cancelled"));
}

TEST_F(JobServiceTest, ReplacesAConnectionThatAFirewallHasDropped) {
  test::TcpRelay firewall(first_.GetAddress());
  JobService& jobs = Connect({firewall.GetAddress()}, {.unavailable_timeout = 1ms});
  ASSERT_THAT(jobs.Submit(batch_), IsOk());
  firewall.DropConnections();
  EXPECT_THAT(jobs.Submit(batch_), IsOk());
  EXPECT_THAT(LockBackend()->submitted_job_ids, ElementsAre(job_id_, job_id_));
}

// The relay acknowledges the bytes that it drops, as it would those for a slow link.
TEST_F(JobServiceTest, KnownIssueAnUploadThatIsDroppedBeyondAProxyStalls) {
  test::TcpRelay proxy(first_.GetAddress());
  JobService& jobs = Connect({proxy.GetAddress()});
  ASSERT_THAT(jobs.Submit(batch_), IsOk());
  proxy.DropConnections();
  const ScopedDeadline deadline(Deadline::clock::now() + 5s);
  const MemoryBatch batch({}, {std::string(1 << 20, 'x')});
  const bool is_accepted = jobs.Submit(batch.CopyWithNewJobId()).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_accepted), "is_accepted");
}

TEST_F(JobServiceTest, ReplacesAStreamThatAFirewallHasDropped) {
  test::TcpRelay firewall(first_.GetAddress());
  JobService& jobs = Connect({firewall.GetAddress()}, {.unavailable_timeout = 1ms});
  ASSERT_THAT(RunAsync(jobs, batch_), IsOk());
  firewall.DropConnections();
  EXPECT_THAT(RunAsync(jobs, batch_), IsOk());
}

TEST_F(JobServiceTest, AProbeGivesAwayOnlyAConnectionThatHasResponded) {
  const TlsContext tls = authority_.IssueContext(Role::kTenant, "tenant");
  GatewayProbe probe(first_.GetAddress(), [&] { return OpenStub(tls, first_.GetAddress()); });
  const auto now = GatewayProbe::Clock::now;
  EXPECT_EQ(probe.TakeResponsiveStub(now()), nullptr);
  GatewayStub stubs[2];
  for (GatewayStub& stub : stubs) {
    ASSERT_TRUE(test::WaitUntil([&] {
      probe.Update(now());
      return (stub = probe.TakeResponsiveStub(now())) != nullptr;
    }));
  }
  EXPECT_NE(stubs[0], stubs[1]);
}

TEST_F(JobServiceTest, TheProbesOfAProcessOpenFewConnections) {
  const std::string address = test::PickLoopbackAddress();
  size_t connection_count = 0;
  const auto now = GatewayProbe::Clock::now();
  for (int index = 0; index < 1000; ++index) {
    GatewayProbe(address, [&] {
      ++connection_count;
      return OpenStub(gateway_tls_, address);
    }).Update(now);
  }
  EXPECT_GT(connection_count, 0);
  const size_t period_count = 1 + (GatewayProbe::Clock::now() - now) / 1s;
  EXPECT_LE(connection_count, period_count * kMaxConnectionAttemptCount);
}

TEST_F(JobServiceTest, BytesThatTheProcessHasNotReadAreAResponse) {
  const std::string silent_address = test::PickLoopbackAddress();
  const FileDescriptor listener = ListenOnAddress(silent_address).value();
  // gRPC reads its own sockets at once, so the probe gets a further one.
  const FileDescriptor client = StartConnecting(silent_address).value();
  FileDescriptor server;
  ASSERT_TRUE(test::WaitUntil([&] {
    server = FileDescriptor(accept(listener.Get(), nullptr, nullptr));
    return server.IsOpen();
  }));
  const GatewayStub stub = OpenStub(gateway_tls_, silent_address);
  GatewayProbe probe(silent_address, [&] { return GatewayStub(stub); });
  const auto start_time = GatewayProbe::Clock::now();
  for (const auto time : {start_time, start_time + 700ms}) probe.Update(time);
  EXPECT_EQ(probe.GetUnresponsiveTime(start_time + 700ms), 700ms);

  ASSERT_EQ(send(server.Get(), "x", 1, 0), 1);
  GetStubState(stub).sockets->AddSocket(client.Get());
  ASSERT_TRUE(test::WaitUntil([&] { return GetStubState(stub).sockets->HasUnreadBytes(); }));
  probe.Update(start_time + 1000ms);
  EXPECT_EQ(probe.GetUnresponsiveTime(start_time + 1000ms), 0ms);
}

TEST_F(JobServiceTest, GivesFewCallsToASlowGateway) {
  GatewayConnections connections(authority_.IssueContext(Role::kTenant, "tenant"),
                                 {{first_.GetAddress()}, {second_.GetAddress()}});
  // The calls of gateway 0 never finish.
  std::vector<GatewayConnections::Attempt> slow_attempts;
  for (int index = 0; index < 1000; ++index) {
    const auto attempt = connections.BeginAttempt(100, CallKind::kJobStream).value();
    if (attempt.gateway_index == 0) {
      slow_attempts.push_back(attempt);
    } else {
      connections.EndAttempt(attempt, false);
    }
  }
  EXPECT_LE(slow_attempts.size(), 32);
  for (const auto& attempt : slow_attempts) connections.EndAttempt(attempt, false);
}

TEST_F(JobServiceTest, SendsAPayloadOnceOverASlowLink) {
  // The payload takes longer than a transport keepalive would wait behind it.
  constexpr size_t kBytesPerSecond = 100'000;
  const test::TcpRelay first_link(first_.GetAddress(), kBytesPerSecond);
  const test::TcpRelay second_link(second_.GetAddress(), kBytesPerSecond);
  JobService& jobs =
      Connect({first_link.GetAddress(), second_link.GetAddress()}, {.unavailable_timeout = 0ms});
  const MemoryBatch batch({}, {std::string(22 * kBytesPerSecond, 'x')});
  EXPECT_THAT(jobs.Submit(batch.CopyWithNewJobId()), IsOk());
  EXPECT_EQ(LockBackend()->submitted_job_ids.size(), 1);
}

TEST_F(JobServiceTest, ALateProbeDoesNotCancelASlowTransfer) {
  constexpr size_t kBytesPerSecond = 100'000;
  const test::TcpRelay first_link(first_.GetAddress(), kBytesPerSecond);
  const test::TcpRelay second_link(second_.GetAddress(), kBytesPerSecond);
  backend_.delayed_ping_index = 5;
  JobService& jobs =
      Connect({first_link.GetAddress(), second_link.GetAddress()}, {.unavailable_timeout = 0ms});
  const MemoryBatch batch({}, {std::string(9 * kBytesPerSecond, 'x')});
  EXPECT_THAT(jobs.Submit(batch.CopyWithNewJobId()), IsOk());
  EXPECT_EQ(LockBackend()->submitted_job_ids.size(), 1);
}

TEST_F(JobServiceTest, ASlowTransferBetweenTwoFailuresRestartsTheUnavailableTimeout) {
  constexpr size_t kBytesPerSecond = 100'000;
  const test::TcpRelay link(first_.GetAddress(), kBytesPerSecond);
  LockBackend()->submission_errors.assign(2, MakeError(ErrorCode::kUnavailable, "restarting"));
  const MemoryBatch batch({}, {std::string(4 * kBytesPerSecond, 'x')});
  JobService& jobs = Connect({link.GetAddress()}, {.unavailable_timeout = 1s});
  EXPECT_THAT(jobs.Submit(batch.CopyWithNewJobId()), IsOk());
  EXPECT_EQ(LockBackend()->submitted_job_ids.size(), 3);
}

TEST_F(JobServiceTest, SpreadsLargeRequestsOverTheGateways) {
  GatewayConnections connections(authority_.IssueContext(Role::kTenant, "tenant"),
                                 {{first_.GetAddress()}, {second_.GetAddress()}});
  const auto small = connections.BeginAttempt(1000, CallKind::kUnary).value();
  const auto large = connections.BeginAttempt(4 << 20, CallKind::kUnary).value();
  const auto next = connections.BeginAttempt(4 << 20, CallKind::kUnary).value();
  EXPECT_EQ(large.gateway_index, small.gateway_index);
  EXPECT_NE(next.gateway_index, large.gateway_index);
  for (const auto& attempt : {small, large, next}) connections.EndAttempt(attempt, false);
}

TEST_F(JobServiceTest, UploadsPartsAgainAfterUploadTokensExpire) {
  LockBackend()->submission_errors = {MakeError(ErrorCode::kFailedPrecondition, "expired")};
  const MemoryBatch batch(batch_.GetHeader(), {"a", "b", "c", "d", "e", "f"});
  const v1::JobRecord job = Connect().Submit(batch).value();
  std::string upload_token_names;
  for (const v1::ObjectReference& input : job.inputs()) upload_token_names += input.name();
  EXPECT_EQ(upload_token_names, "abcdef");
  EXPECT_EQ(LockBackend()->uploaded_payloads.size(), 12);
}

TEST_F(JobServiceTest, FetchesAllResultPartsInOrder) {
  JobService& jobs = Connect();
  std::string payloads;
  EXPECT_THAT(jobs.VisitResultParts(jobs.SubmitAndWait(batch_).value(),
                                    [&](const std::string& payload) {
                                      payloads += payload;
                                      return absl::OkStatus();
                                    }),
              IsOk());
  EXPECT_EQ(payloads, "012");
  EXPECT_THAT(RunAsync(jobs, MemoryBatch(batch_.GetHeader(), {"a", "b"}))->parts,
              ElementsAre("0", "1", "2"));
}

TEST_F(JobServiceTest, ReturnsTheErrorOfAFailedJob) {
  LockBackend()->final_state = v1::JOB_STATE_FAILED;
  JobService& jobs = Connect();
  EXPECT_THAT(jobs.Wait(job_id_), FailsWith(ErrorCode::kStaleGeneration, "failed: retired"));
  EXPECT_THAT(RunAsync(jobs, batch_), FailsWith(ErrorCode::kStaleGeneration, "failed: retired"));
}

TEST_F(JobServiceTest, WaitEndsAtItsTimeoutOrWhenProgressFails) {
  LockBackend()->final_state = v1::JOB_STATE_RUNNING;
  JobService& jobs = Connect();
  EXPECT_THAT(jobs.Wait(job_id_, {.timeout = 30ms}),
              FailsWith(ErrorCode::kDeadlineExceeded, "still running"));
  const auto interrupt = [](const Progress&) { return MakeError(ErrorCode::kCancelled, "signal"); };
  EXPECT_THAT(jobs.Wait(job_id_, {.progress = interrupt}),
              FailsWith(ErrorCode::kCancelled, "signal"));
}

TEST_F(JobServiceTest, ShutdownFinishesEveryAsynchronousJobOnce) {
  constexpr int kJobCount = 40;
  LockBackend()->final_state = v1::JOB_STATE_RUNNING;
  LockBackend()->submission_errors.assign(kJobCount / 2,
                                          MakeError(ErrorCode::kOverloaded, "full", 1h));
  JobService& jobs = Connect();
  std::atomic<int> cancelled_count = 0;
  for (int index = 0; index < kJobCount; ++index) {
    jobs.SubmitAndWaitAsync(
        batch_.CopyWithNewJobId(), [&](const absl::StatusOr<JobResult>& result) {
          cancelled_count += HasErrorCode(result.status(), ErrorCode::kCancelled);
        });
  }
  {
    std::unique_lock lock(backend_.mutex);
    // A slow machine can make the client repeat a submission on another connection.
    backend_.submitted.wait(lock, [this] {
      const std::vector<std::string>& job_ids = backend_.submitted_job_ids;
      return std::set(job_ids.begin(), job_ids.end()).size() == kJobCount;
    });
  }
  pool_->Shutdown();
  EXPECT_EQ(cancelled_count, kJobCount);
}

}  // namespace
}  // namespace keylease::client
