// A tenant's connection to a Keylease cluster. Every failed call throws keylease::Error.
//
//   const keylease::Client client(home_directory);
//   const std::string name = client.RegisterCircuit(circuit_json);
//   client.GenerateKeys();
//   const keylease::Result result =
//       client.Run(name, {.columns = {"age", "sex"}, .rows = {{61.0, "F"}, {48.0, "M"}}});
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "keylease/error.h"
#include "keylease/table.h"

namespace keylease {
inline namespace api {

struct ClientOptions {
  // For key generation, encryption and decryption. Zero means one per available CPU.
  std::size_t thread_count = 0;
  // Refuses a table with a row that is labelled as a total or a mean. For a statistic of the batch,
  // a row with the sums or means of other rows is refused too. If false, every row is a record.
  bool may_have_summary_rows = true;
  // False keeps this client's jobs out of shared ciphertexts. If unset, `merge_jobs` in the home's
  // client.json decides, whose default is true.
  std::optional<bool> merge_jobs = std::nullopt;
};

// These cover the whole call, retries included.
struct CallOptions {
  // Ends the call with DEADLINE_EXCEEDED.
  std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max();
  // Ends the call with CANCELLED.
  std::stop_token stop_token = {};
};

struct RunOptions {
  // As in CallOptions. Either one also cancels the job, unless that has an idempotency key.
  std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max();
  std::stop_token stop_token = {};
  // Calls with the same key, circuit version and records share one job. With other records or
  // another version, the call fails with ALREADY_EXISTS.
  std::optional<std::string> idempotency_key = {};
};

// The verified outputs of a job.
struct Result {
  // All outputs side by side. A complex element takes two columns.
  std::vector<std::string> columns;
  // Per column, a bound on the absolute error of its values.
  std::vector<double> error_bounds;
  // One per record, in order, or a single row if the outputs are per batch.
  std::vector<std::vector<double>> rows;
  std::string job_id;
  // The key generation under which the job ran.
  std::uint64_t generation = 0;
  // By name, why this host cannot decrypt an output. Its values are NaN.
  std::map<std::string, std::string> unreadable_outputs;
  // How many cells were scored as an unknown category, for each column that has any. The key is the
  // column's name or index, after "INPUT." if the circuit has several inputs.
  std::map<std::string, std::uint64_t> unknown_category_counts;
};

// Runs one version of a circuit on one record per call. Concurrent calls share jobs, which are
// deleted once they are read. Thread-safe, and keeps its client's connection open.
class Scorer {
 public:
  // The result has one row.
  Result Score(const Record& record, const CallOptions& options = {}) const;
  // Each table must have one row.
  Result Score(const InputTables& tables, const CallOptions& options = {}) const;

 private:
  friend class Client;
  struct State;

  explicit Scorer(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
};

// Thread-safe. Copies share one connection.
class Client {
 public:
  // Opens a home directory from `keylease tenant create`. Connects at first use.
  explicit Client(const std::filesystem::path& home_directory, const ClientOptions& options = {});

  // Returns the circuit's name, which then means this version. If the current keys run the previous
  // version but not this one, that happens after ExtendKeys.
  std::string RegisterCircuit(std::string_view circuit_json, const CallOptions& options = {}) const;

  // Creates a secret in the home directory, uploads the evaluation keys of the registered circuits,
  // and returns the new generation. `parameters` defaults to those of the current generation, or to
  // "auto" before the first.
  std::uint64_t GenerateKeys(const std::optional<std::string>& parameters = {},
                             const CallOptions& options = {}) const;
  // Uploads the keys that the registered circuits need and the current generation lacks. The first
  // call for a circuit with public-key encryption also creates a secret, which needs a backup.
  void ExtendKeys(const CallOptions& options = {}) const;

  // Encrypts the records, runs one job and decrypts its result, which stays in the cluster until
  // DeleteJobs. Every input of the circuit reads its columns from `table`.
  Result Run(const std::string& circuit_name, const Table& table,
             const RunOptions& options = {}) const;
  Result Run(const std::string& circuit_name, const InputTables& tables,
             const RunOptions& options = {}) const;
  void DeleteJobs(const std::vector<std::string>& job_ids, const CallOptions& options = {}) const;

  // For the version that `circuit_name` means now. Its outputs must be per record.
  Scorer CreateScorer(const std::string& circuit_name, const CallOptions& options = {}) const;

  // Ends all current and later calls with CANCELLED, those of copies and scorers too. Their jobs
  // continue.
  void Close() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace api
}  // namespace keylease
