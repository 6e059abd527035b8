// One message's share of the job records and audit blocks that full stores have refused.
#pragma once

#include <string>
#include <vector>

#include "keylease/v1/coordinator.pb.h"
#include "net/frames/message.h"

namespace keylease::coordinator {

// Add the objects in the order of their names.
class RefusedPage {
 public:
  // With one more object, a page still fits in one message between shards.
  static constexpr size_t kMaxBytes = net::kMaxHeaderSize / 4;

  explicit RefusedPage(std::string start_after) : start_after_(std::move(start_after)) {}

  const std::string& GetStartAfter() const { return start_after_; }
  // Call it only with an object to add: if it returns false, that is left for a later page.
  bool ReserveObject() {
    has_more_ = byte_count_ >= kMaxBytes;
    return !has_more_;
  }
  void AddObject(uint32_t group, std::string name, std::string content) {
    byte_count_ += name.size() + content.size();
    v1::RefusedObject& object = objects_.emplace_back();
    object.set_group(group);
    object.set_name(std::move(name));
    object.set_content(std::move(content));
  }
  std::vector<v1::RefusedObject>& GetObjects() { return objects_; }

  void MoveTo(v1::GetShardResponse& response) && {
    if (has_more_) response.add_refused_page_ends(objects_.back().name());
    for (v1::RefusedObject& object : objects_) *response.add_refused_objects() = std::move(object);
  }

 private:
  std::string start_after_;
  std::vector<v1::RefusedObject> objects_;
  size_t byte_count_ = 0;
  bool has_more_ = false;
};

}  // namespace keylease::coordinator
