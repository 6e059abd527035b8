#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <random>

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "base/file_io.h"
#include "base/status.h"
#include "metadata/commit_log.h"
#include "metadata/etcd_directory.h"
#include "runtime/asio/socket.h"
#include "tests/metadata/metadata_fixture.h"
#include "tests/support/wait_until.h"

namespace keylease::metadata {
namespace {

using testing::ElementsAre;
using testing::Key;

class SupervisorTest : public MetadataFixture {
 protected:
  void RestartMembers() const {
    StartMembers(members_);
    WaitUntilServing(members_);
  }

  // Leaves all members stopped, with the record "confirmed" on members 0 and 1 only, and with a
  // saved copy of member 1's disk from before that record.
  void WriteToTwoMembersAndCrash() const {
    WriteRecord("base");
    KillMembers({"metadata-2"});
    ASSERT_TRUE(cluster_.GetProcesses().SignalNode("metadata-1", SIGSTOP).ok());
    SaveDisk("metadata-1");
    ASSERT_TRUE(cluster_.GetProcesses().SignalNode("metadata-1", SIGCONT).ok());
    CampaignConfig config = MakeConfig("coordinator-0");
    // With no later write, the log does not yet record this one as committed.
    config.session.heartbeat_interval = std::chrono::hours(1);
    const auto session = RunCampaign(config).value();
    ASSERT_EQ(session->CommitAndWait({Mutation::Put("confirmed", "value")}), absl::OkStatus());
    KillMembers(members_);
  }

  // Starts the two members that lack the record first; stock etcd would let them form a quorum.
  void ExpectRecoveryWaitsForMember0() const {
    StartMembers({"metadata-1", "metadata-2"});
    WaitForDetail("metadata-1", "waiting for the other two");
    WaitForDetail("metadata-2", "waiting for the other two");
    RestartMembers();
    ExpectRecordsOnEveryMember();
  }

  // These are the first steps of member 2's rejoin, which leave two voters.
  void EvictMember2() const {
    KillMembers({"metadata-2"});
    EtcdClient& client = ConnectToMember("metadata-0", Role::kMetadata);
    const std::string peer_url =
        "https://" + cluster_.GetDirectory().FindNode("metadata-2")->etcd_peer_address();
    ASSERT_TRUE(test::WaitUntil([&] {
      const auto list = Await(client.ListMembers()).value_or(etcd::MemberListResponse());
      for (const etcd::Member& member : list.members()) {
        if (member.peer_urls(0) == peer_url) Await(client.RemoveMember(member.id())).IgnoreError();
      }
      return list.members_size() == 2;
    }));
  }

  // Leaves member 0 as a sole voter, and the only other copy of "confirmed" on member 1.
  void StartSoleVoterAfterAWriteToTwoVoters() const {
    WriteRecord("base");
    EvictMember2();
    WriteRecord("confirmed");
    KillMembers(members_);
    StartMembers({"metadata-0"});
    ASSERT_TRUE(cluster_.GetClient().ForceMetadataRecovery().ok());
    WaitForDetail("metadata-0", "second metadata node");
  }

  // The member's etcd exits at every start, as on a disk that fills after its check.
  void StartMemberWithFailingEtcd(const std::string& name) const {
    StartMemberWithWrappedEtcd(name, "exit");
  }

  // The shell runs `commands` before each start of the member's etcd.
  void StartMemberWithWrappedEtcd(const std::string& name, const std::string& commands) const {
    const std::filesystem::path directory = cluster_.GetScratchDirectory();
    const std::string script = "#!/bin/sh\n[ \"$1\" = --version ] || { " + commands + "; }\nexec " +
                               EtcdProcess::FindProgram().value().string() + " \"$@\"\n";
    ASSERT_TRUE(WriteFileAtomically(directory / "etcd", script, S_IRWXU).ok());
    const std::string search_path = std::getenv("PATH");
    setenv("PATH", (directory.string() + ":" + search_path).c_str(), 1);
    StartMembers({name});
    setenv("PATH", search_path.c_str(), 1);
  }

  FileDescriptor OccupyPeerPort(const std::string& name) const {
    const std::string address = cluster_.GetDirectory().FindNode(name)->etcd_peer_address();
    absl::StatusOr<FileDescriptor> listener;
    // The kernel ends the etcd of a killed supervisor asynchronously.
    EXPECT_TRUE(test::WaitUntil([&] { return (listener = ListenOnAddress(address)).ok(); }));
    return std::move(listener).value();
  }

