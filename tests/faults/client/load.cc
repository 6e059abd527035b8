#include "tests/faults/client/load.h"

#include <fmt/format.h>

#include <cmath>
#include <future>
#include <span>

#include "base/interruptible_sleep.h"
#include "client/parallel.h"
#include "deployment/authority/tenants.h"
#include "deployment/store_connection.h"
#include "runtime/blocking.h"
#include "tenancy/object_names.h"
#include "tenancy/tenant_id.h"

namespace keylease::faults {
namespace {

constexpr size_t kTenantCount = 8;
constexpr size_t kClientThreadCount = 32;
constexpr size_t kLightClientThreadCount = 3;
constexpr size_t kAutoTenantCount = 2;
constexpr size_t kAutoClientThreadCount = 2;
// Of the full traffic's rate. Each of these jobs has about ten times the bytes of another.
constexpr double kAutoRateFraction = 1.0 / 30;
constexpr char kSharingTenantName[] = "sharing";
constexpr double kBurstsPerSecond = 1;
constexpr size_t kMaxBurstJobCount = 12;
constexpr double kLightJobsPerSecond = 24;
constexpr std::array kSubmissionWindowsSeconds = {20, 3};
constexpr uint64_t kResultQuotaBytes = 48 << 20;
constexpr uint64_t kInputQuotaBytes = 512 << 10;
// 24 days. One flipped bit makes it 5 s.
constexpr uint64_t kRetentionSeconds = (1 << 21) + 5;
constexpr uint64_t kDefaultSubmissionWindowSeconds = 7 * 86400;
// Means of exponential distributions.
constexpr double kRegenerationIntervalSeconds = 6;
constexpr double kAutoRegenerationIntervalSeconds = 20;
constexpr double kZipfExponent = 1.1;
constexpr double kArchivalTimeoutSeconds = 180;
// In the order of MakeTrafficCircuits.
constexpr std::array kCircuitWeights = {43, 24, 19, 10, 4};

std::string GetTrafficTenantName(size_t index) { return fmt::format("tenant-{}", index); }

std::string GetMergingTenantName(size_t index) { return fmt::format("merging-{}", index); }

std::string GetAutoTenantName(size_t index) { return fmt::format("auto-{}", index); }

std::vector<Circuit> MakeTrafficCircuits(Random& random, size_t slot_count) {
  return {GenerateRiskScore(random), GenerateMatrixProduct(random),
          GenerateRollingSum(random, slot_count), GenerateDeepNetwork(random, slot_count),
          MakeElementProduct()};
}

void VisitIndexes(size_t index_count, const std::function<void(size_t)>& visit) {
  RequireOk(client::RunInParallel(index_count, kClientThreadCount, [&](size_t index) {
    visit(index);
    return absl::OkStatus();
  }));
}

}  // namespace

Load::Load(LoadOptions options)
    : options_(std::move(options)),
      cluster_(RequireValue(deployment::ClusterClient::Open(options_.cluster_directory))),
      history_(options_.output_directory / "history.jsonl") {
  CreateTenants();
  for (size_t index = 0; index < kClientThreadCount; ++index) {
    traffic_threads_.emplace_back([this](const std::stop_token& stop) { RunClient(stop); });
  }
  traffic_threads_.emplace_back([this](const std::stop_token& stop) {
    RunRegenerations(stop, std::bind_front(&Load::DrawTenant, this), kRegenerationIntervalSeconds);
  });
  light_traffic_ = std::make_unique<LightTraffic>(
      std::vector{&GetTenant(GetMergingTenantName(0)), &GetTenant(GetMergingTenantName(1))});
  for (size_t index = 0; index < kLightClientThreadCount; ++index) {
    traffic_threads_.emplace_back([this](const std::stop_token& stop) { RunLightClient(stop); });
  }
  traffic_threads_.emplace_back([this](const std::stop_token& stop) {
    RunRegenerations(stop, std::bind_front(&LightTraffic::DrawTenant, light_traffic_.get()),
                     kRegenerationIntervalSeconds);
  });
  for (size_t index = 0; index < kAutoClientThreadCount; ++index) {
    traffic_threads_.emplace_back([this](const std::stop_token& stop) { RunAutoClient(stop); });
  }
  traffic_threads_.emplace_back([this](const std::stop_token& stop) {
    RunRegenerations(stop, std::bind_front(&Load::DrawAutoTenant, this),
                     kAutoRegenerationIntervalSeconds);
  });
  traffic_threads_.emplace_back([this](const std::stop_token& stop) { RunBurstClient(stop); });
  traffic_threads_.emplace_back([this](const std::stop_token& stop) {
    RunRegenerations(
        stop, [this](Random&) -> RecordedTenant& { return GetTenant(kSharingTenantName); },
        kAutoRegenerationIntervalSeconds);
  });
}

void Load::CreateTenants() {
  struct Definition {
    std::string name;
    std::string parameters_name;
    std::vector<Circuit> circuits;
    // Hybrid keys of the same circuits are about a fifth as large, and would all stay resident.
    compiler::KeyForm key_form = compiler::KeyForm::kChain;
    v1::TenantSettings settings = {};
  };
  Random random = MakeRandom();
  std::vector<Definition> definitions = {
      {"draining", "model-256", MakeTrafficCircuits(random, 128)},
      {"substituted", "model-2048", {GenerateMatrixProduct(random), MakeElementProduct()}},
      {"oversized", "model-4096", {GenerateDeepNetwork(random, 256)}}};
  for (size_t index = 0; index < kTenantCount; ++index) {
    const size_t ring_degree = index % 2 == 0 ? 256 : 512;
    definitions.push_back({GetTrafficTenantName(index), fmt::format("model-{}", ring_degree),
                           MakeTrafficCircuits(random, ring_degree / 2)});
  }
  for (size_t index = 0; index < kSubmissionWindowsSeconds.size(); ++index) {
    definitions.push_back(
        {GetMergingTenantName(index), "model-256", MakeTrafficCircuits(random, 128)});
    definitions.back().settings.set_submission_window_s(kSubmissionWindowsSeconds[index]);
  }
  // Rereading this tenant's jobs exceeds its call rate.
  definitions.back().settings.set_call_rate_quota(300);
  definitions.push_back({"limited", "model-512", {MakeElementProduct()}});
  definitions.back().settings.set_result_quota_bytes(kResultQuotaBytes);
  definitions.back().settings.set_open_job_quota(4);
  definitions.push_back({"throttled", "model-512", {MakeElementProduct()}});
  definitions.back().settings.set_input_quota_bytes(kInputQuotaBytes);
  for (const char* name : {"checkpointed", "bursting"}) {
    definitions.push_back({name, "model-256", {MakeElementProduct()}});
  }
  for (const char* name : {"expanding-0", "expanding-1"}) {
    definitions.push_back({name, "model-4096", {GenerateDeepNetwork(random, 256)}});
  }
  const size_t first_hybrid_index = definitions.size();
  definitions.push_back({"probe", "model-256", {GenerateRiskScore(random)}});
  definitions.push_back(
      {"flipped", "model-2048", {GenerateMatrixProduct(random), MakeElementProduct()}});
  definitions.push_back({"retained", "model-256", {MakeElementProduct()}});
  definitions.back().settings.set_retention_s(kRetentionSeconds);
  definitions.back().settings.set_submission_window_s(kDefaultSubmissionWindowSeconds);
  definitions.push_back({"publishing", "model-256", {MakePublishedSum()}});
  for (size_t index = 0; index < kAutoTenantCount; ++index) {
    definitions.push_back({GetAutoTenantName(index),
                           "auto",
                           {GenerateRiskScore(random), GenerateMatrixProduct(random),
                            GenerateRollingSum(random, 256), MakeElementProduct()}});
  }
  definitions.push_back({"oversized-hybrid", "model-8192", {GenerateDeepNetwork(random, 256)}});
  definitions.push_back(
      {kSharingTenantName,
       "model-2048",
       {RequestMerging(GenerateRiskScore(random)), RequestMerging(GenerateDeepNetwork(random, 64)),
        RequestMerging(MakeElementProduct())}});
  for (Definition& definition : std::span(definitions).subspan(first_hybrid_index)) {
    definition.key_form = compiler::KeyForm::kHybrid;
  }
  for (const Definition& definition : definitions) tenants_[definition.name] = nullptr;
  VisitIndexes(definitions.size(), [&](size_t index) {
    Definition& definition = definitions[index];
    const auto home_directory = options_.output_directory / "homes" / definition.name;
    Json event = History::BeginEvent("create_tenant", definition.name);
    event["certificate"] = RequireValue(
        deployment::CreateTenant(*cluster_, definition.name, home_directory, definition.settings));
    History::EndEvent(event, absl::OkStatus());
    event["tenant_id"] = RequireValue(deployment::ReadHomeTenantId(home_directory));
    event["submission_window_s"] = definition.settings.submission_window_s();
    event["result_quota_bytes"] = definition.settings.result_quota_bytes();
    event["input_quota_bytes"] = definition.settings.input_quota_bytes();
    history_.AppendEvent(event);
    tenants_.at(definition.name) = std::make_unique<RecordedTenant>(
        home_directory, definition.parameters_name, definition.key_form,
        std::move(definition.circuits), history_);
  });
}

RecordedTenant& Load::DrawTenant(Random& random) {
  std::discrete_distribution<size_t> distribution(
      kTenantCount, 0.5, kTenantCount + 0.5,
      [](double rank) { return std::pow(rank, -kZipfExponent); });
  return GetTenant(GetTrafficTenantName(distribution(random)));
}

RecordedTenant& Load::DrawAutoTenant(Random& random) {
  return GetTenant(GetAutoTenantName(DrawInteger(random, 0, kAutoTenantCount - 1)));
}

void Load::RunAutoClient(const std::stop_token& stop) {
  Random random = MakeRandom();
  const double mean_delay_s =
      kAutoClientThreadCount / (kAutoRateFraction * options_.jobs_per_second);
  while (SleepUnlessStopped(DrawDelay(random, mean_delay_s), stop)) {
    if (traffic_level_ != TrafficLevel::kFull) continue;
    RecordedTenant& tenant = DrawAutoTenant(random);
    const auto& circuits = tenant.GetCircuits();
    const Circuit& circuit = circuits[DrawInteger(random, 0, circuits.size() - 1)];
    // Each order of magnitude is as likely, so that the batches have different plans.
    const size_t record_count = DrawInteger(random, 1, size_t{1} << DrawInteger(random, 0, 8));
    RunSubmission(tenant, tenant.Encrypt(circuit, random, {.record_count = record_count}), random);
  }
}

void Load::RunBurstClient(const std::stop_token& stop) {
  Random random = MakeRandom();
  RecordedTenant& tenant = GetTenant(kSharingTenantName);
  const auto& circuits = tenant.GetCircuits();
  while (SleepUnlessStopped(DrawDelay(random, 1 / kBurstsPerSecond), stop)) {
    if (traffic_level_ != TrafficLevel::kFull) continue;
    const Circuit& circuit = circuits[DrawInteger(random, 0, circuits.size() - 1)];
    std::vector<Submission> submissions;
    for (size_t count = DrawInteger(random, 2, kMaxBurstJobCount); count > 0; --count) {
      submissions.push_back(
          tenant.Encrypt(circuit, random, {.record_count = DrawInteger(random, 1, 2)}));
    }
    VisitIndexes(submissions.size(), [&](size_t index) {
      Random job_random = MakeRandom();
      RunSubmission(tenant, submissions[index], job_random);
    });
  }
}

void Load::RunClient(const std::stop_token& stop) {
  Random random = MakeRandom();
  while (!stop.stop_requested()) {
    const auto next_start = std::chrono::steady_clock::now() +
                            DrawDelay(random, kClientThreadCount / options_.jobs_per_second);
    if (traffic_level_ == TrafficLevel::kFull) RunJob(random);
    if (traffic_level_ != TrafficLevel::kIdle && DrawEvent(random, 0.03)) {
      RetryRetainedBatch(random);
    }
    SleepUnlessStopped(next_start - std::chrono::steady_clock::now(), stop);
  }
}

void Load::RunLightClient(const std::stop_token& stop) {
  Random random = MakeRandom();
  while (
      SleepUnlessStopped(DrawDelay(random, kLightClientThreadCount / kLightJobsPerSecond), stop)) {
    if (traffic_level_ < TrafficLevel::kLight) continue;
    if (light_traffic_->RunJob(random) && traffic_level_ == TrafficLevel::kLight) ++accepted_count_;
  }
}

void Load::RunJob(Random& random) {
  RecordedTenant& tenant = DrawTenant(random);
  std::discrete_distribution<size_t> circuit_indexes(kCircuitWeights.begin(),
                                                     kCircuitWeights.end());
  const Circuit& circuit = tenant.GetCircuits()[circuit_indexes(random)];
  const bool has_several_parts = circuit.name == "element_product" && DrawEvent(random, 0.01);
  accepted_count_ +=
      RunSubmission(tenant, tenant.Encrypt(circuit, random, {has_several_parts}), random);
}

bool Load::RunSubmission(RecordedTenant& tenant, const Submission& submission, Random& random) {
  Job& job = *submission.job;
  std::future<bool> concurrent_retry;
  if (DrawEvent(random, 0.02)) {
    concurrent_retry = std::async(std::launch::async, [&] { return tenant.Submit(submission); });
  }
  const bool is_accepted = tenant.Submit(submission, DrawEvent(random, 0.5) ? 2000 : 0);
  if (submission.batch.GetPartCount() == 1 && DrawEvent(random, 0.05)) {
    const std::lock_guard lock(mutex_);
    retained_submissions_.push_back(submission);
  }
  if (!is_accepted) return false;
  if (DrawEvent(random, 0.04)) tenant.Cancel(job);
  if (DrawEvent(random, 0.02)) tenant.Delete(job);
  if (!job.is_settled || DrawEvent(random, 0.1)) tenant.WaitForOutcome(job);
  if (RecordedTenant& other = DrawTenant(random); &other != &tenant && DrawEvent(random, 0.01)) {
    other.ReadForeignJob(job);
  }
  if (DrawEvent(random, 0.1)) tenant.Delete(job);
  return true;
}

void Load::RetryRetainedBatch(Random& random) {
  std::unique_lock lock(mutex_);
  if (retained_submissions_.empty()) return;
  const Submission submission =
      retained_submissions_[DrawInteger(random, 0, retained_submissions_.size() - 1)];
  lock.unlock();
  RecordedTenant& tenant = GetTenant(GetNameOfTenant(submission.job->header.identity().tenant()));
  if (tenant.Submit(submission)) tenant.WaitForOutcome(*submission.job);
  if (DrawEvent(random, 0.2)) tenant.Delete(*submission.job);
}

void Load::RunRegenerations(const std::stop_token& stop,
                            const std::function<RecordedTenant&(Random&)>& draw_tenant,
                            double mean_interval_s) {
  Random random = MakeRandom();
  while (SleepUnlessStopped(DrawDelay(random, mean_interval_s), stop)) {
    if (traffic_level_ == TrafficLevel::kIdle) continue;
    RecordedTenant& tenant = draw_tenant(random);
    std::jthread concurrent_regeneration;
    if (DrawEvent(random, 0.2)) {
      concurrent_regeneration = std::jthread([&] { tenant.GenerateKeys(/*immediate=*/true); });
    }
    RegenerateKeys(tenant.GetName(), DrawEvent(random, 0.5));
  }
}

void Load::SubmitJobs(const std::string& tenant_name, const std::string& circuit_name,
                      size_t job_count, BatchOptions options) {
  RecordedTenant& tenant = GetTenant(tenant_name);
  VisitIndexes(job_count, [&](size_t) {
    Random random = MakeRandom();
    accepted_count_ +=
        tenant.Submit(tenant.Encrypt(tenant.FindCircuit(circuit_name), random, options));
  });
}

void Load::EncryptBurst(const std::string& tenant_name, const std::string& circuit_name,
                        size_t job_count) {
  RecordedTenant& tenant = GetTenant(tenant_name);
  Random random = MakeRandom();
  while (burst_.size() < job_count) {
    burst_.push_back(tenant.Encrypt(tenant.FindCircuit(circuit_name), random));
  }
}

void Load::SubmitBurst(const std::string& tenant_name) {
  GetTenant(tenant_name).SubmitConcurrently(std::exchange(burst_, {}));
}

void Load::WaitForJobs(const std::string& tenant_name) {
  RecordedTenant& tenant = GetTenant(tenant_name);
  const auto jobs = tenant.GetJobs();
  VisitIndexes(jobs.size(), [&](size_t index) {
    if (!jobs[index]->is_settled) tenant.WaitForOutcome(*jobs[index]);
  });
}

void Load::ReadOpenJobs(const std::string& tenant_name) {
  RecordedTenant& tenant = GetTenant(tenant_name);
  for (const auto& job : tenant.GetJobs()) {
    if (!job->is_settled) tenant.Read(*job, "read");
  }
}

void Load::ReadJobs(const std::string& tenant_name) {
  RecordedTenant& tenant = GetTenant(tenant_name);
  const auto jobs = tenant.GetJobs();
  VisitIndexes(jobs.size(), [&](size_t index) { tenant.Read(*jobs[index], "read"); });
}

void Load::RereadOutcomes(const std::string& tenant_name) {
  RecordedTenant& tenant = GetTenant(tenant_name);
  const auto jobs = tenant.GetJobs();
  VisitIndexes(jobs.size(), [&](size_t index) { tenant.WaitForOutcome(*jobs[index]); });
}

void Load::DeleteJobs(const std::string& tenant_name) {
  RecordedTenant& tenant = GetTenant(tenant_name);
  const auto jobs = tenant.GetJobs();
  VisitIndexes(jobs.size(), [&](size_t index) { tenant.Delete(*jobs[index]); });
}

void Load::RereadLightTraffic() {
  light_traffic_->SubmitRetainedBatches();
  for (size_t tenant_index = 0; tenant_index < kSubmissionWindowsSeconds.size(); ++tenant_index) {
    ReadJobs(GetMergingTenantName(tenant_index));
  }
}

void Load::RegenerateKeys(const std::string& tenant_name, bool immediate) {
  RecordedTenant& tenant = GetTenant(tenant_name);
  Random random = MakeRandom();
  const Circuit& circuit = tenant.FindCircuit("element_product");
  const Submission stale_submission = tenant.Encrypt(circuit, random);
  const std::optional<uint64_t> generation = tenant.GenerateKeys(immediate);
  if (!generation) return;

  std::vector<std::shared_ptr<Job>> old_jobs = tenant.GetJobs();
  std::erase_if(old_jobs, [&](const auto& job) {
    return job->is_settled || job->header.identity().generation() >= *generation;
  });
  VisitIndexes(old_jobs.size(), [&](size_t index) { tenant.Read(*old_jobs[index], "read"); });
  tenant.Submit(stale_submission);
  tenant.RefreshPlans();
  Submission mixed_submission = tenant.Encrypt(circuit, random);
  RecordedTenant::MixGenerations(stale_submission, mixed_submission);
  tenant.Submit(mixed_submission);
}

void Load::WaitUntilArchived() {
  Json event = History::BeginEvent("wait_until_archived", "");
  const double deadline = GetMonotonicSeconds() + kArchivalTimeoutSeconds;
  absl::StatusOr<v1::GetShardResponse> shard;
  do {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    shard = cluster_->GetShard();
  } while ((!shard.ok() || shard->recent_job_count() > 0) && GetMonotonicSeconds() < deadline);
  History::EndEvent(event, shard.status());
  if (shard.ok()) event["recent_job_count"] = shard->recent_job_count();
  history_.AppendEvent(event);
}

void Load::AuditJobs() {
  for (std::jthread& thread : traffic_threads_) thread.request_stop();
  traffic_threads_.clear();
  // Some are submitted for the first time, which must precede the audit's new jobs.
  light_traffic_->SubmitRetainedBatches();
  WaitUntilArchived();
  VisitIndexes(retained_submissions_.size(), [&](size_t index) {
    const Submission& submission = retained_submissions_[index];
    GetTenant(GetNameOfTenant(submission.job->header.identity().tenant())).Submit(submission);
  });
  light_traffic_->SubmitRetainedBatches();
  Random random = MakeRandom();
  for (const auto& [name, tenant] : tenants_) {
    AuditTenant(*tenant, random);
    tenant->ListJobs();
  }
  RecordTenantStorage();
}

void Load::AuditRestoredJobs() {
  Random random = MakeRandom();
  for (const auto& [name, tenant] : tenants_) {
    tenant->GenerateKeys(/*immediate=*/false);
    AuditTenant(*tenant, random);
  }
  RecordTenantStorage();
}

void Load::AuditTenant(RecordedTenant& tenant, Random& random) {
  tenant.RefreshPlans();
  for (const Circuit& circuit : tenant.GetCircuits())
    tenant.Submit(tenant.Encrypt(circuit, random));
  const auto jobs = tenant.GetJobs();
  VisitIndexes(jobs.size(), [&](size_t index) { tenant.WaitForOutcome(*jobs[index], "audit"); });
}

void Load::RecordTenantStorage() {
  const v1::GetShardResponse shard = RequireValue(cluster_->GetShard());
  const auto& groups = shard.record().store_groups();
  const auto connection = RequireValue(deployment::StoreConnection::Open(
      cluster_->GetDirectory().GetOperatorTlsFiles(), {groups.begin(), groups.end()}));
  for (const auto* tenants : {&shard.tenants(), &shard.inactive_tenants()}) {
    for (const v1::TenantRecord& tenant : *tenants) {
      Json event = History::BeginEvent("tenant_storage", tenant.name());
      event["object_names"] = event["workers"] = Json::array();
      for (const v1::StoreGroup& group : groups) {
        for (const std::string& prefix :
             {GetTenantPrefix(tenant.name()), GetTenantInputPrefix(tenant.name())}) {
          const store::ListRequest request{.prefix = prefix, .start_after = "", .limit = 1};
          for (const store::Object& object :
               RequireValue(RunOnLoop(connection->GetRuntime(),
                                      connection->GetStores().List(group.index(), request)))) {
            event["object_names"].push_back(object.reference.name());
          }
        }
      }
      for (const v1::WorkerSnapshot& worker : shard.pool().workers()) {
        for (const v1::TenantResidency& residency : worker.tenants()) {
          if (residency.tenant() == tenant.name()) event["workers"].push_back(worker.name());
        }
      }
      History::EndEvent(event, absl::OkStatus());
      history_.AppendEvent(event);
    }
  }
}

}  // namespace keylease::faults
