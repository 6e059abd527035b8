#include "tests/worker/test_store.h"

#include "absl/cleanup/cleanup.h"
#include "base/digest.h"

namespace keylease::test {

class TestStore::Client final : public store::InMemoryObjectStore {
 public:
  Client(Runtime& runtime, TestStore& owner)
      : InMemoryObjectStore(runtime, owner.state_), owner_(owner) {}

 protected:
  Task<absl::StatusOr<Buffer>> ReadBytes(v1::ObjectReference reference, uint64_t offset,
                                         uint64_t length, store::RangeVerifier verify) override {
    while (reference.name() == owner_.paused_name_) {
      ++owner_.paused_read_count_;
      const absl::Cleanup end_pause = [this] { --owner_.paused_read_count_; };
      co_await GetRuntime().Sleep(std::chrono::milliseconds(1));
    }
    co_return co_await InMemoryObjectStore::ReadBytes(reference, offset, length, verify);
  }

  Task<absl::Status> WriteObject(v1::ObjectReference reference, Buffer content) override {
    if (std::exchange(owner_.corrupts_next_write_, false)) {
      const_cast<char&>(content.GetView().back()) ^= 1;
    }
    return InMemoryObjectStore::WriteObject(std::move(reference), std::move(content));
  }

 private:
  TestStore& owner_;
};

v1::ObjectReference TestStore::Put(const std::string& content) {
  v1::ObjectReference reference;
  reference.set_digest(ComputeDigest(content));
  reference.set_name(EncodeHex(reference.digest()));
  reference.set_size(content.size());
  state_->groups.at(0).objects[reference.name()] = {reference, content};
  return reference;
}

std::string& TestStore::GetContent(const v1::ObjectReference& reference) {
  return state_->groups.at(reference.group()).objects.at(reference.name()).content;
}

bool TestStore::HasObject(const std::string& name) const {
  return state_->groups.at(0).objects.contains(name);
}

std::unique_ptr<store::ObjectStore> TestStore::CreateClient(Runtime& runtime) {
  return std::make_unique<Client>(runtime, *this);
}

}  // namespace keylease::test