  std::filesystem::path GetLogDirectory(const std::string& name) const {
    return cluster_.GetDirectory().GetDataDirectory(name) / "etcd/member/wal";
  }

  // Moves the stopped member's log to the returned path. Unlike missing permissions, the loop of
  // links in its place also stops the superuser.
  std::filesystem::path MakeLogUnreadable(const std::string& name) const {
    const std::filesystem::path directory = GetLogDirectory(name);
    std::filesystem::path moved_directory = cluster_.GetScratchDirectory() / "wal";
    std::filesystem::rename(directory, moved_directory);
    std::filesystem::create_symlink(directory, directory);
    return moved_directory;
  }

  // The stopped member can then neither start etcd nor rejoin.
  void MakeDiskProbeFail(const std::string& name) const {
    const std::filesystem::path path =
        cluster_.GetDirectory().GetDataDirectory(name) / "disk-probe";
    std::filesystem::remove(path);
    std::filesystem::create_directory(path);
  }

  bool IsLogSuperseded(const std::string& name) const {
    return absl::StrContains(ReadFile(cluster_.GetDirectory().GetLogPath(name)).value(),
                             "etcd_log_superseded");
  }

  void WaitForExits(const std::string& name, int exit_count) const {
    ASSERT_TRUE(test::WaitUntil([&] {
      const std::string log = ReadFile(cluster_.GetDirectory().GetLogPath(name)).value();
      const std::vector<std::string> parts = absl::StrSplit(log, "\"it exited\"");
      return std::ssize(parts) > exit_count;
    }));
  }

  pid_t GetSupervisorPid(const std::string& name) const {
    const v1::NodeDescription node = cluster_.GetDirectory().FindNode(name).value();
    return static_cast<pid_t>(cluster_.GetClient().GetNodeReports({node})[0].status.pid());
  }

  pid_t GetEtcdPid(const std::string& name) const {
    const pid_t supervisor_pid = GetSupervisorPid(name);
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      pid_t pid = 0;
      pid_t parent_pid = 0;
      std::string program;
      std::string state;
      std::ifstream(entry.path() / "stat") >> pid >> program >> state >> parent_pid;
      if (parent_pid == supervisor_pid && program == "(etcd)") return pid;
    }
    throw std::runtime_error(name + " has no etcd process");
  }

