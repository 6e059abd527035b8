// The consortia of one home. Each has its certificate in HOME/consortia/NAME/. A home without that
// directory belongs to a consortium itself.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "client/client.h"
#include "client/studies/consortium.h"

namespace keylease::studies {

inline constexpr char kConsortiumDirectory[] = "consortia";

struct StudyHandle {
  std::shared_ptr<Consortium> consortium;
  Study study;
};

// A `consortium_name` is a tenant's name or identifier. If it is empty, all are considered.
// Thread-safe.
class StudyClient {
 public:
  StudyClient(const std::filesystem::path& home_directory, const client::ClientOptions& options);

  // Ends all current and later calls with CANCELLED.
  void Close();

  // Fails with INVALID_ARGUMENT if there are several.
  absl::StatusOr<std::shared_ptr<Consortium>> GetConsortium(const std::string& consortium_name);
  absl::StatusOr<StudyHandle> JoinStudy(const std::string& consortium_name, const std::string& name,
                                        const std::string& digest);
  // Prefers the consortia in which the home has joined a study of that name.
  absl::StatusOr<StudyHandle> GetStudy(const std::string& consortium_name, const std::string& name);
  // As Consortium::Sync. A failing consortium delays no other. `allows_overlap` covers one study or
  // generation, so it needs `study_name` if several overlap.
  absl::Status Sync(const std::string& consortium_name, const std::string& study_name,
                    bool allows_overlap, SyncReport& report);

 private:
  using Consortia = std::vector<std::shared_ptr<Consortium>>;

  struct Connection {
    std::shared_ptr<client::Client> client;
    std::shared_ptr<Consortium> consortium;
  };

  absl::StatusOr<Consortia> ListConsortia(const std::string& consortium_name);

  const std::filesystem::path home_directory_;
  const client::ClientOptions options_;

  std::mutex mutex_;
  // By tenant identifier.
  std::map<std::string, Connection> connections_;
  bool is_closed_ = false;
};

}  // namespace keylease::studies
