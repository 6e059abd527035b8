#include "worker/payload_exchange.h"

#include <fmt/format.h>

#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/peer.pb.h"
#include "net/frames/channel.h"
#include "runtime/combinators.h"
#include "tenancy/input_digest.h"
#include "tenancy/object_names.h"
#include "worker/memory/loaded_plan.h"

namespace keylease::worker {
namespace {

constexpr std::chrono::milliseconds kExpiryInterval{250};
// A later response would end the gateway's connection.
constexpr Duration kResponseTimeout = net::Channel::kCallTimeout - std::chrono::seconds(2);

}  // namespace

PayloadExchange::Registration::Registration(PayloadExchange& exchange, const v1::Task& task)
    : exchange_(exchange) {
  if (!IsHeldInput(task.input().name())) return;
  entry_ = exchange.FindOrAddEntry(task.input().name());
  ++(*entry_)->second.task_count;
}

PayloadExchange::Registration::~Registration() {
  if (entry_ && --(*entry_)->second.task_count == 0) exchange_.EraseEntry(*entry_);
}

Task<net::Message> PayloadExchange::HandleRequest(net::Message request) {
  v1::Placement placement;
  if (!placement.ParseFromString(request.header) || !IsHeldInput(placement.input_name())) {
    v1::PeerResponse refusal;
    *refusal.mutable_error() = ToErrorProto(
        MakeError(ErrorCode::kPermissionDenied, "a gateway may only send held inputs"));
    co_return net::Message{refusal.SerializeAsString()};
  }
  Entry& entry = FindOrAddEntry(placement.input_name())->second;
  // Another task of the job may already have the input.
  if (!entry.input || entry.input->IsEmpty()) {
    const bool fits = byte_count_ + request.payload.GetSize() <= capacity_bytes_;
    SetInput(entry, fits ? std::move(request.payload) : Buffer());
  }
  request = {};
  entry.arrival_time = runtime_.GetTime();
  Respond(entry, {});
  Future<Buffer> result(runtime_);
  entry.response = result.GetPromise();
  co_return net::Message{.payload = co_await result};
}

Task<absl::StatusOr<Buffer>> PayloadExchange::ReadInput(const v1::Task& task) {
  // A batch may still read the input of a member that has been cancelled.
  const Registration registration(*this, task);
  Entry& entry = entries_.at(task.input().name());
  if (!entry.input) {
    Future<> arrived(runtime_);
    if (entry.readers.empty()) entry.read_time = runtime_.GetTime();
    entry.readers.push_back(arrived.GetPromise());
    co_await arrived;
  }
  const Buffer input = *entry.input;
  if (input.IsEmpty()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        fmt::format("the worker has not received the input of job {} from its "
                                    "gateway, or has no memory for it",
                                    task.header().job_id()));
  }
  const std::string checksum = co_await ProcessBytes(
      runtime_, input.GetSize() / kChecksumSpeedup, [input, job_id = task.header().job_id()] {
        return ComputeHeldInputChecksum(job_id, input.GetView());
      });
  if (checksum == task.input().digest()) {
    entry.was_verified = true;
    co_return input;
  }
  // Only a later change is evidence against this machine.
  if (entry.was_verified) co_return MakeCorruptionError("input");
  co_return MakeError(ErrorCode::kUnavailable,
                      fmt::format("the input of job {} from its gateway has another checksum",
                                  task.header().job_id()));
}

void PayloadExchange::SendResult(const v1::Task& task, Buffer result) {
  const auto entry = entries_.find(task.input().name());
  if (entry != entries_.end()) Respond(entry->second, std::move(result));
}

PayloadExchange::Entries::iterator PayloadExchange::FindOrAddEntry(const std::string& name) {
  const auto entry = entries_.try_emplace(name).first;
  if (expiry_task_.GetTaskCount() == 0) expiry_task_.Spawn(ExpireEntries());
  return entry;
}

void PayloadExchange::SetInput(Entry& entry, Buffer input) {
  byte_count_ += input.GetSize();
  entry.input = std::move(input);
  for (const Promise<>& reader : std::exchange(entry.readers, {})) reader.SetValue();
}

void PayloadExchange::Respond(Entry& entry, Buffer result) {
  if (entry.response) std::exchange(entry.response, std::nullopt)->SetValue(std::move(result));
}

void PayloadExchange::EraseEntry(Entries::iterator entry) {
  if (entry->second.input) byte_count_ -= entry->second.input->GetSize();
  Respond(entry->second, {});
  entries_.erase(entry);
}

Task<void> PayloadExchange::ExpireEntries() {
  while (!entries_.empty()) {
    co_await runtime_.Sleep(kExpiryInterval);
    const TimePoint now = runtime_.GetTime();
    for (auto next = entries_.begin(); next != entries_.end();) {
      const auto current = next++;
      Entry& entry = current->second;
      if (!entry.readers.empty() && now - entry.read_time >= kMatchTimeout) SetInput(entry, {});
      if (now - entry.arrival_time >= kResponseTimeout) Respond(entry, {});
      if (entry.task_count == 0 && now - entry.arrival_time >= kMatchTimeout) EraseEntry(current);
    }
  }
}

}  // namespace keylease::worker