  void ExpectRecordsOnEveryMember() const {
    for (const std::string& name : members_) {
      const StoredShard shard = Await(ConnectToMember(name).ReadShard("main")).value();
      EXPECT_EQ(VerifyShard(shard).status(), absl::OkStatus());
      EXPECT_THAT(CommitLog(0, {}).Recover(shard, {}).value(),
                  ElementsAre(Key("base"), Key("confirmed")));
    }
  }
};

TEST_F(SupervisorTest, AdvisesAnEmptyReplacementForALostNodeWhichLosesNothing) {
  WriteRecord("confirmed");
  KillMembers(members_);
  EraseDisk("metadata-0");
  StartMembers({"metadata-1", "metadata-2"});
  WaitForDetail("metadata-1", "start a replacement with its host name and an empty data directory");
  RestartMembers();
  EXPECT_THAT(ReadShard(), ElementsAre(Key("confirmed")));
}

TEST_F(SupervisorTest, EachMemberRejoinsWithAnEmptyDisk) {
  WriteRecord("base");
  WriteRecord("confirmed");
  for (const std::string& name : members_) {
    KillMembers({name});
    EraseDisk(name);
    RestartMembers();
  }
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, KillingTheSupervisorKillsEtcd) {
  const v1::NodeDescription node = cluster_.GetDirectory().FindNode("metadata-0").value();
  EtcdClient& client = ConnectToMember("metadata-0");
  ASSERT_TRUE(Await(client.GetStatus()).ok());
  ASSERT_EQ(kill(cluster_.GetClient().GetNodeReports({node})[0].status.pid(), SIGKILL), 0);
  EXPECT_TRUE(
      test::WaitUntil([&] { return absl::IsUnavailable(Await(client.GetStatus()).status()); }));
}

TEST_F(SupervisorTest, KeepsAConfirmedWriteWhenADiskIsRolledBack) {
  WriteToTwoMembersAndCrash();
  RestoreDisk("metadata-1");
  ExpectRecoveryWaitsForMember0();
}

TEST_F(SupervisorTest, KeepsAConfirmedWriteWhenADiskIsEmptied) {
  WriteToTwoMembersAndCrash();
  EraseDisk("metadata-1");
  ExpectRecoveryWaitsForMember0();
}

TEST_F(SupervisorTest, ReplacesADamagedDatabaseUnderAnIntactLog) {
  WriteToTwoMembersAndCrash();
  std::ofstream(cluster_.GetDirectory().GetDataDirectory("metadata-0") / "etcd/member/snap/db")
      << std::string(1 << 16, 'x');
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, RestartsOnceAPortConflictOnTwoMembersEnds) {
  WriteRecord("base");
  WriteRecord("confirmed");
  KillMembers(members_);
  {
    const FileDescriptor first_listener = OccupyPeerPort("metadata-0");
    const FileDescriptor second_listener = OccupyPeerPort("metadata-1");
    StartMembers(members_);
    WaitForExits("metadata-0", 3);
    WaitForExits("metadata-1", 3);
  }
  WaitUntilServing(members_);
  ExpectRecordsOnEveryMember();
  EXPECT_THAT(ReadFile(cluster_.GetDirectory().GetLogPath("metadata-2")).value(),
              testing::Not(testing::HasSubstr("voters have a usable log")));
}

TEST_F(SupervisorTest, APortConflictDoesNotDiscardTheOnlyCurrentLog) {
  WriteToTwoMembersAndCrash();
  RestoreDisk("metadata-1");
  {
    const FileDescriptor listener = OccupyPeerPort("metadata-0");
    StartMembers(members_);
    WaitForExits("metadata-0", 4);
    WaitForDetail("metadata-0", "Address already in use");
  }
  WaitUntilServing(members_);
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, AnEtcdThatKeepsExitingOnAnIntactDiskLosesNoWriteToAnOldDisk) {
  WriteToTwoMembersAndCrash();
  RestoreDisk("metadata-1");
  {
    // etcd exits while another process has locked its log.
    const FileDescriptor file(
        open((GetLogDirectory("metadata-0") / "0000000000000000-0000000000000000.wal").c_str(),
             O_RDWR | O_CLOEXEC));
    const struct flock lock = {.l_type = F_WRLCK};
    ASSERT_TRUE(test::WaitUntil([&] { return fcntl(file.Get(), F_OFD_SETLK, &lock) == 0; }));
    StartMembers(members_);
    WaitForExits("metadata-0", 2);
    WaitUntilServing(members_);
  }
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, AnUnreadableLogDoesNotCountAsLost) {
  WriteToTwoMembersAndCrash();
  RestoreDisk("metadata-1");
  const std::filesystem::path directory = GetLogDirectory("metadata-0");
  const std::filesystem::path moved_directory = MakeLogUnreadable("metadata-0");
  StartMembers(members_);
  WaitForDetail("metadata-0", "remove the cause");
  WaitForDetail("metadata-1", "to reach a quorum or stop");
  KillMembers({"metadata-0"});
  std::filesystem::remove(directory);
  std::filesystem::rename(moved_directory, directory);
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, ALogOnAHungDiskNeverCountsAsLost) {
  WriteToTwoMembersAndCrash();
  RestoreDisk("metadata-1");
  // Opening a FIFO blocks, like any call on a hung disk.
  const std::filesystem::path paths[] = {
      cluster_.GetDirectory().GetDataDirectory("metadata-0") / "disk-probe",
      GetLogDirectory("metadata-0") / "ffffffffffffffff-ffffffffffffffff.wal"};
  for (const std::filesystem::path& path : paths) {
    std::filesystem::remove(path);
    ASSERT_EQ(mkfifo(path.c_str(), kPrivateFileMode), 0);
  }
  StartMembers(members_);
  WaitForDetail("metadata-0", "has not responded");
  // Longer than a damaged file system delays a restart.
  std::this_thread::sleep_for(std::chrono::seconds(38));
  KillMembers({"metadata-0"});
  for (const std::filesystem::path& path : paths) std::filesystem::remove(path);
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, AnEmptyOwnerFileDoesNotDiscardTheLog) {
  WriteToTwoMembersAndCrash();
  RestoreDisk("metadata-1");
  std::ofstream(cluster_.GetDirectory().GetDataDirectory("metadata-0") / "etcd/node-name").close();
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, AnUnreadableLogIsNotErasedInFavorOfARetainedOne) {
  const std::filesystem::path directory = cluster_.GetScratchDirectory() / "etcd";
  const std::filesystem::path log_directory = directory / "member/wal";
  for (const EtcdStartMode mode : {EtcdStartMode::kJoin, EtcdStartMode::kSoleVoter}) {
    std::filesystem::remove_all(directory);
    std::filesystem::create_directories(log_directory.parent_path());
    std::filesystem::create_directories(GetRetainedDirectory(directory));
    std::filesystem::create_symlink(log_directory, log_directory);
    EXPECT_FALSE(PrepareDirectory(directory, mode, /*min_term=*/0, /*voter_count=*/1).ok());
    EXPECT_TRUE(std::filesystem::is_symlink(log_directory));
  }
}

TEST(LogErrorTest, AnErrorThatSaysNothingAboutTheDataIsNoLoss) {
  for (const int error_number : {EACCES, EMFILE, ENOMEM, ESTALE, ETIMEDOUT}) {
    const absl::Status status = MakeFileError("read", "log", error_number);
    EXPECT_FALSE(IsLogLost(status) || IsFileSystemDamage(status)) << status;
  }
  EXPECT_TRUE(IsLogLost(MakeFileError("read", "log", ENOENT)));
  EXPECT_TRUE(IsLogLost(MakeError(ErrorCode::kDataLoss, "damaged")));
  EXPECT_TRUE(IsFileSystemDamage(MakeFileError("read", "log", EIO)));
}

TEST_F(SupervisorTest, AnUnreadableLogThatIsSupersededDoesNotPreventARestart) {
  WriteRecord("base");
  KillMembers({"metadata-0"});
  MakeLogUnreadable("metadata-0");
  MakeDiskProbeFail("metadata-0");
  StartMembers({"metadata-0"});
  ASSERT_TRUE(test::WaitUntil([&] { return IsLogSuperseded("metadata-0"); }));
  const std::vector<std::string> others = {"metadata-1", "metadata-2"};
  KillMembers({"metadata-1"});
  SaveDisk("metadata-1");
  StartMembers({"metadata-1"});
  WaitUntilServing(others);
  WriteRecord("confirmed");
  KillMembers(others);
  RestoreDisk("metadata-1");
  StartMembers(others);
  WaitUntilServing(others);
  EXPECT_THAT(ReadShard(), ElementsAre(Key("base"), Key("confirmed")));
}

TEST_F(SupervisorTest, ASoleVoterDoesNotSupersedeALog) {
  StartSoleVoterAfterAWriteToTwoVoters();
  MakeDiskProbeFail("metadata-1");
  StartMembers({"metadata-1"});
  WaitForDetail("metadata-1", "cannot rejoin yet");
  EXPECT_FALSE(IsLogSuperseded("metadata-1"));
  StartMembers({"metadata-2"});
  EXPECT_TRUE(test::WaitUntil([&] { return IsLogSuperseded("metadata-1"); }));
}

TEST_F(SupervisorTest, ALogThatStaysUnreadableDoesNotPreventARestart) {
  WriteToTwoMembersAndCrash();
  const std::filesystem::path directory = GetLogDirectory("metadata-0");
  std::filesystem::remove_all(directory);
  std::filesystem::create_symlink(directory, directory);
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, ANodeWithAnUnreadableLogJoinsASoleVoterBesideAnUnwritableDisk) {
  WriteRecord("base");
  KillMembers(members_);
  MakeLogUnreadable("metadata-0");
  MakeDiskProbeFail("metadata-2");
  StartMembers(members_);
  WaitUntilServing({"metadata-0", "metadata-1"});
  EXPECT_THAT(ReadShard(), ElementsAre(Key("base")));
}

TEST_F(SupervisorTest, ALogWhoseReadErrorsTakeLongDoesNotPreventARestart) {
  WriteToTwoMembersAndCrash();
  // Each read of the log waits for a writer of the second FIFO, and then fails at the loop of
  // links.
  const std::filesystem::path directory = GetLogDirectory("metadata-0");
  const std::filesystem::path fifo_paths[] = {
      cluster_.GetDirectory().GetDataDirectory("metadata-0") / "disk-probe", directory / "e.wal"};
  for (const std::filesystem::path& path : fifo_paths) {
    std::filesystem::remove(path);
    ASSERT_EQ(mkfifo(path.c_str(), kPrivateFileMode), 0);
  }
  std::filesystem::create_symlink(directory / "f.wal", directory / "f.wal");
  const std::jthread writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(std::chrono::seconds(7));
      const FileDescriptor file(open(fifo_paths[1].c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    }
  });
  StartMembers(members_);
  WaitUntilServing({"metadata-1", "metadata-2"});
  EXPECT_THAT(ReadShard(), ElementsAre(Key("base"), Key("confirmed")));
  KillMembers({"metadata-0"});
}

