#include "store/replica/peer.h"

#include "base/digest.h"
#include "runtime/await.h"

namespace keylease::store {

absl::StatusOr<v1::StoreResponse> Peer::Call(v1::StoreRequest request) {
  auto reply = AwaitResult<Reply>([&](auto done) { CallAsync(std::move(request), done); });
  KL_RETURN_IF_ERROR(reply.status);
  return std::move(reply.response);
}

void Peer::FetchAsync(const v1::StoredObject& object, StoreClient::Callback<std::string> done) {
  v1::StoreRequest request;
  request.mutable_read()->set_name(object.name());
  request.mutable_read()->set_digest(object.digest());
  request.mutable_read()->set_length(object.size());
  CallAsync(std::move(request), [this, object, done = std::move(done)](Reply reply) {
    if (!reply.status.ok()) return done(reply.status);
    if (ComputeDigest(reply.payload) == object.digest()) return done(std::move(reply.payload));
    v1::StoreRequest repair;
    repair.set_repair(object.name());
    CallAsync(std::move(repair), [](const Reply&) {});
    done(MakeObjectError(ErrorCode::kDataLoss, object.name(),
                         "is corrupt at " + channel_.GetAddress()));
  });
}

void Peer::CallAsync(v1::StoreRequest request, const std::function<void(Reply)>& done) {
  request.set_group(group_);
  request.set_slot(slot_);
  const absl::Status status = SendRequest(channel_, request, nullptr, done);
  if (!status.ok()) done({status});
}

}  // namespace keylease::store
