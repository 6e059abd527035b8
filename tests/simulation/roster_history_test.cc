// Metadata nodes that restart and spares that replace others, all at once, on a model of etcd's
// membership. KEYLEASE_SEEDS does not apply: a history takes a few milliseconds.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "metadata/roster.h"
#include "tests/simulation/etcd_model/etcd_model.h"

namespace keylease::simulation {
namespace {

namespace etcd = metadata::etcd;
using std::chrono::milliseconds;

constexpr int kSpareCount = 2;
constexpr uint64_t kSeedCount = 100;
constexpr milliseconds kRequestTimeout{300};

// A change of membership applies at some time after it was requested, even if its caller has timed
// out or crashed. There is always a quorum, which permits more interleavings than etcd does.
class RosterHistory final : public metadata::EtcdAdministrator {
 public:
  RosterHistory(uint64_t seed, int slot_count) : slot_count_(slot_count), simulator_(seed) {
    v1::Roster roster;
    for (int index = 0; index < node_count_; ++index) {
      v1::NodeDescription& node = nodes_.emplace_back();
      node.set_name(fmt::format("metadata-{}", index));
      node.set_etcd_peer_address(node.name());
      if (index >= slot_count_) continue;
      roster.mutable_members()->add_names(node.name());
      AddMember(metadata::GetPeerUrl(node)).set_is_learner(false);
    }
    etcd_.Restore({{metadata::kRosterKey, metadata::EncodeRoster(roster)}});
  }

  // Returns the number of replacements.
  uint64_t Run() {
    etcd_.SetFaultPercent(5);
    for (int count = 0; count < 60; ++count) {
      TaskGroup& tasks =
          node_tasks_[count < node_count_ ? count : simulator_.DrawInteger(node_count_)];
      tasks.CancelTasks();
      tasks.Spawn(RunNode(nodes_[&tasks - node_tasks_.data()]));
      simulator_.RunFor(milliseconds(simulator_.DrawInteger(200)));
    }
    // Without further faults, every slot gets a voter.
    etcd_.SetFaultPercent(0);
    is_stopping_ = true;
    EXPECT_TRUE(simulator_.RunUntil(
        [this] { return !GetRoster().has_vacancy() && ListVoters() == ListNames(); }));
    return GetRoster().members().epoch();
  }

  Task<absl::StatusOr<etcd::RangeResponse>> ReadRange(etcd::RangeRequest request,
                                                      Duration timeout) override {
    return keys_->ReadRange(std::move(request), timeout);
  }
  Task<absl::StatusOr<etcd::TxnResponse>> RunTransaction(etcd::TxnRequest request,
                                                         Duration timeout) override {
    return keys_->RunTransaction(std::move(request), timeout);
  }
  Task<absl::StatusOr<etcd::MemberListResponse>> ListMembers() override {
    return Request<absl::StatusOr<etcd::MemberListResponse>>([this] { return DescribeMembers(); });
  }
  Task<absl::StatusOr<etcd::MemberAddResponse>> AddLearner(std::string peer_url) override {
    using Result = absl::StatusOr<etcd::MemberAddResponse>;
    return Request<Result>([=, this]() -> Result {
      for (const auto& [id, member] : members_) {
        if (member.is_learner() || member.peer_urls(0) == peer_url)
          return absl::FailedPreconditionError("refused");
      }
      etcd::MemberAddResponse response;
      *response.mutable_member() = AddMember(peer_url);
      *response.mutable_members() = DescribeMembers().members();
      return response;
    });
  }
  Task<absl::Status> RemoveMember(uint64_t id) override {
    return Request<absl::Status>([=, this] {
      return members_.erase(id) > 0 ? absl::OkStatus() : absl::NotFoundError("no such member");
    });
  }

 private:
  Task<absl::Status> PromoteLearner(uint64_t id) {
    return Request<absl::Status>([=, this] {
      if (!members_.contains(id)) return absl::NotFoundError("no such member");
      members_.at(id).set_is_learner(false);
      return absl::OkStatus();
    });
  }

  template <typename Result>
  Task<Result> Request(std::function<Result()> apply) {
    Future<Result> result(runtime_);
    requests_.Spawn(ApplyLater(std::move(apply), result.GetPromise()));
    co_return co_await WithTimeout(runtime_, kRequestTimeout, AwaitFuture(std::move(result)));
  }