// The unreadable disk counts as corrupt, so there are two bad disks.
TEST_F(SupervisorTest, KnownIssueLastingReadErrorsBesideAnOldDiskLoseAWrite) {
  WriteToTwoMembersAndCrash();
  RestoreDisk("metadata-1");
  MakeLogUnreadable("metadata-0");
  StartMemberWithFailingEtcd("metadata-0");
  StartMembers({"metadata-1", "metadata-2"});
  WaitUntilServing({"metadata-1", "metadata-2"});
  const bool is_lost = !ReadShard().contains("confirmed");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lost), "is_lost");

  // The log stays until its replacement votes.
  const std::filesystem::path kept_directory =
      cluster_.GetDirectory().GetDataDirectory("metadata-0") / "etcd-unreadable";
  WaitForExits("metadata-0", 2);
  EXPECT_TRUE(std::filesystem::is_symlink(kept_directory / "member/wal"));
  KillMembers({"metadata-0"});
  RestartMembers();
  EXPECT_TRUE(test::WaitUntil([&] { return !std::filesystem::exists(kept_directory); }));
}

TEST_F(SupervisorTest, TheOverrideNeverChoosesOneOfTwoCorruptDatabases) {
  WriteRecord("base");
  WriteRecord("confirmed");
  // The read waits until this member has the record.
  ASSERT_TRUE(Await(ConnectToMember("metadata-2").ReadShard("main")).ok());
  KillMembers(members_);
  for (const char* name : {"metadata-0", "metadata-1"}) {
    std::ofstream(cluster_.GetDirectory().GetDataDirectory(name) / "etcd/member/snap/db")
        << std::string(1 << 16, 'x');
  }
  StartMembers(members_);
  WaitForExits("metadata-0", 2);
  WaitForExits("metadata-1", 2);
  absl::StatusOr<deployment::ClusterClient::MetadataRecovery> recovery;
  ASSERT_TRUE(test::WaitUntil(
      [&] { return (recovery = cluster_.GetClient().ForceMetadataRecovery()).ok(); }));
  ASSERT_EQ(recovery->node_name, "metadata-2");
  WaitUntilServing(members_);
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, TheOverrideRefusesWhileARunningNodeDoesNotRespond) {
  WriteRecord("base");
  KillMembers({"metadata-0"});
  WriteRecord("confirmed");
  KillMembers({"metadata-2"});
  ASSERT_TRUE(cluster_.GetProcesses().SignalNode("metadata-1", SIGSTOP).ok());
  StartMembers({"metadata-0"});
  EXPECT_THAT(cluster_.GetClient().ForceMetadataRecovery().status().ToString(),
              testing::HasSubstr("metadata-1 is running but does not respond"));
  ASSERT_TRUE(cluster_.GetProcesses().SignalNode("metadata-1", SIGCONT).ok());
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, TheOverrideRefusesWhileAQuorumIsOnlyPaused) {
  WriteRecord("base");
  // Without the third supervisor, the other two never stop their stalled members.
  KillMembers({"metadata-2"});
  WriteRecord("confirmed");
  const std::array pids = {GetEtcdPid("metadata-0"), GetEtcdPid("metadata-1")};
  for (const pid_t pid : pids) ASSERT_EQ(kill(pid, SIGSTOP), 0);
  EXPECT_THAT(cluster_.GetClient().ForceMetadataRecovery().status().ToString(),
              testing::HasSubstr("has a quorum or can regain it"));
  for (const pid_t pid : pids) kill(pid, SIGCONT);
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, RecoversWhenOneOfTwoVotersIsEmptiedDuringARejoin) {
  WriteRecord("base");
  EvictMember2();
  EraseDisk("metadata-2");
  WriteRecord("confirmed");
  KillMembers({"metadata-1"});
  EraseDisk("metadata-1");
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, AMemberThatFailsToJoinASoleVoterKeepsTheSecondCopy) {
  StartSoleVoterAfterAWriteToTwoVoters();
  StartMemberWithFailingEtcd("metadata-1");
  WaitForExits("metadata-1", 2);
  KillMembers(members_);
  EraseDisk("metadata-0");
  RestartMembers();
  ExpectRecordsOnEveryMember();
  for (const std::string& name : members_) {
    const auto path = GetRetainedDirectory(cluster_.GetDirectory().GetDataDirectory(name) / "etcd");
    EXPECT_TRUE(test::WaitUntil([&] { return !std::filesystem::exists(path); })) << name;
  }
}

