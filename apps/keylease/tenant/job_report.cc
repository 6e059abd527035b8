#include "apps/keylease/tenant/job_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "absl/strings/ascii.h"
#include "apps/common/text_format.h"
#include "base/byte_size.h"
#include "base/digest.h"
#include "client/jobs/job_service.h"

namespace keylease::cli {
namespace {

double ToSeconds(uint64_t microseconds) { return microseconds * 1e-6; }

double GetElapsedSeconds(const v1::JobRecord& job) {
  return (std::max(job.finished_unix_ms(), job.accepted_unix_ms()) - job.accepted_unix_ms()) / 1e3;
}

Json DescribeError(const v1::Error& error) {
  return {{"code", error.code()}, {"message", error.message()}};
}

// The distinct names of the circuit nodes that `task` computed.
std::vector<std::string> GetNodeNames(const v1::TaskTrace& task, const v1::Plan* plan) {
  std::vector<std::string> names;
  for (const uint32_t stage : task.stages()) {
    if (plan == nullptr || stage >= static_cast<uint32_t>(plan->stages_size())) continue;
    const std::string& name = plan->stages(stage).name();
    if (std::find(names.begin(), names.end(), name) == names.end()) names.push_back(name);
  }
  return names;
}

// As in "0-3,7".
std::string FormatStageRanges(const v1::TaskTrace& task) {
  std::vector<std::string> ranges;
  for (int begin = 0, end = 0; begin < task.stages_size(); begin = ++end) {
    while (end + 1 < task.stages_size() && task.stages(end + 1) == task.stages(end) + 1) ++end;
    ranges.push_back(begin == end ? std::to_string(task.stages(begin))
                                  : fmt::format("{}-{}", task.stages(begin), task.stages(end)));
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

std::string GetKeyRoleName(const v1::KeySlice& key) {
  return absl::AsciiStrToLower(v1::KeyRole_Name(key.role()).substr(sizeof "KEY_ROLE"));
}

// The data primes on which the key switches.
uint32_t CountKeyLimbs(const v1::KeySlice& key) {
  if (!key.has_shape()) return key.limb_count();
  uint32_t limb_count = 0;
  for (const uint64_t digit : key.shape().digits()) limb_count += std::popcount(digit);
  return limb_count;
}

Json DescribeTask(const v1::TaskTrace& task, const v1::Plan* plan) {
  Json fetched_keys = Json::array();
  for (const v1::KeySlice& key : task.fetched_keys()) {
    Json json = {{"role", GetKeyRoleName(key)},
                 {"galois_element", key.galois_element()},
                 {"limb_count", CountKeyLimbs(key)}};
    if (key.has_shape()) json["digit_count"] = key.shape().digits_size();
    fetched_keys.push_back(std::move(json));
  }
  Json json = {{"worker", task.worker()},
               {"part_index", task.part_index()},
               {"stages", std::vector(task.stages().begin(), task.stages().end())},
               {"nodes", GetNodeNames(task, plan)},
               {"dispatch_s", ToSeconds(task.dispatch_us())},
               {"queue_s", ToSeconds(task.queue_us())},
               {"fetch_s", ToSeconds(task.fetch_us())},
               {"compute_s", ToSeconds(task.compute_us())},
               {"store_s", ToSeconds(task.store_us())},
               {"merged_job_count", std::max(1U, task.merged_job_count())},
               {"ring_degree", task.ring_degree()},
               {"leased_key_count", task.leased_key_count()},
               {"leased_key_bytes", task.leased_key_bytes()},
               {"whole_key_bytes", task.whole_key_bytes()},
               {"store_key_bytes", task.store_key_bytes()},
               {"peer_key_bytes", task.peer_key_bytes()},
               {"disk_key_bytes", task.disk_key_bytes()},
               {"fetched_keys", fetched_keys}};
  if (!task.error().code().empty()) json["failure"] = DescribeError(task.error());
  return json;
}

std::string FormatTaskTable(const v1::JobRecord& job, const v1::Plan* plan) {
  std::vector<TableRow> rows = {{"PART", "STAGES", "WORKER", "DISPATCHED", "QUEUE", "FETCH",
                                 "COMPUTE", "STORE", "RING", "KEYS LEASED", "NODES", ""}};
  for (const v1::TaskTrace& task : job.tasks()) {
    TableRow row = {std::to_string(task.part_index()), FormatStageRanges(task), task.worker()};
    for (const uint64_t microseconds : {task.dispatch_us(), task.queue_us(), task.fetch_us(),
                                        task.compute_us(), task.store_us()}) {
      row.push_back(FormatDuration(ToSeconds(microseconds)));
    }
    // Stored traces may lack the ring and the count.
    const bool has_ring = task.ring_degree() > 0;
    row.push_back(has_ring ? std::to_string(task.ring_degree()) : "");
    row.push_back((has_ring ? fmt::format("{} in ", task.leased_key_count()) : "") +
                  FormatByteSize(task.leased_key_bytes()));
    row.push_back(fmt::format("{}", fmt::join(GetNodeNames(task, plan), ",")));
    row.push_back(task.merged_job_count() > 1 && !task.has_error()
                      ? fmt::format("one of {} merged jobs", task.merged_job_count())
                      : task.error().code());
    rows.push_back(std::move(row));
  }
  return FormatTable(rows);
}

std::string FormatKeyTransfers(const v1::JobRecord& job) {
  std::string text;
  for (const v1::TaskTrace& task : job.tasks()) {
    if (task.fetched_keys().empty()) continue;
    text +=
        fmt::format("{} fetched {} from stores and {} from peers{}:\n", task.worker(),
                    FormatByteSize(task.store_key_bytes()), FormatByteSize(task.peer_key_bytes()),
                    task.disk_key_bytes() == 0
                        ? ""
                        : ", and read " + FormatByteSize(task.disk_key_bytes()) + " from its disk");
    for (const v1::KeySlice& key : task.fetched_keys()) {
      text += fmt::format(
          "  {} key{}, {} limbs{}\n", GetKeyRoleName(key),
          key.galois_element() == 0 ? "" : fmt::format(", Galois element {}", key.galois_element()),
          CountKeyLimbs(key),
          key.has_shape() ? fmt::format(" in {} digits", key.shape().digits_size()) : "");
    }
  }
  return text.empty() ? "No key moved for this job.\n" : text;
}

}  // namespace

Json DescribeJob(const v1::JobRecord& job, const v1::Plan* plan) {
  Json json = {{"job_id", job.header().job_id()},
               {"state", client::GetJobStateName(job.state())},
               {"circuit", job.circuit_name()},
               {"generation", job.header().identity().generation()},
               {"record_count", job.header().record_count()},
               {"accepted_at", FormatUnixMilliseconds(job.accepted_unix_ms())}};
  const std::string& digest = plan != nullptr ? plan->circuit_digest() : job.circuit_digest();
  if (!digest.empty()) json["circuit_digest"] = EncodeHex(digest);
  if (job.finished_unix_ms() > 0) json["elapsed_s"] = GetElapsedSeconds(job);
  // The key "error" is reserved for a failure of the command itself.
  if (!job.error().code().empty()) json["failure"] = DescribeError(job.error());
  return json;
}

CommandOutput ListJobs(const std::vector<v1::JobRecord>& jobs) {
  CommandOutput output{.json = {{"jobs", Json::array()}}};
  std::vector<TableRow> rows = {{"JOB", "STATE", "CIRCUIT", "GENERATION", "RECORDS", "ACCEPTED"}};
  for (const v1::JobRecord& job : jobs) {
    output.json["jobs"].push_back(DescribeJob(job));
    rows.push_back({job.header().job_id(), client::GetJobStateName(job.state()), job.circuit_name(),
                    std::to_string(job.header().identity().generation()),
                    std::to_string(job.header().record_count()),
                    FormatUnixMilliseconds(job.accepted_unix_ms())});
  }
  output.text = FormatTable(rows);
  return output;
}

CommandOutput ExplainJob(const v1::JobRecord& job, const v1::Plan* plan) {
  CommandOutput output{.json = DescribeJob(job, plan), .text = ListJobs({job}).text};
  if (job.has_gateway()) {
    const double queue_s = ToSeconds(job.gateway().queue_us());
    const double admission_s = ToSeconds(job.gateway().admission_us());
    const double store_s = ToSeconds(job.gateway().store_us());
    output.json["gateway"] = {
        {"queue_s", queue_s}, {"admission_s", admission_s}, {"store_s", store_s}};
    output.text += fmt::format(
        "\nIn the gateway, it queued for {}, was admitted in {} and was stored in {}.\n",
        FormatDuration(queue_s), FormatDuration(admission_s), FormatDuration(store_s));
  }
  if (job.finished_unix_ms() > 0) {
    output.text += fmt::format("\nThe outcome came {} after acceptance.\n",
                               FormatDuration(GetElapsedSeconds(job)));
  }
  if (!job.error().code().empty()) {
    output.text += fmt::format("{}: {}\n", job.error().code(), job.error().message());
  }
  output.json["tasks"] = Json::array();
  for (const v1::TaskTrace& task : job.tasks()) {
    output.json["tasks"].push_back(DescribeTask(task, plan));
  }
  if (!job.tasks().empty()) {
    output.text += fmt::format("\n{}\n{}", FormatTaskTable(job, plan), FormatKeyTransfers(job));
  }
  return output;
}

}  // namespace keylease::cli
