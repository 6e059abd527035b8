#include "coordinator/space_claims.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kRepeatInterval{1};
constexpr std::chrono::seconds kCallTimeout{1};
// Covers the time from a claim to the admission of its job.
constexpr std::chrono::seconds kGrantLifetime{2};
// Exceeds a takeover, after which the next leader repeats the claim. The withdrawal of an older
// claim may have been lost.
constexpr std::chrono::seconds kClaimLifetime{30};

}  // namespace

SpaceClaims::SpaceClaims(Runtime& runtime, store::ObjectStore& stores, ShardClient& other_shards,
                         std::string shard_name, std::function<uint64_t()> get_reserved_bytes)
    : runtime_(runtime),
      stores_(stores),
      other_shards_(other_shards),
      shard_name_(std::move(shard_name)),
      get_reserved_bytes_(std::move(get_reserved_bytes)) {
  tasks_.Spawn(RepeatClaims());
}

uint64_t SpaceClaims::SumOtherClaims() const {
  uint64_t byte_count = 0;
  for (const auto& [shard, claim] : other_claims_) byte_count += claim.byte_count;
  return byte_count;
}

uint64_t SpaceClaims::GetUsedBytes() const {
  return std::max(
      {get_reserved_bytes_(), pending_bytes_, granted_claim_.GetBytes(runtime_.GetTime())});
}

bool SpaceClaims::HasSpace(const Request& request, uint64_t writable_bytes) const {
  const uint64_t byte_count = request.shard_bytes + request.job_bytes;
  return byte_count * CountShards() + SumOtherClaims() + request.margin_bytes <= writable_bytes ||
         (byte_count <= granted_claim_.GetBytes(runtime_.GetTime()) &&
          byte_count + request.margin_bytes <= writable_bytes);
}

// Only a large job may exceed the share. A backlog waits for its earlier jobs instead.
bool SpaceClaims::CanClaimSpace(const Request& request, uint64_t writable_bytes) const {
  return pending_bytes_ == 0 && request.job_bytes + request.shard_bytes * CountShards() +
                                        SumOtherClaims() + request.margin_bytes <=
                                    writable_bytes;
}

Task<void> SpaceClaims::ClaimSpace(Request request) {
  const uint64_t byte_count = request.shard_bytes + request.job_bytes;
  pending_bytes_ = byte_count;
  const absl::Cleanup end_claim = [this] { pending_bytes_ = 0; };
  const Semaphore::Permit lock = co_await send_lock_.Acquire();
  const auto responses = co_await SendClaim(GetUsedBytes());
  const uint64_t writable_bytes = stores_.GetWritableBytes().value_or(0);
  const uint64_t share_bytes =
      (writable_bytes - std::min(writable_bytes, byte_count)) / CountShards();
  uint64_t total_bytes = byte_count + request.margin_bytes;
  for (const absl::StatusOr<v1::ShardResponse>& response : responses) {
    // A shard of 0.5.0 does not know the operation, and reserves nothing.
    if (HasErrorCode(response.status(), ErrorCode::kInvalidArgument)) continue;
    // A shard that has missed the claim keeps its share of the whole space.
    total_bytes += response.ok() ? std::max(response->used_bytes(), share_bytes)
                                 : std::max(SumOtherClaims(), writable_bytes / CountShards());
  }
  if (total_bytes > writable_bytes) co_return;
  granted_claim_ = {byte_count, runtime_.GetTime() + kGrantLifetime};
}

uint64_t SpaceClaims::RecordClaim(const v1::ShardRequest::SpaceClaim& claim) {
  other_claims_[claim.shard()] = {claim.byte_count(), runtime_.GetTime() + kClaimLifetime};
  return GetUsedBytes();
}

Task<std::vector<absl::StatusOr<v1::ShardResponse>>> SpaceClaims::SendClaim(uint64_t byte_count) {
  has_sent_claim_ = byte_count > 0;
  v1::ShardRequest request;
  request.mutable_claim_space()->set_shard(shard_name_);
  request.mutable_claim_space()->set_byte_count(byte_count);
  std::vector<Task<absl::StatusOr<v1::ShardResponse>>> calls;
  const std::vector<std::string> shards = other_shards_.GetShardNames();
  calls.reserve(shards.size());
  for (const std::string& shard : shards) {
    calls.push_back(WithTimeout(runtime_, kCallTimeout, other_shards_.Call(shard, request)));
  }
  auto responses = co_await WhenAll(runtime_, std::move(calls));
  for (size_t index = 0; index < shards.size(); ++index) {
    const auto entry = other_claims_.find(shards[index]);
    if (entry == other_claims_.end() || runtime_.GetTime() < entry->second.end_time) continue;
    const absl::StatusOr<v1::ShardResponse>& response = responses[index];
    uint64_t& claimed_bytes = entry->second.byte_count;
    if (response.ok()) claimed_bytes = std::min(claimed_bytes, response->used_bytes());
    // A leader of 0.5.0 has taken over, which never withdraws a claim.
    if (HasErrorCode(response.status(), ErrorCode::kInvalidArgument)) claimed_bytes = 0;
  }
  co_return responses;
}

Task<void> SpaceClaims::RepeatClaims() {
  while (true) {
    co_await runtime_.Sleep(kRepeatInterval);
    std::erase_if(other_claims_, [this](const auto& entry) {
      return entry.second.byte_count == 0 ||
             std::ranges::count(other_shards_.GetShardNames(), entry.first) == 0;
    });
    if (CountShards() == 1) continue;
    const Semaphore::Permit lock = co_await send_lock_.Acquire();
    const uint64_t byte_count = GetUsedBytes();
    const bool exceeds_share =
        byte_count > 0 && byte_count * CountShards() + SumOtherClaims() >
                              stores_.GetWritableBytes().value_or(UINT64_MAX);
    const bool has_stale_claim = std::ranges::any_of(other_claims_, [this](const auto& entry) {
      return entry.second.end_time <= runtime_.GetTime();
    });
    if (exceeds_share || has_sent_claim_ || has_stale_claim) {
      co_await SendClaim(exceeds_share ? byte_count : 0);
    }
  }
}

}  // namespace keylease::coordinator
