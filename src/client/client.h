// A tenant's connection to a cluster.
//
//   KL_ASSIGN_OR_RETURN(const auto client, Client::Open(home_directory));
//   KL_ASSIGN_OR_RETURN(const std::string name, client->RegisterCircuit(json));
//   KL_RETURN_IF_ERROR(client->GetKeyService().Generate(parameters).status());
//   KL_ASSIGN_OR_RETURN(const BoundPlan plan, client->GetPlan(name));
//   ResultRows rows;
//   KL_RETURN_IF_ERROR(
//       client->Run(plan, {{"x", MakeMatrixSource(values, 3)}},
//       MakeCollectingSink(rows)).status());
#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/jobs/job_service.h"
#include "client/keys/key_service.h"
#include "client/keys/lease_renewer.h"
#include "client/records/batch_encryptor.h"
#include "client/records/label_service.h"
#include "client/records/result_decryptor.h"

namespace keylease::client {

struct ClientOptions {
  RetryOptions retry;
  // For key generation, encryption and decryption. Zero means one per available CPU.
  size_t thread_count = 0;
  // Whether jobs may share ciphertexts. It overrides `merge_jobs` in client.json.
  std::optional<bool> merge_jobs;
};

// One version of a circuit: its JSON, with the name in it and its SHA-256.
struct CircuitVersion {
  std::string name;
  std::string digest;
  std::string_view json;
};

// Thread-safe.
class Client {
 public:
  // Reads `client.json` and the certificates in a tenant's home directory. Connects at first use.
  static absl::StatusOr<std::unique_ptr<Client>> Open(const std::filesystem::path& home_directory,
                                                      const ClientOptions& options = {});
  ~Client();

  // Waits briefly for background deletions, then ends all current and later calls with CANCELLED.
  // Their jobs continue. The destructor calls it.
  void Close();

  const KeyService& GetKeyService() const { return keys_; }
  JobService& GetJobService() { return jobs_; }
  LabelService& GetLabelService() { return labels_; }
  LeaseRenewer& GetLeaseRenewer() { return leases_; }
  GatewayPool& GetGatewayPool() { return *gateways_; }
  const std::filesystem::path& GetHomeDirectory() const { return home_directory_; }

  absl::StatusOr<v1::GetTenantResponse> GetTenant();

  // Makes this version the meaning of the circuit's name, and returns the name. If the current
  // keys run the previous version but not this one, that happens once KeyService has added keys.
  absl::StatusOr<std::string> RegisterCircuit(std::string_view circuit_json);
  absl::StatusOr<std::string> GetCircuit(const std::string& circuit_name);
  // The version that `plan` was compiled from, whatever its name means now.
  absl::StatusOr<std::string> GetCircuit(const v1::Plan& plan);

  // The circuit's plan for the current generation and its keys.
  absl::StatusOr<BoundPlan> GetPlan(const std::string& circuit_name,
                                    compiler::Objective objective = compiler::Objective::kKeyAware);
  // The same for exactly this version, which is stored if it is new. Registers a free name, but
  // never changes what a registered name means.
  absl::StatusOr<BoundPlan> GetPlan(const CircuitVersion& circuit);
  // The plan of the same circuit version under the generation that was current at `min_time` or
  // later. Makes no call if the service has been asked since then.
  absl::StatusOr<BoundPlan> GetCurrentPlan(const BoundPlan& plan,
                                           std::chrono::steady_clock::time_point min_time);
  // Adds the keys that the version of `plan` lacks. That takes a thread of its own, which goes on
  // after the caller's timeout until Close, so a later call waits for the same attempt.
  absl::Status AddMissingKeys(const BoundPlan& plan);
  // The plan of the same circuit version and generation for a batch of `record_count` records.
  // Makes no call if that plan was used recently.
  absl::StatusOr<BoundPlan> GetBatchPlan(const BoundPlan& plan, uint64_t record_count);
  // The plan and generation of a batch or job. Makes no call if the plan was used recently.
  absl::StatusOr<BoundPlan> GetJobPlan(const v1::JobHeader& header);

