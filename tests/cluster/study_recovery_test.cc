// A study across crashes, a move, a restore and deletions. KEYLEASE_STUDY_HOME_COUNT sets the
// homes.
#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "client/audit_reader.h"
#include "client/client.h"
#include "deployment/authority/tenants.h"
#include "deployment/topology/pid_file.h"
#include "tests/cluster/backup_fixture.h"
#include "tests/studies/test_consortium.h"

namespace keylease::studies {
namespace {

namespace fs = std::filesystem;
using test::ThrowIfError;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

size_t GetHomeCount() {
  const char* text = std::getenv("KEYLEASE_STUDY_HOME_COUNT");
  return text == nullptr ? 4 : std::stoul(text);
}

// The resident writable pages of a process that this one has started.
std::string ReadProcessMemory(pid_t process_id) {
  const auto page_size = sysconf(_SC_PAGESIZE);
  std::ifstream maps(fmt::format("/proc/{}/maps", process_id));
  const FileDescriptor page_map(
      open(fmt::format("/proc/{}/pagemap", process_id).c_str(), O_RDONLY));
  const FileDescriptor memory(open(fmt::format("/proc/{}/mem", process_id).c_str(), O_RDONLY));
  std::string content;
  std::string page(page_size, 0);
  for (std::string line; std::getline(maps, line);) {
    if (line.find(" rw-p ") == std::string::npos) continue;
    size_t length = 0;
    off_t address = std::stoll(line, &length, 16);
    const off_t size = std::stoll(line.substr(length + 1), nullptr, 16) - address;
    // Larger mappings are a sanitizer's.
    if (size > off_t{1} << 32) continue;
    std::vector<uint64_t> flags(size / page_size);
    if (pread(page_map.Get(), flags.data(), 8 * flags.size(), 8 * (address / page_size)) < 0)
      continue;
    for (const uint64_t flag : flags) {
      if (flag >> 63 != 0 && pread(memory.Get(), page.data(), page.size(), address) > 0)
        content += page;
      address += page_size;
    }
  }
  return content;
}

class StudyRecoveryTest : public test::BackupFixture {
 protected:
  StudyRecoveryTest() : BackupFixture(MakeOptions()) {
    sites_.GenerateKeys(holders_, is_large_ ? 3 : 2);
  }

  static deployment::LocalClusterOptions MakeOptions() {
    deployment::LocalClusterOptions options;
    options.worker_count = 1;
    options.shard_count = 2;
    return options;
  }

  std::vector<std::string> ReadShares(const Study& study) const {
    std::vector<std::string> shares;
    const Round round = Round::Load(*board_, study, 1).value();
    shares.reserve(round.shares.size());
    for (const auto& [index, message] : round.shares) {
      shares.push_back(message.body.share().SerializeAsString() +
                       board_->ReadPayloads(study.GetName(), 1, {message.GetPath()}).value()[0]);
    }
    return shares;
  }

  // By action, the distinct details of a study's events.
  std::map<std::string, std::set<std::string>> ListEvents(const std::string& study_name) const {
    std::map<std::string, std::set<std::string>> events;
    const client::AuditPage page = client::ListAuditEvents(client_->GetGatewayPool(), {}).value();
    for (const auto& [id, event] : page.events) {
      if (event.target() != study_name) continue;
      events[client::GetActionName(event.action())].insert(event.detail());
    }
    return events;
  }

  // Whether a new backup, which copies every object of the stores, has one with this name.
  bool HasStoredObject(std::string_view name_part) const {
    fs::remove_all(other_backup_);
    ThrowIfError(BackUpTo(other_backup_));
    const auto directory = deployment::BackupDirectory::OpenForWriting(other_backup_).value();
    const v1::BackupIndex index = directory.ReadIndex().value();
    for (const std::string& digest : index.page_digests()) {
      const v1::BackupPage page = directory.ReadPage(digest).value();
      for (const v1::StoredObject& object : page.objects()) {
        if (object.name().find(name_part) != std::string::npos) return true;
      }
    }
    return false;
  }

