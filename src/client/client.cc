#include "client/client.h"

#include <fmt/format.h>

#include <set>

#include "absl/strings/str_replace.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/protected_file.h"
#include "client/circuit_service.h"
#include "client/connection/fork_guard.h"
#include "client/connection/proxy.h"
#include "client/jobs/plan_check.h"
#include "client/jobs/submission.h"
#include "client/keys/home_seed.h"
#include "client/keys/ward_config.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"
#include "tenancy/generation_identity.h"
#include "tenancy/key_restrictions.h"

namespace keylease::client {
namespace {

using Calls = GatewayPool::Calls;

constexpr size_t kMaxCachedPlanCount = 64;
constexpr size_t kMaxCachedSecretKeyCount = 16;
constexpr std::chrono::seconds kCloseTimeout{2};
constexpr std::chrono::milliseconds kKeyAdditionPollInterval{10};

absl::StatusOr<v1::ClientConfig> ReadClientConfig(const std::filesystem::path& home_directory) {
  const std::filesystem::path path = home_directory / "client.json";
  v1::ClientConfig config;
  const absl::Status status = ReadProtoJson(path, config);
  if (HasErrorCode(status, ErrorCode::kNotFound)) {
    return MakeError(ErrorCode::kNotFound,
                     fmt::format("{} has no client.json; `keylease tenant create` makes a tenant's "
                                 "home directory",
                                 QuoteText(home_directory.string())));
  }
  KL_RETURN_IF_ERROR(status);
  KL_RETURN_IF_ERROR(
      CheckFormatVersion(QuoteText(path.string()), config.format_version(), kClientConfigVersion));
  if (config.gateway_addresses().empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("gateway_addresses in {} is empty", QuoteText(path.string())));
  }
  v1::TlsFiles& tls = *config.mutable_tls();
  tls.set_authority_certificate(home_directory / tls.authority_certificate());
  tls.set_identity(home_directory / tls.identity());
  return config;
}

// A tenant uses few plans and secrets at a time, so a full cache simply starts again.
template <typename Cache>
void InsertBounded(Cache& cache, const typename Cache::key_type& key,
                   const typename Cache::mapped_type& value, size_t max_size) {
  if (cache.size() >= max_size) cache.clear();
  cache.insert_or_assign(key, value);
}

template <typename Request>
absl::Status CheckCircuitDigest(const Request& request, const std::string& actual_digest) {
  if (actual_digest == request.circuit_digest()) return absl::OkStatus();
  return MakeError(ErrorCode::kPlanMismatch,
                   fmt::format("the service returned another version of circuit {} than the "
                               "requested one; upgrade the cluster, or register this version",
                               QuoteText(request.circuit_name())));
}

// Returns `json` without a byte order mark and with LF line endings. Python's Circuit.load of
// earlier releases read a file in this form, so that may be its registered version.
std::string NormalizeCircuitFile(std::string_view json) {
  constexpr std::string_view kByteOrderMark = "\uFEFF";
  if (json.starts_with(kByteOrderMark)) json.remove_prefix(kByteOrderMark.size());
  return absl::StrReplaceAll({json.data(), json.size()}, {{"\r\n", "\n"}, {"\r", "\n"}});
}

v1::GetPlanRequest MakeVersionRequest(const BoundPlan& plan) {
  v1::GetPlanRequest request;
  request.set_circuit_name(plan.plan->circuit_name());
  request.set_circuit_digest(plan.plan->circuit_digest());
  request.set_conventional(plan.is_conventional);
  return request;
}

// A stored plan that does not state `max_error` takes it from its circuit, if the service still has
// that version.
absl::Status FitNoiseToCircuit(Client& client, BoundPlan& bound) {
  const absl::StatusOr<std::string> json = client.GetCircuit(*bound.plan);
  if (HasErrorCode(json.status(), ErrorCode::kNotFound) ||
      HasErrorCode(json.status(), ErrorCode::kPlanMismatch)) {
    return absl::OkStatus();
  }
  KL_RETURN_IF_ERROR(json.status());
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(*json));
  for (std::shared_ptr<const v1::Plan>* plan : {&bound.plan, &bound.plan_copy}) {
    auto fitted_plan = std::make_shared<v1::Plan>(**plan);
    KL_RETURN_IF_ERROR(plan::DeriveAddedNoise(circuit.max_error, *fitted_plan));
    *plan = std::move(fitted_plan);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::unique_ptr<Client>> Client::Open(const std::filesystem::path& home_directory,
                                                     const ClientOptions& options) {
  KL_RETURN_IF_ERROR(ClaimNetwork());
  SetPassphraseInterruptionCheck([] { return GetCallContext().Check(); });
  std::error_code ignored;
  const std::filesystem::path absolute_home = std::filesystem::absolute(home_directory, ignored);
  KL_ASSIGN_OR_RETURN(const v1::ClientConfig config, ReadClientConfig(absolute_home));
  std::vector<GatewayRoute> routes;
  for (const std::string& address : config.gateway_addresses()) {
    KL_ASSIGN_OR_RETURN(std::string proxy, SelectProxy(address, config.proxy()));
    routes.push_back({address, std::move(proxy)});
  }
  auto discovery = !config.has_discover_gateways() || config.discover_gateways()
                       ? std::make_unique<GatewayDiscovery>(absolute_home, config)
                       : nullptr;
  KL_ASSIGN_OR_RETURN(auto gateways, GatewayPool::Create(config.tls(), routes, options.retry,
                                                         std::move(discovery)));
  const bool merges_jobs =
      options.merge_jobs.value_or(!config.has_merge_jobs() || config.merge_jobs());
  return std::unique_ptr<Client>(
      new Client(absolute_home, std::move(gateways), options.thread_count, merges_jobs));
}

Client::Client(const std::filesystem::path& home_directory, std::unique_ptr<GatewayPool> gateways,
               size_t thread_count, bool merges_jobs)
    : home_directory_(home_directory),
      thread_count_(thread_count),
      merges_jobs_(merges_jobs),
      keyring_(home_directory),
      label_store_(home_directory),
      gateways_(std::move(gateways)),
      keys_(*gateways_, keyring_, thread_count),
      jobs_(*gateways_, &label_store_, &keyring_.GetHistory(), merges_jobs),
      labels_(home_directory, keyring_, label_store_, jobs_, [this](const v1::JobHeader& header) {
        const absl::StatusOr<BoundPlan> plan = GetJobPlan(header);
        return plan.ok() && plan->plan->allows_public_key();
      }) {}

Client::~Client() { Close(); }

void Client::Close() {
  const Deadline deadline = std::chrono::steady_clock::now() + kCloseTimeout;
  jobs_.WaitForDeletions(kCloseTimeout);
  labels_.WaitForExpiryCheck(deadline);
  gateways_->Shutdown();
  labels_.StopExpiryChecks();
  const std::lock_guard lock(key_addition_mutex_);
  for (const auto& [digest, addition] : key_additions_) addition.wait();
}

absl::StatusOr<v1::GetTenantResponse> Client::GetTenant() {
  return gateways_->Call(&Calls::GetTenant, v1::GetTenantRequest());
}

absl::StatusOr<std::string> Client::RegisterCircuit(std::string_view circuit_json) {
  v1::RegisterCircuitRequest request;
  request.set_circuit_json(std::string(circuit_json));
  request.set_wait_for_keys(true);
  KL_ASSIGN_OR_RETURN(const auto response,
                      ChangeCircuit(*gateways_, &Calls::RegisterCircuit, std::move(request)));
  return response.circuit_name();
}

absl::StatusOr<std::string> Client::GetCircuit(const std::string& circuit_name) {
  KL_RETURN_IF_ERROR(ValidateName("circuit name", circuit_name));
  v1::GetCircuitRequest request;
  request.set_circuit_name(circuit_name);
  KL_ASSIGN_OR_RETURN(const auto response, gateways_->Call(&Calls::GetCircuit, request));
  return response.circuit_json();
}

absl::StatusOr<std::string> Client::GetCircuit(const v1::Plan& plan) {
  v1::GetCircuitRequest request;
  request.set_circuit_name(plan.circuit_name());
  request.set_circuit_digest(plan.circuit_digest());
  KL_ASSIGN_OR_RETURN(const auto response, gateways_->Call(&Calls::GetCircuit, request));
  KL_RETURN_IF_ERROR(CheckCircuitDigest(request, ComputeDigest(response.circuit_json())));
  return response.circuit_json();
}

absl::StatusOr<BoundPlan> Client::GetPlan(const std::string& circuit_name,
                                          compiler::Objective objective) {
  KL_RETURN_IF_ERROR(ValidateName("circuit name", circuit_name));
  v1::GetPlanRequest request;
  request.set_circuit_name(circuit_name);
  request.set_conventional(objective == compiler::Objective::kConventional);
  return FetchCircuitPlan(std::move(request));
}

absl::StatusOr<BoundPlan> Client::GetPlan(const CircuitVersion& circuit) {
  v1::GetPlanRequest request;
  request.set_circuit_name(circuit.name);
  request.set_circuit_digest(circuit.digest);
  absl::StatusOr<BoundPlan> plan = FetchCircuitPlan(request);
  if (HasErrorCode(plan.status(), ErrorCode::kNotFound) && !circuit.json.empty()) {
    if (const std::string json = NormalizeCircuitFile(circuit.json); json != circuit.json) {
      plan = GetPlan(CircuitVersion{circuit.name, ComputeDigest(json), /*json=*/{}});
      if (!HasErrorCode(plan.status(), ErrorCode::kNotFound)) return plan;
    }
    v1::RegisterCircuitRequest registration;
    registration.set_circuit_json(std::string(circuit.json));
    registration.set_keep_registered_version(true);
    KL_RETURN_IF_ERROR(
        ChangeCircuit(*gateways_, &Calls::RegisterCircuit, std::move(registration)).status());
    plan = FetchCircuitPlan(request);
  }
  if (plan.ok()) KL_RETURN_IF_ERROR(CheckCircuitDigest(request, plan->plan->circuit_digest()));
  if (HasErrorCode(plan.status(), ErrorCode::kMissingKey) && !circuit.json.empty() &&
      GetCircuit(circuit.name).value_or(std::string(circuit.json)) != circuit.json) {
    // Keys are also generated for a pending version, so it needs no further registration.
    const absl::StatusOr<v1::GetTenantResponse> tenant = GetTenant();
    if (!tenant.ok()) return plan;
    const auto& pending_digests = tenant->pending_circuit_digests();
    const auto pending = pending_digests.find(circuit.name);
    if (pending != pending_digests.end() && pending->second == circuit.digest) return plan;
    return AddContext(plan.status(),
                      fmt::format("circuit {} is registered in another version, and keys are "
                                  "generated only for that; register this version first",
                                  QuoteText(circuit.name)));
  }
  return plan;
}

absl::StatusOr<BoundPlan> Client::GetCurrentPlan(const BoundPlan& plan,
                                                 std::chrono::steady_clock::time_point min_time) {
  {
    const std::lock_guard lock(mutex_);
    const auto entry = current_plans_.find({plan.plan->circuit_digest(), plan.is_conventional});
    if (entry != current_plans_.end() && entry->second.second >= min_time) {
      return entry->second.first;
    }
  }
  const v1::GetPlanRequest request = MakeVersionRequest(plan);
  {
    // `plan` may have been requested by name alone. If it is still current, the gateway only
    // confirms its digest, which needs no store.
    const std::string cache_key = request.SerializeAsString();
    const std::lock_guard lock(mutex_);
    if (!plan_digests_by_request_.contains(cache_key)) {
      InsertBounded(plan_digests_by_request_, cache_key, plan.digest, kMaxCachedPlanCount);
    }
  }
  KL_ASSIGN_OR_RETURN(BoundPlan current_plan, FetchCircuitPlan(request));
  KL_RETURN_IF_ERROR(CheckCircuitDigest(request, current_plan.plan->circuit_digest()));
  return current_plan;
}

absl::Status Client::AddMissingKeys(const BoundPlan& plan) {
  const auto add_keys = [this, plan] {
    // Another host may have added them, or this one may lack only the secret.
    const absl::Status status = GetCurrentPlan(plan, std::chrono::steady_clock::now()).status();
    return HasErrorCode(status, ErrorCode::kMissingKey) ? keys_.ExtendForVersion(*plan.plan)
                                                        : status;
  };
  const std::string& digest = plan.plan->circuit_digest();
  std::unique_lock lock(key_addition_mutex_);
  // A transient error that precedes this call may have ended.
  if (const auto entry = key_additions_.find(digest);
      entry != key_additions_.end() &&
      entry->second.wait_for(std::chrono::seconds(0)) == std::future_status::ready &&
      IsRetryable(entry->second.get())) {
    key_additions_.erase(entry);
  }
  if (!key_additions_.contains(digest)) {
    key_additions_.emplace(digest, std::async(std::launch::async, add_keys));
  }
  const std::shared_future<absl::Status> addition = key_additions_.at(digest);
  lock.unlock();
  while (addition.wait_for(kKeyAdditionPollInterval) != std::future_status::ready) {
    KL_RETURN_IF_ERROR(GetCallContext().Check());
  }
  lock.lock();
  // Another caller may have started the next attempt.
  if (const auto entry = key_additions_.find(digest);
      entry != key_additions_.end() &&
      entry->second.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
    key_additions_.erase(entry);
  }
  return addition.get();
}

absl::StatusOr<BoundPlan> Client::GetBatchPlan(const BoundPlan& plan, uint64_t record_count) {
  if (!plan.plan->depends_on_batch_class()) return plan;
  const uint64_t batch_class = plan::GetBatchClass(record_count);
  const std::tuple cache_key(plan.digest, plan.identity.generation(), batch_class);
  std::unique_lock lock(mutex_);
  const auto entry = batch_plan_digests_.find(cache_key);
  const std::string digest = entry == batch_plan_digests_.end() ? "" : entry->second;
  lock.unlock();
  if (std::optional<BoundPlan> cached_plan = FindPlan(digest)) {
    cached_plan->identity = plan.identity;
    return *std::move(cached_plan);
  }
  v1::GetPlanRequest request = MakeVersionRequest(plan);
  request.set_record_count(batch_class);
  absl::StatusOr<BoundPlan> batch_plan = FetchPlan(request, std::nullopt);
  // The generation has changed since `plan` was fetched, which the submission will report.
  if (HasErrorCode(batch_plan.status(), ErrorCode::kMissingKey) ||
      (batch_plan.ok() && !IsSameGeneration(batch_plan->identity, plan.identity))) {
    return plan;
  }
  // The plan for an unknown batch size runs every batch, and may be the only one that compiles.
  if (HasErrorCode(batch_plan.status(), ErrorCode::kInvalidCircuit)) return plan;
  KL_RETURN_IF_ERROR(batch_plan.status());
  KL_RETURN_IF_ERROR(CheckCircuitDigest(request, batch_plan->plan->circuit_digest()));
  lock.lock();
  InsertBounded(batch_plan_digests_, cache_key, batch_plan->digest, kMaxCachedPlanCount);
  return batch_plan;
}

absl::StatusOr<BoundPlan> Client::GetJobPlan(const v1::JobHeader& header) {
  std::optional<BoundPlan> plan = FindPlan(header.plan_digest());
  if (!plan) {
    v1::GetPlanRequest request;
    request.set_plan_digest(header.plan_digest());
    KL_ASSIGN_OR_RETURN(plan, FetchPlan(request, std::nullopt));
  }
  plan->identity = header.identity();
  return *std::move(plan);
}

const std::string& Client::GetMergeToken() {
  constexpr size_t kMergeTokenSize = 16;
  std::call_once(merge_token_flag_, [this] {
    if (!merges_jobs_) return;
    // It creates no seed, which another account of the home might be unable to read.
    absl::StatusOr<SecretSeed> stored_seed = ReadSeedFile(home_directory_ / kHomeSeedFile);
    if (const auto ward = ReadWardConfig(home_directory_); !stored_seed.ok() && ward.ok()) {
      stored_seed = GetLabelKey(*ward);
    }
    const SecretSeed seed = stored_seed.value_or(SecretSeed::Generate());
    merge_token_ = seed.ComputeHmac("keylease merge token").substr(0, kMergeTokenSize);
  });
  return merge_token_;
}

absl::StatusOr<std::unique_ptr<Batch>> Client::Encrypt(const BoundPlan& plan,
                                                       const InputSources& sources,
                                                       EncryptOptions options,
                                                       std::shared_ptr<const SlotCipher> cipher) {
  KL_ASSIGN_OR_RETURN(ValidatedRecords records, ValidateRecords(*plan.plan, sources, options));
  KL_ASSIGN_OR_RETURN(BoundPlan batch_plan, GetBatchPlan(plan, records.record_count));
  if (!cipher) {
    KL_ASSIGN_OR_RETURN(cipher, LoadEncryptionKey(batch_plan));
  }
  if (options.thread_count == 0) options.thread_count = thread_count_;
  options.merge_token = GetMergeToken();
  return EncryptValidRecords(std::move(batch_plan), std::move(cipher), sources, std::move(records),
                             std::move(options));
}

absl::Status Client::Decrypt(const JobResult& result, const ResultSink& sink,
                             const ProgressCallback& progress,
                             std::shared_ptr<const SlotCipher> cipher) {
  const v1::JobHeader& header = result.job.header();
  KL_ASSIGN_OR_RETURN(const BoundPlan plan, GetJobPlan(header));
  const ResultKeys keys = LoadResultKeys(plan, std::move(cipher));
  // A timeout or a cancellation may have ended the passphrase command.
  KL_RETURN_IF_ERROR(GetCallContext().Check());
  KL_RETURN_IF_ERROR(plan::ValidateRecordCount(*plan.plan, header.record_count()));
  const int part_count = plan::GetResultPartCount(*plan.plan, header.record_count());
  if (result.job.results_size() != part_count) {
    return MakeError(ErrorCode::kVerificationFailed,
                     fmt::format("job {} has {} result parts instead of {}", header.job_id(),
                                 result.job.results_size(), part_count));
  }
  const uint64_t total_row_count = plan.plan->is_per_batch() ? 1 : header.record_count();
  uint32_t part_index = 0;
  return jobs_.VisitResultParts(result, [&](const std::string& payload) -> absl::Status {
    KL_ASSIGN_OR_RETURN(const ResultRows rows, DecryptResultPart(plan, keys, header, part_index++,
                                                                 payload, thread_count_));
    KL_RETURN_IF_ERROR(sink(rows));
    return ReportProgress(
        progress, {Phase::kDecrypting, rows.first_row_index + rows.row_count, total_row_count});
  });
}

absl::StatusOr<v1::JobRecord> Client::Run(const BoundPlan& plan, const InputSources& sources,
                                          const ResultSink& sink,
                                          const ProgressCallback& progress) {
  KL_ASSIGN_OR_RETURN(const JobResult result,
                      Submission(*this, {plan, sources}).SubmitAndWait({progress}));
  KL_RETURN_IF_ERROR(Decrypt(result, sink, progress));
  return result.job;
}

absl::StatusOr<BoundPlan> Client::FetchCircuitPlan(v1::GetPlanRequest request) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::string cache_key = request.SerializeAsString();
  std::unique_lock lock(mutex_);
  const auto entry = plan_digests_by_request_.find(cache_key);
  const std::string last_digest = entry == plan_digests_by_request_.end() ? "" : entry->second;
  lock.unlock();
  std::optional<BoundPlan> cached_plan = FindPlan(last_digest);
  if (cached_plan) request.set_cached_plan_digest(last_digest);
  KL_ASSIGN_OR_RETURN(const uint64_t newest_acknowledged,
                      keyring_.GetHistory().GetNewestAcknowledged());
  KL_ASSIGN_OR_RETURN(BoundPlan plan, FetchPlan(request, std::move(cached_plan)));
  KL_RETURN_IF_ERROR(CheckGenerationIsNewest(plan.identity, newest_acknowledged));
  keyring_.GetHistory().MarkObserved(plan.identity.generation(), plan.identity.secret_key_id());
  plan.is_conventional = request.conventional();
  lock.lock();
  InsertBounded(plan_digests_by_request_, cache_key, plan.digest, kMaxCachedPlanCount);
  InsertBounded(current_plans_, {plan.plan->circuit_digest(), plan.is_conventional},
                {plan, start_time}, kMaxCachedPlanCount);
  return plan;
}

absl::StatusOr<BoundPlan> Client::FetchPlan(const v1::GetPlanRequest& request,
                                            std::optional<BoundPlan> cached_plan) {
  KL_ASSIGN_OR_RETURN(const auto response, gateways_->Call(&Calls::GetPlan, request));
  if (cached_plan && cached_plan->digest == response.plan_digest()) {
    cached_plan->identity = response.identity();
    return *std::move(cached_plan);
  }
  KL_ASSIGN_OR_RETURN(BoundPlan plan, BoundPlan::Parse(response.plan(), response.identity()));
  // The subscriber of a model gets only a part of the plan that the digest names.
  if (plan.plan->has_private_weights()) plan.digest = response.plan_digest();
  if (plan.digest != (request.has_plan_digest() ? request.plan_digest() : response.plan_digest())) {
    return MakeError(ErrorCode::kDataLoss, "the plan from the service does not match its digest");
  }
  // A request by digest is for an existing job, whose result must open.
  if (!request.has_plan_digest()) {
    KL_RETURN_IF_ERROR(CheckServedPlan(*plan.plan, [&] { return GetCircuit(*plan.plan); }));
  }
  if (plan.plan->max_error() == 0) KL_RETURN_IF_ERROR(FitNoiseToCircuit(*this, plan));
  const std::lock_guard lock(mutex_);
  InsertBounded(plans_by_digest_, plan.digest, plan, kMaxCachedPlanCount);
  return plan;
}

std::optional<BoundPlan> Client::FindPlan(const std::string& digest) {
  const std::lock_guard lock(mutex_);
  const auto entry = plans_by_digest_.find(digest);
  if (entry == plans_by_digest_.end()) return std::nullopt;
  return entry->second;
}

absl::StatusOr<std::shared_ptr<const SecretKey>> Client::LoadSecretKey(const BoundPlan& plan) {
  // The secret file confirms the identity's digest, so a plan cannot select a weaker ring.
  const ckks::Parameters& ring = plan.context->GetParameters();
  const bool is_auto = plan.identity.parameters_digest() == ckks::ParameterChoice().GetDigest();
  if (is_auto ? !ring.IsCatalogPool() : plan.identity.parameters_digest() != ring.GetDigest()) {
    return MakeError(ErrorCode::kPlanMismatch,
                     fmt::format("the plan has parameters {}, but generation {} has others",
                                 ring.GetName(), plan.identity.generation()));
  }
  const std::string cache_key = plan.identity.SerializeAsString() + ring.GetDigest();
  std::unique_lock lock(mutex_);
  if (const auto entry = secret_keys_.find(cache_key); entry != secret_keys_.end()) {
    return entry->second;
  }
  // The keyring may wait for the passphrase command.
  lock.unlock();
  KL_ASSIGN_OR_RETURN(const SecretSeed seed, keyring_.LoadGeneration(plan.identity));
  lock.lock();
  if (secret_keys_.contains(cache_key)) return secret_keys_.at(cache_key);
  auto secret = std::make_shared<const SecretKey>(plan.context, seed);
  InsertBounded(secret_keys_, cache_key, secret, kMaxCachedSecretKeyCount);
  return secret;
}

absl::StatusOr<std::shared_ptr<const SlotCipher>> Client::LoadEncryptionKey(const BoundPlan& plan) {
  absl::StatusOr<std::shared_ptr<const SecretKey>> secret = LoadSecretKey(plan);
  if (!HasErrorCode(secret.status(), ErrorCode::kMissingKey)) return secret;
  if (plan.plan->allows_public_key()) return keys_.GetPublicKeys().OpenCipher(plan);
  if (!keyring_.LoadWardConfig().ok()) return secret;
  return AddContext(secret.status(), fmt::format(R"(circuit {} lacks "encryption": "public_key")",
                                                 QuoteText(plan.plan->circuit_name())));
}

ResultKeys Client::LoadResultKeys(const BoundPlan& plan, std::shared_ptr<const SlotCipher> cipher) {
  ResultKeys keys{.generation = std::move(cipher)};
  for (const v1::PlanOutput& output : plan.plan->outputs()) {
    const std::string& name = output.switch_target();
    if (name.empty() && !keys.generation && keys.generation_error.ok()) {
      const absl::StatusOr<std::shared_ptr<const SecretKey>> secret = LoadSecretKey(plan);
      keys.generation = secret.value_or(nullptr);
      keys.generation_error = secret.status();
    } else if (!name.empty() && !keys.targets.contains(name)) {
      if (const absl::StatusOr<SecretSeed> seed = keyring_.LoadTarget(name); seed.ok()) {
        keys.targets[name] = std::make_shared<const SecretKey>(plan.context, *seed);
      } else {
        keys.targets[name] = seed.status();
      }
    }
  }
  return keys;
}

absl::Status Client::CheckCanDecrypt(const BoundPlan& plan,
                                     std::shared_ptr<const SlotCipher> cipher) {
  const ResultKeys keys = LoadResultKeys(plan, std::move(cipher));
  for (const auto& [name, secret] : keys.targets) KL_RETURN_IF_ERROR(secret.status());
  return keys.generation_error;
}

}  // namespace keylease::client