  // EncryptBatch under GetBatchPlan, with the generation's secret from the keyring, or with
  // `cipher` if it is given. Pass the batch to WriteBatchFile, MemoryBatch::Load or
  // GetJobService().Submit.
  absl::StatusOr<std::unique_ptr<Batch>> Encrypt(const BoundPlan& plan, const InputSources& sources,
                                                 EncryptOptions options = {},
                                                 std::shared_ptr<const SlotCipher> cipher = {});

  // Fetches the parts that `result` lacks, and decrypts and checks them as DecryptResultPart does.
  // The service learns nothing about the outcome of the checks.
  absl::Status Decrypt(const JobResult& result, const ResultSink& sink,
                       const ProgressCallback& progress = {},
                       std::shared_ptr<const SlotCipher> cipher = {});

  // Fails unless Decrypt would have the secret of every output of `plan`.
  absl::Status CheckCanDecrypt(const BoundPlan& plan, std::shared_ptr<const SlotCipher> cipher);

  // Submission::SubmitAndWait and Decrypt, in bounded memory. Returns the succeeded job.
  absl::StatusOr<v1::JobRecord> Run(const BoundPlan& plan, const InputSources& sources,
                                    const ResultSink& sink, const ProgressCallback& progress = {});

 private:
  Client(const std::filesystem::path& home_directory, std::unique_ptr<GatewayPool> gateways,
         size_t thread_count, bool merges_jobs);

  absl::StatusOr<BoundPlan> FetchCircuitPlan(v1::GetPlanRequest request);
  absl::StatusOr<BoundPlan> FetchPlan(const v1::GetPlanRequest& request,
                                      std::optional<BoundPlan> cached_plan);
  std::optional<BoundPlan> FindPlan(const std::string& digest);
  absl::StatusOr<std::shared_ptr<const SecretKey>> LoadSecretKey(const BoundPlan& plan);
  // The secret key, or else the public key if the plan allows it.
  absl::StatusOr<std::shared_ptr<const SlotCipher>> LoadEncryptionKey(const BoundPlan& plan);
  ResultKeys LoadResultKeys(const BoundPlan& plan, std::shared_ptr<const SlotCipher> cipher);
  // For JobHeader.merge_token. Equal for all clients that share home.seed, or else a ward's
  // label key. Empty if this client's jobs must not merge.
  const std::string& GetMergeToken();

  const std::filesystem::path home_directory_;
  const size_t thread_count_;
  const bool merges_jobs_;
  std::once_flag merge_token_flag_;
  std::string merge_token_;
  const Keyring keyring_;
  const LabelStore label_store_;
  std::unique_ptr<GatewayPool> gateways_;
  const KeyService keys_;
  JobService jobs_;
  LabelService labels_;
  LeaseRenewer leases_{*gateways_};

  // Guards the caches below.
  std::mutex mutex_;
  std::map<std::string, BoundPlan> plans_by_digest_;
  // By serialized v1::GetPlanRequest.
  std::map<std::string, std::string> plan_digests_by_request_;
  // By circuit digest and `is_conventional`, with the start time of the call that returned each.
  std::map<std::pair<std::string, bool>,
           std::pair<BoundPlan, std::chrono::steady_clock::time_point>>
      current_plans_;
  // By plan digest, generation and batch class.
  std::map<std::tuple<std::string, uint64_t, uint64_t>, std::string> batch_plan_digests_;
  // By serialized identity and ring digest.
  std::map<std::string, std::shared_ptr<const SecretKey>> secret_keys_;

  std::mutex key_addition_mutex_;
  // By circuit digest, until a caller has taken the outcome.
  std::map<std::string, std::shared_future<absl::Status>> key_additions_;
};

}  // namespace keylease::client