  const bool is_large_ = GetHomeCount() >= 7;
  const Indexes everyone_ = MakeRange(0, GetHomeCount());
  const Indexes holders_ = MakeRange(0, is_large_ ? 7 : 4);
  const std::shared_ptr<client::Client> client_ =
      client::Client::Open(cluster_.CreateTenant("network"),
                           {.retry = {.unavailable_timeout = std::chrono::minutes(3)}})
          .value();
  const std::shared_ptr<Board> board_ = CreateGatewayBoard(client_);
  const TestConsortium sites_{board_, "network", everyone_.size()};
};

TEST_F(StudyRecoveryTest, SurvivesCrashesAMoveAndARestoreWithTheSameShares) {
  const auto restart_nodes = [&](Role role) {
    ThrowIfError(cluster_.GetProcesses().KillNodes(test::ListNodeNames(cluster_, role)));
    ThrowIfError(cluster_.GetProcesses().StartNodes(test::ListNodeNames(cluster_, role)));
  };
  const Study study = sites_.StartStudy("sum", {0});
  ThrowIfError(BackUpTo(backup_));
  restart_nodes(Role::kCoordinator);
  for (const size_t site : everyone_) ThrowIfError(sites_.Contribute(study, site));
  ThrowIfError(cluster_.GetClient().MoveTenant("network", 0));
  ThrowIfError(cluster_.GetClient().MoveTenant("network", 1));
  restart_nodes(Role::kGateway);
  for (const size_t site : holders_) {
    // The coordinators are killed during the holder's calls, or just before or after them.
    auto restart = std::async(std::launch::async, restart_nodes, Role::kCoordinator);
    sites_.SyncSites({site});
    restart.get();
  }
  sites_.SyncSites(holders_);
  EXPECT_EQ(sites_.OpenSites(study).value(), everyone_);
  auto events = ListEvents("sum");
  const std::vector<std::string> shares = ReadShares(study);
  EXPECT_THAT(events["create_study"], SizeIs(1));
  EXPECT_THAT(events["contribute"], SizeIs(everyone_.size()));
  EXPECT_THAT(events["contribute"], ::testing::Contains("rounds/sum/01/contribution-001 by site1"));
  EXPECT_THAT(events["close_round"], SizeIs(1));
  EXPECT_THAT(events["approve_round"], SizeIs(study.GetCommittee().GetQuorum()));
  EXPECT_THAT(events["release_share"], SizeIs(shares.size()));
  EXPECT_THAT(events["read_study"], Not(IsEmpty()));

  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_THAT(sites_.OpenSite(0)->GetStatus(study)->waiting_for, SizeIs(everyone_.size() - 1));
  // In this order, other holders release the shares.
  sites_.SyncSites({everyone_.rbegin(), everyone_.rend()});
  EXPECT_EQ(sites_.OpenSites(study).value(), everyone_);
  EXPECT_TRUE(ReadShares(study) == shares);
}

// A pass ends in every store group before the next one starts.
TEST_F(StudyRecoveryTest, ABackupCopiesPayloadsInAPassAfterTheMessages) {
  sites_.StartStudy("sum", everyone_);
  ThrowIfError(BackUpTo(backup_));
  const auto directory = deployment::BackupDirectory::OpenForReading(backup_).value();
  const v1::BackupIndex index = directory.ReadIndex().value();
  std::map<std::string, std::set<int>> pages_by_name_part;
  for (int page_index = 0; page_index < index.page_digests_size(); ++page_index) {
    const v1::BackupPage page = directory.ReadPage(index.page_digests(page_index)).value();
    for (const v1::StoredObject& object : page.objects()) {
      for (const char* part : {"/messages/", "/payloads/"}) {
        if (object.name().find(part) != std::string::npos) {
          pages_by_name_part[part].insert(page_index);
        }
      }
    }
  }
  EXPECT_LT(*pages_by_name_part.at("/messages/").rbegin(),
            *pages_by_name_part.at("/payloads/").begin());
}

// Release 0.5.0 wrote such snapshots.
TEST_F(StudyRecoveryTest, HoldersRepeatTheSharesWhosePayloadsASnapshotLacks) {
  const Study study = sites_.StartStudy("sum", everyone_);
  sites_.SyncSites(holders_);
  ThrowIfError(BackUpTo(backup_));
  CopyBackupWithout("/payloads/rounds/sum/01/share-");
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  sites_.SyncSites(holders_);
  EXPECT_EQ(sites_.OpenSites(study).value(), everyone_);
}

TEST_F(StudyRecoveryTest, ABackupIsRefusedIfTheStoresHaveLostAPayload) {
  sites_.StartStudy("sum", everyone_);
  sites_.SyncSites(holders_);
  ThrowIfError(BackUpTo(backup_));
  CopyBackupWithout("/payloads/rounds/sum/01/contribution-001");
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  ExpectRefusedBackup("study sum of tenant network", ErrorCode::kDataLoss);
  ThrowIfError(board_->DeleteStudy("sum"));
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

// The tenant first overflowed to group 1 after the backup had copied its record.
TEST_F(StudyRecoveryTest, ARestoreFindsPayloadsInAGroupThatTheTenantsRecordLacks) {
  const Study study = sites_.StartStudy("sum", everyone_);
  sites_.SyncSites(holders_);
  const fs::path& path = cluster_.GetDirectory().GetPath();
  const auto processes = deployment::LocalCluster::Start(path, {.store_group_count = 2},
                                                         cluster_.GetProcesses().GetLaunchOptions())
                             .value();
  const v1::BackupIndex index = deployment::BackUpCluster(processes->GetClient(), backup_).value();
  CopyBackupWithout("/payloads/");
  {
    const auto directory = deployment::BackupDirectory::OpenForWriting(other_backup_).value();
    v1::BackupPage payloads;
    payloads.set_group(1);
    for (const std::string& digest : index.page_digests()) {
      const v1::BackupPage page = directory.ReadPage(digest).value();
      for (const v1::StoredObject& object : page.objects()) {
        if (object.name().find("/payloads/") != std::string::npos) *payloads.add_objects() = object;
      }
    }
    v1::BackupIndex changed = directory.ReadIndex().value();
    const std::string bytes = payloads.SerializeAsString();
    changed.add_page_digests(ComputeDigest(bytes));
    ThrowIfError(directory.WriteContent(ComputeDigest(bytes), bytes));
    ThrowIfError(directory.AddSnapshot(changed).status());
  }
  ThrowIfError(processes->KillAllNodes());
  fs::remove_all(path / "data");
  EXPECT_EQ(deployment::RestoreCluster(processes->GetClient(), other_backup_,
                                       processes->GetLaunchOptions())
                .status(),
            absl::OkStatus());
  EXPECT_THAT(sites_.OpenSites(study).value_or(Indexes()), everyone_);
  ThrowIfError(processes->KillAllNodes());
}

TEST_F(StudyRecoveryTest, NewHoldersRefuseAnOverlapWithAStudyThatARestoreHasLost) {
  ThrowIfError(BackUpTo(backup_));
  const Study lost = sites_.StartStudy("lost", everyone_);
  sites_.SyncSites(holders_);
  ASSERT_EQ(sites_.OpenSites(lost).value(), everyone_);
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));

