// The installed interface: converts arguments, results and errors for src/client.
#include "keylease/client.h"

#include <span>
#include <tuple>
#include <utility>

#include "base/status.h"
#include "client/connection/deadline.h"
#include "client/connection/fork_guard.h"
#include "client/hardware_fault.h"
#include "client/jobs/scorer.h"
#include "client/jobs/submission.h"
#include "client/records/column_matching.h"
#include "client/records/preprocessing.h"
#include "client/records/table_conversion.h"

namespace keylease {
inline namespace api {
namespace {

void ThrowIfError(const absl::Status& status) {
  if (status.ok()) return;
  throw Error(std::string(GetErrorCodeName(GetErrorCode(status))), std::string(status.message()),
              IsRetryable(status), GetRetryAfter(status));
}

template <typename Value>
Value Unwrap(absl::StatusOr<Value> value) {
  ThrowIfError(value.status());
  return *std::move(value);
}

template <typename Options>
client::ScopedCallContext EnterCallContext(const Options& options) {
  // A forked child may have inherited any of the client's mutexes locked.
  ThrowIfError(client::ClaimNetwork());
  return client::ScopedCallContext({options.deadline, options.stop_token});
}

// `values` is row-major.
Result MakeResult(const v1::JobRecord& job, const v1::Plan& plan, std::span<const double> values,
                  client::UnknownCategoryCounts unknown_category_counts) {
  Result result{.job_id = job.header().job_id(),
                .generation = job.header().identity().generation(),
                .unknown_category_counts = std::move(unknown_category_counts)};
  for (const v1::PlanOutput& output : plan.outputs()) {
    result.columns.insert(result.columns.end(), output.columns().begin(), output.columns().end());
    result.error_bounds.resize(result.columns.size(), output.error_bound());
  }
  result.columns = client::MakeDistinctNames(std::move(result.columns));
  for (size_t offset = 0; offset < values.size(); offset += result.columns.size()) {
    const std::span<const double> row = values.subspan(offset, result.columns.size());
    result.rows.emplace_back(row.begin(), row.end());
  }
  return result;
}

std::map<std::string, uint32_t> ComputeChecksums(const client::InputMatrices& matrices) {
  std::map<std::string, uint32_t> checksums;
  for (const auto& [name, values] : matrices)
    checksums[name] = client::ComputeValueChecksum(values);
  return checksums;
}

template <typename Tables>
Result RunTables(client::Client& connection, const std::string& circuit_name, const Tables& tables,
                 const RunOptions& options, bool may_have_summary_rows) {
  const auto context = EnterCallContext(options);
  client::JobRequest request{
      .plan = Unwrap(client::GetRequestPlan(connection, circuit_name, options.idempotency_key)),
      .idempotency_key = options.idempotency_key};
  const v1::Plan& plan = *request.plan.plan;
  // Of a separate conversion, so that each pass over the records detects a flipped bit in either.
  const auto checksums = ComputeChecksums(Unwrap(client::ConvertTables(plan, tables)));
  const client::InputMatrices matrices = Unwrap(client::ConvertTables(plan, tables));
  if (may_have_summary_rows) ThrowIfError(client::CheckSummaries(plan, tables, matrices));
  for (const v1::PlanInput& input : plan.inputs()) {
    request.sources[input.name()] =
        client::MakeInputSource(plan, input.name(), matrices.at(input.name()),
                                client::GetRecordColumnCount(input), checksums.at(input.name()));
  }
  client::UnknownCategoryCounts counts = client::CountUnknownCategories(plan, matrices);
  request.unknown_category_counts = counts;
  const client::JobResult encrypted =
      Unwrap(client::Submission(connection, std::move(request)).SubmitAndWait());
  const client::BoundPlan job_plan = Unwrap(connection.GetJobPlan(encrypted.job.header()));
  client::ResultRows rows;
  ThrowIfError(connection.Decrypt(encrypted, client::MakeCollectingSink(rows)));
  Result result = MakeResult(encrypted.job, *job_plan.plan, rows.values, std::move(counts));
  result.unreadable_outputs = std::move(rows.unreadable_outputs);
  return result;
}

template <typename Values>
Result ScoreRecord(client::Scorer& scorer, const Values& record, const CallOptions& options) {
  const auto context = EnterCallContext(options);
  const v1::Plan& plan = *scorer.GetInitialPlan().plan;
  client::InputMatrices matrices = Unwrap(client::ConvertRecord(plan, record));
  client::UnknownCategoryCounts counts = client::CountUnknownCategories(plan, matrices);
  const auto checksums = ComputeChecksums(Unwrap(client::ConvertRecord(plan, record)));
  if (ComputeChecksums(matrices) != checksums) {
    ThrowIfError(client::MakeHardwareFaultError("two conversions of the record differ"));
  }
  const client::ScoredRecord scored = Unwrap(scorer.Score(std::move(matrices)));
  return MakeResult(*scored.job, *scored.plan.plan, scored.values, std::move(counts));
}

}  // namespace

struct Client::State {
  State(std::unique_ptr<client::Client> opened, const ClientOptions& options)
      : connection(std::move(opened)), may_have_summary_rows(options.may_have_summary_rows) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  // A forked child leaks `connection`, whose destructor would wait for the parent's threads.
  ~State() {
    if (client::IsNetworkInherited()) std::ignore = connection.release();
  }

  std::unique_ptr<client::Client> connection;
  const bool may_have_summary_rows;
};

struct Scorer::State {
  // Must outlive `scorer`.
  Client owner;
  std::shared_ptr<client::Scorer> scorer;
};

Scorer::Scorer(std::shared_ptr<State> state) : state_(std::move(state)) {}

Result Scorer::Score(const Record& record, const CallOptions& options) const {
  return ScoreRecord(*state_->scorer, record, options);
}

Result Scorer::Score(const InputTables& tables, const CallOptions& options) const {
  return ScoreRecord(*state_->scorer, tables, options);
}

Client::Client(const std::filesystem::path& home_directory, const ClientOptions& options)
    : state_(std::make_shared<State>(
          Unwrap(client::Client::Open(home_directory, {.thread_count = options.thread_count,
                                                       .merge_jobs = options.merge_jobs})),
          options)) {}

std::string Client::RegisterCircuit(std::string_view circuit_json,
                                    const CallOptions& options) const {
  const auto context = EnterCallContext(options);
  return Unwrap(state_->connection->RegisterCircuit(circuit_json));
}

std::uint64_t Client::GenerateKeys(const std::optional<std::string>& parameters,
                                   const CallOptions& options) const {
  const auto context = EnterCallContext(options);
  const client::KeyService& keys = state_->connection->GetKeyService();
  const ckks::ParameterChoice choice = Unwrap(
      parameters ? ckks::ParameterChoice::FromName(*parameters) : keys.GetDefaultParameters());
  return Unwrap(keys.Generate(choice)).manifest.identity().generation();
}

void Client::ExtendKeys(const CallOptions& options) const {
  const auto context = EnterCallContext(options);
  ThrowIfError(state_->connection->GetKeyService().Extend().status());
}

Result Client::Run(const std::string& circuit_name, const Table& table,
                   const RunOptions& options) const {
  return RunTables(*state_->connection, circuit_name, table, options,
                   state_->may_have_summary_rows);
}

Result Client::Run(const std::string& circuit_name, const InputTables& tables,
                   const RunOptions& options) const {
  return RunTables(*state_->connection, circuit_name, tables, options,
                   state_->may_have_summary_rows);
}

void Client::DeleteJobs(const std::vector<std::string>& job_ids, const CallOptions& options) const {
  const auto context = EnterCallContext(options);
  ThrowIfError(state_->connection->GetJobService().Delete(job_ids));
}

Scorer Client::CreateScorer(const std::string& circuit_name, const CallOptions& options) const {
  const auto context = EnterCallContext(options);
  client::Client& connection = *state_->connection;
  return Scorer(std::make_shared<Scorer::State>(
      *this, Unwrap(client::Scorer::Create(connection, Unwrap(connection.GetPlan(circuit_name))))));
}

void Client::Close() const {
  if (!client::IsNetworkInherited()) state_->connection->Close();
}

}  // namespace api
}  // namespace keylease