TEST_F(SupervisorTest, AMemberThatCannotRunEtcdLeavesASoleVoterToAnother) {
  StartSoleVoterAfterAWriteToTwoVoters();
  const FileDescriptor listener = OccupyPeerPort("metadata-1");
  StartMembers({"metadata-1"});
  WaitForDetail("metadata-1", "Address already in use");
  StartMembers({"metadata-2"});
  WaitUntilServing({"metadata-0", "metadata-2"});
  EXPECT_THAT(ReadShard(), ElementsAre(Key("base"), Key("confirmed")));
}

TEST_F(SupervisorTest, ASoleVoterExpiresTheVacancyOfAJoinerThatIsLost) {
  StartSoleVoterAfterAWriteToTwoVoters();
  StartMemberWithFailingEtcd("metadata-1");
  WaitForExits("metadata-1", 1);
  KillMembers({"metadata-1"});
  StartMembers({"metadata-2"});
  WaitUntilServing({"metadata-0", "metadata-2"});
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, ALearnerThatKeepsWritingIsNotRestarted) {
  KillMembers({"metadata-2"});
  const std::string path = cluster_.GetDirectory().GetDataDirectory("metadata-2") / "etcd/progress";
  // A member stops after 12 s without a quorum.
  StartMemberWithWrappedEtcd("metadata-2",
                             "for second in $(seq 15); do touch " + path + "; sleep 1; done");
  WaitUntilServing(members_);
  EXPECT_THAT(ReadFile(cluster_.GetDirectory().GetLogPath("metadata-2")).value(),
              testing::Not(testing::HasSubstr("it has not reached a quorum")));
}