  const TestConsortium successors(board_, "network", 3);
  const Indexes new_holders = MakeRange(0, 3);
  successors.GenerateKeys(new_holders, 2);
  EXPECT_THAT(CreateStudy(*board_, sites_.MakeOptions("early", everyone_)).status(),
              HasError(ErrorCode::kFailedPrecondition, "generation 2 waits"));
  sites_.SyncSites(holders_);
  successors.SyncSites(new_holders);
  const Study subset = sites_.StartStudy("subset", MakeRange(1, everyone_.size()));
  ThrowIfError(CloseStudy(*board_, subset, /*allows_overlap=*/true));
  EXPECT_THAT(successors.SyncSites(new_holders), SizeIs(3));
  const Study repeated = sites_.StartStudy("repeated", everyone_);
  successors.SyncSites(new_holders);
  EXPECT_EQ(sites_.OpenSites(repeated).value(), everyone_);
}

TEST_F(StudyRecoveryTest, TheQuotaAndDeletionsCoverStudies) {
  const Study study = sites_.StartStudy("first", everyone_);
  sites_.SyncSites(holders_);
  v1::UpdateTenantRequest update;
  update.set_name("network");
  update.mutable_settings()->set_result_quota_bytes(study.GetReservedBytes() * 3 / 2);
  ThrowIfError(cluster_.GetClient().UpdateTenant(update).status());
  const StudyOptions second = sites_.MakeOptions("second", everyone_);
  EXPECT_THAT(CreateStudy(*board_, second).status(),
              HasError(ErrorCode::kLimitExceeded, "result quota"));
  EXPECT_TRUE(HasStoredObject("/first/"));

  for (int repetition = 0; repetition < 2; ++repetition) ThrowIfError(board_->DeleteStudy("first"));
  EXPECT_THAT(board_->DeleteStudy("second"), HasError(ErrorCode::kNotFound, "study second"));
  EXPECT_THAT(CreateStudy(*board_, sites_.MakeOptions("first", everyone_)).status(),
              HasError(ErrorCode::kDeleted, "stays used"));
  sites_.SyncSites(everyone_);
  EXPECT_FALSE(HasStoredObject("/first/"));
  EXPECT_FALSE(fs::exists(sites_.GetHome(0) / "studies/network/contributions/first"));
  EXPECT_THAT(ListEvents("first")["delete_study"], SizeIs(1));

  // The history outlasts the study.
  const Study later = sites_.StartStudy("second", MakeRange(1, everyone_.size()));
  EXPECT_THAT(CloseStudy(*board_, later, false),
              HasError(ErrorCode::kFailedPrecondition, "only site0"));
  ThrowIfError(deployment::DeleteTenant(cluster_.GetClient(), "network"));
  EXPECT_FALSE(HasStoredObject("/studies/"));
}

TEST_F(StudyRecoveryTest, NoServerHasASeedAContributionOrATotal) {
  const Study study = sites_.StartStudy("sum", {});
  const auto encode = [](Word word) {
    return std::string(reinterpret_cast<const char*>(&word), kWordSize);
  };
  std::set<std::string> secrets;
  Word total = 0;
  for (const size_t site : everyone_) {
    // All of its bits are significant, so no other data matches it.
    const double value = 1e9 * std::log(static_cast<double>(site + 2));
    const auto consortium = sites_.OpenSite(site);
    ThrowIfError(consortium->JoinStudy("sum", EncodeHex(study.GetDigest())).status());
    ThrowIfError(consortium->ContributeValues(study, std::vector{value, value}));
    total += EncodeReal(value);
    const MemberKeys keys = sites_.LoadKeys(site);
    secrets.insert({encode(EncodeReal(value)), {keys.seed.bytes.begin(), keys.seed.bytes.end()}});
    if (site >= holders_.size()) continue;
    const auto seeds = OpenSubkeys(study.GetCommittee(), study.GetDeals(), keys, site).value();
    for (const auto& [index, seed] : seeds) {
      secrets.emplace(seed.bytes.begin(), seed.bytes.end());
    }
  }
  secrets.insert(encode(total));
  sites_.SyncSites(holders_);
  ASSERT_TRUE(sites_.OpenSite(0)->GetResult(study, /*waits=*/false).ok());

  const std::string masked =
      board_->ReadPayloads("sum", 1, {GetRoundPrefix("sum", 1) + "contribution-000"}).value()[0];
  // Returns whether `content` has what the servers do receive.
  const auto search = [&](const std::string& content, const std::string& location) {
    const auto contains = [&](const std::string& bytes) {
      return memmem(content.data(), content.size(), bytes.data(), bytes.size()) != nullptr;
    };
    for (const std::string& secret : secrets) {
      EXPECT_FALSE(contains(secret) || contains(EncodeHex(secret))) << location;
    }
    return contains(masked);
  };
  int match_count = 0;
  for (const Role role : {Role::kGateway, Role::kCoordinator, Role::kStore}) {
    for (const std::string& name : test::ListNodeNames(cluster_, role)) {
      const pid_t process_id =
          deployment::FindPidFileHolder(cluster_.GetDirectory().GetPidPath(name)).value_or(0);
      match_count += search(ReadProcessMemory(process_id), name) ? 1 : 0;
    }
  }
  EXPECT_GT(match_count, 0) << "the search has not seen the servers' memory";
  ThrowIfError(cluster_.GetProcesses().StopAllNodes());
  match_count = 0;
  for (const auto& entry : fs::recursive_directory_iterator(cluster_.GetDirectory().GetPath())) {
    if (!entry.is_regular_file()) continue;
    match_count += search(ReadFile(entry.path()).value(), entry.path()) ? 1 : 0;
  }
  EXPECT_GT(match_count, 0) << "the search has not seen the servers' disks";
}

}  // namespace
}  // namespace keylease::studies
