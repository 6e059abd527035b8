// The facilities that all parts of an active coordinator share.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "keylease/v1/coordinator.pb.h"
#include "metadata/cell_session.h"
#include "runtime/event_loop.h"
#include "store/client/store_client.h"

namespace keylease::coordinator {

// Sends the response to a gateway's request. Called on the event loop, at most once.
using Reply = std::function<void(v1::TenantResponse)>;

// A term is one coordinator's time as the leader of a cell. All its state belongs to one event
// loop.
//
// State in memory changes when its commit is queued, so it may be ahead of etcd. Commits apply in
// order, and the first failure ends the term. Hence one rule keeps every answer linearizable:
// nothing that depends on the state leaves the process until a later commit has succeeded.
class TermContext {
 public:
  TermContext(std::string cell_name, metadata::CellSession& session, store::StoreClient& stores,
              EventLoop::Task after_batch);

  const std::string& GetCellName() const { return cell_name_; }
  uint64_t GetEpoch() const { return session_.GetEpoch(); }
  store::StoreClient& GetStores() { return stores_; }
  EventLoop& GetLoop() { return *loop_; }

  // Returns a callback for any thread that runs `function` on the loop, unless the term has ended.
  template <typename Function>
  auto BindToLoop(Function function) {
    return [loop = loop_,
            function = std::make_shared<Function>(std::move(function))](auto&&... arguments) {
      loop->Post([function, ... arguments = std::move(arguments)]() mutable {
        (*function)(std::move(arguments)...);
      });
    };
  }

  // `on_durable` runs on the loop, and never if the term ends first.
  void Commit(std::vector<metadata::Mutation> mutations, EventLoop::Task on_durable = {});

  // Runs `task` once the present state is durable and this coordinator has confirmed that it leads.
  void RunWhenDurable(EventLoop::Task task) { Commit({}, std::move(task)); }

  void ReplyWhenDurable(Reply reply, v1::TenantResponse response);
  void FailWhenDurable(Reply reply, const absl::Status& status);

 private:
  const std::string cell_name_;
  metadata::CellSession& session_;
  store::StoreClient& stores_;
  const std::shared_ptr<EventLoop> loop_;
};

v1::TenantResponse MakeErrorResponse(const absl::Status& status);

}  // namespace keylease::coordinator