TEST_F(SupervisorTest, ACopyOfAnotherNodesDiskDoesNotVote) {
  WriteToTwoMembersAndCrash();
  EraseDisk("metadata-1");
  std::filesystem::copy(cluster_.GetDirectory().GetDataDirectory("metadata-0"),
                        cluster_.GetDirectory().GetDataDirectory("metadata-1"),
                        std::filesystem::copy_options::recursive);
  RestartMembers();
  ExpectRecordsOnEveryMember();
  EXPECT_THAT(ReadFile(cluster_.GetDirectory().GetLogPath("metadata-1")).value(),
              testing::HasSubstr("is a copy of the directory of node"));
}

TEST_F(SupervisorTest, TheOnlyCurrentLogIsCopiedFromADiskThatTakesNoWrites) {
  WriteToTwoMembersAndCrash();
  RestoreDisk("metadata-1");
  // Unlike missing permissions, this also fails the superuser's probe.
  const std::filesystem::path probe_path =
      cluster_.GetDirectory().GetDataDirectory("metadata-0") / "disk-probe";
  std::filesystem::remove(probe_path);
  std::filesystem::create_directory(probe_path);
  StartMembers(members_);
  WaitUntilServing({"metadata-1", "metadata-2"});
  EXPECT_THAT(ReadShard(), ElementsAre(Key("base"), Key("confirmed")));
  WaitForDetail("metadata-0", "disk-probe");
  std::filesystem::remove(probe_path);
  WaitUntilServing(members_);
  ExpectRecordsOnEveryMember();
}

TEST_F(SupervisorTest, EmptyDisksNeverCreateACluster) {
  KillMembers(members_);
  for (const std::string& name : members_) EraseDisk(name);
  StartMembers(members_);
  for (const std::string& name : members_) WaitForDetail(name, "no metadata node has a usable log");
}

