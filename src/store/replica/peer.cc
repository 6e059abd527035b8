#include "store/replica/peer.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "runtime/combinators.h"
#include "store/client/protocol.h"

namespace keylease::store {
namespace {

v1::StoreRequest MakeLookup(std::string_view name) {
  v1::StoreRequest request;
  *request.mutable_scan()->mutable_range() = MakeRange(name);
  request.mutable_scan()->set_limit(1);
  return request;
}

}  // namespace

Task<Reply> Peer::Exchange(v1::StoreRequest request) {
  request.set_epoch(epoch_);
  *request.mutable_identity() = identity_;
  co_return co_await channel_.Call(request);
}

Task<absl::StatusOr<v1::StoreResponse>> Peer::Call(v1::StoreRequest request) {
  Reply reply = co_await Exchange(std::move(request));
  KL_CO_RETURN_IF_ERROR(reply.status);
  co_return std::move(reply.response);
}

Task<absl::StatusOr<std::optional<v1::StoredObject>>> Peer::FindObject(std::string name) {
  KL_CO_ASSIGN_OR_RETURN(const v1::StoreResponse response, co_await Call(MakeLookup(name)));
  const auto& objects = response.page().objects();
  if (response.may_recover_content() && (objects.empty() || objects[0].lacks_content())) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("slot {} may have the content in its set-aside data", GetSlot()));
  }
  if (objects.empty()) co_return std::nullopt;
  co_return objects[0];
}

Task<absl::StatusOr<std::optional<v1::StoredObject>>> Peer::FindVersion(std::string name) {
  KL_CO_ASSIGN_OR_RETURN(const v1::StoreResponse response, co_await Call(MakeLookup(name)));
  if (response.page().objects().empty()) co_return std::nullopt;
  co_return response.page().objects(0);
}

Task<absl::StatusOr<bool>> Peer::IsUnacknowledged(std::string name) {
  v1::StoreRequest request = MakeLookup(name);
  request.mutable_scan()->set_omit_unacknowledged(true);
  KL_CO_ASSIGN_OR_RETURN(const v1::StoreResponse response, co_await Call(std::move(request)));
  if (!response.is_serving() || response.epoch() != epoch_) {
    co_return MakeError(ErrorCode::kUnavailable,
                        fmt::format("slot {} does not serve in epoch {}", GetSlot(), epoch_));
  }
  co_return response.page().objects_size() == 0;
}

Task<absl::StatusOr<Buffer>> Peer::FetchContent(v1::StoredObject object) {
  v1::StoreRequest request;
  request.mutable_read()->set_name(object.name());
  request.mutable_read()->set_digest(object.digest());
  request.mutable_read()->set_length(object.size());
  const Reply reply = co_await Exchange(std::move(request));
  KL_CO_RETURN_IF_ERROR(reply.status);
  const std::string digest = co_await ProcessBytes(
      runtime_, object.size(), [bytes = reply.payload] { return ComputeDigest(bytes.GetView()); });
  if (digest == object.digest()) co_return reply.payload;
  channel_.RequestRepair(object.name());
  co_return MakeObjectError(ErrorCode::kDataLoss, object.name(),
                            fmt::format("is corrupt in slot {}", GetSlot()));
}

Task<absl::StatusOr<ContentBatch>> Peer::FetchBatch(v1::ReadBatchRequest batch) {
  v1::StoreRequest request;
  *request.mutable_read_batch() = std::move(batch);
  Reply reply = co_await Exchange(std::move(request));
  batch_bytes_ =
      reply.status.ok() ? std::min(2 * batch_bytes_, kMaxBatchReadBytes) : kMinBatchBytes;
  KL_CO_RETURN_IF_ERROR(reply.status);
  const auto& indexes = reply.response.batch_indexes();
  co_return ContentBatch{{indexes.begin(), indexes.end()}, std::move(reply.payload)};
}

}  // namespace keylease::store
