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

SpaceClaims::SpaceClaims(Runtime& runtime, ShardRegistry& registry, store::ObjectStore& stores,
                         ShardClient& other_shards, std::string shard_name,
                         std::function<uint64_t()> get_reserved_bytes)
    : runtime_(runtime),
      registry_(registry),
      stores_(stores),
      other_shards_(other_shards),
      shard_name_(std::move(shard_name)),
      get_reserved_bytes_(std::move(get_reserved_bytes)) {
  tasks_.Spawn(RepeatClaims());
}

uint64_t SpaceClaims::SumOtherClaims() const {
  uint64_t byte_count = 0;
  for (const auto& [shard, claimed_bytes] : registry_.GetShard().space_claims()) {
    if (std::ranges::count(other_shards_.GetShardNames(), shard) > 0) byte_count += claimed_bytes;
  }
  return byte_count;
}

bool SpaceClaims::HasStaleClaim(const std::string& shard) const {
  const auto stale_time = stale_times_.find(shard);
  return registry_.GetShard().space_claims().contains(shard) &&
         (stale_time == stale_times_.end() || stale_time->second <= runtime_.GetTime());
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
    // A shard that has missed the claim could make one of its own for the same space.
    if (!response.ok()) co_return;
    total_bytes += std::max(response->used_bytes(), share_bytes);
  }
  if (total_bytes > writable_bytes) co_return;
  granted_claim_ = {byte_count, runtime_.GetTime() + kGrantLifetime};
}

uint64_t SpaceClaims::RecordClaim(const v1::ShardRequest::SpaceClaim& claim) {
  registry_.SetSpaceClaim(claim.shard(), claim.byte_count());
  stale_times_[claim.shard()] = runtime_.GetTime() + kClaimLifetime;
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
    const std::string& shard = shards[index];
    if (!HasStaleClaim(shard)) continue;
    const absl::StatusOr<v1::ShardResponse>& response = responses[index];
    if (response.ok()) {
      registry_.SetSpaceClaim(
          shard, std::min(registry_.GetShard().space_claims().at(shard), response->used_bytes()));
    }
    // A leader of 0.5.0 has taken over, which never withdraws a claim.
    if (HasErrorCode(response.status(), ErrorCode::kInvalidArgument))
      registry_.SetSpaceClaim(shard, 0);
  }
  co_return responses;
}

Task<void> SpaceClaims::RepeatClaims() {
  while (true) {
    co_await runtime_.Sleep(kRepeatInterval);
    if (CountShards() == 1) continue;
    const Semaphore::Permit lock = co_await send_lock_.Acquire();
    const uint64_t byte_count = GetUsedBytes();
    const bool exceeds_share =
        byte_count > 0 && byte_count * CountShards() + SumOtherClaims() >
                              stores_.GetWritableBytes().value_or(UINT64_MAX);
    const bool has_stale_claim = std::ranges::any_of(
        other_shards_.GetShardNames(), std::bind_front(&SpaceClaims::HasStaleClaim, this));
    if (exceeds_share || has_sent_claim_ || has_stale_claim) {
      co_await SendClaim(exceeds_share ? byte_count : 0);
    }
  }
}

}  // namespace keylease::coordinator