  template <typename Result>
  Task<void> ApplyLater(std::function<Result()> apply, Promise<Result> promise) {
    co_await runtime_.Sleep(simulator_.DrawDelay(milliseconds(30)));
    promise.SetValue(apply());
    // Of three, one voter would confirm a write on one disk. With four, three logs no longer decide
    // a restart.
    EXPECT_THAT(std::ssize(ListVoters()),
                testing::AllOf(testing::Gt(slot_count_ / 2), testing::Le(slot_count_)))
        << "P2";
  }

  // A node starts with a stopped etcd. As a spare it replaces any node, even a healthy one.
  Task<void> RunNode(v1::NodeDescription node) {
    metadata::RosterEditor editor(*this, nodes_);
    for (uint64_t own_id = 0;; co_await runtime_.Sleep(milliseconds(simulator_.DrawInteger(400)))) {
      const auto stored = co_await ReadValue(metadata::kRosterKey, kRequestTimeout);
      if (!stored.ok()) continue;
      const v1::Roster roster = metadata::ParseRoster(*stored).value();
      if (members_.contains(own_id) && slot_count_ == metadata::kMaxMemberCount && !is_stopping_ &&
          roster.has_vacancy() && simulator_.DrawInteger(4) == 0) {
        co_await IgnoreResult(editor.CancelVacancy(roster));
        continue;
      }
      if (members_.contains(own_id)) {
        co_await IgnoreResult(members_.at(own_id).is_learner() ? PromoteLearner(own_id)
                                                               : editor.AdvanceVacancy(roster));
        continue;
      }
      const bool is_spare = !metadata::FindSlot(roster.members(), node.name());
      if (is_spare && is_stopping_) continue;
      const auto admission = co_await editor.TakeSlot(
          node, is_spare
                    ? roster.members().names(static_cast<int>(simulator_.DrawInteger(slot_count_)))
                    : node.name());
      if (admission.ok()) own_id = admission->learner_id;
    }
  }

  etcd::Member& AddMember(const std::string& peer_url) {
    etcd::Member& member = members_[++last_id_];
    member.set_id(last_id_);
    member.add_peer_urls(peer_url);
    member.set_is_learner(true);
    return member;
  }

  etcd::MemberListResponse DescribeMembers() const {
    etcd::MemberListResponse response;
    for (const auto& [id, member] : members_) *response.add_members() = member;
    return response;
  }

  v1::Roster GetRoster() const {
    return metadata::ParseRoster(etcd_.GetKeys().at(metadata::kRosterKey)).value();
  }

  // These two return peer URLs.
  std::multiset<std::string> ListVoters() const {
    std::multiset<std::string> urls;
    for (const auto& [id, member] : members_) {
      if (!member.is_learner()) urls.insert(member.peer_urls(0));
    }
    return urls;
  }
  std::multiset<std::string> ListNames() const {
    const v1::Roster roster = GetRoster();
    std::multiset<std::string> urls;
    for (const v1::NodeDescription& node : nodes_) {
      if (metadata::FindSlot(roster.members(), node.name()))
        urls.insert(metadata::GetPeerUrl(node));
    }
    return urls;
  }

  const int slot_count_;
  const int node_count_ = slot_count_ + kSpareCount;
  Simulator simulator_;
  EtcdModel etcd_{simulator_};
  Runtime& runtime_ = simulator_.AddNode("supervisors", Role::kMetadata);
  const std::shared_ptr<metadata::EtcdMember> keys_ =
      etcd_.Connect(runtime_, "supervisors").front();
  std::vector<v1::NodeDescription> nodes_;
  std::map<uint64_t, etcd::Member> members_;
  uint64_t last_id_ = 0;
  bool is_stopping_ = false;
  TaskGroup requests_;
  std::array<TaskGroup, metadata::kMaxMemberCount + kSpareCount> node_tasks_;
};

TEST(RosterHistoryTest, KeepsTwoOrThreeVotersAndFillsEverySlot) {
  uint64_t replacement_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    replacement_count += RosterHistory(seed, metadata::kMinMemberCount).Run();
  }
  EXPECT_GT(replacement_count, kSeedCount);
}

TEST(RosterHistoryTest, KeepsThreeOfFiveVotersWhileVacanciesAreCancelled) {
  uint64_t replacement_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    replacement_count += RosterHistory(seed, metadata::kMaxMemberCount).Run();
  }
  EXPECT_GT(replacement_count, kSeedCount);
}

}  // namespace
}  // namespace keylease::simulation