TEST_F(SupervisorTest, TwoEmptyDisksNeedTheOverrideWhichKeepsTheLastWrite) {
  WriteToTwoMembersAndCrash();
  EraseDisk("metadata-1");
  EraseDisk("metadata-2");
  StartMembers(members_);
  WaitForDetail("metadata-0", "only 1 of 3 voters");
  const auto recovery = cluster_.GetClient().ForceMetadataRecovery().value();
  EXPECT_EQ(recovery.node_name, "metadata-0");
  EXPECT_THAT(recovery.omission_reasons, ElementsAre(Key("metadata-1"), Key("metadata-2")));
  WaitUntilServing(members_);
  ExpectRecordsOnEveryMember();
  EXPECT_TRUE(HasErrorCode(cluster_.GetClient().ForceMetadataRecovery().status(),
                           ErrorCode::kFailedPrecondition));
}

TEST_F(SupervisorTest, TheOverrideNeverRepeatsAnEpochThatItLost) {
  WriteRecord("base");
  KillMembers({"metadata-0"});
  uint64_t lost_epoch = 0;
  for (int count = 0; count < 3; ++count) lost_epoch = BecomeLeader("coordinator-0")->GetEpoch();
  KillMembers({"metadata-1", "metadata-2"});
  EraseDisk("metadata-1");
  EraseDisk("metadata-2");
  StartMembers(members_);
  WaitForDetail("metadata-0", "only 1 of 3 voters");
  ASSERT_TRUE(cluster_.GetClient().ForceMetadataRecovery().ok());
  const uint64_t recovered_epoch = BecomeLeader("coordinator-0")->GetEpoch();
  EXPECT_GT(recovered_epoch, lost_epoch);
  EXPECT_LT(BecomeLeader("coordinator-0")->GetEpoch(), recovered_epoch + 100);
}

TEST_F(SupervisorTest, SoleVoterRefusesWritesUntilASecondMemberJoins) {
  WriteToTwoMembersAndCrash();
  StartMembers({"metadata-0"});
  ASSERT_TRUE(cluster_.GetClient().ForceMetadataRecovery().ok());
  WaitForDetail("metadata-0", "second metadata node");
  EXPECT_THAT(CompareAndSwap(ReadLeaderRecord(), "next", {}, {}).ToString(),
              testing::HasSubstr("too many operations"));
  StartMembers({"metadata-2"});
  WriteRecord("confirmed");
  RestartMembers();
  ExpectRecordsOnEveryMember();
}

// Crashes overlap rejoins and restarts. KEYLEASE_FAULT_ROUNDS makes the test longer.
TEST_F(SupervisorTest, RandomCrashesUnderLoadLoseNoConfirmedWrite) {
  std::atomic<size_t> confirmed_count = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    const CampaignConfig config = MakeConfig("coordinator-0");
    const auto session = RunCampaign(config).value();
    // A lost write would also revert the leader record and so end the session.
    while (!stop.stop_requested()) {
      ASSERT_EQ(session->CommitAndWait({Mutation::Put(std::to_string(confirmed_count), "value")}),
                absl::OkStatus());
      ++confirmed_count;
    }
  });
  const char* const rounds_variable = std::getenv("KEYLEASE_FAULT_ROUNDS");
  const int round_count = rounds_variable != nullptr ? std::stoi(rounds_variable) : 4;
  std::mt19937 random(round_count);
  for (int round = 0; round < round_count && !HasFailure(); ++round) {
    const std::string& victim = members_[random() % 3];
    const bool is_rollback = random() % 2 == 0;
    KillMembers({victim});
    if (is_rollback) SaveDisk(victim);
    for (int crash = 0; crash < 3; ++crash) {
      StartMembers(members_);
      std::this_thread::sleep_for(std::chrono::milliseconds(random() % 900));
      KillMembers({members_[random() % 3], members_[random() % 3]});
    }
    KillMembers({victim});
    is_rollback ? RestoreDisk(victim) : EraseDisk(victim);
    RestartMembers();
    const size_t earlier_count = confirmed_count;
    ASSERT_TRUE(
        test::WaitUntil([&] { return confirmed_count > earlier_count + 20 || HasFailure(); }));
  }
  writer = {};
  EXPECT_EQ(ReadShard().size(), confirmed_count);
}

}  // namespace
}  // namespace keylease::metadata
